package byzantine

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/parts"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/recipe"
)

const (
	// resendInterval repeats the messages for peers that reach the height, or connect, later.
	resendInterval = 250 * time.Millisecond
	sideCount      = 2
)

// equivocator signs round 0 of the current height for two blocks, and sends each to half of the node's peers.
// It needs no new block to act, so it also equivocates during a halt.
type equivocator struct {
	*adversary
	nextSendTime time.Time
}

func (e *equivocator) handleTick() {
	if time.Now().Before(e.nextSendTime) {
		return
	}
	e.nextSendTime = time.Now().Add(resendInterval)
	state, peers := e.executor.State(), e.network.ListPeers()
	validatorIndex, isValidator := state.Validators.IndexOf(e.PublicKey.Address())
	if !isValidator || len(peers) < sideCount {
		return
	}
	slices.SortFunc(peers, func(a, b p2p.ID) int { return bytes.Compare(a[:], b[:]) })
	for side := range sideCount {
		e.sendMessages(state, validatorIndex, side, peers[side*len(peers)/sideCount:(side+1)*len(peers)/sideCount])
	}
}

func (e *equivocator) sendMessages(state *chain.State, validatorIndex, side int, recipients []p2p.ID) {
	id, content := e.buildEmptyBlock(state, state.LastBlockID.Timestamp().Add(time.Duration(1+side)))
	position := chain.Position{Height: state.Height + 1, Step: chain.StepProposal}
	if state.Validators.ProposerAt(0) == validatorIndex {
		proposal := e.signMessage(state, chain.Message{Position: position, Block: id, POLRound: -1})
		endorsement := e.endorseNode(state.ChainID, chain.PublicKey(e.network.GetID()))
		for _, peer := range recipients {
			e.network.SendProposalTo(peer, recipe.Proposal{SignedMessage: proposal, Endorsement: endorsement, Content: content})
		}
	}
	for _, position.Step = range []chain.Step{chain.StepPrevote, chain.StepPrecommit} {
		votes := chain.NewVoteGroup(validatorIndex, e.signMessage(state, chain.Message{Position: position, Block: id}))
		for _, peer := range recipients {
			e.network.SendVotesTo(peer, votes)
		}
	}
}

// signMessage is the test signer: it signs without any protection, and records the signature.
func (e *equivocator) signMessage(state *chain.State, message chain.Message) chain.SignedMessage {
	signBytes := message.SignBytes(state.ChainID)
	signed := chain.SignedMessage{Message: message, Signature: chain.Signature(ed25519.Sign(e.PrivateKey, signBytes))}
	e.Observer.ObserveSignatures([]platform.IssuedSignature{
		{PublicKey: e.PublicKey, Message: signed, SignBytes: signBytes},
	})
	return signed
}

func (e *equivocator) buildEmptyBlock(state *chain.State, blockTime time.Time) (chain.BlockID, *recipe.Content) {
	block, proposer := &chain.Block{LastCommit: e.executor.LastCommit()}, e.PublicKey.Address()
	block.Header = execution.NewHeader(state, block, sha256.Sum256(nil), blockTime, proposer[:])
	encoded, err := block.Encode()
	if err != nil {
		panic(fmt.Sprintf("encode the empty block after height %d: %v", state.Height, err))
	}
	id, _ := parts.ComputeID(state.Rules, block, encoded)
	return id, &recipe.Content{Block: block, Encoded: encoded}
}

// endorseNode uses the consensus key as its own credential.
func (e *equivocator) endorseNode(chainID string, nodeKey chain.PublicKey) *chain.Endorsement {
	return &chain.Endorsement{
		Validator: e.PublicKey, Credential: e.PublicKey,
		CredentialSignature: chain.Signature(ed25519.Sign(e.PrivateKey, chain.GetCredentialSignBytes(chainID, e.PublicKey))),
		NodeSignature:       chain.Signature(ed25519.Sign(e.PrivateKey, chain.GetNodeSignBytes(chainID, nodeKey))),
	}
}
