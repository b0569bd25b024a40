package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/journal"
)

const (
	auditCursorVersion = 1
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
	// Time is that of the last entry, or the end of the last gap.
	Time time.Time `json:"time,omitzero"`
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
	if cursor.Version != auditCursorVersion || cursor.ClusterID != cluster.ID {
		return fmt.Errorf("the cursor has version %d and cluster ID %v, expected %d and %v",
			cursor.Version, cursor.ClusterID, auditCursorVersion, cluster.ID)
	}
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

// auditExport reads the entries of one replica from the longest copy of each segment.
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
	gaps = e.cursor.selectNewGaps(gaps, copies)
	offsets := map[string]int64{}
	if reached.joinErrors() != nil || len(copies) == 0 {
		// An absent replica may have a segment that the others lack.
		maps.Copy(offsets, e.cursor.Offsets)
	}
	for _, name := range slices.Sorted(maps.Keys(copies)) {
		var err error
		if offsets[name], err = e.exportSegment(ctx, name, copies[name]); err != nil {
			return err
		}
	}
	e.cursor.Offsets = offsets
	for _, gap := range gaps {
		if gap.Until.After(e.cursor.Time) {
			e.cursor.Time = gap.Until
		}
		if err := e.handleEntry(journal.AuditEntry{Replica: e.author, Gap: &gap}); err != nil {
			return err
		}
	}
	return nil
}

// selectNewGaps omits what earlier exports have covered. A gap that ends before the cursor is new if the segment at one
// of its ends is, as after a clock was set back.
func (c *ReplicaCursor) selectNewGaps(gaps []journal.Gap, copies map[string]segmentCopy) (selected []journal.Gap) {
	isNewStart := map[int64]bool{}
	for name := range copies {
		if _, isExported := c.Offsets[name]; !isExported {
			isNewStart[journal.Segment{Name: name}.GetStartTime().UnixNano()] = true
		}
	}
	for _, gap := range gaps {
		if gap.Until.IsZero() || gap.Until.After(c.Time) {
			gap, _ = gap.Intersect(c.Time, time.Time{})
			selected = append(selected, gap)
		} else if isNewStart[gap.Since.UnixNano()] || isNewStart[gap.Until.UnixNano()] {
			selected = append(selected, gap)
		}
	}
	return selected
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
		} else if err == nil && index == authorIndex {
			empty := journal.ReadResult{Gaps: []journal.Gap{{Cause: journal.GapOldRelease}}}
			listings = append(listings, auditListing{index, empty})
		}
	}
	return listings
}

// combineListings returns the longest copy of each segment, by name, and the gaps that all listings have.
func combineListings(listings []auditListing) (map[string]segmentCopy, []journal.Gap) {
	copies, gaps := map[string]segmentCopy{}, []journal.Gap{{Cause: journal.GapUnreachable}}
	for _, listing := range listings {
		for _, segment := range listing.Segments {
			if longest, found := copies[segment.Name]; !found || segment.Size > longest.size {
				copies[segment.Name] = segmentCopy{listing.index, segment.Size}
			}
		}
	}
	names := slices.Sorted(maps.Keys(copies))
	for _, listing := range listings {
		gaps = journal.IntersectGaps(gaps, listing.ListGapsBeside(names))
	}
	return copies, gaps
}

// exportSegment returns the offset after the last complete batch.
func (e auditExport) exportSegment(ctx context.Context, name string, source segmentCopy) (int64, error) {
	decoder := journal.SegmentDecoder{Replica: e.author, Offset: e.cursor.Offsets[name], LastTime: e.cursor.Time}
	for decoder.GetReadOffset() < source.size {
		read := journal.Read{Replica: e.author, Name: name, Offset: decoder.GetReadOffset()}
		response, err := e.admin.callReplica(ctx, source.index, control.Request{Audit: &read})
		if err != nil {
			return 0, err
		}
		if response.Audit == nil || len(response.Audit.Content) == 0 {
			return 0, errors.New("segment " + name + " has become shorter")
		}
		isLast := read.Offset+int64(len(response.Audit.Content)) >= source.size
		if err := decoder.AddContent(response.Audit.Content, isLast, e.handleEntry); err != nil {
			return 0, err
		}
	}
	if decoder.LastTime.After(e.cursor.Time) {
		e.cursor.Time = decoder.LastTime
	}
	return decoder.Offset, nil
}
