package simulator

import (
	"sort"
	"time"
)

// history lists the past states of a disk, so that a rollback can return to any moment.
type history[Disk any] struct {
	times []time.Duration
	disks []Disk
}

func (h *history[Disk]) add(now time.Duration, disk Disk) {
	h.times = append(h.times, now)
	h.disks = append(h.disks, disk)
}

// getAt returns the state at moment, or the first state if there was none yet.
func (h *history[Disk]) getAt(moment time.Duration) Disk {
	laterIndex := sort.Search(len(h.times), func(index int) bool { return h.times[index] > moment })
	return h.disks[max(laterIndex-1, 0)]
}
