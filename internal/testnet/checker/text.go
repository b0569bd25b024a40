package checker

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// maxMissedBlockLines bounds the text report. The JSON report lists every missed block.
const maxMissedBlockLines = 20

// WriteText writes the report for a terminal, with the verdict last.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	// The table keeps the first write error for Flush.
	printLine := func(format string, arguments ...any) { _, _ = fmt.Fprintf(table, format+"\n", arguments...) }
	if r.Duration > 0 {
		printLine("\nScenario %q, seed %d, %v s", r.Scenario, r.Seed, r.Duration)
	}
	printLine("  safety\t%d conflicting signatures among %d, %d forks", r.ConflictingSignatures, r.SignatureCount, r.Forks)
	if r.Duration > 0 {
		r.printFigures(printLine)
		r.printDetails(printLine)
	}
	if r.Passed {
		printLine("\nPASSED")
	} else {
		printLine("\nFAILED\n  %s", strings.Join(r.Failures, "\n  "))
	}
	return table.Flush()
}

func (r *Report) printFigures(printLine func(string, ...any)) {
	if r.UnrecordedPrecommits > 0 {
		printLine("  gaps\t%d precommits in commits have no signature record", r.UnrecordedPrecommits)
	}
	if r.EquivocationCount > 0 || len(r.Tombstoned) > 0 {
		printLine("  equivocation\t%d slots; tombstoned validators: %v", r.EquivocationCount, r.Tombstoned)
	}
	for _, behavior := range slices.Sorted(maps.Keys(r.Misbehavior)) {
		printLine("  misbehavior\t%s: %d times", behavior, r.Misbehavior[behavior])
	}
	printLine("  worst key\t%.2f%% of blocks signed, longest missed run %d", 100*r.WorstKeySignedShare, r.LongestMissedRun)
	printLine("  throughput\t%d blocks, %.2f blocks/s, %.0f transfers/s", r.BlockCount, r.BlocksPerSecond,
		r.TransfersPerSecond)
	printLine("  sign latency\t%v; %d refused, %d unanswered, %d skips", r.SignLatency, r.SignRefused, r.SignUnanswered,
		r.SkipCount)
	printLine("  block interval\t%v", r.BlockInterval)
	printLine("  commit latency\t%v", r.CommitLatency)
	printLine("  acceptance latency\t%v", r.AcceptanceLatency)
	printLine("  transfer latency\t%v; %d refusals, %d unanswered, %d resubmitted, %d uncommitted",
		r.TransactionLatency, r.Transactions.Refused, r.Transactions.Unanswered,
		r.Transactions.Resubmitted, r.Transactions.Uncommitted)
	for _, resume := range r.Resume {
		printLine("  resume\tfirst commit %s, fourth %s", formatOptionalSeconds(resume.First),
			formatOptionalSeconds(resume.Fourth))
	}
	for _, migration := range r.Migrations {
		printLine("  migration\t%v", migration)
	}
	printLine("  CPU\t%.4f s per node and block, of which signers %.4f; host %.0f%%", r.CPUPerNodeBlock,
		r.SignerCPUPerNodeBlock, 100*r.HostCPUShare)
	printLine("  memory\tlargest node %.0f MiB, largest signer %.0f MiB", r.PeakNodeMiB, r.PeakSignerMiB)
	if r.MessagesPerNodeBlock.Max > 0 {
		printLine("  sent per node and block\t%.0f writes (max %.0f), %.0f kB (max %.0f, by %s)",
			r.MessagesPerNodeBlock.Mean, r.MessagesPerNodeBlock.Max,
			r.BytesPerNodeBlock.Mean/1000, r.BytesPerNodeBlock.Max/1000, r.BusiestNode)
		printLine("  load\t%v", r.NodeLoad)
	}
}

func (r *Report) printDetails(printLine func(string, ...any)) {
	printSection := func(title string, lineCount int) {
		if lineCount > 0 {
			printLine("\n%s", title)
		}
	}
	printSection("Windows", len(r.Windows))
	for _, window := range r.Windows {
		printLine("  %s\t%s\t%v-%v s\t%s", map[bool]string{true: "ok", false: "FAILED"}[window.Passed], window.Check,
			window.From, window.To, window.Summary)
		if window.Check == scenario.CheckPace || window.Check == scenario.CheckLive {
			printLine("\t\t\t%.0f offered/s; p99 of commit %.0f ms, of transfer %.0f, of acceptance %.0f; worst key %.2f%%",
				window.OfferedPerSecond, window.CommitLatency.P99, window.TransactionLatency.P99,
				window.AcceptanceLatency.P99, 100*window.WorstKeySignedShare)
			printLine("\t\t\t%d refusals, %d unanswered", window.Transactions.Refused, window.Transactions.Unanswered)
		}
		printLine("\t\t\t%v", window.NodeLoad)
	}
	printSection("Triggers that timed out", len(r.TimedOutTriggers))
	for _, event := range r.TimedOutTriggers {
		printLine("  %.1f s\t%s", event.At, event.Description)
	}
	printSection(fmt.Sprintf("Blocks that the operator's keys missed (%d)", len(r.MissedBlocks)), len(r.MissedBlocks))
	for _, missed := range r.MissedBlocks[:min(len(r.MissedBlocks), maxMissedBlockLines)] {
		printLine("  height %d\t%.1f s\t%s", missed.Height, missed.At, missed.describeCauses())
	}
	printSection("Slowest heights", len(r.SlowestHeights))
	for _, height := range r.SlowestHeights {
		printLine("  height %d\t%.1f s\t%.2f s after the last\tround %d\tproposer %d\t%d transactions\tcommit latency %v",
			height.Height, height.At, height.Interval, height.Round, height.Proposer, height.TransactionCount,
			height.CommitLatency)
		for number, round := range height.Rounds {
			printLine("    round %d: %v", number, round)
		}
	}
}

func (b MissedBlock) describeCauses() string {
	var causes []string
	if len(b.Unsigned) > 0 {
		causes = append(causes, fmt.Sprintf("no precommit: %v", b.Unsigned))
	}
	if len(b.SignedNil) > 0 {
		causes = append(causes, fmt.Sprintf("nil precommit: %v", b.SignedNil))
	}
	if len(b.Omitted) > 0 {
		causes = append(causes, fmt.Sprintf("signed within %.2f s of the commit, but not in validator %d's block: %v",
			b.OmittedDelay, b.NextProposer, b.Omitted))
	}
	return strings.Join(causes, "; ")
}

func (l Latency) String() string {
	return fmt.Sprintf("p50 %.1f, p99 %.1f, max %.1f ms", l.P50, l.P99, l.Max)
}

func (m Migration) String() string {
	outcome := "UNFINISHED"
	if m.Finished {
		outcome = "finished"
	}
	return fmt.Sprintf("to %s at %.1f s: %s after %.1f s", m.Target, m.At, outcome, m.Duration)
}

func formatOptionalSeconds(seconds *float64) string {
	if seconds == nil {
		return "never"
	}
	return fmt.Sprintf("after %.2f s", *seconds)
}
