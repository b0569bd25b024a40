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
)

// listedWorkCount is the number of units of work that a line names, the most expensive first.
const listedWorkCount = 4

// printNodeUsage describes the nodes with the median and the highest CPU time in the last usageInterval.
func printNodeUsage(output io.Writer, previous, current map[string]virtual.Usage) {
	names := slices.SortedFunc(maps.Keys(current), func(a, b string) int {
		return cmp.Compare(current[a].CPU-previous[a].CPU, current[b].CPU-previous[b].CPU)
	})
	if len(names) == 0 {
		return
	}
	median, busiest := names[len(names)/2], names[len(names)-1]
	printLine(output, "median %s: %s", median, formatUsage(previous[median], current[median]))
	printLine(output, "busiest %s: %s", busiest, formatUsage(previous[busiest], current[busiest]))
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
