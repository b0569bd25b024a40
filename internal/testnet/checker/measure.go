package checker

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/testnet/history"
)

const slowHeightCount = 5

// measureRun fills in the figures of the report. They cover time 0 to the scenario's duration.
func (checker *checker) measureRun() {
	report, definition := checker.report, checker.run.Scenario
	heights := checker.listHeights(checker.run.Start, checker.toTime(definition.Duration))
	report.Scenario, report.Seed, report.Duration = definition.Name, definition.Seed, float64(definition.Duration)
	report.BlockCount, report.SkipCount = len(heights), checker.skipCount
	report.BlocksPerSecond = float64(len(heights)) / report.Duration
	report.TransfersPerSecond = float64(checker.countSuccessfulTransfers(heights)) / report.Duration
	checker.measureSignedShare(heights)
	checker.measureSignRequests()
	checker.measureHeights(heights)
	checker.measureUsage()
	checker.measureTraffic()
	checker.listEvents()
	report.Migrations = checker.listMigrations()
}

func (checker *checker) measureSignedShare(heights []int64) {
	report := checker.report
	report.WorstKeySignedShare = 1
	// The final block has no successor to record its commit. Nor does a block whose successor was decided but never executed.
	heights = slices.DeleteFunc(slices.Clone(heights), func(height int64) bool {
		return height == heights[len(heights)-1] || (height == heights[len(heights)-1]-1 && checker.blocks[height+1].Height == 0)
	})
	numbers := checker.run.Scenario.Operator.ListValidators()
	if len(heights) == 0 && len(numbers) > 0 {
		report.WorstKeySignedShare = 0
		return
	}
	missedByHeight := map[int64]*MissedBlock{}
	for _, number := range numbers {
		key, missedCount, runLength := checker.run.Keys[number-1], 0, 0
		for _, height := range heights {
			commit := checker.commits[height][0]
			index := slices.Index(checker.validators[commit.ValidatorsHash].Keys, key)
			if checker.blocks[height+1].LastCommit.Has(index) {
				runLength = 0
				continue
			}
			missedCount, runLength = missedCount+1, runLength+1
			report.LongestMissedRun = max(report.LongestMissedRun, runLength)
			if missedByHeight[height] == nil {
				missedByHeight[height] = &MissedBlock{Height: height, At: checker.toSeconds(checker.commitTimes[height])}
			}
			checker.addMissedKey(missedByHeight[height], number, commit)
		}
		report.WorstKeySignedShare = min(report.WorstKeySignedShare, 1-float64(missedCount)/float64(len(heights)))
	}
	for _, height := range slices.Sorted(maps.Keys(missedByHeight)) {
		report.MissedBlocks = append(report.MissedBlocks, *missedByHeight[height])
	}
}

// addMissedKey classifies a miss by what the key signed in the commit's round.
func (checker *checker) addMissedKey(missed *MissedBlock, number int, commit history.Commit) {
	position := chain.Position{Height: commit.Height, Round: commit.Round, Step: chain.StepPrecommit}
	switch values := checker.signatures[slot{checker.run.Keys[number-1], position}]; {
	case len(values) == 0:
		missed.Unsigned = append(missed.Unsigned, number)
	case values[0].block != commit.BlockHash:
		missed.SignedNil = append(missed.SignedNil, number)
	default:
		missed.Omitted = append(missed.Omitted, number)
		missed.OmittedDelay = max(missed.OmittedDelay, roundSeconds(values[0].time.Sub(checker.commitTimes[commit.Height])))
		missed.NextProposer = checker.findProposer(commit.Height + 1)
	}
}

// findProposer returns the validator number of a block's proposer, or 0.
func (checker *checker) findProposer(height int64) int {
	proposer := checker.blocks[height].Proposer
	return 1 + slices.IndexFunc(checker.run.Keys, func(key chain.PublicKey) bool { return key.Address() == proposer })
}

func (checker *checker) measureSignRequests() {
	var latencies []time.Duration
	for _, request := range checker.signRequests {
		if request.Time < checker.run.Start || request.Time > checker.toTime(checker.run.Scenario.Duration) {
			continue
		}
		switch request.Outcome {
		case history.OutcomeSigned:
			latencies = append(latencies, request.Latency)
		case history.OutcomeRefused:
			checker.report.SignRefused++
		default:
			checker.report.SignUnanswered++
		}
	}
	checker.report.SignLatency = summarizeLatencies(latencies)
}

// measureHeights computes the commit latency over all nodes, and finds the slowest heights.
func (checker *checker) measureHeights(heights []int64) {
	proposalTimes := map[chain.Position]history.Time{}
	for slot, values := range checker.signatures {
		if slot.position.Step == chain.StepProposal {
			proposalTimes[slot.position] = values[0].time
		}
	}
	var latencies, intervals []time.Duration
	var details []Height
	for _, height := range heights {
		var heightLatencies []time.Duration
		for _, commit := range listFirstCommitsByNode(checker.commits[height]) {
			if proposed, found := proposalTimes[chain.Position{Height: height, Round: commit.Round, Step: chain.StepProposal}]; found && !commit.CaughtUp {
				heightLatencies = append(heightLatencies, commit.Time.Sub(proposed))
			}
		}
		interval := checker.commitTimes[height].Sub(cmp.Or(checker.commitTimes[height-1], checker.run.Start))
		latencies, intervals = append(latencies, heightLatencies...), append(intervals, interval)
		details = append(details, Height{
			Height: height, At: checker.toSeconds(checker.commitTimes[height]), Interval: roundSeconds(interval),
			Round: checker.commits[height][0].Round, TransactionCount: checker.blocks[height].TransactionCount,
			CommitLatency: summarizeLatencies(heightLatencies),
		})
	}
	checker.report.CommitLatency, checker.report.BlockInterval = summarizeLatencies(latencies), summarizeLatencies(intervals)
	slices.SortStableFunc(details, func(first, second Height) int { return cmp.Compare(second.Interval, first.Interval) })
	checker.report.SlowestHeights = details[:min(len(details), slowHeightCount)]
	for index, detail := range checker.report.SlowestHeights {
		checker.report.SlowestHeights[index].Proposer = checker.findProposer(detail.Height)
	}
}

// listFirstCommitsByNode leaves out the commits that a node repeats after a restore.
func listFirstCommitsByNode(commits []history.Commit) map[string]history.Commit {
	firstCommits := make(map[string]history.Commit, len(commits))
	for _, commit := range commits {
		if earlier, found := firstCommits[commit.Node]; !found || commit.Time < earlier.Time {
			firstCommits[commit.Node] = commit
		}
	}
	return firstCommits
}

func (checker *checker) measureUsage() {
	const mebibyte = 1 << 20
	report := checker.report
	var nodeSeconds, signerSeconds, nodeBlocks float64
	for _, usage := range checker.usages {
		nodeSeconds, signerSeconds = nodeSeconds+usage.NodeCPUSeconds, signerSeconds+usage.SignerCPUSeconds
		nodeBlocks += float64(usage.NodeCount * len(checker.listHeights(usage.From, usage.To)))
		report.PeakNodeMiB = max(report.PeakNodeMiB, float64(usage.PeakNodeBytes)/mebibyte)
		report.PeakSignerMiB = max(report.PeakSignerMiB, float64(usage.PeakSignerBytes)/mebibyte)
		report.HostCPUShare += usage.HostCPUShare / float64(len(checker.usages))
		report.BusiestHostCPUShare = max(report.BusiestHostCPUShare, usage.HostCPUShare)
	}
	if nodeBlocks > 0 {
		report.CPUPerNodeBlock, report.SignerCPUPerNodeBlock = (nodeSeconds+signerSeconds)/nodeBlocks, signerSeconds/nodeBlocks
	}
}

func (checker *checker) measureTraffic() {
	report := checker.report
	blockCount := float64(max(report.BlockCount, 1))
	for _, traffic := range checker.traffic {
		report.MessagesPerNodeBlock.add(traffic.MessageCount/blockCount, len(checker.traffic))
		report.BytesPerNodeBlock.add(traffic.ByteCount/blockCount, len(checker.traffic))
	}
}

// listEvents lists each event once, however many hosts recorded it.
func (checker *checker) listEvents() {
	slices.SortStableFunc(checker.events, func(first, second history.Event) int { return cmp.Compare(first.Time, second.Time) })
	lastTimes := map[string]history.Time{}
	for _, event := range checker.events {
		if checker.run.MultiHost && event.Time.Sub(lastTimes[event.Description]) < 5*time.Second {
			continue
		}
		lastTimes[event.Description] = event.Time
		entry := Event{At: checker.toSeconds(event.Time), Description: event.Description}
		checker.report.Events = append(checker.report.Events, entry)
		if event.TriggerTimedOut {
			checker.report.TimedOutTriggers = append(checker.report.TimedOutTriggers, entry)
		}
	}
}

// summarizeLatencies sorts samples, and returns their nearest-rank percentiles.
func summarizeLatencies(samples []time.Duration) Latency {
	if len(samples) == 0 {
		return Latency{}
	}
	slices.Sort(samples)
	getPercentile := func(fraction float64) float64 {
		return float64(samples[int(math.Ceil(fraction*float64(len(samples))))-1].Microseconds()) / 1000
	}
	return Latency{P50: getPercentile(0.5), P99: getPercentile(0.99), Max: getPercentile(1), Count: len(samples)}
}
