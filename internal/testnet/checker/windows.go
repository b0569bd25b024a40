package checker

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/testnet/history"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

const (
	maxLiveGap      = 30 * time.Second
	minLiveCommits  = 3
	minPaceFraction = 0.9
	// haltDetectionTime is how long a node may take to report a halt, after a commit or its own start.
	haltDetectionTime = 6 * time.Second
	// maxStartTime is how long a node may take to answer status requests after its start.
	maxStartTime = 15 * time.Second
	// minReportedHalt is the length of a halted window in which some running node must report it, whatever the allowances above.
	minReportedHalt = 10 * time.Second
)

// listHeights returns the heights that were first committed after from and no later than to.
func (checker *checker) listHeights(from, to history.Time) []int64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(checker.commitTimes)), func(height int64) bool {
		return checker.commitTimes[height] <= from || checker.commitTimes[height] > to
	})
}

func (checker *checker) countSuccessfulTransfers(heights []int64) (count int) {
	for _, height := range heights {
		count += checker.blocks[height].SuccessCount
	}
	return count
}

func (checker *checker) checkExpectations() {
	checks := map[string]func(scenario.Expectation) (summary string, failures []string){
		scenario.CheckHalted: checker.checkHalted, scenario.CheckLive: checker.checkLive, scenario.CheckPace: checker.checkPace,
		scenario.CheckMigrated: checker.checkMigrated,
	}
	for _, expectation := range checker.run.Scenario.Expect {
		summary, failures := checks[expectation.Check](expectation)
		for index, failure := range failures {
			failures[index] = fmt.Sprintf("%s from %v to %v s: %s", expectation.Check, expectation.From, expectation.To, failure)
		}
		checker.addFailures(failures)
		checker.report.Windows = append(checker.report.Windows, Window{Expectation: expectation, Passed: len(failures) == 0, Summary: summary})
	}
}

func (checker *checker) checkPace(window scenario.Expectation) (summary string, failures []string) {
	heights := checker.listHeights(checker.toTime(window.From), checker.toTime(window.To))
	length := float64(window.To - window.From)
	blockRate, transferRate := float64(len(heights))/length, float64(checker.countSuccessfulTransfers(heights))/length
	if blockRate < minPaceFraction {
		failures = append(failures, fmt.Sprintf("%.3f blocks a second, expected at least %v", blockRate, minPaceFraction))
	}
	if minimum := minPaceFraction * checker.run.Scenario.Transactions.PerSecond; transferRate < minimum {
		failures = append(failures, fmt.Sprintf("%.0f transfers a second, expected at least %.0f", transferRate, minimum))
	}
	return fmt.Sprintf("%.2f blocks/s, %.0f transfers/s", blockRate, transferRate), failures
}

func (checker *checker) checkLive(window scenario.Expectation) (summary string, failures []string) {
	previous, end := checker.toTime(window.From), checker.toTime(window.To)
	heights := checker.listHeights(previous, end)
	var times []history.Time
	for _, height := range heights {
		times = append(times, checker.commitTimes[height])
	}
	var longestGap time.Duration
	for _, instant := range append(times, end) {
		gap := instant.Sub(previous)
		if gap > maxLiveGap {
			failures = append(failures, fmt.Sprintf("no commit for %.1f s after %.1f s, expected at most %v", gap.Seconds(), checker.toSeconds(previous), maxLiveGap))
		}
		longestGap, previous = max(longestGap, gap), instant
	}
	if len(heights) < minLiveCommits {
		failures = append(failures, fmt.Sprintf("%d commits, expected at least %d", len(heights), minLiveCommits))
	}
	return fmt.Sprintf("%d commits, longest gap %.1f s", len(heights), longestGap.Seconds()), failures
}

func (checker *checker) checkHalted(window scenario.Expectation) (summary string, failures []string) {
	from, to := checker.toTime(window.From), checker.toTime(window.To)
	checker.report.Resume = append(checker.report.Resume, checker.measureResume(to))
	for _, height := range checker.listHeights(from, to) {
		failures = append(failures, fmt.Sprintf("height %d committed at %.1f s", height, checker.toSeconds(checker.commitTimes[height])))
	}
	if len(failures) > 0 {
		return fmt.Sprintf("%d commits", len(failures)), failures
	}
	haltedHeight := slices.Max(append(checker.listHeights(math.MinInt64, to), 0))
	nodeHeights, hasStartedNode := map[string]int64{}, false
	for _, status := range checker.statuses {
		if status.Time < from || status.Time > to {
			continue
		}
		hasStartedNode = hasStartedNode || status.Uptime > maxStartTime
		if problem := checker.checkStatus(status, haltedHeight); problem != "" {
			failures = append(failures, fmt.Sprintf("at %.1f s, %s %s", checker.toSeconds(status.Time), status.Node, problem))
		} else if status.Halted {
			nodeHeights[status.Node] = max(nodeHeights[status.Node], status.Height)
		}
	}
	if hasStartedNode && len(nodeHeights) == 0 && to.Sub(from) >= minReportedHalt {
		failures = append(failures, "nodes are running, but none reports the halt")
	}
	reportedHeights := slices.Compact(slices.Sorted(maps.Values(nodeHeights)))
	return fmt.Sprintf("halted at height %d; %d nodes report the halt, at heights %v", haltedHeight, len(nodeHeights), reportedHeights), failures
}

// checkStatus returns what is wrong with a status answer during a halt, or "".
func (checker *checker) checkStatus(status history.Status, haltedHeight int64) string {
	switch {
	case status.Error != "" && status.Uptime > maxStartTime:
		return "did not answer a status request: " + status.Error
	case status.Error != "" || (status.CatchingUp && (status.Height < haltedHeight || status.Uptime < maxStartTime)):
		return ""
	case status.Height > haltedHeight || status.Height < status.AppliedHeight:
		return fmt.Sprintf("reports height %d, expected %d to %d", status.Height, status.AppliedHeight, haltedHeight)
	case status.Halted || status.Uptime < haltDetectionTime:
		return ""
	}
	for _, commit := range checker.commits[status.Height] {
		if commit.Node == status.Node && status.Time.Sub(commit.Time).Abs() < haltDetectionTime {
			return ""
		}
	}
	return fmt.Sprintf("does not report the halt at height %d", status.Height)
}

func (checker *checker) measureResume(haltEnd history.Time) (resume Resume) {
	heights := checker.listHeights(haltEnd, math.MaxInt64)
	if len(heights) >= 1 {
		resume.First = new(roundSeconds(checker.commitTimes[heights[0]].Sub(haltEnd)))
	}
	if len(heights) >= 4 {
		resume.Fourth = new(roundSeconds(checker.commitTimes[heights[3]].Sub(haltEnd)))
	}
	return resume
}
