package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/journal"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// duplicateWindow is the clock difference up to which the entries of two replicas count as one event.
const duplicateWindow = 10 * time.Second

// JournalEntry is an entry with the names of the replicas that recorded it.
type JournalEntry struct {
	journal.Entry
	Replicas []string `json:"replicas"`
}

// JournalReport is the merged answer of the replicas.
type JournalReport struct {
	Entries []JournalEntry `json:"entries"`
	// Errors explain why a replica's entries are missing.
	Errors []string `json:"errors,omitempty"`
}

// SearchJournal returns the last query.Limit entries that match on any replica, oldest first.
func (a *Admin) SearchJournal(ctx context.Context, query journal.Query) (JournalReport, error) {
	report := JournalReport{Entries: []JournalEntry{}}
	a.refreshView(ctx)
	if query.Key != "" {
		key, err := a.GetRegistry().FindKey(query.Key)
		if err != nil && !errors.Is(err, registry.ErrRemoved) {
			return report, err
		}
		query.Key = key.Name
	}
	members := a.GetRegistry().Cluster.Members
	found := make([][]JournalEntry, len(members))
	all := a.callEach(func(index int) (control.Response, error) {
		response, err := a.callReplica(ctx, index, control.Request{Journal: &query})
		for _, entry := range response.Journal {
			found[index] = append(found[index], JournalEntry{entry, []string{members[index].Name}})
		}
		return response, err
	})
	if all.countReachable() == 0 {
		return report, all.joinErrors()
	}
	for _, reply := range all {
		if reply.err != nil {
			report.Errors = append(report.Errors, reply.err.Error())
		}
	}
	merged := mergeJournalEntries(slices.Concat(found...))
	report.Entries = append(report.Entries, merged[max(0, len(merged)-query.Limit):]...)
	return report, nil
}

func mergeJournalEntries(entries []JournalEntry) (merged []JournalEntry) {
	slices.SortStableFunc(entries, func(a, b JournalEntry) int { return a.Time.Compare(b.Time) })
	lastIndexes := map[journal.Entry]int{}
	for _, entry := range entries {
		content := journal.Entry{Key: entry.Key, Event: entry.Event}
		index, found := lastIndexes[content]
		if found && entry.Time.Sub(merged[index].Time) < duplicateWindow &&
			!slices.Contains(merged[index].Replicas, entry.Replicas[0]) {
			merged[index].Replicas = slices.Sorted(slices.Values(append(merged[index].Replicas, entry.Replicas...)))
			continue
		}
		lastIndexes[content] = len(merged)
		merged = append(merged, entry)
	}
	return merged
}

// WriteText prints the report for a person.
func (r JournalReport) WriteText(output io.Writer) {
	fmt.Fprintf(output, "%d entries match.\n", len(r.Entries))
	var rows [][]string
	for _, entry := range r.Entries {
		rows = append(rows, []string{
			entry.Time.Format(time.RFC3339), strings.Join(entry.Replicas, ","), entry.Key, string(entry.Kind),
			formatHeights(entry.FirstHeight, entry.LastHeight), entry.Detail,
		})
	}
	writeTable(output, []string{"TIME", "REPLICAS", "KEY", "KIND", "HEIGHT", "DETAIL"}, rows, -1)
	for _, message := range r.Errors {
		fmt.Fprintf(output, "\nWARNING: entries may be missing: %s\n", removeControlCharacters(message))
	}
}
