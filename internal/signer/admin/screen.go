package admin

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// The row limits that keep the report on one screen.
const (
	maxKeyRowCount    = 9
	maxMissedRowCount = 5
)

// WriteText prints the status for a person: the verdict first, and the remedies last, where the
// cursor is. Unless listAll is set, long tables are cut, with the keys that need attention on top.
func (s Status) WriteText(output io.Writer, listAll bool) {
	keyLimit, missedLimit := maxKeyRowCount, maxMissedRowCount
	if listAll {
		keyLimit, missedLimit = -1, -1
	}
	fmt.Fprintln(output, s.describeVerdict())
	writeTable(output, replicaColumns, s.listReplicaRows(), -1)
	if s.HasAnswer() {
		writeTable(output, keyColumns, s.listKeyRows(), keyLimit)
	}
	writeTable(output, []string{"MISSED BLOCKS", "BY", "REASON"}, s.listMissedRows(), missedLimit)
	for _, problem := range s.Problems {
		fmt.Fprintf(output, "\n%s: %s\n  %s\n", strings.ToUpper(string(problem.Severity)),
			removeControlCharacters(problem.Summary), removeControlCharacters(problem.Remedy))
		if problem.Command != "" {
			fmt.Fprintf(output, "  $ %s\n", removeControlCharacters(problem.Command))
		}
	}
}

var (
	replicaColumns = []string{
		"REPLICA", "ADDRESS", "STATE", "PEER ROUND TRIP", "SYNC p50/p99", "SIGN p50/p99", "NODES", "VERSION",
	}
	keyColumns = []string{"KEY", "CHAIN", "SIGNING", "RECORD", "MARK", "LOCK", "NODES", "FENCED ON"}
)

func (s Status) countKeys(matches func(KeyReport) bool) (count int) {
	for _, key := range s.Keys {
		if matches(key) {
			count++
		}
	}
	return count
}

func (s Status) describeVerdict() string {
	if !s.HasAnswer() {
		return fmt.Sprintf("Cluster %s: UNKNOWN. No replica has reported its keys.", s.Cluster)
	}
	keyCount := s.countKeys(func(key KeyReport) bool { return !key.Phase.hasLeft() })
	text := fmt.Sprintf("%d of %d keys signing", s.countKeys(func(key KeyReport) bool { return key.Signing }), keyCount)
	if count := s.unlistedKeyCount + s.countPhase(PhaseUnknown); count > 0 {
		text += fmt.Sprintf(", and %d unknown", count)
	}
	text += fmt.Sprintf(".\nCluster %s: %s.", s.Cluster, s.Verdict)
	if count := s.countKeys(KeyReport.isFailing); count > 0 {
		text += fmt.Sprintf(" %d of %d keys should sign and do not.", count, keyCount)
	}
	if count := s.countPhase(PhaseLeaving); count > 0 {
		text += fmt.Sprintf(" %d more are migrating to another cluster.", count)
	}
	return text + s.describeRedundancy()
}

func (s Status) describeRedundancy() string {
	isFenced := func(key KeyReport) bool { return !key.CanSign && !key.Phase.hasLeft() && key.Phase != PhaseInactive }
	switch {
	case s.countKeys(isFenced) > 0:
		return ""
	case s.SurvivesFailure && s.Verdict == VerdictNotSigning:
		return " The majority survives the loss of any one replica."
	case s.SurvivesFailure:
		return " Signing survives the loss of any one replica."
	case s.maySurviveFailure:
		return " Redundancy is unknown, because a node's height is."
	case s.ReplicasReady:
		return " One failure would stop signing."
	}
	return " One more failure would stop signing."
}

func (s Status) listReplicaRows() (rows [][]string) {
	for _, replica := range s.Replicas {
		name := replica.Name
		if replica.Witness {
			name += " (witness)"
		}
		if !replica.Reachable {
			rows = append(rows, []string{name, replica.Address, "UNREACHABLE", "", "", "", "", ""})
			continue
		}
		roundTrips := map[string]string{}
		for _, peer := range replica.Peers {
			if peer.RoundTrip > 0 { // A new connection has no measurement yet.
				roundTrips[peer.Name] = peer.Name + " " + formatMilliseconds(peer.RoundTrip) + " ms"
			}
		}
		rows = append(rows, []string{
			name,
			replica.Address,
			"up " + replica.Uptime.Round(time.Second).String(),
			strings.Join(slices.Sorted(maps.Values(roundTrips)), ", "),
			formatLatency(
				replica.SyncLatency,
			),
			formatLatency(replica.SignLatency),
			fmt.Sprint(len(replica.Nodes) + len(replica.Attachments)),
			replica.Version,
		})
	}
	return rows
}

func (s Status) listKeyRows() (rows [][]string) {
	rank := func(key *KeyReport) int {
		isHere := !key.Phase.hasLeft()
		return slices.Index(
			[]bool{key.isFailing(), !key.Signing && isHere, len(key.Fences) > 0 && isHere, true},
			true,
		)
	}
	// Sorting the reports themselves would move a kilobyte for each swap.
	keys := make([]*KeyReport, len(s.Keys))
	for index := range keys {
		keys[index] = &s.Keys[index]
	}
	slices.SortStableFunc(keys, func(a, b *KeyReport) int { return rank(a) - rank(b) })
	for _, key := range keys {
		signing, mark, lock := string(key.Phase), "", ""
		if key.Signing {
			signing = "yes"
		} else if key.isFailing() {
			signing = "NO (" + signing + ")"
		}
		if key.HighWaterMark.Height > 0 {
			mark = key.HighWaterMark.String()
		}
		if key.Lock.Height > 0 {
			lock = fmt.Sprintf("%d/%d %v", key.Lock.Height, key.Lock.Round, key.Lock.Block)
		}
		rows = append(rows, []string{
			key.Name,
			key.ChainID,
			signing,
			key.State.String(),
			mark,
			lock,
			fmt.Sprint(key.NodeCount),
			strings.Join(slices.Sorted(maps.Keys(key.Fences)), ", "),
		})
	}
	return rows
}

func (s Status) listMissedRows() (rows [][]string) {
	affectedKeys := map[protocol.MissedBlocks][]string{}
	for _, key := range s.Keys {
		for _, missed := range key.Missed {
			affectedKeys[missed] = append(affectedKeys[missed], key.Name)
		}
	}
	for _, missed := range slices.SortedFunc(maps.Keys(affectedKeys), func(a, b protocol.MissedBlocks) int {
		return cmp.Or(cmp.Compare(b.LastHeight, a.LastHeight), cmp.Compare(b.FirstHeight, a.FirstHeight),
			cmp.Compare(a.Reason, b.Reason))
	}) {
		heights := formatHeights(missed.FirstHeight, missed.LastHeight)
		rows = append(rows, []string{heights, describeNames("key", affectedKeys[missed]), missed.Reason})
	}
	return rows
}

// writeTable prints nothing without rows. A negative rowLimit prints all of them.
func writeTable(output io.Writer, header []string, rows [][]string, rowLimit int) {
	if len(rows) == 0 {
		return
	}
	omittedCount := 0
	if rowLimit >= 0 && len(rows) > rowLimit {
		rows, omittedCount = rows[:rowLimit], len(rows)-rowLimit
	}
	fmt.Fprintln(output)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, strings.Join(header, "\t"))
	for _, row := range rows {
		for index, cell := range row {
			row[index] = cmp.Or(removeControlCharacters(cell), "-")
		}
		fmt.Fprintln(table, strings.Join(row, "\t"))
	}
	_ = table.Flush() // Like the other writes to the terminal, a failure has nowhere to be reported.
	if omittedCount > 0 {
		fmt.Fprintf(output, "... and %d more (--all lists them)\n", omittedCount)
	}
}

// removeControlCharacters keeps text that came from a node from acting on the terminal.
func removeControlCharacters(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsControl(character) {
			return ' '
		}
		return character
	}, text)
}

func formatMilliseconds(duration time.Duration) string {
	return fmt.Sprintf("%.1f", duration.Seconds()*1000)
}

func formatLatency(latency control.Latency) string {
	if latency == (control.Latency{}) {
		return ""
	}
	return formatMilliseconds(latency.Median) + "/" + formatMilliseconds(latency.P99) + " ms"
}

func formatHeights(first, last int64) string {
	switch {
	case last == 0:
		return ""
	case last > first:
		return fmt.Sprint(first, "-", last)
	}
	return fmt.Sprint(first)
}
