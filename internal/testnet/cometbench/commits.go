package cometbench

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/testnet/checker"
)

const (
	// observerCount nodes are polled, so that one lagging node does not delay the recorded commit times.
	observerCount = 8
	pollInterval  = 50 * time.Millisecond
)

// commitLog records when each height after firstHeight was first seen committed.
type commitLog struct {
	start       time.Time
	firstHeight int64

	mutex sync.Mutex
	times []time.Duration
	// leader is the node on which the last height was seen.
	leader node
}

// followNodes polls until ctx ends.
func (log *commitLog) followNodes(ctx context.Context, nodes []node) {
	var observers sync.WaitGroup
	for _, observer := range nodes[:min(len(nodes), observerCount)] {
		observers.Go(func() {
			for waitForTimer(ctx, time.After(pollInterval)) {
				if info, err := observer.client.ABCIInfo(ctx); err == nil {
					log.recordHeight(observer, info.Response.LastBlockHeight)
				}
			}
		})
	}
	observers.Wait()
}

func (log *commitLog) recordHeight(observer node, height int64) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	for log.firstHeight+int64(len(log.times)) < height {
		log.times, log.leader = append(log.times, time.Since(log.start)), observer
	}
}

func (log *commitLog) countBlocks() int {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return len(log.times)
}

// measureResume must follow the end of followNodes.
func (log *commitLog) measureResume(haltEnd time.Duration) (resume checker.Resume) {
	index, _ := slices.BinarySearch(log.times, haltEnd)
	later := log.times[index:]
	if len(later) >= 1 {
		resume.First = new((later[0] - haltEnd).Seconds())
	}
	if len(later) >= 4 {
		resume.Fourth = new((later[3] - haltEnd).Seconds())
	}
	return resume
}
