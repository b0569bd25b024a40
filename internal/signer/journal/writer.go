package journal

import (
	"sync/atomic"
	"time"

	"github.com/haltsafe/haltsafe/internal/configfile"
)

// segmentWriter appends the batches of one process to segments of its own. Its newest segment has no endMarker until
// the process stops, so that a crash or a failed write leaves evidence without a further write.
type segmentWriter struct {
	store *store
	// active is nil after a failed write. Searches and exchanges read it while a write is in progress.
	active atomic.Pointer[Segment]
	lastID segmentID
}

func (w *segmentWriter) openFirstSegment(now time.Time, config Config) {
	segments, err := w.store.listSegments()
	tag := tagRegular
	if len(segments) > 0 {
		w.lastID, _ = parseSegmentName(segments[len(segments)-1].Name)
	}
	if config.IsRestored || config.HasFormerHome && len(segments) == 0 {
		tag = tagNewHome
	}
	if err != nil || w.openSegment(now, tag) != nil {
		w.abandonSegment()
	}
}

func (w *segmentWriter) getNextID(now time.Time, tag segmentTag) segmentID {
	return segmentID{getLaterTime(now.UTC(), w.lastID.startTime.Add(time.Nanosecond)), w.lastID.number + 1, tag}
}

// openSegment creates an empty file, which needs no data block of a full disk.
func (w *segmentWriter) openSegment(now time.Time, tag segmentTag) error {
	id := w.getNextID(now, tag)
	if err := w.store.writeRange(id.formatName(), 0, nil); err != nil {
		return err
	}
	return w.activateSegment(id, 0)
}

func (w *segmentWriter) activateSegment(id segmentID, size int64) error {
	w.lastID = id
	w.active.Store(&Segment{id.formatName(), size})
	return w.store.deleteExpiredSegments()
}

func (w *segmentWriter) appendBatch(batch []byte, firstTime time.Time) error {
	previous := w.active.Load()
	if previous == nil {
		return w.resumeWriting(batch, firstTime)
	}
	if previous.Size >= w.store.maxSize/segmentCount {
		if err := w.openSegment(firstTime, tagRegular); err != nil {
			return err
		}
		if err := w.closeSegment(previous); err != nil {
			return err
		}
	}
	return w.extendSegment(batch)
}

// resumeWriting writes batch to a new segment. A failure leaves no file, or a full disk would gain one with each flush.
func (w *segmentWriter) resumeWriting(batch []byte, firstTime time.Time) error {
	id := w.getNextID(firstTime, tagWriteFailure)
	if err := configfile.WriteFile(w.store.getPath(id.formatName()), batch, 0o600); err != nil {
		return err
	}
	return w.activateSegment(id, int64(len(batch)))
}

func (w *segmentWriter) extendSegment(batch []byte) error {
	segment := w.active.Load()
	w.active.Store(&Segment{segment.Name, segment.Size + int64(len(batch))})
	return w.store.writeRange(segment.Name, segment.Size, batch)
}

// closeSegment does nothing if segment is nil.
func (w *segmentWriter) closeSegment(segment *Segment) error {
	if segment == nil {
		return nil
	}
	return w.store.writeRange(segment.Name, segment.Size, []byte(endMarker))
}

func (w *segmentWriter) abandonSegment() { w.active.Store(nil) }

// getActiveName returns the empty string after a failed write.
func (w *segmentWriter) getActiveName() string {
	if segment := w.active.Load(); segment != nil {
		return segment.Name
	}
	return ""
}
