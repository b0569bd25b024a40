package checker

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
)

// maxMissedBlockLines bounds the text report. The JSON report lists every missed block.
const maxMissedBlockLines = 20

// WriteText writes the report for a terminal, with the verdict last.
func (report *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	// The table keeps the first write error for Flush.
	printLine := func(format string, arguments ...any) { _, _ = fmt.Fprintf(table, format+"\n", arguments...) }
	if report.Duration > 0 {
		printLine("\nScenario %q, seed %d, %v s", report.Scenario, report.Seed, report.Duration)
	}
	printLine("  safety\t%d conflicting signatures among %d, %d forks", report.ConflictingSignatures, report.SignatureCount, report.Forks)
	if report.Duration > 0 {
		report.printFigures(printLine)
		report.printDetails(printLine)
	}
	if report.Passed {
		printLine("\nPASSED")
	} else {
		printLine("\nFAILED\n  %s", strings.Join(report.Failures, "\n  "))
	}
	return table.Flush()
}

func (report *Report) printFigures(printLine func(string, ...any)) {
	if report.UnrecordedPrecommits > 0 {
		printLine("  gaps\t%d precommits in commits have no signature record", report.UnrecordedPrecommits)
	}
	if report.EquivocationCount > 0 || len(report.Tombstoned) > 0 {
		printLine("  equivocation\t%d slots; tombstoned validators: %v", report.EquivocationCount, report.Tombstoned)
	}
	printLine("  worst key\t%.2f%% of blocks signed, longest missed run %d", 100*report.WorstKeySignedShare, report.LongestMissedRun)
	printLine("  throughput\t%d blocks, %.2f blocks/s, %.0f transfers/s", report.BlockCount, report.BlocksPerSecond, report.TransfersPerSecond)
	printLine("  sign latency\t%v; %d refused, %d unanswered, %d skips", report.SignLatency, report.SignRefused, report.SignUnanswered, report.SkipCount)
	printLine("  block interval\t%v", report.BlockInterval)
	printLine("  commit latency\t%v", report.CommitLatency)
	printLine("  transfer latency\t%v; %d refusals, %d resubmitted, %d uncommitted", report.TransactionLatency,
		report.Transactions.Refused, report.Transactions.Resubmitted, report.Transactions.Uncommitted)
	for _, resume := range report.Resume {
		printLine("  resume\tfirst commit %s, fourth %s", formatOptionalSeconds(resume.First), formatOptionalSeconds(resume.Fourth))
	}
	for _, migration := range report.Migrations {
		printLine("  migration\t%v", migration)
	}
	printLine("  CPU\t%.4f s per node and block, of which signers %.4f; host %.0f%%", report.CPUPerNodeBlock, report.SignerCPUPerNodeBlock, 100*report.HostCPUShare)
	printLine("  memory\tlargest node %.0f MiB, largest signer %.0f MiB", report.PeakNodeMiB, report.PeakSignerMiB)
	if report.MessagesPerNodeBlock.Max > 0 {
		printLine("  sent per node and block\t%.0f writes (max %.0f), %.0f kB (max %.0f)", report.MessagesPerNodeBlock.Mean,
			report.MessagesPerNodeBlock.Max, report.BytesPerNodeBlock.Mean/1000, report.BytesPerNodeBlock.Max/1000)
	}
}

func (report *Report) printDetails(printLine func(string, ...any)) {
	printSection := func(title string, lineCount int) {
		if lineCount > 0 {
			printLine("\n%s", title)
		}
	}
	printSection("Windows", len(report.Windows))
	for _, window := range report.Windows {
		printLine("  %s\t%s\t%v-%v s\t%s", map[bool]string{true: "ok", false: "FAILED"}[window.Passed], window.Check, window.From, window.To, window.Summary)
	}
	printSection("Triggers that timed out", len(report.TimedOutTriggers))
	for _, event := range report.TimedOutTriggers {
		printLine("  %.1f s\t%s", event.At, event.Description)
	}
	printSection(fmt.Sprintf("Blocks that the operator's keys missed (%d)", len(report.MissedBlocks)), len(report.MissedBlocks))
	for _, missed := range report.MissedBlocks[:min(len(report.MissedBlocks), maxMissedBlockLines)] {
		printLine("  height %d\t%.1f s\t%s", missed.Height, missed.At, missed.describeCauses())
	}
	printSection("Slowest heights", len(report.SlowestHeights))
	for _, height := range report.SlowestHeights {
		printLine("  height %d\t%.1f s\t%.2f s after the last\tround %d\tproposer %d\t%d transactions\tcommit latency %v",
			height.Height, height.At, height.Interval, height.Round, height.Proposer, height.TransactionCount, height.CommitLatency)
	}
}

func (missed MissedBlock) describeCauses() string {
	var causes []string
	if len(missed.Unsigned) > 0 {
		causes = append(causes, fmt.Sprintf("no precommit: %v", missed.Unsigned))
	}
	if len(missed.SignedNil) > 0 {
		causes = append(causes, fmt.Sprintf("nil precommit: %v", missed.SignedNil))
	}
	if len(missed.Omitted) > 0 {
		causes = append(causes, fmt.Sprintf("signed within %.2f s of the commit, but not in validator %d's block: %v",
			missed.OmittedDelay, missed.NextProposer, missed.Omitted))
	}
	return strings.Join(causes, "; ")
}

func (latency Latency) String() string {
	return fmt.Sprintf("p50 %.1f, p99 %.1f, max %.1f ms", latency.P50, latency.P99, latency.Max)
}

func (migration Migration) String() string {
	outcome := "UNFINISHED"
	if migration.Finished {
		outcome = "finished"
	}
	return fmt.Sprintf("to %s at %.1f s: %s after %.1f s", migration.Target, migration.At, outcome, migration.Duration)
}

func formatOptionalSeconds(seconds *float64) string {
	if seconds == nil {
		return "never"
	}
	return fmt.Sprintf("after %.2f s", *seconds)
}
