// Package generator draws random scenarios that stay inside the documented fault model, so that any failure is
// a defect.
//
// A scenario is a series of episodes. Each applies faults, ends them, and is followed by a window in which the
// chain must be live. From a random episode on, so many outsiders are down that no block commits without the operator.
// They return when the recovery thresholds need them, and at the end, when every key and node must have recovered.
package generator

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

const (
	// MaxEpisodes bounds the episodeCount of Generate.
	MaxEpisodes = 100

	// settledStartTime leaves time for every key to commit its first custody claim.
	settledStartTime scenario.Seconds = 8
	episodeLength    scenario.Seconds = 24
	// recoveryLength is the promised 30 s to the first commit, and time for two more.
	recoveryLength scenario.Seconds = 35
)

// builder holds a scenario under construction.
type builder struct {
	*scenario.Scenario
	random     *rand.Rand
	powers     []int64
	totalPower int64
	// operator and outsiders are validator numbers. While the absent ones are down, outsiders leaves them out.
	operator, outsiders scenario.List
	// cluster holds the operator's keys, and spareCluster is the target of the next migration.
	cluster, spareCluster string
	// start is the beginning of the current episode.
	start scenario.Seconds
	// absent lists the outsiders without which the operator is needed, and tombstoned those that have equivocated.
	absent, tombstoned scenario.List
	// While the absent outsiders are down, absenceLength is the length of the event that stopped them at absenceStart.
	absenceStart  scenario.Seconds
	absenceLength *scenario.Seconds

	// restored lists the keys that the current episode may leave visibly restored.
	restored scenario.List
	// hasLastingFault is set if a fault of the current episode stays in force through its live window.
	hasLastingFault bool
}

// Generate returns the scenario of a seed.
func Generate(seed int64, episodeCount int) (*scenario.Scenario, error) {
	if episodeCount < 1 || episodeCount > MaxEpisodes {
		return nil, fmt.Errorf("episode count is %d, expected 1 to %d", episodeCount, MaxEpisodes)
	}
	builder := &builder{
		Scenario: &scenario.Scenario{Name: fmt.Sprintf("generated-%d", seed), About: "Episodes:", Seed: seed},
		random:   rand.New(rand.NewPCG(uint64(seed), 0)),
	}
	builder.drawStake()
	builder.drawEnvironment()
	builder.start = drawElement(builder, 0, settledStartTime)
	firstAbsenceIndex := builder.random.IntN(episodeCount)
	for index := range episodeCount {
		if index >= firstAbsenceIndex {
			builder.startAbsence()
		}
		builder.addEpisode()
		if !builder.canResume(builder.restored) {
			builder.endAbsence(episodeLength)
		}
		builder.start += episodeLength
		builder.addRecovery()
	}
	if builder.Expect[len(builder.Expect)-1].Check != scenario.CheckRecovered {
		builder.endAbsence(0)
		builder.addRecovery()
	}
	builder.Duration = builder.start
	return builder.Scenario, builder.Validate()
}

// addRecovery expects commits and, unless some fault remains, that every key and node takes part again.
func (b *builder) addRecovery() {
	b.addWindow(scenario.CheckLive, 0, recoveryLength)
	if b.absenceLength == nil && !b.hasLastingFault {
		b.addWindow(scenario.CheckRecovered, 0, recoveryLength)
	}
	b.addEvent(b.drawSeconds(0, recoveryLength-10), scenario.Event{Do: scenario.Probe})
	b.start += recoveryLength
	b.restored = nil
	b.hasLastingFault = false
}

// addWindow expects check between two offsets from the start of the episode.
func (b *builder) addWindow(check string, from, to scenario.Seconds) {
	b.Expect = append(b.Expect, scenario.Expectation{Check: check, From: b.start + from, To: b.start + to})
}

func drawElement[Element any](builder *builder, choices ...Element) Element {
	return choices[builder.random.IntN(len(choices))]
}

func (b *builder) drawBool() bool { return b.random.IntN(2) == 0 }

// drawSeconds returns a multiple of 0.25 s, which is exact in binary, from minimum to maximum.
func (b *builder) drawSeconds(minimum, maximum scenario.Seconds) scenario.Seconds {
	return minimum + scenario.Seconds(b.random.IntN(int(4*(maximum-minimum))+1))/4
}

func (b *builder) sumPower(numbers scenario.List) (total int64) {
	for _, number := range numbers {
		total += b.powers[number-1]
	}
	return total
}

// drawSubset adds candidates in random order while the subset's power stays at most maxPower.
func (b *builder) drawSubset(candidates scenario.List, maxPower int64) scenario.List {
	subset := scenario.List{}
	for _, index := range b.random.Perm(len(candidates)) {
		if b.sumPower(subset)+b.powers[candidates[index]-1] <= maxPower {
			subset = append(subset, candidates[index])
		}
	}
	slices.Sort(subset)
	return subset
}

func subtractLists(list, removed scenario.List) scenario.List {
	return slices.DeleteFunc(slices.Clone(list), removed.Contains)
}

// drawStake repeats its draw until some outsiders can be absent such that the operator completes a quorum.
func (b *builder) drawStake() {
	for b.absent == nil {
		count, exponent := drawElement(b, 6, 6, 6, 18)+b.random.IntN(9), b.random.IntN(3)
		b.Stake, b.outsiders = nil, nil
		for number := 1; number <= count; number++ {
			divisor := []int{1, number, number * number}[exponent]
			b.Stake, b.outsiders = append(b.Stake, []int64{1, int64(10 + 600/divisor)}), append(b.outsiders, number)
		}
		b.powers = b.ListPowers()
		total := b.sumPower(b.outsiders)
		b.totalPower = total
		b.operator = b.drawSubset(b.outsiders, total*drawElement[int64](b, 20, 30, 33, 45, 60)/100)
		b.outsiders = subtractLists(b.outsiders, b.operator)
		absent := b.drawSubset(b.outsiders, (total-1)/3)
		if len(b.operator) > 0 && 3*(b.sumPower(b.outsiders)-b.sumPower(absent)) <= 2*total {
			b.absent = absent
		}
	}
	if len(b.absent) > 0 && b.drawBool() {
		b.makeQuorumExact()
	}
}

// makeQuorumExact raises the power of an absent outsider until the others hold exactly the smallest quorum.
func (b *builder) makeQuorumExact() {
	absentPower := b.sumPower(b.absent)
	increase := (b.totalPower-absentPower-1)/2 - absentPower
	b.Stake[b.absent[0]-1][1] += increase
	b.powers, b.totalPower = b.ListPowers(), b.totalPower+increase
}

func (b *builder) drawEnvironment() {
	primariesB := b.drawSubset(b.operator, b.sumPower(b.operator)*drawElement[int64](b, 0, 50)/100)
	b.cluster, b.spareCluster = "main", "next"
	b.Operator.Primaries = map[string]scenario.List{
		scenario.SiteA: subtractLists(b.operator, primariesB), scenario.SiteB: primariesB,
	}
	for _, name := range []string{b.cluster, b.spareCluster} {
		sites := []string{scenario.SiteA, scenario.SiteB, "third"}[:drawElement(b, 3, 3, 2)]
		b.Operator.Signers = append(b.Operator.Signers, scenario.Cluster{Name: name, Sites: sites})
	}
	b.OutsiderSites = []string{"eu", "us"}
	b.Network = &scenario.Network{
		InsideSite: 0.5, JitterPercent: drawElement(b, 10.0, 30), LossPercent: drawElement(b, 0, 0, 0.5),
		RoundTrips: map[string]scenario.Milliseconds{},
	}
	sites := []string{scenario.SiteA, scenario.SiteB, "third", "eu", "us"}
	for index, second := range sites {
		for _, first := range sites[:index] {
			b.Network.RoundTrips[first+" "+second] = scenario.Milliseconds(5 + b.random.IntN(10*index*index+20))
		}
	}
	if b.drawBool() {
		b.Disk = &scenario.Disk{
			FlushP50: drawElement[scenario.Milliseconds](b, 1, 5), FlushP99: drawElement[scenario.Milliseconds](b, 10, 60),
		}
	}
	if b.drawBool() {
		b.Storage = &scenario.Storage{
			RetainBlocks: drawElement[int64](b, 5, 20), CheckpointInterval: drawElement[int64](b, 1, 5),
		}
	}
	b.Transactions = scenario.Transactions{
		PerSecond: 100, Accounts: 2000, Zipf: 1, Hot: scenario.HotAccounts{Accounts: 4, Share: 0.2},
		Bytes: [][]float64{{200, 0.9}, {2000, 0.1}}, Invalid: 0.02, Duplicate: 0.02,
	}
}

// addEvent adds event at an offset from the start of the episode.
func (b *builder) addEvent(offset scenario.Seconds, event scenario.Event) {
	event.At = b.start + offset
	b.Timeline = append(b.Timeline, event)
}

func selectValidators(kind string, numbers scenario.List) []string {
	return []string{kind + ":" + numbers.String()}
}
