package stream

import (
	"container/list"
	"fmt"
)

// waitingOverheadBytes is charged for each waiting entry.
const waitingOverheadBytes = 384

// Limits bounds a Receiver. Beyond either limit it forgets the oldest first, so that forged entries hold no space for
// good. Forgetting never breaks the order: the successors wait until their origin sends the stream again.
type Limits struct {
	// MaxWaitingBytes bounds the entries that wait for a predecessor.
	MaxWaitingBytes int
	// MaxReleasedCount bounds the remembered releases.
	MaxReleasedCount int
}

type waitingEntry[T any] struct {
	link      Link
	value     T
	costBytes int
	height    int64
	// arrival is its element of Receiver.arrivals, and sibling that of its list in Receiver.successors.
	arrival, sibling *list.Element
}

type release struct {
	id     ID
	height int64
}

// Receiver releases the entries of any number of streams, each after its predecessor. It never reads a transaction, so
// a refused or invalid one breaks no link. T is what the caller keeps of an entry.
//
// The caller must put the released transactions in its pool in the order of release. If it discards one that may still
// commit, it must discard the later ones too, and call Reset.
type Receiver[T any] struct {
	limits         Limits
	releaseHeights map[ID]int64
	// releases is in order of insertion. An element is obsolete if releaseHeights has another height.
	releases []release
	// arrivals holds each *waitingEntry, oldest first, and successors holds them by their missing predecessor.
	arrivals     list.List
	successors   map[ID]*list.List
	isWaiting    map[Link]bool
	waitingBytes int
}

// NewReceiver returns a receiver without history.
func NewReceiver[T any](limits Limits) *Receiver[T] {
	if limits.MaxWaitingBytes < 1 || limits.MaxReleasedCount < 1 {
		panic(fmt.Sprintf("limits are %+v, expected positive values", limits))
	}
	receiver := &Receiver[T]{limits: limits}
	receiver.Reset()
	return receiver
}

// Reset forgets every entry.
func (r *Receiver[T]) Reset() {
	*r = Receiver[T]{
		limits: r.limits, releaseHeights: map[ID]int64{}, successors: map[ID]*list.List{}, isWaiting: map[Link]bool{},
	}
}

// Add takes an entry of size bytes that arrives at the given committed height. If its predecessor is zero or released,
// Add appends value to released, followed by the values that waited for it. Otherwise the entry waits.
//
// link.ID must be computed from the entry, or its sender can release another entry's successors. A repeated entry is
// released again, unless the caller filters it with GetReleaseHeight.
func (r *Receiver[T]) Add(released []T, link Link, value T, size int, height int64) []T {
	if _, isReleased := r.releaseHeights[link.Previous]; isReleased || link.Previous.IsZero() {
		return r.MarkReleased(append(released, value), link.ID, height)
	}
	if r.isWaiting[link] {
		return released
	}
	if r.successors[link.Previous] == nil {
		r.successors[link.Previous] = list.New()
	}
	added := &waitingEntry[T]{link: link, value: value, costBytes: size + waitingOverheadBytes, height: height}
	added.arrival, added.sibling = r.arrivals.PushBack(added), r.successors[link.Previous].PushBack(added)
	r.isWaiting[link] = true
	r.waitingBytes += added.costBytes
	for r.waitingBytes > r.limits.MaxWaitingBytes {
		r.removeFirst(&r.arrivals)
	}
	return released
}

// MarkReleased sets the release height of id, and appends the values that waited for it to released. A node that joins
// calls it for the entries that were released before.
func (r *Receiver[T]) MarkReleased(released []T, id ID, height int64) []T {
	for queue := []ID{id}; len(queue) > 0; queue = queue[1:] {
		r.recordRelease(queue[0], height)
		for r.successors[queue[0]] != nil {
			successor := r.removeFirst(r.successors[queue[0]])
			released, queue = append(released, successor.value), append(queue, successor.link.ID)
		}
	}
	return released
}

// GetReleaseHeight returns the height of the latest release of id, unless that is forgotten.
func (r *Receiver[T]) GetReleaseHeight(id ID) (height int64, isReleased bool) {
	height, isReleased = r.releaseHeights[id]
	return height, isReleased
}

// ExpireBelow forgets the oldest releases and waiting entries, up to the first of at least the given height.
func (r *Receiver[T]) ExpireBelow(height int64) {
	for len(r.releases) > 0 && r.releases[0].height < height {
		r.forgetOldestRelease()
	}
	for r.arrivals.Len() > 0 && r.arrivals.Front().Value.(*waitingEntry[T]).height < height {
		r.removeFirst(&r.arrivals)
	}
}

func (r *Receiver[T]) recordRelease(id ID, height int64) {
	if known, isReleased := r.releaseHeights[id]; isReleased && known == height {
		return
	}
	if len(r.releases) == r.limits.MaxReleasedCount {
		r.forgetOldestRelease()
	}
	r.releaseHeights[id] = height
	r.releases = append(r.releases, release{id, height})
}

func (r *Receiver[T]) forgetOldestRelease() {
	if oldest := r.releases[0]; r.releaseHeights[oldest.id] == oldest.height {
		delete(r.releaseHeights, oldest.id)
	}
	r.releases = r.releases[1:]
}

func (r *Receiver[T]) removeFirst(entries *list.List) *waitingEntry[T] {
	removed := entries.Front().Value.(*waitingEntry[T])
	r.arrivals.Remove(removed.arrival)
	siblings := r.successors[removed.link.Previous]
	if siblings.Remove(removed.sibling); siblings.Len() == 0 {
		delete(r.successors, removed.link.Previous)
	}
	delete(r.isWaiting, removed.link)
	r.waitingBytes -= removed.costBytes
	return removed
}
