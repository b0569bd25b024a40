package proof

import (
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// Lock has a lock that protects every block that can have been committed up to a round. Some attester that is past
// the round is locked on such a block, and every later polka is for it.
type Lock struct {
	outcome
	proof protocol.LockProof
}

// Proof returns the round and the lock, which is zero if no attester has one.
func (l *Lock) Proof() protocol.LockProof { return l.proof }

// VerifyLock verifies that attesters that are past the precommit of round meet a threshold, and that the evidence has
// a polka at or above all of their locks.
func VerifyLock(height *Height, round int32, encoded []byte) (*Lock, error) {
	decoded, err := decodeEvidence(height, encoded)
	if err != nil {
		return nil, err
	}
	polka, err := verifyOptionalCertificate(height, protocol.KindPolka, decoded.wire.Polka)
	if err != nil {
		return nil, err
	}
	polkaRound := int32(-1)
	if polka != nil {
		polkaRound = polka.stored.Round
	}
	entries := decoded.selectValid(decoded.attesters.NewLockFilter(round, polkaRound))
	lock := &Lock{
		outcome: outcome{verdict: decoded.attesters.JudgeLock(entries)},
		proof:   protocol.LockProof{Height: height.number, Round: round},
	}
	if lock.verdict == Insufficient {
		return nil, fmt.Errorf("lock proof of height %d, round %d: %w", height.number, round, ErrInsufficient)
	}
	// A polka that nobody has locked on commits nothing, and its block may be durable nowhere.
	if slices.ContainsFunc(entries, func(entry Entry) bool { return entry.LockRound >= 0 }) {
		lock.certificate = polka
		lock.proof.Lock = protocol.Lock{Height: height.number, Round: polkaRound, Block: polka.Message().Block}
	}
	return lock, nil
}

// NewLockFilter returns the test of whether an entry counts toward a lock proof of round, given a polka in
// polkaRound, or -1 for none.
func (s *AttesterSet) NewLockFilter(round, polkaRound int32) func(Entry) bool {
	precommit := chain.Position{Height: s.height, Round: round, Step: chain.StepPrecommit}
	return func(entry Entry) bool {
		return entry.LowMark.Compare(precommit) >= 0 && entry.HighMark.Height == s.height &&
			entry.LockRound <= polkaRound
	}
}
