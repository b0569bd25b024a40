package consensus

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// ownKey is all that the machine knows about one key of the node. Keys share the round, the tally and the blocks. A
// voting rule reads those and one ownKey, never a second, so no key waits for another.
type ownKey struct {
	publicKey chain.PublicKey
	address   chain.Address
	// record is nil until the first read-back.
	record *protocol.Record
	// highestRequest is the last slot that this node has asked for.
	highestRequest  chain.Position
	isPrimarySilent bool
	// standbyFirstHeight is the last height at which this primary lets the key's standby propose first.
	standbyFirstHeight int64

	// index and previousIndex are those in the validator sets of the current and the previous height, or noValidator.
	index, previousIndex int
	// lock is the paper's lockedValue and lockedRound. StartHeight resets it.
	lock  lock
	round keyRound
}

type lock struct {
	round int32
	block chain.BlockID
}

// keyRound is reset when a round begins.
type keyRound struct {
	// step is that of the key's last vote in this round, and StepProposal before its prevote.
	step          chain.Step
	stepStartedAt time.Duration
	// refusedAt is when the signer refused the vote of step.
	refusedAt instant
	isBurned  bool
}

// setKeys keeps the state of the keys that stay. A key that returns starts as after a restart of the node.
func (m *Machine) setKeys(publicKeys []chain.PublicKey) {
	previous := m.keysByPublicKey
	m.keys, m.keysByPublicKey = nil, make(map[chain.PublicKey]*ownKey, len(publicKeys))
	for _, publicKey := range publicKeys {
		key := previous[publicKey]
		if key == nil {
			key = &ownKey{
				publicKey: publicKey, address: publicKey.Address(),
				lock: lock{round: noRound}, round: keyRound{step: chain.StepProposal},
			}
			m.indexKey(key)
		}
		if m.keysByPublicKey[publicKey] != nil {
			panic("consensus: Keys lists " + publicKey.String() + " twice")
		}
		m.keys, m.keysByPublicKey[publicKey] = append(m.keys, key), key
	}
}

func (m *Machine) indexKey(key *ownKey) {
	key.index, key.previousIndex = findIndex(m.height.validators, key.address), noValidator
	if m.previous != nil {
		key.previousIndex = findIndex(m.previous.validators, key.address)
	}
}

func findIndex(validators *chain.ValidatorSet, address chain.Address) int {
	if validators != nil {
		if index, isValidator := validators.IndexOf(address); isValidator {
			return index
		}
	}
	return noValidator
}

// getIndexAt returns the key's index at the current or the previous height, and noValidator at any other.
func (m *Machine) getIndexAt(key *ownKey, height int64) int {
	switch height {
	case m.height.number:
		return key.index
	case m.height.number - 1:
		return key.previousIndex
	}
	return noValidator
}

// findProposerKey returns the key that proposes in the current round, or nil if the node does not hold it.
func (m *Machine) findProposerKey() *ownKey {
	validators := m.height.validators
	return m.keysByPublicKey[validators.At(validators.ProposerAt(m.round.number)).PublicKey]
}

// canVote is false until the key's votes have been read back, and while the key is known to have
// signed at a later height.
func (m *Machine) canVote(key *ownKey) bool {
	return key.index != noValidator && key.record != nil && key.record.HighWaterMark.Height <= m.height.number
}

func (m *Machine) isRoundBurned(key *ownKey) bool {
	return key.round.isBurned || key.record.FencedRounds.Covers(m.height.number, m.round.number) ||
		key.record.SkippedWindow == protocol.FindWindow(m.height.number, m.round.number)
}

// isMarkInLaterRound reports whether some key has signed in a later round, which proves that the current one has ended
// on its other node.
func (m *Machine) isMarkInLaterRound() bool {
	for _, key := range m.keys {
		if key.record != nil && key.record.HighWaterMark.Height == m.height.number &&
			key.record.HighWaterMark.Round > m.round.number {
			return true
		}
	}
	return false
}

func (m *Machine) setStep(key *ownKey, step chain.Step) {
	key.round.step, key.round.stepStartedAt, key.round.refusedAt = step, m.now, instant{}
}

// adoptLock is lines 38-39, for a precommit of this node, of the key's other node or of an earlier run.
func (m *Machine) adoptLock(key *ownKey, round int32, block chain.BlockID) {
	if !block.IsNil() && round > key.lock.round {
		key.lock = lock{round: round, block: block}
		m.fetchBlock(block)
	}
}
