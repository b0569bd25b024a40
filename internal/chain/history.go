package chain

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
)

const (
	// The time of each of the last exactTimeCount blocks is kept. That of an older block is taken from one that
	// is later by at most 2/timeSampleDensity of its age.
	exactTimeCount    = 128
	timeSampleDensity = 32
	// A key has at most maxPowerSteps earlier powers. The newest exactPowerSteps are never merged.
	maxPowerSteps   = 16
	exactPowerSteps = 8
)

// History is what evidence must state about the height of an offense: its time and powers. It is part of the
// state, so that a node without old blocks judges evidence as all others do, and therefore has a bounded size.
// It is immutable, and nil until a block has run under RulesV2.
type History struct {
	// expiredHeight is the highest height whose offenses can no longer be punished. It never falls.
	expiredHeight int64
	times         series
	// powers is ordered by address. The zero address has the total power.
	powers []powerSeries
}

// step is a value that holds up to height, from the height after the previous step.
type step struct{ height, value int64 }

// series is in ascending order of height.
type series []step

type powerSeries struct {
	address Address
	steps   series
}

// selectFrom returns the steps that cover height and all later ones.
func (s series) selectFrom(height int64) series {
	return s[sort.Search(len(s), func(index int) bool { return s[index].height >= height }):]
}

// withPower returns s with one more step. When s is full, the two closest old steps merge into the lower
// power, so that no offender is slashed for more than it had.
func (s series) withPower(added step) series {
	s = append(slices.Clone(s), added)
	if len(s) <= maxPowerSteps {
		return s
	}
	getDistance := func(index int) int64 {
		return max(s[index].value-s[index+1].value, s[index+1].value-s[index].value)
	}
	closest := 0
	for index := range maxPowerSteps - exactPowerSteps {
		if getDistance(index) < getDistance(closest) {
			closest = index
		}
	}
	first, second := s[closest].value, s[closest+1].value
	// Zero would acquit the key for heights at which it had power.
	s[closest+1].value = cmp.Or(min(first, second), max(first, second))
	return slices.Delete(s, closest, closest+1)
}

func (h *History) findPowerSeries(address Address) (index int, found bool) {
	return slices.BinarySearchFunc(h.powers, address, func(entry powerSeries, address Address) int {
		return bytes.Compare(entry.address[:], address[:])
	})
}

// findPower returns the power of address at height, unless it has not changed since.
func (h *History) findPower(address Address, height int64) (power int64, hasChanged bool) {
	if h == nil {
		return 0, false
	}
	if index, found := h.findPowerSeries(address); found {
		if steps := h.powers[index].steps.selectFrom(height); len(steps) > 0 {
			return steps[0].value, true
		}
	}
	return 0, false
}

// findTime returns the time of the block at height, or zero.
func (h *History) findTime(height int64) int64 {
	if h == nil || len(h.times.selectFrom(height)) == 0 {
		return 0
	}
	return h.times.selectFrom(height)[0].value
}

// advanceHistory returns the history after the next block, which has blockTime.
func (s *State) advanceHistory(blockTime int64) *History {
	height, previous := s.Height+1, cmp.Or(s.History, &History{})
	next := &History{expiredHeight: previous.computeExpiredHeight(s, height, blockTime)}
	for _, sample := range previous.times.selectFrom(next.expiredHeight + 1) {
		lowestBit := sample.height & -sample.height
		if height-sample.height < max(exactTimeCount, timeSampleDensity*lowestBit) {
			next.times = append(next.times, sample)
		}
	}
	next.times = append(next.times, step{height, blockTime})
	for _, entry := range previous.powers {
		if steps := entry.steps.selectFrom(next.expiredHeight + 1); len(steps) > 0 {
			next.powers = append(next.powers, powerSeries{entry.address, steps})
		}
	}
	if s.Validators.Hash() != s.NextValidators.Hash() {
		if s.Rules >= RulesV3 {
			next.recordFormerPowers(s)
		}
		next.recordPowerChanges(height, s.Validators, s.NextValidators)
	}
	return next
}

// hasEvidenceDuration reports whether the application has chosen a max_age_duration. Before RulesV5, an update of any
// parameter counted as such a choice.
func (s *State) hasEvidenceDuration() bool {
	return s.Params.updated != nil &&
		(s.Rules < RulesV5 || s.Params.updated.Evidence.MaxAgeDuration != s.Params.GetEvidencePeriod())
}

// computeExpiredHeight follows CometBFT if state hasEvidenceDuration: an offense then expires only when it is too old
// in both blocks and time.
func (h *History) computeExpiredHeight(state *State, height, blockTime int64) int64 {
	params := state.Params
	expiredHeight := height - params.MaxEvidenceAgeBlocks
	if state.hasEvidenceDuration() {
		var expiredByTime int64
		for _, sample := range h.times {
			if blockTime-sample.value > int64(params.updated.Evidence.MaxAgeDuration) {
				expiredByTime = sample.height
			}
		}
		expiredHeight = min(expiredHeight, expiredByTime)
	}
	return max(h.expiredHeight, expiredHeight)
}

// recordFormerPowers starts the series of each returning key that left the set before the history began. Its
// first step would otherwise give it no power at any earlier height.
func (h *History) recordFormerPowers(state *State) {
	for _, subject := range state.EvidenceSubjects {
		address := subject.Address
		if state.Validators.GetPower(address) > 0 || state.NextValidators.GetPower(address) == 0 {
			continue
		}
		if index, found := h.findPowerSeries(address); !found {
			h.powers = slices.Insert(h.powers, index, powerSeries{address, series{{subject.LastActiveHeight, subject.Power}}})
		}
	}
}

// recordPowerChanges keeps each power of set, which signs height, that differs in next.
func (h *History) recordPowerChanges(height int64, set, next *ValidatorSet) {
	recordPower := func(address Address, power, nextPower int64) {
		if power == nextPower {
			return
		}
		index, found := h.findPowerSeries(address)
		if !found {
			h.powers = slices.Insert(h.powers, index, powerSeries{address: address})
		}
		h.powers[index].steps = h.powers[index].steps.withPower(step{height, power})
	}
	recordPower(Address{}, set.TotalPower(), next.TotalPower())
	for _, validator := range set.validators {
		recordPower(validator.Address, validator.Power, next.GetPower(validator.Address))
	}
	for _, validator := range next.validators {
		if set.GetPower(validator.Address) == 0 {
			recordPower(validator.Address, 0, validator.Power)
		}
	}
}

// GetPower returns the power of the validator with address, or zero if the set has none.
func (set *ValidatorSet) GetPower(address Address) int64 {
	if index, found := set.IndexOf(address); found {
		return set.At(index).Power
	}
	return 0
}

func (s series) encodeDifferences() (differences []int64) {
	var previous step
	for _, current := range s {
		differences = append(differences, current.height-previous.height, current.value-previous.value)
		previous = current
	}
	return differences
}

func decodeSeries(differences []int64) (decoded series) {
	var current step
	for index := 1; index < len(differences); index += 2 {
		current = step{current.height + differences[index-1], current.value + differences[index]}
		decoded = append(decoded, current)
	}
	return decoded
}

func (h *History) toProto() *chainpb.History {
	if h == nil {
		return nil
	}
	wire := &chainpb.History{ExpiredHeight: h.expiredHeight, Times: h.times.encodeDifferences()}
	for _, entry := range h.powers {
		wire.Powers = append(wire.Powers,
			&chainpb.PowerSeries{Address: entry.address[:], Steps: entry.steps.encodeDifferences()})
	}
	return wire
}

func historyFromProto(wire *chainpb.History) (*History, error) {
	if wire == nil {
		return nil, nil
	}
	history := &History{expiredHeight: wire.GetExpiredHeight(), times: decodeSeries(wire.GetTimes())}
	for _, entry := range wire.GetPowers() {
		decoded := powerSeries{steps: decodeSeries(entry.GetSteps())}
		if err := CopyExact("address", decoded.address[:], entry.GetAddress()); err != nil {
			return nil, fmt.Errorf("history of powers: %w", err)
		}
		history.powers = append(history.powers, decoded)
	}
	return history, nil
}
