package forgery

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofenc"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
	"github.com/haltsafe/haltsafe/internal/signer/proof/prooftest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

const (
	farHeight = 1 << 50
	// unknownRequesterCount is the number of invented validators in a forged challenge.
	unknownRequesterCount = 50
)

// InventedBlock is the block of every forged prevote. No proposer builds it.
var InventedBlock = chaintest.NewBlockID("invented")

// ownKey and ownPrivateKey are the only key pair that a lying node has.
var ownKey, ownPrivateKey = chaintest.NewKey("lying node")

// forger has what a node knows.
type forger struct {
	honest *protocol.NodeFrame
	state  *chain.State
	random *rand.Rand
	// validator is the node's consensus key. It is zero unless that is in the validator set.
	validator chain.PublicKey
	// invented is the node's chain with a validator set of only ownKey.
	invented *prooftest.Chain
}

var forgeries = []func(*forger) protocol.NodeFrame{
	(*forger).inventChain, (*forger).requestUnprovenRound, (*forger).requestUnprovenHeight, (*forger).inventPolka,
	(*forger).inventProofOfLock, (*forger).inventAttestations, (*forger).inventRequesters, (*forger).inventSignature,
	(*forger).inventHandover, (*forger).listOwnReplicas,
}

// ForgeFrames returns what a lying node at the height after state sends in place of honest: a frame with one random
// forgery, and then honest. A replica that believed the forgery could sign twice, break its lock or stop signing.
func ForgeFrames(honest *protocol.NodeFrame, state *chain.State, random *rand.Rand) []*protocol.NodeFrame {
	f := &forger{honest: honest, state: state, random: random, invented: newInventedChain(state)}
	for index := range state.Validators.Len() {
		if key := state.Validators.At(index).PublicKey; protocol.NewKeyID(state.ChainID, key) == honest.Key {
			f.validator = key
		}
	}
	forged := forgeries[random.IntN(len(forgeries))](f)
	forged.Key = honest.Key
	return []*protocol.NodeFrame{&forged, honest}
}

func newInventedChain(state *chain.State) *prooftest.Chain {
	validators, err := chain.NewValidatorSet([]chain.Validator{{PublicKey: ownKey, Power: 1}})
	if err != nil {
		panic(err)
	}
	invented := *state
	invented.Validators = validators
	invented.NextValidators = validators
	return &prooftest.Chain{Chain: &chaintest.Chain{
		Genesis: &chain.Genesis{ChainID: state.ChainID}, State: &invented,
		Keys: map[chain.PublicKey]ed25519.PrivateKey{ownKey: ownPrivateKey},
	}}
}

func (f *forger) getHeight() int64 { return f.state.Height + 1 }

// getRound returns that of the honest request, or zero.
func (f *forger) getRound() int32 {
	if len(f.honest.Requests) == 0 {
		return 0
	}
	return f.honest.Requests[0].Round
}

func (f *forger) newRequest(position chain.Position, block chain.BlockID) protocol.NodeFrame {
	request := protocol.VoteRequest{ID: f.random.Uint64() | 1<<63}
	request.Message = chain.Message{Position: position, Block: block}
	request.Sequence = f.state.Claims.Get(f.validator).GetInForce(position.Height).GetSequence()
	request.ProofOfLockRound = -1
	return protocol.NodeFrame{Requests: []protocol.VoteRequest{request}}
}

// forgeVotes returns votes that name every validator, with the signature of ownKey.
func (f *forger) forgeVotes(round int32, step chain.Step, block chain.BlockID) *chain.VoteGroup {
	votes := f.invented.SignVotes(round, step, block)
	for index := range f.state.Validators.Len() {
		votes.Add(index, votes.Signatures[0])
	}
	return votes
}

func (f *forger) inventChain() protocol.NodeFrame {
	previous := f.invented.State
	previous.Height = []int64{f.state.Height, f.state.Height + 2, farHeight}[f.random.IntN(3)]
	block, id := prooftest.NewBlock(previous, nil, nil, InventedBlock.Timestamp(), nil)
	view := protocol.View{
		State:         &chain.State{Height: previous.Height + 1, LastValidators: previous.Validators},
		PreviousState: previous, LastBlock: block,
		LastCommit: f.invented.SignVotes(0, chain.StepPrecommit, id),
	}
	frame := f.newRequest(chain.Position{Height: previous.Height + 2, Step: chain.StepPrevote}, InventedBlock)
	frame.HeightProofs = [][]byte{proofenc.EncodeHeight(view, true)}
	return frame
}

func (f *forger) requestUnprovenRound() protocol.NodeFrame {
	round := f.getRound() + []int32{1, 2, 1000}[f.random.IntN(3)]
	frame := f.newRequest(chain.Position{Height: f.getHeight(), Round: round, Step: chain.StepPrevote}, InventedBlock)
	skips := chain.Certificate{f.forgeVotes(round-1, chain.StepSkip, chain.BlockID{})}
	frame.Certificates = []protocol.Certificate{proofenc.EncodeRoundOpening(round, skips)}
	// A true certificate under a higher rank.
	if len(f.honest.Certificates) > 0 {
		frame.Certificates[0].Encoded = f.honest.Certificates[0].Encoded
	}
	return frame
}

func (f *forger) requestUnprovenHeight() protocol.NodeFrame {
	return f.newRequest(chain.Position{Height: f.getHeight() + 1, Round: 1, Step: chain.StepPrevote}, InventedBlock)
}

func (f *forger) inventPolka() protocol.NodeFrame {
	position := chain.Position{Height: f.getHeight(), Round: f.getRound(), Step: chain.StepPrecommit}
	// The lying nodes of a whole quorum can give InventedBlock a true polka.
	block := chaintest.NewBlockID("never prevoted")
	frame := f.newRequest(position, block)
	votes := f.forgeVotes(position.Round, chain.StepPrevote+chain.Step(f.random.IntN(2)), block)
	frame.Certificates = []protocol.Certificate{proofenc.EncodeQuorum(votes)}
	return frame
}

func (f *forger) inventProofOfLock() protocol.NodeFrame {
	position := chain.Position{Height: f.getHeight(), Round: f.getRound(), Step: chain.StepPrevote}
	frame := f.newRequest(position, InventedBlock)
	frame.Requests[0].ProofOfLockRound = max(position.Round-1, 0)
	frame.Certificates = f.honest.Certificates
	return frame
}

// inventAttestations keeps the challenge of honest evidence, which has the replica's nonce.
func (f *forger) inventAttestations() protocol.NodeFrame {
	evidence := *cmp.Or(f.honest.Evidence, &protocol.Evidence{Kind: protocol.EvidenceLock, Round: f.getRound()})
	challenge := newChallenge(f.validator.Address(), evidence.Nonce)
	var honest proofpb.Evidence
	if honest.UnmarshalVT(evidence.Encoded) == nil && len(honest.Bundles) > 0 {
		challenge = honest.Bundles[0].Challenge
	}
	attestation := newHelpfulAttestation(f.state, proof.HashChallenge(f.getHeight(), challenge))
	entries := make([]proof.Entry, f.state.Validators.Len())
	for index := range entries {
		entries[index] = proof.Entry{Attestation: attestation, AttesterIndex: index, Source: challenge}
	}
	evidence.Height = f.getHeight()
	evidence.Encoded = proofenc.EncodeEvidence(proof.NewAttesterSet(f.state), entries, protocol.Certificate{})
	return protocol.NodeFrame{Evidence: &evidence}
}

func (f *forger) newChallengeFrame(challenge *proofpb.Challenge, observed *chain.SignedMessage) protocol.NodeFrame {
	return protocol.NodeFrame{Control: &protocol.NodeControl{Challenge: &protocol.ChallengeRequest{
		Height: f.getHeight(), Encoded: chain.MustMarshal(challenge), Halted: true, Observed: observed,
	}}}
}

// inventRequesters tries to fill the state that all keys of the cluster share as attesters.
func (f *forger) inventRequesters() protocol.NodeFrame {
	challenge := &proofpb.Challenge{}
	for range unknownRequesterCount {
		hash := chaintest.NewBlockID(fmt.Sprint(f.random.Uint64())).Hash
		request := newChallenge(chain.Address(hash[:]), 1).Requests[0]
		request.FirstClaims = []*proofpb.FirstClaim{proofenc.EncodeFirstClaim(protocol.FirstClaim{Target: hash})}
		challenge.Requests = append(challenge.Requests, request)
	}
	address := f.validator.Address()
	challenge.Requests[0].Validator = address[:]
	challenge.Requests[0].MigrationClaim = f.newOwnClaim(InventedBlock.Hash).ToProto()
	return f.newChallengeFrame(challenge, nil)
}

// inventSignature tries to make the replica count as restored for good.
func (f *forger) inventSignature() protocol.NodeFrame {
	message := chain.Message{Position: chain.Position{Height: farHeight, Step: chain.StepSkip}}
	return f.newChallengeFrame(&proofpb.Challenge{}, &chain.SignedMessage{Message: message})
}

// newOwnClaim returns the key's next claim, in which ownKey replaces all replica keys but one, signed by ownKey.
func (f *forger) newOwnClaim(clusterID chain.Hash) *chain.Claim {
	latest := cmp.Or(f.state.Claims.Get(f.validator).Latest, &chain.Claim{Members: make([]chain.ClaimMember, 1)})
	claim := &chain.Claim{
		Validator: f.validator, Sequence: latest.Sequence + 1, ClusterID: cmp.Or(clusterID, latest.ClusterID),
		OperatorID: latest.OperatorID, Members: slices.Clone(latest.Members),
	}
	keptIndex := f.random.IntN(protocol.MaxReplicas)
	for index := range claim.Members {
		if index != keptIndex {
			claim.Members[index].ReplicaKey = ownKey
		}
	}
	signature := ed25519.Sign(ownPrivateKey, claim.SignBytes(f.state.ChainID, f.state.GenesisHash))
	claim.Signatures = []chain.ClaimSignature{{Signer: ownKey, Signature: chain.Signature(signature)}}
	return claim
}

// ListsForgedReplica reports whether claim has a replica key of a lying node.
func ListsForgedReplica(claim *chain.Claim) bool {
	return slices.ContainsFunc(claim.Members, func(member chain.ClaimMember) bool {
		return member.ReplicaKey == ownKey
	})
}

func (f *forger) listOwnReplicas() protocol.NodeFrame {
	return protocol.NodeFrame{Control: &protocol.NodeControl{SignClaim: f.newOwnClaim(chain.Hash{})}}
}

// inventHandover activates an honest handover and erases its record, or else retires the key for an invented claim.
func (f *forger) inventHandover() protocol.NodeFrame {
	command := &protocol.Command{Retire: &protocol.Retire{Claim: f.newOwnClaim(InventedBlock.Hash)}}
	if control := f.honest.Control; control != nil && control.Command != nil && control.Command.Handover != nil {
		handover := *control.Command.Handover
		handover.Stored = true
		handover.Uncontested = true
		handover.Retirements = slices.Clone(handover.Retirements)
		for index := range f.random.IntN(len(handover.Retirements) + 1) {
			handover.Retirements[index].ProtectionState = protocol.ProtectionState{}
			handover.Retirements[index].AfterStored = true
		}
		command = &protocol.Command{Handover: &handover}
	}
	return protocol.NodeFrame{Control: &protocol.NodeControl{Command: command}}
}
