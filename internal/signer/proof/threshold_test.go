package proof_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

const (
	absent     = protocol.StateNone
	restored   = protocol.StateRestored
	intact     = protocol.StateIntact
	continuous = protocol.StateContinuous
)

func newMember(operator uint64, power int64, state protocol.KeyState) proof.Member {
	return proof.Member{Validator: chain.Validator{Power: power}, Operator: operator, State: state}
}

// Operator 1 is the large one, operator 0 is unknown, and the powers of each case add up to 300.
func TestThresholds(t *testing.T) {
	const fails, waits, holds = proof.Insufficient, proof.SufficientAfterGrace, proof.Sufficient
	m := newMember
	newUnclaimed := func(power int64, state protocol.KeyState) proof.Member {
		member := newMember(1, power, state)
		member.IsUnclaimed = true
		return member
	}
	for name, testCase := range map[string]struct {
		expected proof.Verdict
		tally    proof.Tally
	}{
		"half continuous":        {holds, proof.Tally{m(2, 150, continuous), m(3, 51, restored), m(4, 99, absent)}},
		"half continuous of 2/3": {fails, proof.Tally{m(2, 150, continuous), m(3, 50, restored), m(4, 100, absent)}},
		"under half continuous":  {fails, proof.Tally{m(2, 149, continuous), m(3, 52, restored), m(4, 99, absent)}},
		"over 2/3 intact": {
			waits, proof.Tally{m(1, 100, intact), m(2, 51, intact), m(3, 50, intact), m(4, 99, absent)},
		},
		"2/3 intact": {
			fails, proof.Tally{m(1, 90, intact), m(2, 60, intact), m(3, 50, intact), m(4, 100, absent)},
		},
		"40% operator and 1/3":  {fails, proof.Tally{m(1, 120, intact), m(2, 100, intact), m(3, 80, absent)}},
		"40% operator and more": {waits, proof.Tally{m(1, 120, intact), m(2, 101, intact), m(3, 79, absent)}},
		"40% in two keys": {
			fails, proof.Tally{m(1, 60, intact), m(1, 60, intact), m(2, 90, intact), m(3, 90, absent)},
		},
		"60% half restored": {
			fails, proof.Tally{m(1, 90, intact), m(1, 90, restored), m(2, 90, intact), m(3, 30, absent)},
		},
		"only its own key absent": {waits, proof.Tally{m(1, 210, intact), m(2, 30, intact), m(1, 60, absent)}},
		"under 2/3 restored":      {holds, proof.Tally{m(1, 199, restored), m(2, 101, intact)}},
		"2/3 restored":            {fails, proof.Tally{m(1, 200, restored), m(2, 100, continuous)}},
		"over 2/3 and an unknown": {waits, proof.Tally{m(1, 201, intact), m(0, 99, absent)}},
		"over 2/3 claimed":        {fails, proof.Tally{m(1, 270, intact), m(2, 21, continuous), m(3, 9, absent)}},
		"over 2/3 enters":         {waits, proof.Tally{newUnclaimed(270, intact), m(2, 21, continuous), m(3, 9, absent)}},
		"enters a halted chain":   {fails, proof.Tally{newUnclaimed(270, intact), m(2, 20, continuous), m(3, 10, absent)}},
		"enters restored":         {fails, proof.Tally{newUnclaimed(270, restored), m(2, 29, continuous), m(3, 1, absent)}},
		"2/3 enters":              {fails, proof.Tally{newUnclaimed(200, intact), m(2, 99, continuous), m(3, 1, absent)}},
		"2/3 and an unknown":      {fails, proof.Tally{m(1, 200, intact), m(2, 50, intact), m(0, 50, absent)}},
	} {
		require.Equal(t, testCase.expected, testCase.tally.SumPowers().GetVerdict(), name)
	}
}

func TestOnlyIntactKeysWithoutClaimInForceEnter(t *testing.T) {
	c := newChain(1)
	c.CommitBlock([]*chain.Claim{newClaim(c, 0, "cluster", 1)})
	attesters := proof.NewAttesterSet(c.State)
	require.True(t, attesters.CountEntries(nil, 0)[0].IsUnclaimed)
	require.False(t, attesters.CountEntries(nil, 1)[0].IsUnclaimed)

	tally := proof.Tally{
		newMember(1, 200, intact), newMember(1, 10, restored), newMember(2, 89, continuous), newMember(3, 1, absent),
	}
	tally[0].IsUnclaimed, tally[1].IsUnclaimed = true, true
	require.Equal(t, proof.Insufficient, tally.SumPowers().GetVerdict())
}

// A proof is right if every quorum contains an attester that tells the truth, that is, if those hold a third.
func TestThresholdsAreSafeInFaultModel(t *testing.T) {
	const truthful, byzantine, silentlyRolledBack, visiblyRestored = 0, 1, 2, 3
	rapid.Check(t, func(t *rapid.T) {
		var tally proof.Tally
		var total, truthfulPower int64
		var faulty [4]int64
		operatorPowers, faultyOperators := map[uint64]int64{}, map[uint64]bool{}
		for range rapid.IntRange(1, 8).Draw(t, "count") {
			member := newMember(rapid.Uint64Range(1, 5).Draw(t, "operator"), rapid.Int64Range(1, 6).Draw(t, "power"),
				protocol.KeyState(rapid.IntRange(0, 3).Draw(t, "state")))
			member.IsUnclaimed = rapid.Bool().Draw(t, "unclaimed")
			fault := rapid.SampledFrom([]int{truthful, truthful, byzantine, silentlyRolledBack}).Draw(t, "fault")
			switch {
			case member.State == restored && fault != byzantine:
				fault = visiblyRestored
			case member.State == absent || member.State == continuous && fault != byzantine:
				fault = truthful
			}
			tally = append(tally, member)
			total += member.Power
			faulty[fault] += member.Power
			operatorPowers[member.Operator] += member.Power
			if fault != truthful {
				faultyOperators[member.Operator] = true
			} else if member.State != absent {
				truthfulPower += member.Power
			}
		}
		b, s, r := faulty[byzantine], faulty[silentlyRolledBack], faulty[visiblyRestored]
		isInModel := 3*(b+s+r) <= total || 6*b <= total && 6*(b+s)+3*r <= 2*total
		for operator := range faultyOperators {
			isInModel = isInModel || b == 0 && len(faultyOperators) == 1 && 3*operatorPowers[operator] < 2*total
		}
		if isInModel && tally.SumPowers().GetVerdict() != proof.Insufficient {
			require.GreaterOrEqual(t, 3*truthfulPower, total)
		}
	})
}
