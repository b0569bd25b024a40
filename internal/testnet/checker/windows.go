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
	// minReportedHalt is the length of a halted window in which some running node must report it, whatever the
	// allowances above.
	minReportedHalt = 10 * time.Second
)

// listHeights returns the heights that were first committed after from and no later than to.
func (c *checker) listHeights(from, to history.Time) []int64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.commitTimes)), func(height int64) bool {
		return c.commitTimes[height] <= from || c.commitTimes[height] > to
	})
}

func (c *checker) countSuccessfulTransfers(heights []int64) (count int) {
	for _, height := range heights {
		count += c.blocks[height].SuccessCount
	}
	return count
}

func (c *checker) checkExpectations() {
	for _, expectation := range c.run.Scenario.Expect {
		window := resolveWindow(expectation, c.events, c.run.Scenario.Duration)
		summary, failures := "not judged", []string{"late events left no time in the window"}
		var figures Figures
		if window.From < window.To {
			summary, failures = c.checkWindow(window, (expectation.To - expectation.From).Duration())
			figures = c.measureInterval(interval{c.toTime(window.From), c.toTime(window.To)})
		}
		if window != expectation {
			summary += fmt.Sprintf("; late events moved it to %.1f-%.1f s", window.From, window.To)
		}
		for index, failure := range failures {
			failures[index] = fmt.Sprintf("%s from %v to %v s: %s", expectation.Check, expectation.From, expectation.To, failure)
		}
		c.addFailures(failures)
		c.report.Windows = append(c.report.Windows, Window{
			Expectation: expectation, Passed: len(failures) == 0, Summary: summary, Figures: figures,
		})
	}
}

func (c *checker) checkWindow(window scenario.Expectation, scheduledLength time.Duration) (string, []string) {
	if window.Check == scenario.CheckHalted {
		return c.checkHalted(window, scheduledLength >= minReportedHalt)
	}
	return map[string]func(scenario.Expectation) (summary string, failures []string){
		scenario.CheckLive: c.checkLive, scenario.CheckPace: c.checkPace,
		scenario.CheckMigrated: c.checkMigrated, scenario.CheckRecovered: c.checkRecovered,
	}[window.Check](window)
}

func (c *checker) checkPace(window scenario.Expectation) (summary string, failures []string) {
	heights := c.listHeights(c.toTime(window.From), c.toTime(window.To))
	length := float64(window.To - window.From)
	blockRate, transferRate := float64(len(heights))/length, float64(c.countSuccessfulTransfers(heights))/length
	if blockRate < minPaceFraction {
		failures = append(failures, fmt.Sprintf("%.3f blocks a second, expected at least %v", blockRate, minPaceFraction))
	}
	if minimum := minPaceFraction * c.run.Scenario.Transactions.PerSecond; transferRate < minimum {
		failures = append(failures, fmt.Sprintf("%.0f transfers a second, expected at least %.0f", transferRate, minimum))
	}
	return fmt.Sprintf("%.2f blocks/s, %.0f transfers/s", blockRate, transferRate), failures
}

func (c *checker) checkLive(window scenario.Expectation) (summary string, failures []string) {
	previous, end := c.toTime(window.From), c.toTime(window.To)
	heights := c.listHeights(previous, end)
	var times []history.Time
	for _, height := range heights {
		times = append(times, c.commitTimes[height])
	}
	var longestGap time.Duration
	for _, instant := range append(times, end) {
		gap := instant.Sub(previous)
		if gap > maxLiveGap {
			failures = append(failures, fmt.Sprintf("no commit for %.1f s after %.1f s, expected at most %v", gap.Seconds(),
				c.toSeconds(previous), maxLiveGap))
		}
		longestGap, previous = max(longestGap, gap), instant
	}
	if len(heights) < minLiveCommits {
		failures = append(failures, fmt.Sprintf("%d commits, expected at least %d", len(heights), minLiveCommits))
	}
	return fmt.Sprintf("%d commits, longest gap %.1f s", len(heights), longestGap.Seconds()), failures
}

func (c *checker) checkHalted(window scenario.Expectation, needsReport bool) (summary string, failures []string) {
	from, to := c.toTime(window.From), c.toTime(window.To)
	c.report.Resume = append(c.report.Resume, c.measureResume(to))
	for _, height := range c.listHeights(from, to) {
		failures = append(failures, fmt.Sprintf("height %d committed at %.1f s", height, c.toSeconds(c.commitTimes[height])))
	}
	if len(failures) > 0 {
		return fmt.Sprintf("%d commits", len(failures)), failures
	}
	haltedHeight := slices.Max(append(c.listHeights(math.MinInt64, to), 0))
	nodeHeights, hasStartedNode := map[string]int64{}, false
	for _, status := range c.statuses {
		if status.Time < from || status.Time > to {
			continue
		}
		hasStartedNode = hasStartedNode || status.Uptime > maxStartTime
		if problem := c.checkStatus(status, haltedHeight); problem != "" {
			failures = append(failures, fmt.Sprintf("at %.1f s, %s %s", c.toSeconds(status.Time), status.Node, problem))
		} else if status.Halted {
			nodeHeights[status.Node] = max(nodeHeights[status.Node], status.Height)
		}
	}
	if hasStartedNode && len(nodeHeights) == 0 && needsReport {
		failures = append(failures, "nodes are running, but none reports the halt")
	}
	reportedHeights := slices.Compact(slices.Sorted(maps.Values(nodeHeights)))
	return fmt.Sprintf("halted at height %d; %d nodes report the halt, at heights %v", haltedHeight, len(nodeHeights),
		reportedHeights), failures
}

// checkStatus returns what is wrong with a status answer during a halt, or "".
func (c *checker) checkStatus(status history.Status, haltedHeight int64) string {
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
	for _, commit := range c.commits[status.Height] {
		if commit.Node == status.Node && status.Time.Sub(commit.Time).Abs() < haltDetectionTime {
			return ""
		}
	}
	return fmt.Sprintf("does not report the halt at height %d", status.Height)
}

func (c *checker) measureResume(haltEnd history.Time) (resume Resume) {
	heights := c.listHeights(haltEnd, math.MaxInt64)
	if len(heights) >= 1 {
		resume.First = new(roundSeconds(c.commitTimes[heights[0]].Sub(haltEnd)))
	}
	if len(heights) >= 4 {
		resume.Fourth = new(roundSeconds(c.commitTimes[heights[3]].Sub(haltEnd)))
	}
	return resume
}
