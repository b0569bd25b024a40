package node

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/pool"
)

var signOutcomeLabels = map[platform.SignOutcome]string{
	platform.SignOutcomeSigned:     "signed",
	platform.SignOutcomeRefused:    "refused",
	platform.SignOutcomeUnanswered: "unanswered",
}

type metrics struct {
	registry     *prometheus.Registry
	transactions prometheus.Counter
	signRequests *prometheus.CounterVec
	signLatency  prometheus.Histogram
}

// newMetrics computes gauges when they are scraped, so that they cost nothing per block.
func newMetrics(node *node) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		node.host.Collector(),
		newKeyCollector(node),
	)
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("haltsafe_node_", registry))
	addGauge := func(name, help string, getValue func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue)
	}
	addFlag := func(name, help string, isSet func() bool) {
		addGauge(name, help, func() float64 { return convertFlag(isSet()) })
	}
	addGauge(
		"height",
		"Height of the last committed block.",
		func() float64 { return float64(node.executor.State().Height) },
	)
	addGauge("round", "Round of the next height.", func() float64 { return float64(node.getStatus().Round) })
	addGauge(
		"seconds_since_commit",
		"Time since the last commit.",
		func() float64 { return node.getProgress().SinceCommit.Seconds() },
	)
	addGauge(
		"total_power",
		"Voting power of the next height.",
		func() float64 { return float64(node.executor.State().Validators.TotalPower()) },
	)
	addGauge("reachable_power", "Voting power that is reachable and able to vote.", func() float64 {
		return float64(node.executor.State().Validators.SumPower(node.network.GetReachable()))
	})
	addGauge("mempool_transactions", "Transactions in the mempool.", func() float64 {
		count, _ := node.pool.Size()
		return float64(count)
	})
	addFlag("halted", "1 while the chain is halted.", func() bool { return node.getProgress().IsHalted })
	addFlag("catching_up", "1 while the node is behind.", func() bool { return node.getProgress().IsCatchingUp })
	addFlag("may_be_isolated", "1 during a halt that too little power confirms.", func() bool {
		return node.getProgress().MayBeIsolated
	})
	addFlag("at_halt_height", "1 once the node has stopped at its halt_height.", func() bool {
		return node.getProgress().IsAtHaltHeight
	})
	for _, reason := range pool.DropReasons {
		factory.NewCounterFunc(prometheus.CounterOpts{
			Name: "mempool_dropped_total", Help: "Accepted transactions that this node has dropped.",
			ConstLabels: prometheus.Labels{"reason": string(reason)},
		}, func() float64 { return float64(node.pool.CountDrops()[reason]) })
	}
	return &metrics{
		registry: registry,
		transactions: factory.NewCounter(
			prometheus.CounterOpts{Name: "transactions_total", Help: "Transactions in applied blocks."},
		),
		signRequests: factory.NewCounterVec(
			prometheus.CounterOpts{Name: "sign_requests_total", Help: "Signing requests by outcome."},
			[]string{"outcome"},
		),
		signLatency: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    "sign_latency_seconds",
			Help:    "Time from a request to its signature.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 14),
		}),
	}
}
