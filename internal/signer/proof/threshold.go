package proof

import (
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// Powers is the voting power that has attested in one validator set, by state.
type Powers struct {
	// Total is the power of the whole set.
	Total                        int64
	Continuous, Intact, Restored int64
	// LargestOperatorWeight is the largest 2*intact + restored of one operator outside which some key has not attested.
	LargestOperatorWeight int64
}

// SumAttested returns the power of all attesters.
func (p Powers) SumAttested() int64 { return p.Continuous + p.Intact + p.Restored }

// MeetsContinuousThreshold reports whether more than 2/3 have attested, and half of the set has forgotten nothing.
func (p Powers) MeetsContinuousThreshold() bool {
	return 3*p.SumAttested() > 2*p.Total && 2*p.Continuous >= p.Total
}

// MeetsWeightedThreshold reports whether continuous + intact + restored/2 > 1/3 + max(1/3, largest operator). Intact
// attesters may have been rolled back silently, so more than 1/3 must remain without any one operator or any third.
func (p Powers) MeetsWeightedThreshold() bool {
	weight := 2*(p.Continuous+p.Intact) + p.Restored
	return 3*weight > 2*p.Total+max(2*p.Total, 3*p.LargestOperatorWeight)
}

// Verdict says whether attestations complete a proof. A higher value is stronger.
type Verdict uint8

// The verdicts.
const (
	Insufficient Verdict = iota
	// SufficientAfterGrace gives the validators that could report a rollback the grace period to answer.
	SufficientAfterGrace
	Sufficient
)

// GetVerdict applies both thresholds.
func (p Powers) GetVerdict() Verdict {
	switch {
	case p.MeetsContinuousThreshold():
		return Sufficient
	case !p.MeetsWeightedThreshold():
		return Insufficient
	case p.SumAttested() == p.Total:
		return Sufficient
	}
	return SufficientAfterGrace
}

// Member is a validator's part in a Tally.
type Member struct {
	chain.Validator
	// Operator is the tag of its operator ID. It is zero for a key that has neither claimed nor attested.
	Operator uint64
	// IsUnclaimed means that no claim of the key is in force in this set.
	IsUnclaimed bool
	// State is the best that it has attested.
	State protocol.KeyState
}

// Tally lists every member of one validator set.
type Tally []Member

// SumPowers adds up the members.
func (t Tally) SumPowers() Powers {
	type powerByState [protocol.StateContinuous + 1]int64
	var all powerByState
	operators := make(map[uint64]powerByState, len(t))
	unclaimedPowers := map[uint64]int64{}
	for _, member := range t {
		if member.IsUnclaimed && member.State == protocol.StateIntact {
			unclaimedPowers[member.Operator] += member.Power
		}
		sums := operators[member.Operator]
		sums[member.State] += member.Power
		operators[member.Operator] = sums
		all[member.State] += member.Power
	}
	powers := Powers{
		Continuous: all[protocol.StateContinuous], Intact: all[protocol.StateIntact],
		Restored: all[protocol.StateRestored],
	}
	powers.Total = powers.SumAttested() + all[protocol.StateNone]
	for operator, sums := range operators {
		weight := 2*sums[protocol.StateIntact] + sums[protocol.StateRestored]
		absentOutside := all[protocol.StateNone] - sums[protocol.StateNone]
		// Nothing protects against the rollback of an operator above 2/3, so it does not wait for keys of unknown
		// operators. They may be its own, and then its chain could never start without all of them.
		if 3*weight > 4*powers.Total {
			absentOutside -= operators[0][protocol.StateNone]
		}
		// Power applies before a first claim can, so such an operator enters a live chain through a halt proof. It needs
		// over 2/3 of the other power, as that chain did.
		otherPower := powers.Total - unclaimedPowers[operator]
		isEntering := 3*otherPower < powers.Total && 3*absentOutside < otherPower
		if absentOutside > 0 && !isEntering {
			powers.LargestOperatorWeight = max(powers.LargestOperatorWeight, weight)
		}
	}
	return powers
}
