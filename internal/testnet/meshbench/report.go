//go:build virtualtime

package meshbench

import (
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"text/tabwriter"
	"time"
)

// Latency is the time from a transaction's submission, in seconds.
type Latency struct {
	P50     float64 `json:"p50_s"`
	P99     float64 `json:"p99_s"`
	samples []time.Duration
}

func (l Latency) String() string { return fmt.Sprintf("%.2f %.2f", l.P50, l.P99) }

func (l *Latency) addSample(offered *record, reachedAt *atomic.Int64) {
	if end := time.Duration(reachedAt.Load()); end != 0 {
		l.samples = append(l.samples, end-offered.offeredAt)
	}
}

func (l *Latency) computePercentiles() {
	if slices.Sort(l.samples); len(l.samples) > 0 {
		l.P50, l.P99 = l.samples[len(l.samples)/2].Seconds(), l.samples[len(l.samples)*99/100].Seconds()
	}
}

// Window describes the transactions that were offered in the windowDuration before End.
type Window struct {
	End          float64 `json:"end_s"`
	OfferedCount int     `json:"offered"`
	// DeliveredCount counts those that reached a quorum within the window, whenever they were offered.
	DeliveredCount int `json:"delivered"`
	RefusedCount   int `json:"refused"`
	// UnansweredCount counts those that were neither accepted nor refused.
	UnansweredCount int `json:"unanswered"`
	// MissingCount counts the accepted ones that no lane has delivered to some node that ran from then on.
	MissingCount int     `json:"missing"`
	Acceptance   Latency `json:"acceptance"`
	// Quorum and AllNodes end when two thirds of the power, or the last node, has the transaction and its predecessors.
	Quorum   Latency `json:"quorum"`
	AllNodes Latency `json:"all_nodes"`
	Usage
}

// Report is the result of a run.
type Report struct {
	Windows []Window `json:"windows"`
	// MisorderedCount counts the arrivals that preceded an earlier, uncommitted transaction of the same origin.
	MisorderedCount int64 `json:"misordered"`
	// DuplicateCount is the mean number of transactions that a node got again, in another batch.
	DuplicateCount int64 `json:"duplicates"`
	// MissingByNode holds the number of missing transactions of each node that has any.
	MissingByNode map[string]int `json:"missing_by_node"`
}

// analyzeRecords stops the nodes, and completes report.
func (b *bench) analyzeRecords(report *Report) {
	for _, node := range b.members {
		node.getLastRun().Kill()
	}
	for _, node := range b.members {
		_ = node.getLastRun().Wait() // A host that has started returns no error.
	}
	report.MisorderedCount, report.MissingByNode = b.ledger.misorderedCount.Load(), map[string]int{}
	report.DuplicateCount = b.ledger.duplicateCount.Load() / int64(len(b.members))
	findWindow := func(ledgerTime time.Duration) *Window {
		if index := int((ledgerTime - warmUpDuration) / windowDuration); ledgerTime > 0 && index < len(report.Windows) {
			return &report.Windows[index]
		}
		return &Window{}
	}
	for number := 1; number <= b.offeredCount; number++ {
		offered := &b.ledger.records[number]
		window := findWindow(offered.offeredAt)
		window.OfferedCount++
		findWindow(time.Duration(offered.quorumAt.Load())).DeliveredCount++
		window.Acceptance.addSample(offered, &offered.acceptedAt)
		window.Quorum.addSample(offered, &offered.quorumAt)
		window.AllNodes.addSample(offered, &offered.lastAt)
		switch {
		case offered.isRefused.Load():
			window.RefusedCount++
		case offered.acceptedAt.Load() == 0:
			window.UnansweredCount++
		case b.recordMissing(report, number):
			window.MissingCount++
		}
	}
	for index := range report.Windows {
		window := &report.Windows[index]
		for _, latency := range []*Latency{&window.Acceptance, &window.Quorum, &window.AllNodes} {
			latency.computePercentiles()
		}
	}
}

// recordMissing reports whether any node lacks a transaction that it must receive.
func (b *bench) recordMissing(report *Report, number int) (isMissing bool) {
	for _, node := range b.members {
		if !node.arrived.Has(number) && node.mustReceive(&b.ledger.records[number]) {
			report.MissingByNode[node.Name]++
			isMissing = true
		}
	}
	return isMissing
}

// CheckDelivery returns an error unless every accepted transaction has reached every node, in its origin's order.
func (r *Report) CheckDelivery() error {
	if r.MisorderedCount > 0 || len(r.MissingByNode) > 0 {
		return fmt.Errorf("%d arrivals were out of order, and %d nodes lack accepted transactions, expected none: %.300s",
			r.MisorderedCount, len(r.MissingByNode), fmt.Sprint(r.MissingByNode))
	}
	return nil
}

// WriteText writes one row for each window.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	_, _ = fmt.Fprint(table,
		"end\toffered\tdelivered\trefused\tno\t\taccepted\tat quorum\tat all\tCPU %\tpackets/s\tMbit/s out\tmost\t\n",
		"s\ttx/s\ttx/s\ttx/s\tanswer\tmissing\tp50  p99\tp50  p99\tp50  p99\tmedian busiest\t\t\tpeers\t\n")
	seconds := int(windowDuration.Seconds())
	for _, w := range r.Windows {
		_, _ = fmt.Fprintf(table, "%.0f\t%d\t%d\t%d\t%d\t%d\t%v\t%v\t%v\t%.1f %.1f\t%.0f %.0f\t%.1f %.1f\t%d\t\n", w.End,
			w.OfferedCount/seconds, w.DeliveredCount/seconds, w.RefusedCount/seconds, w.UnansweredCount, w.MissingCount,
			w.Acceptance, w.Quorum, w.AllNodes, w.Median.CPU, w.Busiest.CPU, w.Median.Packets, w.Busiest.Packets,
			w.Median.SentRate, w.Busiest.SentRate, w.MaxPeerCount)
	}
	_, _ = fmt.Fprintf(table, "%d transactions were sealed again, and %d arrivals were out of order.\n", r.DuplicateCount,
		r.MisorderedCount)
	return table.Flush()
}
