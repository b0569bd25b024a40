package proof

import (
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// Lock has a lock that protects every block that can have been committed up to a round. Some attester that is past
// the round is locked on such a block, and every later polka is for it.
type Lock struct{ content LockContent }

// LockContent says that attesters past the precommit of (Height, Round) hold no lock above Lock.
type LockContent struct {
	Height int64
	Round  int32
	// Lock and its Polka are zero if no attester has a lock.
	Lock  protocol.Lock
	Polka *Certificate
}

// Get returns what has been proven.
func (l *Lock) Get() LockContent { return l.content }

// VerifyLock verifies that attesters that are past the precommit of round meet a threshold, and that the evidence has
// a polka at or above all of their locks.
func VerifyLock(height *Height, round int32, encoded []byte) (*Lock, error) {
	decoded, err := decodeEvidence(height, encoded)
	if err != nil {
		return nil, err
	}
	polka, err := decoded.verifyPolka()
	if err != nil {
		return nil, err
	}
	polkaRound := int32(-1)
	if polka != nil {
		polkaRound = polka.stored.Round
	}
	entries := decoded.selectValid(decoded.attesters.NewLockFilter(round, polkaRound))
	if decoded.attesters.JudgeLock(entries) == Insufficient {
		return nil, fmt.Errorf("lock proof of height %d, round %d: %w", height.number, round, ErrInsufficient)
	}
	lock := LockContent{Height: height.number, Round: round}
	// A polka that nobody has locked on commits nothing, and its block may be durable nowhere.
	if slices.ContainsFunc(entries, func(entry Entry) bool { return entry.LockRound >= 0 }) {
		lock.Polka = polka
		lock.Lock = protocol.Lock{Height: height.number, Round: polkaRound, Block: polka.Message().Block}
	}
	return &Lock{lock}, nil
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
