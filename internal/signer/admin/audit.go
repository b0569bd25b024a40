package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/journal"
)

const (
	// A cursor of version 1 lists no gaps, so its first export repeats those that are retained.
	auditCursorVersion = 2
	// auditListTimeout keeps a frozen replica from delaying an export. Its peers have copies.
	auditListTimeout = 5 * time.Second
)

// AuditCursor says which entries earlier exports have returned. The zero value precedes all.
type AuditCursor struct {
	Version   int        `json:"version"`
	ClusterID chain.Hash `json:"cluster_id"`
	// Replicas is indexed by the name of the replica that recorded the entries.
	Replicas map[string]*ReplicaCursor `json:"replicas"`
}

// ReplicaCursor has an offset for each segment, because the copy of an earlier one can still grow.
type ReplicaCursor struct {
	Offsets map[string]int64 `json:"offsets"`
	// Time is that of the last entry. It selects no entry and no gap, because a clock can be wrong.
	Time time.Time `json:"time,omitzero"`
	// Gaps are the closed ones between the retained segments that an export has reported.
	Gaps []journal.Gap `json:"gaps,omitempty"`
}

// ExportAudit passes each entry after cursor to handleEntry, replica by replica, and advances cursor. After an error
// the caller must discard cursor. One replica that answers is enough: what it lacks is reported as gaps.
func (a *Admin) ExportAudit(
	ctx context.Context, cursor *AuditCursor, handleEntry func(journal.AuditEntry) error,
) error {
	all := a.refreshView(ctx)
	if all.countReachable() == 0 {
		return all.joinErrors()
	}
	cluster := a.GetRegistry().Cluster
	if cursor.Replicas == nil {
		*cursor = AuditCursor{auditCursorVersion, cluster.ID, map[string]*ReplicaCursor{}}
	}
	if cursor.Version < 1 || cursor.Version > auditCursorVersion || cursor.ClusterID != cluster.ID {
		return fmt.Errorf("the cursor has version %d and cluster ID %v, expected %d and %v",
			cursor.Version, cursor.ClusterID, auditCursorVersion, cluster.ID)
	}
	cursor.Version = auditCursorVersion
	for index, member := range cluster.Members {
		if cursor.Replicas[member.Name] == nil {
			cursor.Replicas[member.Name] = &ReplicaCursor{}
		}
		export := auditExport{admin: a, author: member.Name, cursor: cursor.Replicas[member.Name], handleEntry: handleEntry}
		if err := export.exportEntries(ctx, index, all); err != nil {
			return fmt.Errorf("export the audit record of replica %s: %w", member.Name, err)
		}
	}
	return nil
}

// auditExport reads the entries of one replica from the copies of each segment.
type auditExport struct {
	admin       *Admin
	author      string
	cursor      *ReplicaCursor
	handleEntry func(journal.AuditEntry) error
}

// segmentCopy is the size of a segment on the replica at index.
type segmentCopy struct {
	index int
	size  int64
}

// exportEntries asks only the replicas that have answered in reached.
func (e auditExport) exportEntries(ctx context.Context, authorIndex int, reached replies) error {
	copies, gaps := combineListings(e.listCopies(ctx, authorIndex, reached))
	gaps = e.cursor.selectNewGaps(gaps)
	offsets := map[string]int64{}
	if reached.joinErrors() != nil || len(copies) == 0 {
		// An absent replica may have a segment that the others lack.
		maps.Copy(offsets, e.cursor.Offsets)
	}
	names := slices.Sorted(maps.Keys(copies))
	for index, name := range names {
		decoder := journal.SegmentDecoder{
			Replica: e.author, Offset: e.cursor.Offsets[name], LastTime: journal.Segment{Name: name}.GetStartTime(),
			EndTime: e.admin.options.Environment.Now().UTC(),
		}
		if index+1 < len(names) {
			decoder.EndTime = journal.Segment{Name: names[index+1]}.GetStartTime()
		}
		if err := decoder.DecodeCopies(e.openCopies(ctx, name, copies[name]), e.handleEntry); err != nil {
			return fmt.Errorf("read segment %s: %w", name, err)
		}
		if offsets[name] = decoder.Offset; decoder.LastTime.After(e.cursor.Time) {
			e.cursor.Time = decoder.LastTime
		}
	}
	e.cursor.Offsets = offsets
	e.cursor.deleteExpiredGaps()
	for _, gap := range gaps {
		if err := e.handleEntry(journal.AuditEntry{Replica: e.author, Gap: &gap}); err != nil {
			return err
		}
	}
	return nil
}

// selectNewGaps omits the closed gaps that earlier exports have covered, and adds the others to c.Gaps. It must
// precede the update of c.Offsets.
func (c *ReplicaCursor) selectNewGaps(gaps []journal.Gap) (selected []journal.Gap) {
	isExportedStart := map[int64]bool{}
	for name := range c.Offsets {
		isExportedStart[journal.Segment{Name: name}.GetStartTime().UnixNano()] = true
	}
	for _, gap := range gaps {
		isReported := slices.ContainsFunc(c.Gaps, func(reported journal.Gap) bool { return reported.Contains(gap) })
		switch {
		case gap.Until.IsZero():
			selected = append(selected, gap)
		// The gap before the oldest segment grows with each deletion. An export that had that segment had those before.
		case isReported, gap.Since.IsZero() && isExportedStart[gap.Until.UnixNano()]:
		case gap.Since.IsZero():
			if c.Time.Before(gap.Until) {
				gap.Since = c.Time
			}
			selected = append(selected, gap)
		default:
			selected, c.Gaps = append(selected, gap), append(c.Gaps, gap)
		}
	}
	return selected
}

func (c *ReplicaCursor) deleteExpiredGaps() {
	if len(c.Offsets) > 0 {
		firstTime := journal.Segment{Name: slices.Min(slices.Collect(maps.Keys(c.Offsets)))}.GetStartTime()
		c.Gaps = slices.DeleteFunc(c.Gaps, func(gap journal.Gap) bool { return gap.Until.Before(firstTime) })
	}
}

// auditListing is what the replica at index has of one author's record.
type auditListing struct {
	index int
	journal.ReadResult
}

// listCopies returns the listings of the replicas that answer, the author's first.
func (e auditExport) listCopies(ctx context.Context, authorIndex int, reached replies) (listings []auditListing) {
	for offset := range reached {
		index := (authorIndex + offset) % len(reached)
		if reached[index].err != nil {
			continue
		}
		listContext, cancel := context.WithTimeout(ctx, auditListTimeout)
		response, err := e.admin.callReplica(listContext, index, control.Request{Audit: &journal.Read{Replica: e.author}})
		cancel()
		if err == nil && response.Audit != nil {
			listings = append(listings, auditListing{index, *response.Audit})
		}
	}
	return listings
}

// combineListings returns the copies of each segment, by name, and the gaps that all listings have.
func combineListings(listings []auditListing) (map[string][]segmentCopy, []journal.Gap) {
	copies, gaps := map[string][]segmentCopy{}, []journal.Gap{{Cause: journal.GapUnreachable}}
	for _, listing := range listings {
		for _, segment := range listing.Segments {
			copies[segment.Name] = append(copies[segment.Name], segmentCopy{listing.index, segment.Size})
		}
	}
	names := slices.Sorted(maps.Keys(copies))
	for _, listing := range listings {
		gaps = journal.IntersectGaps(gaps, listing.ListGapsBeside(names))
	}
	return copies, gaps
}

// openCopies returns the copies of the segment called name, longest first.
func (e auditExport) openCopies(ctx context.Context, name string, copies []segmentCopy) (opened []journal.SegmentCopy) {
	for _, source := range copies {
		opened = append(opened, journal.SegmentCopy{Size: source.size, ReadContent: func(offset int64) ([]byte, error) {
			read := journal.Read{Replica: e.author, Name: name, Offset: offset}
			response, err := e.admin.callReplica(ctx, source.index, control.Request{Audit: &read})
			if err != nil || response.Audit == nil {
				return nil, err
			}
			return response.Audit.Content, nil
		}})
	}
	slices.SortStableFunc(opened, func(a, b journal.SegmentCopy) int { return cmp.Compare(b.Size, a.Size) })
	return opened
}
