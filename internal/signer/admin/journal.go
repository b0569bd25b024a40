package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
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

// JournalGap is an interval of one replica's entries that no replica that answered has in full.
type JournalGap struct {
	Replica string `json:"replica"`
	journal.Gap
}

// JournalReport is the merged answer of the replicas.
type JournalReport struct {
	Entries []JournalEntry `json:"entries"`
	// HasMore means that earlier entries match too. Gaps then begin with the first of Entries.
	HasMore bool         `json:"has_more,omitempty"`
	Gaps    []JournalGap `json:"gaps,omitempty"`
	// Errors explain why a replica did not answer.
	Errors []string `json:"errors,omitempty"`
}

var gapDescriptions = map[journal.GapCause]string{
	journal.GapCrash:        "it crashed, or could not write before it stopped",
	journal.GapRetention:    "older entries were deleted at the size limit, journal_mib",
	journal.GapWriteFailure: "it could not write its journal: its disk was full, stalled or failing",
	journal.GapLostHome:     "its home was replaced or restored, or journal files were removed",
	journal.GapDamage:       "a journal file is damaged",
	journal.GapOverflow:     "a key exceeded the limit of entries between two writes",
	journal.GapUnreachable:  "it does not answer, and no replica that answers has a copy",
}

// SearchJournal returns the last query.Limit entries that match on any replica, oldest first.
func (a *Admin) SearchJournal(ctx context.Context, query journal.Query) (JournalReport, error) {
	report := JournalReport{Entries: []JournalEntry{}}
	if err := query.Validate(); err != nil {
		return report, err
	}
	a.refreshView(ctx)
	if query.Key != "" {
		key, err := a.GetRegistry().FindKey(query.Key)
		if err != nil && !errors.Is(err, registry.ErrRemoved) {
			return report, err
		}
		query.Key = key.Name
	}
	members := a.GetRegistry().Cluster.Members
	parts := make([]JournalReport, len(members))
	var searches sync.WaitGroup
	var hasAnswer atomic.Bool
	for index := range members {
		searches.Go(func() {
			responses, errs := a.searchJournalCopies(ctx, query, members, index)
			hasAnswer.CompareAndSwap(false, slices.Contains(errs, nil))
			parts[index] = mergeJournalCopies(members[index].Name, responses, errs[0])
		})
	}
	searches.Wait()
	var entries []JournalEntry
	for _, part := range parts {
		entries = append(entries, part.Entries...)
		report.HasMore = report.HasMore || part.HasMore
		report.Gaps = append(report.Gaps, part.Gaps...)
		report.Errors = append(report.Errors, part.Errors...)
	}
	if !hasAnswer.Load() {
		return report, errors.New(strings.Join(report.Errors, "\n"))
	}
	merged := mergeJournalEntries(entries)
	report.Entries = append(report.Entries, merged[max(0, len(merged)-query.Limit):]...)
	if report.HasMore = report.HasMore || len(merged) > query.Limit; report.HasMore && len(merged) > 0 {
		report.Gaps = slices.DeleteFunc(report.Gaps, func(gap JournalGap) bool {
			_, isRelevant := gap.Intersect(report.Entries[0].Time, query.Until)
			return !isRelevant
		})
	}
	return report, nil
}

// searchJournalCopies asks every member for the entries of members[authorIndex], whose own answer comes first.
func (a *Admin) searchJournalCopies(
	ctx context.Context, query journal.Query, members []registry.Member, authorIndex int,
) ([]control.Response, []error) {
	query.Replica = members[authorIndex].Name
	responses, errs := make([]control.Response, len(members)), make([]error, len(members))
	var calls sync.WaitGroup
	for index := range members {
		calls.Go(func() {
			endpoint := members[(authorIndex+index)%len(members)].Endpoint
			responses[index], errs[index] = a.callEndpoint(ctx, endpoint, control.Request{Journal: &query})
		})
	}
	calls.Wait()
	return responses, errs
}

// mergeJournalCopies returns the entries that any result of searchJournalCopies has, and the gaps that all have.
func mergeJournalCopies(author string, responses []control.Response, authorErr error) (report JournalReport) {
	gaps := []journal.Gap{{Cause: journal.GapUnreachable}}
	if authorErr != nil {
		report.Errors = []string{fmt.Sprintf("replica %s: %v", author, authorErr)}
	}
	isListed := map[journal.Entry]bool{}
	for _, response := range responses {
		if response.JournalCoverage == nil {
			continue
		}
		report.HasMore = report.HasMore || response.JournalCoverage.HasMore
		gaps = journal.IntersectGaps(gaps, response.JournalCoverage.Gaps)
		for _, entry := range response.Journal {
			// Releases before 0.4.0 wrote "ran" at the start of a command.
			if entry.Kind == journal.KindCommand && entry.Invocation == "" {
				entry.Detail = strings.Replace(entry.Detail, " ran: ", " started: ", 1)
			}
			if !isListed[entry] {
				isListed[entry] = true
				report.Entries = append(report.Entries, JournalEntry{entry, []string{author}})
			}
		}
	}
	for _, gap := range gaps {
		report.Gaps = append(report.Gaps, JournalGap{author, gap})
	}
	return report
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
	if r.HasMore {
		fmt.Fprintf(output, "More entries match than the last %d below. Raise --limit or set --until to see earlier ones.\n",
			len(r.Entries))
	} else {
		fmt.Fprintf(output, "%d entries match.\n", len(r.Entries))
	}
	var rows [][]string
	for _, entry := range r.Entries {
		rows = append(rows, []string{
			entry.Time.Format(time.RFC3339), strings.Join(entry.Replicas, ","), entry.Key, string(entry.Kind),
			formatHeights(entry.FirstHeight, entry.LastHeight), entry.Detail,
		})
	}
	writeTable(output, []string{"TIME", "REPLICAS", "KEY", "KIND", "HEIGHT", "DETAIL"}, rows, -1)
	for _, gap := range r.Gaps {
		fmt.Fprintf(output, "\nWARNING: entries of replica %s may be missing from %s to %s: %s.\n", gap.Replica,
			formatGapTime(gap.Since, "the beginning"), formatGapTime(gap.Until, "now"),
			cmp.Or(gapDescriptions[gap.Cause], removeControlCharacters(string(gap.Cause))))
	}
	for _, message := range r.Errors {
		fmt.Fprintf(output, "\nWARNING: %s\n", removeControlCharacters(message))
	}
}

func formatGapTime(bound time.Time, unboundedText string) string {
	if bound.IsZero() {
		return unboundedText
	}
	return bound.Format(time.RFC3339)
}
