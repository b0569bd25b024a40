package checker

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/testnet/history"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// The report explains the minSlowHeightCount slowest heights, and up to maxSlowHeightCount that took over
// slowHeightSeconds.
const (
	minSlowHeightCount = 5
	maxSlowHeightCount = 20
	slowHeightSeconds  = 2
)

// interval is the time after from, up to and including to.
type interval struct{ from, to history.Time }

func (i interval) contains(instant history.Time) bool { return instant > i.from && instant <= i.to }

// measureRun fills in the figures and the details of the report. They cover time 0 to the scenario's duration.
func (c *checker) measureRun() {
	report, definition := c.report, c.run.Scenario
	report.Scenario = definition.Name
	report.Seed = definition.Seed
	report.Duration = float64(definition.Duration)
	whole := interval{c.run.Start, c.toTime(definition.Duration)}
	report.Figures = c.measureInterval(whole)
	heights := c.listHeights(whole.from, whole.to)
	report.MissedBlocks = c.measureSignedShare(new(Figures), heights)
	details := c.measureHeights(new(Figures), heights)
	slices.SortStableFunc(details, func(a, b Height) int { return cmp.Compare(b.Interval, a.Interval) })
	for index, detail := range details[:min(len(details), maxSlowHeightCount)] {
		if index < minSlowHeightCount || detail.Interval > slowHeightSeconds {
			c.explainHeight(&detail)
			report.SlowestHeights = append(report.SlowestHeights, detail)
		}
	}
	c.listEvents()
	c.countMisbehavior()
	report.Migrations = c.listMigrations()
}

func (c *checker) measureInterval(span interval) Figures {
	heights, seconds := c.listHeights(span.from, span.to), span.to.Sub(span.from).Seconds()
	figures := Figures{
		BlockCount: len(heights), BlocksPerSecond: float64(len(heights)) / seconds,
		TransfersPerSecond: float64(c.countSuccessfulTransfers(heights)) / seconds,
	}
	c.measureSignedShare(&figures, heights)
	c.measureHeights(&figures, heights)
	c.measureSignRequests(&figures, span)
	c.measureTransfers(&figures, span)
	figures.OfferedPerSecond = float64(figures.Transactions.Submitted) / seconds
	c.measureUsage(&figures, span)
	c.measureTraffic(&figures, span)
	figures.NodeLoad = c.measureNodeLoad(span)
	return figures
}

// measureTransfers covers the transfers that arrived in span, whenever they committed.
func (c *checker) measureTransfers(figures *Figures, span interval) {
	var latencies []time.Duration
	counts := &figures.Transactions
	for _, outcome := range c.transfers.Outcomes {
		if !span.contains(history.Time(outcome.ArrivalNs)) {
			continue
		}
		latencies = append(latencies, outcome.Latency)
		counts.Submitted++
		if outcome.IsCommitted {
			counts.Committed++
		}
	}
	counts.Uncommitted = counts.Submitted - counts.Committed
	for observedNs, sample := range c.transfers.Counts {
		if span.contains(history.Time(observedNs)) {
			counts.Refused += sample.Refused
			counts.Unanswered += sample.Unanswered
			counts.Resubmitted += sample.Resubmitted
		}
	}
	figures.TransactionLatency = summarizeLatencies(latencies)
	latencies = latencies[:0]
	for _, acceptance := range c.transfers.Acceptances {
		if span.contains(history.Time(acceptance.SentNs)) {
			latencies = append(latencies, slices.Repeat([]time.Duration{acceptance.Latency}, acceptance.TransferCount)...)
		}
	}
	figures.AcceptanceLatency = summarizeLatencies(latencies)
}

func (c *checker) measureSignRequests(figures *Figures, span interval) {
	var latencies []time.Duration
	for _, request := range c.signRequests {
		if !span.contains(request.Time) {
			continue
		}
		switch request.Outcome {
		case history.OutcomeSigned:
			latencies = append(latencies, request.Latency)
		case history.OutcomeRefused:
			figures.SignRefused++
		default:
			figures.SignUnanswered++
		}
	}
	figures.SignLatency = summarizeLatencies(latencies)
}

// measureHeights computes the commit latency over all nodes, and describes each height.
func (c *checker) measureHeights(figures *Figures, heights []int64) (details []Height) {
	var latencies, intervals []time.Duration
	for _, height := range heights {
		var heightLatencies []time.Duration
		for _, commit := range listFirstCommitsByNode(c.commits[height]) {
			proposed, found := c.proposalTimes[chain.Position{Height: height, Round: commit.Round, Step: chain.StepProposal}]
			if found && !commit.CaughtUp {
				heightLatencies = append(heightLatencies, commit.Time.Sub(proposed))
			}
		}
		gap := c.commitTimes[height].Sub(cmp.Or(c.commitTimes[height-1], c.run.Start))
		latencies = append(latencies, heightLatencies...)
		intervals = append(intervals, gap)
		details = append(details, Height{
			Height: height, At: c.toSeconds(c.commitTimes[height]), Interval: roundSeconds(gap),
			Round: c.commits[height][0].Round, TransactionCount: c.blocks[height].TransactionCount,
			CommitLatency: summarizeLatencies(heightLatencies),
		})
	}
	figures.CommitLatency = summarizeLatencies(latencies)
	figures.BlockInterval = summarizeLatencies(intervals)
	return details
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

func (c *checker) measureUsage(figures *Figures, span interval) {
	const mebibyte = 1 << 20
	var nodeSeconds, signerSeconds, nodeBlocks float64
	nodeCounts, busySeconds, totalSeconds := map[string]int{}, map[string]float64{}, map[string]float64{}
	for _, usage := range c.usages {
		seconds := usage.To.Sub(usage.From).Seconds()
		if !span.contains(usage.GetMidpoint()) || seconds <= 0 {
			continue
		}
		nodeSeconds += usage.NodeCPUSeconds
		signerSeconds += usage.SignerCPUSeconds
		nodeCounts[usage.Host] = usage.NodeCount
		busySeconds[usage.Host] += usage.HostCPUShare * seconds
		totalSeconds[usage.Host] += seconds
		figures.PeakNodeMiB = max(figures.PeakNodeMiB, float64(usage.PeakNodeBytes)/mebibyte)
		figures.PeakSignerMiB = max(figures.PeakSignerMiB, float64(usage.PeakSignerBytes)/mebibyte)
	}
	var shares Distribution
	for _, host := range slices.Sorted(maps.Keys(nodeCounts)) {
		nodeBlocks += float64(nodeCounts[host] * figures.BlockCount)
		shares.add(busySeconds[host]/totalSeconds[host], len(nodeCounts))
	}
	figures.HostCPUShare = shares.Mean
	figures.BusiestHostCPUShare = shares.Max
	if nodeBlocks > 0 {
		figures.CPUPerNodeBlock = (nodeSeconds + signerSeconds) / nodeBlocks
		figures.SignerCPUPerNodeBlock = signerSeconds / nodeBlocks
	}
}

func (c *checker) measureTraffic(figures *Figures, span interval) {
	messageCounts, byteCounts := map[string]float64{}, map[string]float64{}
	for _, traffic := range c.traffic {
		if span.contains(traffic.Time) {
			messageCounts[traffic.Node] += traffic.MessageCount
			byteCounts[traffic.Node] += traffic.ByteCount
		}
	}
	blockCount := float64(max(figures.BlockCount, 1))
	for _, node := range slices.Sorted(maps.Keys(byteCounts)) {
		if byteCounts[node] > byteCounts[figures.BusiestNode] {
			figures.BusiestNode = node
		}
		figures.MessagesPerNodeBlock.add(messageCounts[node]/blockCount, len(byteCounts))
		figures.BytesPerNodeBlock.add(byteCounts[node]/blockCount, len(byteCounts))
	}
}

// countMisbehavior lists each behavior of the timeline, also one that never had an occasion.
func (c *checker) countMisbehavior() {
	c.report.Misbehavior = map[scenario.Behavior]int64{}
	for _, event := range c.run.Scenario.Timeline {
		if event.Do == scenario.Misbehave {
			c.report.Misbehavior[event.Behavior] = 0
		}
	}
	for _, record := range c.misbehaviors {
		c.report.Misbehavior[record.Behavior] += record.Count
	}
}

// listEvents lists each event once, however many hosts recorded it.
func (c *checker) listEvents() {
	slices.SortStableFunc(c.events, func(first, second history.Event) int { return cmp.Compare(first.Time, second.Time) })
	lastTimes := map[string]history.Time{}
	for _, event := range c.events {
		if c.run.MultiHost && event.Time.Sub(lastTimes[event.Description]) < 5*time.Second {
			continue
		}
		lastTimes[event.Description] = event.Time
		entry := Event{At: c.toSeconds(event.Time), Description: event.Description}
		c.report.Events = append(c.report.Events, entry)
		if event.TriggerTimedOut {
			c.report.TimedOutTriggers = append(c.report.TimedOutTriggers, entry)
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
