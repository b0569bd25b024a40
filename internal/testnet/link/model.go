package link

import (
	"math"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// jitterWindow is how long one jitter draw applies to all traffic toward a site, as a queue on the
	// shared path would. A broadcast then costs one timer expiry per site instead of one per peer.
	jitterWindow = 2 * time.Millisecond
	// Delivery times are rounded to 1/quantumDivisor of the delay, and at most to maxQuantum, for the same reason.
	quantumDivisor = 16
	maxQuantum     = time.Millisecond

	packetSize = 1448
	// retransmissionTimeout is Linux's minimum, which a stream pays when its last packet is lost.
	retransmissionTimeout = 200 * time.Millisecond
)

// latencyModel draws the delays of the traffic that one process sends.
type latencyModel struct {
	jitter, loss float64

	mutex  sync.Mutex
	random *rand.Rand
	paths  []path // indexed by destination site
}

type path struct {
	roundTrip time.Duration
	delay     time.Duration // one way, with the current jitter draw
	expiry    time.Duration // of the current jitter draw
}

func newLatencyModel(config Config) *latencyModel {
	model := &latencyModel{
		jitter: config.JitterPercent / 100,
		loss:   config.LossPercent / 100,
		random: rand.New(rand.NewPCG(uint64(config.Seed), uint64(config.Self))),
	}
	if config.RoundTrips != nil {
		for _, roundTrip := range config.RoundTrips[config.Endpoints[config.Self].Site] {
			model.paths = append(model.paths, path{roundTrip: roundTrip})
		}
	}
	return model
}

// drawDeliveryTime returns when byteCount bytes that are sent at now reach the site.
func (model *latencyModel) drawDeliveryTime(now time.Duration, site, byteCount int) time.Duration {
	if model.paths == nil {
		return now
	}
	model.mutex.Lock()
	defer model.mutex.Unlock()
	path := &model.paths[site]
	if now >= path.expiry {
		path.delay = time.Duration(float64(path.roundTrip) / 2 * (1 + model.jitter*(2*model.random.Float64()-1)))
		path.expiry = now + jitterWindow
	}
	deliveryTime := (now + path.delay).Round(min(path.roundTrip/2/quantumDivisor, maxQuantum))
	if model.loss == 0 {
		return deliveryTime
	}
	switch draw, packetCount := model.random.Float64(), float64(byteCount/packetSize+1); {
	case draw < model.loss:
		return deliveryTime + path.roundTrip + retransmissionTimeout
	case draw < 1-math.Pow(1-model.loss, packetCount):
		// Later packets reveal the gap, so fast retransmit repairs it in one round trip.
		return deliveryTime + path.roundTrip
	default:
		return deliveryTime
	}
}
