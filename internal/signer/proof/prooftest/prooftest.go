// Package prooftest builds a chain whose keys are known, with the proofs that a node would send to its replicas.
// Its functions panic on invalid arguments.
package prooftest

import (
	"crypto/sha256"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtversionproto "github.com/cometbft/cometbft/proto/tendermint/version"
	cmttypes "github.com/cometbft/cometbft/types"
	cmtversion "github.com/cometbft/cometbft/version"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofenc"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// Chain commits blocks on request. Keys must hold the key of every validator that is to sign.
type Chain struct {
	*chaintest.Chain
	// Views[h-1] is a node's view of the chain's h-th height. State is that of the last.
	Views []protocol.View
}

// NewChain returns a chain at height 1. To give it genesis claims, change genesis.Genesis first.
func NewChain(genesis *chaintest.Chain) *Chain {
	genesis.State = must(genesis.Genesis.NewState())
	return &Chain{Chain: genesis, Views: []protocol.View{{State: genesis.State, CaughtUp: true}}}
}

// GetHeight returns the height that is being decided.
func (c *Chain) GetHeight() int64 { return c.State.Height + 1 }

// GetView returns the view of that height.
func (c *Chain) GetView() protocol.View { return c.Views[c.State.Height-c.Views[0].State.Height] }

// NewBlock returns a block after state whose header has the fields that replicas read. content distinguishes it.
func NewBlock(
	state *chain.State, lastCommit *chain.VoteGroup, claims []*chain.Claim, blockTime time.Time, content []byte,
) (*chain.Block, chain.BlockID) {
	validators, nextValidators := state.Validators.Hash(), state.NextValidators.Hash()
	consensus, data := state.ComputeConsensusHash(lastCommit, claims), sha256.Sum256(content)
	block := &chain.Block{LastCommit: lastCommit, Claims: claims, Header: cmttypes.Header{
		Version: cmtversionproto.Consensus{Block: cmtversion.BlockProtocol, App: state.Rules.Encode()},
		ChainID: state.ChainID, Height: state.Height + 1, Time: blockTime, LastBlockID: state.LastBlockID.ToComet(),
		DataHash: data[:], ValidatorsHash: validators[:], NextValidatorsHash: nextValidators[:],
		ConsensusHash: consensus[:], ProposerAddress: make([]byte, len(chain.Address{})),
	}}
	return block, chain.BlockID{Hash: block.Hash(), PartsHash: data, PartCount: 1, Time: blockTime.UnixNano()}
}

// ProposeBlock returns the block that CommitBlock would commit with claims.
func (c *Chain) ProposeBlock(claims ...*chain.Claim) (*chain.Block, chain.BlockID) {
	return NewBlock(c.State, c.GetView().LastCommit, claims, c.State.LastBlockID.Timestamp().Add(time.Second), nil)
}

// CommitBlock commits a block in round 0, signed by every validator. It does not check the claims.
func (c *Chain) CommitBlock(claims []*chain.Claim, updates ...chain.Validator) {
	block, id := c.ProposeBlock(claims...)
	response := &abci.ResponseFinalizeBlock{}
	for _, update := range updates {
		response.ValidatorUpdates = append(response.ValidatorUpdates,
			abci.Ed25519ValidatorUpdate(update.PublicKey[:], update.Power))
	}
	view := protocol.View{
		State: must(c.State.Advance(block, id, response, chain.Hash{})), PreviousState: c.State, LastBlock: block,
		LastCommit: c.SignVotes(0, chain.StepPrecommit, id), RecordedCommit: block.LastCommit, CaughtUp: true,
	}
	c.State = view.State
	c.Views = append(c.Views, view)
}

// EncodeHeight returns the full proof of a height that the chain has reached.
func (c *Chain) EncodeHeight(height int64) []byte {
	return proofenc.EncodeHeight(c.Views[height-1-c.Views[0].State.Height], true)
}

// SignVotes returns votes of the current height by the validators at indexes, or by all if there are none.
func (c *Chain) SignVotes(round int32, step chain.Step, id chain.BlockID, indexes ...int) *chain.VoteGroup {
	message := chain.Message{Position: chain.Position{Height: c.GetHeight(), Round: round, Step: step}, Block: id}
	return c.SignGroup(c.State.Validators, message, indexes...)
}

// OpenRound returns a certificate that opens a round above 0 of the current height.
func (c *Chain) OpenRound(round int32) protocol.Certificate {
	return proofenc.EncodeRoundOpening(round, chain.Certificate{c.SignVotes(round-1, chain.StepSkip, chain.BlockID{})})
}

// NewPolka returns a polka of the current height.
func (c *Chain) NewPolka(round int32, id chain.BlockID) protocol.Certificate {
	return proofenc.EncodeQuorum(c.SignVotes(round, chain.StepPrevote, id))
}

// NewChallenge returns a challenge with one request per requester. chain.MustMarshal encodes it.
func NewChallenge(requesters ...proof.Requester) *proofpb.Challenge {
	challenge := &proofpb.Challenge{PolkaRound: -1}
	for _, requester := range requesters {
		address := requester.Validator.Address()
		challenge.Requests = append(challenge.Requests, &proofpb.AttestationRequest{
			Validator: address[:], Nonces: []uint64{requester.Nonce},
			IdentityTags: []uint64{protocol.GetTag(requester.Identity)},
			FromTarget:   requester.Handover != nil, MigrationClaim: requester.Handover.ToProto(),
		})
	}
	return challenge
}

// NewAttestation returns an unsigned attestation with one mark, one state for both heights, and no lock.
func NewAttestation(state protocol.KeyState, mark chain.Position) protocol.Attestation {
	return protocol.Attestation{
		HighMark: mark, LowMark: mark, LockRound: -1, States: [2]protocol.KeyState{state, state},
	}
}

// Attest signs content as an answer to challenge by the attesters at indexes, or by all validators if there are none.
func (c *Chain) Attest(challenge *proofpb.Challenge, content protocol.Attestation, indexes ...int) []proof.Entry {
	if len(indexes) == 0 {
		for index := range c.State.Validators.Len() {
			indexes = append(indexes, index)
		}
	}
	content.Challenge = proof.HashChallenge(c.GetHeight(), challenge)
	content.NextValidatorsHash = c.State.NextValidators.Hash()
	attesters, signBytes := proof.NewAttesterSet(c.State), content.SignBytes(c.State.ChainID, c.State.GenesisHash)
	var entries []proof.Entry
	for _, index := range indexes {
		signed := content
		signed.Signature = chain.Signature(ed25519.Sign(c.Keys[attesters.At(index).PublicKey], signBytes))
		entries = append(entries, proof.Entry{Attestation: &signed, AttesterIndex: index, Source: challenge})
	}
	return entries
}

// EncodeEvidence returns evidence of the current height. certificate may be zero.
func (c *Chain) EncodeEvidence(entries []proof.Entry, certificate protocol.Certificate) []byte {
	return proofenc.EncodeEvidence(proof.NewAttesterSet(c.State), entries, certificate)
}

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// NewFormerClaims returns unsigned first claims of count keys that are no validators.
func NewFormerClaims(count int) []*chain.Claim {
	claims := make([]*chain.Claim, count)
	for index := range claims {
		key := chain.PublicKey{byte(index), byte(index >> 8), 1}
		claims[index] = &chain.Claim{Validator: key, Sequence: 1, Members: []chain.ClaimMember{{ReplicaKey: key}}}
	}
	return claims
}

// GetLink returns the link of the block at height.
func (c *Chain) GetLink(height int64) *proofenc.Link {
	view := c.Views[height]
	return &proofenc.Link{
		Header: view.LastBlock.Header, Commit: view.LastCommit.Clone(),
		Validators: view.State.LastValidators, NextValidators: view.State.Validators,
	}
}

// NewGrantChallenge returns a challenge that requests grants, each signed by key.
func (c *Chain) NewGrantChallenge(key chain.PublicKey, grants ...protocol.GrantRequest) *proofpb.Challenge {
	challenge := &proofpb.Challenge{PolkaRound: -1}
	for _, grant := range grants {
		grant.Signature = chain.Signature(ed25519.Sign(c.Keys[key], grant.SignBytes(c.State.ChainID, c.State.GenesisHash)))
		wire := proofenc.EncodeGrantRequest(grant)
		challenge.Requests = append(challenge.Requests,
			&proofpb.AttestationRequest{Validator: grant.Validator[:], Grants: []*proofpb.GrantRequest{wire}})
	}
	return challenge
}
