package p2p

import (
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// queueSampleLifetime covers a few pings of each kind of node during a halt.
	queueSampleLifetime = 4 * time.Second
	// minSampledPeers keeps one or two slow peers from deciding the median.
	minSampledPeers = 5
)

// queueDelayMeter measures how long work waits at the peers that this node has dialed.
type queueDelayMeter struct {
	mutex   sync.Mutex
	samples map[ID]queueSample
}

type queueSample struct {
	delay time.Duration
	time  time.Time
}

// addSample records how much longer than a round trip an answer of peer has taken.
func (m *queueDelayMeter) addSample(peer ID, delay time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.samples == nil {
		m.samples = map[ID]queueSample{}
	}
	m.samples[peer] = queueSample{min(max(delay, 0), queueSampleLifetime), time.Now()}
}

// measureDelay returns the median of the recent samples.
func (m *queueDelayMeter) measureDelay() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	maps.DeleteFunc(m.samples, func(_ ID, sample queueSample) bool {
		return time.Since(sample.time) > queueSampleLifetime+sample.delay
	})
	if len(m.samples) < minSampledPeers {
		return 0
	}
	delays := make([]time.Duration, 0, len(m.samples))
	for _, sample := range m.samples {
		delays = append(delays, sample.delay)
	}
	slices.Sort(delays)
	return delays[(len(delays)-1)/2]
}

// GetOverloadDelay returns the time to add to the interval of a retry or a poll.
func (h *Host) GetOverloadDelay() time.Duration { return h.overload.GetDelay() }
