package server

import (
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

const (
	metricPrefix = "haltsafe_signer_"
	// recentSampleCount is how many durations `signer status` summarizes.
	recentSampleCount = 512
	// latestSampleCount is that of control.Latency.Recent. A key writes twice per height.
	latestSampleCount = 16
)

// metrics holds what is counted as it happens. statusCollector reads the rest at each scrape.
type metrics struct {
	registry                 *prometheus.Registry
	syncLatency, signLatency *latencyRecorder
	outcomes, events         *prometheus.CounterVec
	signed                   prometheus.Counter
	refusedConnections       prometheus.Counter
	refusalWarnings          rate.Sometimes
}

func newMetrics(server *server) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), statusCollector{server})
	factory := promauto.With(registry)
	newRecorder := func(name, help string) *latencyRecorder {
		return &latencyRecorder{histogram: factory.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + name, Help: help, Buckets: prometheus.ExponentialBuckets(0.00025, 2, 14),
		})}
	}
	outcomes := factory.NewCounterVec(
		prometheus.CounterOpts{Name: metricPrefix + "replies_total", Help: "Replies to signing requests, by outcome."},
		[]string{"outcome"},
	)
	return &metrics{
		registry:    registry,
		syncLatency: newRecorder("log_sync_seconds", "Duration of one write and sync of the protection log."),
		signLatency: newRecorder("sign_seconds", "Time from a request's arrival to the release of its signature."),
		outcomes:    outcomes,
		signed:      outcomes.WithLabelValues(protocol.OutcomeSigned.String()),
		events: factory.NewCounterVec(
			prometheus.CounterOpts{Name: metricPrefix + "key_events_total", Help: "Changes of key state, by kind."},
			[]string{"event"},
		),
		refusedConnections: factory.NewCounter(prometheus.CounterOpts{
			Name: metricPrefix + "refused_connections_total",
			Help: "Connections refused for their certificate, a limit or an invalid frame.",
		}),
		refusalWarnings: rate.Sometimes{First: 20, Interval: time.Second},
	}
}

func (m *metrics) countOutcome(outcome protocol.Outcome) {
	if outcome == protocol.OutcomeSigned {
		m.signed.Inc()
	} else {
		m.outcomes.WithLabelValues(outcome.String()).Inc()
	}
}

// latencyRecorder feeds a histogram, and keeps the latest samples for exact quantiles.
type latencyRecorder struct {
	histogram prometheus.Histogram
	mutex     sync.Mutex
	samples   [recentSampleCount]time.Duration
	count     int
}

func (r *latencyRecorder) observe(latency time.Duration) {
	r.histogram.Observe(latency.Seconds())
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.samples[r.count%recentSampleCount] = latency
	r.count++
}

func (r *latencyRecorder) summarize() control.Latency {
	r.mutex.Lock()
	count, samples := r.count, slices.Clone(r.samples[:min(r.count, recentSampleCount)])
	r.mutex.Unlock()
	if len(samples) == 0 {
		return control.Latency{}
	}
	latest := make([]time.Duration, min(count, latestSampleCount))
	for index := range latest {
		latest[index] = samples[(count-1-index)%recentSampleCount]
	}
	slices.Sort(latest)
	slices.Sort(samples)
	return control.Latency{
		Count: count, Median: samples[len(samples)/2], P99: samples[len(samples)*99/100],
		Recent: latest[(len(latest)-1)*3/4],
	}
}
