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

func (history *history[Disk]) add(now time.Duration, disk Disk) {
	history.times, history.disks = append(history.times, now), append(history.disks, disk)
}

// getAt returns the state at moment, or the first state if there was none yet.
func (history *history[Disk]) getAt(moment time.Duration) Disk {
	laterIndex := sort.Search(len(history.times), func(index int) bool { return history.times[index] > moment })
	return history.disks[max(laterIndex-1, 0)]
}
