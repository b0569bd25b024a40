// Package generator draws random scenarios that stay inside the documented fault model, so that any failure is a defect.
//
// A scenario is a series of episodes. Each applies faults, ends them, and is followed by a window in which the
// chain must be live. From a random episode on, so many outsiders are down that no block commits without the operator.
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

	// firstEpisodeTime leaves time for every key to commit its first custody claim.
	firstEpisodeTime scenario.Seconds = 8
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
	// operator and outsiders are validator numbers. Once the absent ones have stopped, outsiders leaves them out.
	operator, outsiders scenario.List
	// cluster holds the operator's keys, and spareCluster is the target of the next migration.
	cluster, spareCluster string
	// start is the beginning of the current episode.
	start scenario.Seconds
	// absent lists the outsiders that stay down through the last window, and tombstoned those that have equivocated.
	absent, tombstoned scenario.List
}

// Generate returns the scenario of a seed.
func Generate(seed int64, episodeCount int) (*scenario.Scenario, error) {
	if episodeCount < 1 || episodeCount > MaxEpisodes {
		return nil, fmt.Errorf("episode count is %d, expected 1 to %d", episodeCount, MaxEpisodes)
	}
	builder := &builder{
		Scenario: &scenario.Scenario{Name: fmt.Sprintf("generated-%d", seed), About: "Episodes:", Seed: seed},
		random:   rand.New(rand.NewPCG(uint64(seed), 0)), start: firstEpisodeTime,
	}
	builder.drawStake()
	builder.drawEnvironment()
	firstAbsenceIndex := builder.random.IntN(episodeCount)
	for index := range episodeCount {
		if index == firstAbsenceIndex {
			builder.requireOperator()
		}
		builder.addEpisode()
		builder.Expect = append(builder.Expect, scenario.Expectation{
			Check: scenario.CheckLive, From: builder.start + episodeLength, To: builder.start + episodeLength + recoveryLength,
		})
		builder.addEvent(episodeLength+builder.drawSeconds(0, recoveryLength-10), scenario.Event{Do: scenario.Probe})
		builder.start += episodeLength + recoveryLength
	}
	builder.Duration = builder.start
	return builder.Scenario, builder.Validate()
}

func drawElement[Element any](builder *builder, choices ...Element) Element {
	return choices[builder.random.IntN(len(choices))]
}

func (builder *builder) drawBool() bool { return builder.random.IntN(2) == 0 }

// drawSeconds returns a multiple of 0.25 s, which is exact in binary, from minimum to maximum.
func (builder *builder) drawSeconds(minimum, maximum scenario.Seconds) scenario.Seconds {
	return minimum + scenario.Seconds(builder.random.IntN(int(4*(maximum-minimum))+1))/4
}

func (builder *builder) sumPower(numbers scenario.List) (total int64) {
	for _, number := range numbers {
		total += builder.powers[number-1]
	}
	return total
}

// drawSubset adds candidates in random order while the subset's power stays at most maxPower.
func (builder *builder) drawSubset(candidates scenario.List, maxPower int64) scenario.List {
	subset := scenario.List{}
	for _, index := range builder.random.Perm(len(candidates)) {
		if builder.sumPower(subset)+builder.powers[candidates[index]-1] <= maxPower {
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
func (builder *builder) drawStake() {
	for builder.absent == nil {
		// Up to 17 nodes form a full mesh, so only the larger networks depend on relays.
		count, exponent := drawElement(builder, 6, 6, 6, 18)+builder.random.IntN(9), builder.random.IntN(3)
		builder.Stake, builder.outsiders = nil, nil
		for number := 1; number <= count; number++ {
			divisor := []int{1, number, number * number}[exponent]
			builder.Stake, builder.outsiders = append(builder.Stake, []int64{1, int64(10 + 600/divisor)}), append(builder.outsiders, number)
		}
		builder.powers = builder.ListPowers()
		total := builder.sumPower(builder.outsiders)
		builder.totalPower = total
		builder.operator = builder.drawSubset(builder.outsiders, total*drawElement[int64](builder, 20, 30, 33, 45, 60)/100)
		builder.outsiders = subtractLists(builder.outsiders, builder.operator)
		absent := builder.drawSubset(builder.outsiders, (total-1)/3)
		if len(builder.operator) > 0 && 3*(builder.sumPower(builder.outsiders)-builder.sumPower(absent)) <= 2*total {
			builder.absent = absent
		}
	}
	if len(builder.absent) > 0 && builder.drawBool() {
		builder.makeQuorumExact()
	}
}

// makeQuorumExact raises the power of an absent outsider until the others hold exactly the smallest quorum.
func (builder *builder) makeQuorumExact() {
	absentPower := builder.sumPower(builder.absent)
	increase := (builder.totalPower-absentPower-1)/2 - absentPower
	builder.Stake[builder.absent[0]-1][1] += increase
	builder.powers, builder.totalPower = builder.ListPowers(), builder.totalPower+increase
}

func (builder *builder) drawEnvironment() {
	primariesB := builder.drawSubset(builder.operator, builder.sumPower(builder.operator)*drawElement[int64](builder, 0, 50)/100)
	builder.cluster, builder.spareCluster = "main", "next"
	builder.Operator.Primaries = map[string]scenario.List{scenario.SiteA: subtractLists(builder.operator, primariesB), scenario.SiteB: primariesB}
	for _, name := range []string{builder.cluster, builder.spareCluster} {
		sites := []string{scenario.SiteA, scenario.SiteB, "third"}[:drawElement(builder, 3, 3, 2)]
		builder.Operator.Signers = append(builder.Operator.Signers, scenario.Cluster{Name: name, Sites: sites})
	}
	builder.OutsiderSites = []string{"eu", "us"}
	builder.Network = &scenario.Network{
		InsideSite: 0.5, JitterPercent: drawElement(builder, 10.0, 30), LossPercent: drawElement(builder, 0, 0, 0.5), RoundTrips: map[string]scenario.Milliseconds{},
	}
	sites := []string{scenario.SiteA, scenario.SiteB, "third", "eu", "us"}
	for index, second := range sites {
		for _, first := range sites[:index] {
			builder.Network.RoundTrips[first+" "+second] = scenario.Milliseconds(5 + builder.random.IntN(10*index*index+20))
		}
	}
	if builder.drawBool() {
		builder.Disk = &scenario.Disk{FlushP50: drawElement[scenario.Milliseconds](builder, 1, 5), FlushP99: drawElement[scenario.Milliseconds](builder, 10, 60)}
	}
	builder.Transactions = scenario.Transactions{
		PerSecond: 100, Accounts: 2000, Zipf: 1, Hot: scenario.HotAccounts{Accounts: 4, Share: 0.2},
		Bytes: [][]float64{{200, 0.9}, {2000, 0.1}}, Invalid: 0.02, Duplicate: 0.02,
	}
}

// requireOperator stops the absent outsiders for good, at the start of the current episode.
func (builder *builder) requireOperator() {
	builder.addEvent(0, scenario.Event{Do: scenario.Kill, Who: selectValidators(scenario.SelectValidator, builder.absent)})
	builder.outsiders = subtractLists(builder.outsiders, builder.absent)
}

// addEvent adds event at an offset from the start of the episode.
func (builder *builder) addEvent(offset scenario.Seconds, event scenario.Event) {
	event.At = builder.start + offset
	builder.Timeline = append(builder.Timeline, event)
}

func selectValidators(kind string, numbers scenario.List) []string {
	return []string{kind + ":" + numbers.String()}
}
