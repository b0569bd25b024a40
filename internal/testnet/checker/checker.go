// Package checker judges a run from its history alone, and computes the figures of its report.
package checker

import (
	"errors"
	"fmt"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/testnet/history"
	"github.com/haltsafe/haltsafe/internal/testnet/load"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// maxFailuresPerCheck bounds the lines that one check adds to a report. One more line counts the rest.
const maxFailuresPerCheck = 10

// checker holds the state of one evaluation.
type checker struct {
	*records
	report *Report
	// commitTimes has the time at which any node first committed each height.
	commitTimes map[int64]history.Time
	// numbers maps keys to validator numbers.
	numbers   map[chain.PublicKey]int
	transfers load.Report
}

// Check reads the history in paths (files or directories) and evaluates it.
// A history without a run record has no timeline, so only its safety is judged.
func Check(paths ...string) (*Report, error) {
	records, err := readRecords(paths)
	if err != nil {
		return nil, err
	}
	if records.run == nil && len(records.signatures) == 0 && len(records.commits) == 0 {
		return nil, errors.New("the history has no run, signature or commit record")
	}
	checker := &checker{
		records: records, report: &Report{Failures: []string{}, Resume: []Resume{}},
		commitTimes: map[int64]history.Time{}, numbers: map[chain.PublicKey]int{},
	}
	for height, commits := range records.commits {
		checker.commitTimes[height] = findFirstCommit(commits).Time
	}
	if records.run != nil {
		for index, key := range records.run.Keys {
			checker.numbers[key] = index + 1
		}
	}
	for _, check := range []func() []string{
		checker.checkSignatures, checker.checkForks, checker.checkHosts, checker.checkStates, checker.checkTransfers,
	} {
		checker.addFailures(check())
	}
	if records.run != nil {
		for _, check := range []func() []string{
			checker.checkQuorums, checker.checkPrecommits, checker.checkAnswers, checker.checkStakes, checker.checkProcesses,
			checker.checkSchedule,
		} {
			checker.addFailures(check())
		}
		checker.checkExpectations()
		checker.measureRun()
	}
	checker.report.Passed = len(checker.report.Failures) == 0
	return checker.report, nil
}

func (c *checker) addFailures(failures []string) {
	if omittedCount := len(failures) - maxFailuresPerCheck; omittedCount > 0 {
		failures = append(failures[:maxFailuresPerCheck], fmt.Sprintf("... and %d more of the same kind", omittedCount))
	}
	c.report.Failures = append(c.report.Failures, failures...)
}

func (c *checker) describeKey(key chain.PublicKey) string {
	if number, found := c.numbers[key]; found {
		return fmt.Sprintf("validator %d", number)
	}
	return "key " + key.String()
}

// toTime converts an offset from time 0.
func (c *checker) toTime(offset scenario.Seconds) history.Time {
	return c.run.Start.Add(offset.Duration())
}

// toSeconds returns the offset of instant from time 0, to the millisecond.
func (c *checker) toSeconds(instant history.Time) float64 {
	return roundSeconds(instant.Sub(c.run.Start))
}

func roundSeconds(duration time.Duration) float64 { return float64(duration.Milliseconds()) / 1000 }

func findFirstCommit(commits []history.Commit) history.Commit {
	first := commits[0]
	for _, commit := range commits {
		if commit.Time < first.Time {
			first = commit
		}
	}
	return first
}
