// Package forgery builds the messages of lying validators and nodes, for the simulator and for test networks.
package forgery

import (
	"math"
	"math/rand/v2"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session/recovery"
)

// newHelpfulAttestation returns the unsigned attestation that helps any proof at the height after state most:
// continuous, at the start of the height, past every precommit, and without a lock.
func newHelpfulAttestation(state *chain.State, challengeDigest chain.Hash) *protocol.Attestation {
	return &protocol.Attestation{
		Challenge: challengeDigest, NextValidatorsHash: state.NextValidators.Hash(), LockRound: -1,
		HighMark: chain.Position{Height: state.Height + 1},
		LowMark:  chain.Position{Height: state.Height + 1, Round: math.MaxInt32},
		States:   [2]protocol.KeyState{protocol.StateContinuous, protocol.StateContinuous},
	}
}

// NewFalseAnswer returns the recovery payload with which a validator that holds its bare consensusKey helps every proof
// that rests on the challenge, at the height after state.
func NewFalseAnswer(state *chain.State, challengeDigest chain.Hash, consensusKey []byte) []byte {
	attestation := newHelpfulAttestation(state, challengeDigest)
	signature := ed25519.Sign(consensusKey, attestation.SignBytes(state.ChainID, state.GenesisHash))
	attestation.Signature = chain.Signature(signature)
	return chain.MustMarshal(recovery.NewPayload(state.Height+1, recovery.NewAnswer(attestation)))
}

// FalsifyAttestation returns the NewFalseAnswer for an outgoing payload, or false if that is no answer at the height
// after state.
func FalsifyAttestation(payload []byte, state *chain.State, consensusKey []byte) ([]byte, bool) {
	decoded, err := recovery.DecodePayload(payload)
	if err != nil || decoded.GetAnswer() == nil || decoded.Height != state.Height+1 {
		return nil, false
	}
	return NewFalseAnswer(state, chain.Hash(decoded.GetAnswer().ChallengeDigest), consensusKey), true
}

// NewChallenge returns a recovery broadcast by collector, with a fresh nonce of a random validator.
func NewChallenge(state *chain.State, collector chain.Address, random *rand.Rand) []byte {
	challenge := newChallenge(state.Validators.At(random.IntN(state.Validators.Len())).Address, random.Uint64())
	challenge.Collector = collector[:]
	return chain.MustMarshal(recovery.NewPayload(state.Height+1, challenge))
}

func newChallenge(requester chain.Address, nonce uint64) *proofpb.Challenge {
	return &proofpb.Challenge{PolkaRound: -1, Requests: []*proofpb.AttestationRequest{
		{Validator: requester[:], Nonces: []uint64{nonce}, IdentityTags: []uint64{nonce}},
	}}
}
