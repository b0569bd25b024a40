package consensus

import (
	"math/bits"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	// A regular signer is in each of the last regularCommitCount recorded commits. Each lapse multiplies that count by
	// lapseFactor, up to maxRegularCommitCount, and twice that many commits in a row restore it.
	regularCommitCount    = 8
	lapseFactor           = 8
	maxRegularCommitCount = 512
	// Regular signers that miss a commit together have lapsed if they hold under 1/lapsePowerDivisor of the power.
	// More power points to a fault of a site or a signer cluster, and not to slow machines.
	lapsePowerDivisor = 10
	// A slow signer was late for slowCommitCount of the last 8 commits.
	slowCommitCount = 3
)

// attendance is one validator's record in the commits that this node has seen recorded. Its zero value is that of a
// new validator, which has signed nothing.
type attendance struct {
	// signedCount counts the commits since the last one that lacks the validator.
	signedCount int
	// penalty is how many more than regularCommitCount it needs to be a regular signer.
	penalty int
	// lateBits has a bit for each of the last 8 commits, set if the precommit was late. The lowest is the latest.
	lateBits uint8
	// isSignerSinceStart makes a validator regular until this node has seen regularCommitCount commits.
	isSignerSinceStart bool
}

func (a attendance) hasFullCount() bool { return a.signedCount >= regularCommitCount+a.penalty }

func (a attendance) isRegular() bool { return a.isSignerSinceStart || a.hasFullCount() }

// mayBeRegular is isRegular on a node that has not seen the validator's lapses.
func (a attendance) mayBeRegular() bool {
	return a.isSignerSinceStart || a.signedCount >= regularCommitCount
}

func (a attendance) isSlow() bool { return bits.OnesCount8(a.lateBits) >= slowCommitCount }

func (d *decision) listPunctualValidators() chain.Bitmap { return d.finished.members.Without(d.late) }

// attendanceTable is indexed like a validator set. It is nil until a commit has been recorded.
type attendanceTable []attendance

// reindex converts the table from the indexes of one validator set to those of another.
func (t attendanceTable) reindex(from, to *chain.ValidatorSet) attendanceTable {
	if t == nil || from.Hash() == to.Hash() {
		return t
	}
	reindexed := make(attendanceTable, to.Len())
	for index := range reindexed {
		if oldIndex, isMember := from.IndexOf(to.At(index).Address); isMember {
			reindexed[index] = t[oldIndex]
		}
	}
	return reindexed
}

// addCommit updates the table, which is indexed like decided.validators, and returns it. signers is the commit of
// decided as the next block has recorded it.
func (t attendanceTable) addCommit(decided *decision, signers chain.Bitmap) attendanceTable {
	validators, punctual := decided.validators, decided.listPunctualValidators()
	if t == nil {
		t = slices.Repeat(attendanceTable{{isSignerSinceStart: true}}, validators.Len())
	}
	var lapsedPower int64
	for index, record := range t {
		if record.hasFullCount() && !signers.Has(index) {
			lapsedPower += validators.At(index).Power
		}
	}
	isLapse := lapsedPower < validators.TotalPower()/lapsePowerDivisor
	for index := range t {
		record := &t[index]
		if record.lateBits <<= 1; decided.late.Has(index) {
			record.lateBits |= 1
		}
		if signers.Has(index) {
			if record.signedCount++; record.signedCount == 2*maxRegularCommitCount {
				record.penalty = 0
			}
			continue
		}
		// A proposer may have omitted a punctual precommit.
		if isLapse && record.hasFullCount() && !punctual.Has(index) {
			record.penalty = min((regularCommitCount+record.penalty)*lapseFactor, maxRegularCommitCount) - regularCommitCount
		}
		record.signedCount, record.isSignerSinceStart = 0, false
	}
	return t
}
