package journal

import (
	"bytes"
	"slices"
	"strings"
	"time"
)

// GapCause says why entries may be missing.
type GapCause string

// The causes of a gap.
const (
	GapCrash        GapCause = "crash"
	GapRetention    GapCause = "retention"
	GapWriteFailure GapCause = "write_failure"
	GapLostHome     GapCause = "lost_home"
	GapDamage       GapCause = "damage"
	GapOverflow     GapCause = "overflow"
	GapUnreachable  GapCause = "unreachable"
)

// Gap is an interval from which entries of one replica may be missing. A zero time leaves that end unbounded.
type Gap struct {
	Since time.Time `json:"since,omitzero"`
	Until time.Time `json:"until,omitzero"`
	Cause GapCause  `json:"cause"`
}

// Intersect returns the part of g from since to until, and whether there is one.
func (g Gap) Intersect(since, until time.Time) (Gap, bool) {
	g.Since = getLaterTime(g.Since, since)
	if g.Until.IsZero() || !until.IsZero() && until.Before(g.Until) {
		g.Until = until
	}
	return g, g.Until.IsZero() || !g.Until.Before(g.Since)
}

// Contains reports whether the closed gap other lies within the closed gap g.
func (g Gap) Contains(other Gap) bool {
	return !other.Since.Before(g.Since) && !other.Until.After(g.Until)
}

// IntersectGaps returns what both of two copies of one replica's entries lack. The cause is that in first, unless
// that is GapUnreachable, which says nothing about the replica's own files.
func IntersectGaps(first, second []Gap) (common []Gap) {
	for _, gap := range first {
		for _, other := range second {
			part, exists := gap.Intersect(other.Since, other.Until)
			if part.Cause == GapUnreachable {
				part.Cause = other.Cause
			}
			isAdjacent := part.Since.Equal(part.Until) && !gap.Since.Equal(gap.Until) && !other.Since.Equal(other.Until)
			if exists && !isAdjacent && !slices.Contains(common, part) {
				common = append(common, part)
			}
		}
	}
	return common
}

// ListGapsBeside returns r.Gaps, and one more around each of the segments called names that r lacks without a gap. Its
// replica was restored, or has answered before that segment began, and so cannot vouch for the time around it.
func (r ReadResult) ListGapsBeside(names []string) []Gap {
	gaps := slices.Clone(r.Gaps)
	compareName := func(segment Segment, name string) int { return strings.Compare(segment.Name, name) }
	for _, name := range names {
		index, found := slices.BinarySearchFunc(r.Segments, name, compareName)
		startTime := Segment{Name: name}.GetStartTime()
		containsStart := func(gap Gap) bool {
			_, exists := gap.Intersect(startTime, startTime)
			return exists
		}
		if found || slices.ContainsFunc(gaps, containsStart) {
			continue
		}
		gap := Gap{Cause: GapUnreachable}
		if index > 0 {
			gap.Since = r.Segments[index-1].GetStartTime()
		}
		if index < len(r.Segments) {
			gap.Until = r.Segments[index].GetStartTime()
		}
		gaps = append(gaps, gap)
	}
	return gaps
}

// findBoundaryGaps returns the gaps before, between and after segments, except some of those that end before since.
// activeName is the segment that this process writes. If it is empty, tailCause explains the time after the last entry.
func (s *store) findBoundaryGaps(segments []Segment, since time.Time, activeName string, tailCause GapCause) []Gap {
	var gaps []Gap
	var previous Segment
	for _, segment := range segments {
		if id, _ := parseSegmentName(segment.Name); !id.startTime.Before(since) {
			if cause := s.classifyBoundary(previous, id); cause != "" {
				// A clock that was set back must not hide the gap.
				times := []time.Time{s.readLastTime(previous), id.startTime}
				slices.SortFunc(times, time.Time.Compare)
				gaps = append(gaps, Gap{times[0], times[1], cause})
			}
		}
		previous = segment
	}
	if activeName == "" {
		gaps = append(gaps, Gap{Since: s.readLastTime(previous), Cause: tailCause})
	}
	return gaps
}

// classifyBoundary returns no cause if next continues previous, which is zero before the first segment.
func (s *store) classifyBoundary(previous Segment, next segmentID) GapCause {
	previousID, hasPrevious := parseSegmentName(previous.Name)
	switch {
	case !hasPrevious && next.number > 1:
		return GapRetention
	case next.tag == tagWriteFailure:
		return GapWriteFailure
	case next.tag == tagNewHome || next.number != previousID.number+1:
		return GapLostHome
	case hasPrevious && previousID.tag != tagMigrated && string(s.readTail(previous, len(endMarker))) != endMarker:
		return GapCrash
	}
	return ""
}

// readTail returns nothing if segment is unreadable, which can only add or widen a gap.
func (s *store) readTail(segment Segment, maxSize int) []byte {
	size := min(segment.Size, int64(maxSize))
	content, _ := s.readRange(segment.Name, segment.Size-size, size)
	return content
}

// readLastTime returns the time of the last intact batch near the end of segment, or else the segment's start.
func (s *store) readLastTime(segment Segment) time.Time {
	const tailSize = 256 << 10
	for _, line := range slices.Backward(bytes.Split(s.readTail(segment, tailSize), []byte("\n"))) {
		if header, payload, err := decodeSummary(line); err == nil {
			if _, err := decodeRecords(payload); err == nil {
				return header.LastTime
			}
		}
	}
	id, _ := parseSegmentName(segment.Name)
	return id.startTime
}
