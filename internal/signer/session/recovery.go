package session

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
)

// Attestations travel in waves, so that n validators that all need a proof cost 2n unicasts and two
// broadcasts, and not n broadcasts of n answers:
//
//  1. Each asker sends its nonces to one collector (asker.go).
//  2. The collector broadcasts one challenge with all of them (collector.go).
//  3. Each validator reads its replicas, and sends the collector one attestation (attester.go).
//  4. The collector broadcasts the bundle, and each asker verifies it for itself (tally.go).
//
// A collector can delay a proof, but not forge one.

// recovery is the state of the three roles at one height.
type recovery struct {
	election  election
	asker     asker
	collector collector
	attester  attester
	// progress describes an incomplete halt proof.
	progress string
	// isPromised says that the last halt proof failed, and that some attester had stored another cluster's claim.
	isPromised            bool
	nextRelay, nextUpload time.Duration
}

// getWavePeriod is the time between two challenges of one collector.
func (session *Session) getWavePeriod() time.Duration {
	return 300*time.Millisecond + time.Duration(session.view.State.Validators.Len())*time.Millisecond
}

// HandleRecovery handles an unauthenticated payload from the network.
func (session *Session) HandleRecovery(now time.Duration, payload []byte) {
	session.now = now
	wire, err := protocol.DecodeRecovery(payload)
	switch {
	case err != nil || session.view.State == nil:
	case session.isLive():
		// A node on a live chain takes no part, so that fenced keys there use claims.
	case wire.Height == session.getHeight():
		session.handleRecoveryMessage(wire)
	case wire.Height > session.getHeight():
		session.handleFutureRecovery(wire)
	}
}

func (session *Session) handleRecoveryMessage(wire *signerpb.Recovery) {
	switch payload := wire.Payload.(type) {
	case *signerpb.Recovery_Ask:
		session.handleAsk(payload.Ask)
	case *signerpb.Recovery_Challenge:
		session.handleChallenge(payload.Challenge)
	case *signerpb.Recovery_Answer:
		session.handleAnswer(payload.Answer)
	case *signerpb.Recovery_Bundle:
		session.handleBundle(payload.Bundle)
	}
}

// sendRecovery sends wire to a validator, or with a zero address to all, this node included.
func (session *Session) sendRecovery(to chain.Address, wire *signerpb.Recovery) {
	wire.Height = session.getHeight()
	if session.queueRecovery(to, wire) && (to == chain.Address{} || to == session.address) {
		session.handleRecoveryMessage(wire)
	}
}

// queueRecovery adds wire to the output, and reports whether it fits in a payload.
func (session *Session) queueRecovery(to chain.Address, wire *signerpb.Recovery) bool {
	wire.Version = protocol.Version
	payload := chain.MustMarshal(wire)
	if len(payload) > protocol.MaxRecoveryBytes {
		session.reportError(fmt.Errorf("recovery payload has %d bytes, limit is %d", len(payload), protocol.MaxRecoveryBytes))
		return false
	}
	session.output.Recovery = append(session.output.Recovery, Recovery{To: to, Payload: payload})
	return true
}

func (session *Session) advanceRecovery() {
	if !session.view.CaughtUp || session.isLive() {
		return
	}
	session.advanceAsker()
	session.advanceCollector()
	session.advanceAttester()
	session.relayHandover()
}

func (session *Session) computeChallengeDigest(challenge *signerpb.Challenge) chain.Hash {
	return sha256.Sum256(slices.Concat(binary.BigEndian.AppendUint64(nil, uint64(session.getHeight())), chain.MustMarshal(challenge)))
}

// findAttester returns the index of address among the validators of this height, followed by those of the next.
func (session *Session) findAttester(address []byte) (int, bool) {
	if len(address) != len(chain.Address{}) {
		return 0, false
	}
	state := session.view.State
	if index, found := state.Validators.IndexOf(chain.Address(address)); found {
		return index, true
	}
	index, found := state.NextValidators.IndexOf(chain.Address(address))
	return state.Validators.Len() + index, found
}

// getAttester is the inverse of findAttester.
func (session *Session) getAttester(index int) (chain.Validator, bool) {
	switch state := session.view.State; {
	case index < 0:
	case index < state.Validators.Len():
		return state.Validators.At(index), true
	case index < state.Validators.Len()+state.NextValidators.Len():
		return state.NextValidators.At(index - state.Validators.Len()), true
	}
	return chain.Validator{}, false
}

// decodePolka returns the valid polka in wire if it is above known, and otherwise known, which may be nil.
func (session *Session) decodePolka(wire *chainpb.VoteGroup, known *chain.VoteGroup) *chain.VoteGroup {
	polka, err := chain.VoteGroupFromProto(wire)
	if err != nil || polka.Round <= getPolkaRound(known) || session.verifyPolka(polka) != nil {
		return known
	}
	return polka
}

func getPolkaRound(polka *chain.VoteGroup) int32 {
	if polka == nil {
		return -1
	}
	return polka.Round
}

// getHighestPolka returns the highest of the current height that the node or its signer holds, or nil.
func (session *Session) getHighestPolka() *chain.VoteGroup {
	polka := session.view.Polka
	if polka != nil && (polka.Height != session.getHeight() || polka.Block.IsNil()) {
		polka = nil
	}
	if stored := session.getVerified(protocol.KindPolka); stored != nil && stored[0].Round > getPolkaRound(polka) {
		return stored[0]
	}
	return polka
}
