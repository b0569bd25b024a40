package journal

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"
)

// Coverage says what the entries of a result leave out.
type Coverage struct {
	// HasMore means that earlier entries match too. Gaps among those may be absent.
	HasMore bool  `json:"has_more,omitempty"`
	Gaps    []Gap `json:"gaps,omitempty"`
}

// SearchEntries returns the flushed entries of query.Replica that match query, oldest first. The caller must check that
// query.Replica is empty or names a member of the cluster.
func (j *Journal) SearchEntries(ctx context.Context, query Query) ([]Entry, Coverage, error) {
	if err := query.Validate(); err != nil {
		return nil, Coverage{}, err
	}
	source := j.getStore(cmp.Or(query.Replica, j.config.Replica))
	segments, err := source.listSegments()
	if err != nil {
		return nil, Coverage{}, err
	}
	search := backwardSearch{query: query}
	for index := len(segments) - 1; index >= 0 && !search.hasMore(); index-- {
		content, err := source.readRange(segments[index].Name, 0, segments[index].Size)
		if err := cmp.Or(ctx.Err(), ignoreNotExist(err)); err != nil {
			return nil, Coverage{}, err
		}
		if err != nil {
			segments = slices.Delete(segments, index, index+1)
		}
		search.scanSegment(content)
	}
	entries := search.newestFirst[:min(len(search.newestFirst), query.Limit)]
	slices.Reverse(entries)
	if search.hasMore() {
		query.Since = entries[0].Time
	}
	gaps := append(j.findBoundaryGaps(source, segments, query.Since), search.gaps...)
	return entries, Coverage{search.hasMore(), slices.DeleteFunc(gaps, func(gap Gap) bool {
		_, isRelevant := gap.Intersect(query.Since, query.Until)
		return !isRelevant
	})}, nil
}

// findBoundaryGaps is that of source, which may be the store that this process writes.
func (j *Journal) findBoundaryGaps(source *store, segments []Segment, since time.Time) []Gap {
	if source == j.writer.store {
		return source.findBoundaryGaps(segments, since, j.writer.getActiveName(), GapWriteFailure)
	}
	return source.findBoundaryGaps(segments, since, "", GapUnreachable)
}

// maxBatchGapCount is the number of gaps within segments beyond which a search merges those of one cause.
const maxBatchGapCount = 16

// backwardSearch reads batches from the newest to the oldest, until it has more entries than query.Limit.
type backwardSearch struct {
	query       Query
	newestFirst []Entry
	gaps        []Gap
	// laterTime is the start of the latest intact batch that was read.
	laterTime time.Time
}

func (s *backwardSearch) hasMore() bool { return len(s.newestFirst) > s.query.Limit }

func (s *backwardSearch) scanSegment(content []byte) {
	lines := bytes.Split(content, []byte("\n"))
	for index := len(lines) - 1; index >= 0 && !s.hasMore(); index-- {
		if len(lines[index]) == 0 || string(lines[index]) == endMarker[1:] {
			continue
		}
		// A torn last line is a write or a copy in progress, or lies in the gap of a segment without endMarker.
		if err := s.scanBatch(lines[index]); err != nil && index < len(lines)-1 {
			s.addGap(Gap{Until: s.laterTime, Cause: GapDamage})
		}
	}
}

func (s *backwardSearch) scanBatch(line []byte) error {
	header, payload, err := decodeSummary(line)
	if err != nil {
		return err
	}
	if header.canMatch(s.query) {
		records, err := decodeRecords(payload)
		if err != nil {
			return err
		}
		entries := s.query.selectEntries(records)
		slices.Reverse(entries)
		s.newestFirst = append(s.newestFirst, entries...)
	}
	// Damage begins after the nearest earlier batch that is intact.
	for index, gap := range s.gaps {
		if bounded, exists := gap.Intersect(header.LastTime, time.Time{}); exists && gap.Since.IsZero() {
			s.gaps[index] = bounded
		}
	}
	if slices.ContainsFunc(header.Overflow.Keys, s.query.matchesKey) {
		s.addGap(Gap{header.Overflow.FirstTime, header.Overflow.LastTime, GapOverflow})
	}
	s.laterTime = header.FirstTime
	return nil
}

func (s *backwardSearch) addGap(gap Gap) {
	for index, later := range slices.Backward(s.gaps) {
		if later.Cause == gap.Cause && (later.Since.IsZero() || len(s.gaps) >= maxBatchGapCount) {
			s.gaps[index].Since = gap.Since
			return
		}
	}
	s.gaps = append(s.gaps, gap)
}
