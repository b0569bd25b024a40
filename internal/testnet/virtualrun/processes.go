//go:build virtualtime

package virtualrun

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/haltsafe/haltsafe/internal/platform/virtual"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
)

// listedWorkCount is the number of units of work that a line names, the most expensive first.
const listedWorkCount = 4

type usageByProcess = map[*layout.Process]virtual.Usage

// printProcessUsage describes the nodes with the median and the highest CPU time in the last usageInterval, and the
// operator's signer with the highest.
func printProcessUsage(output io.Writer, previous, current usageByProcess) {
	var nodes, signers []*layout.Process
	for _, process := range slices.SortedFunc(maps.Keys(current), func(a, b *layout.Process) int {
		return cmp.Or(cmp.Compare(current[a].CPU-previous[a].CPU, current[b].CPU-previous[b].CPU),
			cmp.Compare(current[a].SentBytes-previous[a].SentBytes, current[b].SentBytes-previous[b].SentBytes))
	}) {
		if process.IsNode() {
			nodes = append(nodes, process)
		} else if process.Role == layout.RoleOperatorSigner {
			signers = append(signers, process)
		}
	}
	printProcess := func(rank string, process *layout.Process) {
		printLine(output, "%s %s: %s", rank, process.Name, formatUsage(previous[process], current[process]))
	}
	if len(nodes) > 0 {
		printProcess("median", nodes[len(nodes)/2])
		printProcess("busiest", nodes[len(nodes)-1])
	}
	if len(signers) > 0 {
		printProcess("busiest", signers[len(signers)-1])
	}
}

func formatUsage(previous, current virtual.Usage) string {
	getWorkTime := func(work virtual.Work) time.Duration { return current.WorkTimes[work] - previous.WorkTimes[work] }
	var works []virtual.Work
	for work := range virtual.WorkKindCount {
		works = append(works, work)
	}
	slices.SortFunc(works, func(a, b virtual.Work) int { return cmp.Compare(getWorkTime(b), getWorkTime(a)) })
	var shares []string
	for _, work := range works[:listedWorkCount] {
		shares = append(shares, fmt.Sprintf("%v %d", work, 100*getWorkTime(work)/usageInterval))
	}
	seconds := usageInterval.Seconds()
	return fmt.Sprintf("CPU %d%% (%s), %.0f packets/s, %.1f Mbit/s out, %.1f in",
		100*(current.CPU-previous.CPU)/usageInterval, strings.Join(shares, ", "),
		float64(current.PacketCount-previous.PacketCount)/seconds,
		8e-6*float64(current.SentBytes-previous.SentBytes)/seconds,
		8e-6*float64(current.ReceivedBytes-previous.ReceivedBytes)/seconds)
}

// printLine indents past the time column of the runner's progress lines.
func printLine(output io.Writer, format string, arguments ...any) {
	_, _ = fmt.Fprintf(output, "            "+format+"\n", arguments...)
}
