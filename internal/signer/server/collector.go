package server

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/haltsafe/haltsafe/internal/signer/cometbft/chainwatch"
	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// statusCollector exports the replica's status as gauges.
type statusCollector struct{ server *server }

// Describe sends nothing, which makes the collector unchecked: its label values come and go with the keys.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(output chan<- prometheus.Metric) {
	newGauge := metricWriter(output).newGauge
	server := c.server
	status, cluster := server.getStatus(nil), server.home.GetRegistry().Cluster
	newGauge(
		"info",
		"Always 1; the labels identify the replica.",
		"cluster",
		"replica",
		"version",
	)(
		1,
		cluster.Name,
		cluster.Members[server.index].Name,
		status.Version,
	)
	newGauge("log_pending_write_seconds", "Age of the log write in progress.")(status.PendingWrite.Seconds())
	newGauge("write_failing", "1 if the last write to the registry or the journal has failed.")(
		convertBool(status.WriteError != ""))
	newGauge("node_connections", "Open connections from Haltsafe nodes.")(float64(len(status.Nodes)))

	roundTrips := map[string]time.Duration{}
	for _, link := range status.Peers {
		roundTrips[link.Name] = max(roundTrips[link.Name], link.RoundTrip)
	}
	setPeerUp := newGauge("peer_up", "1 if the peer has sent a frame within the last second.", "peer")
	setRoundTrip := newGauge("peer_round_trip_seconds", "Round trip of the latest heartbeat.", "peer")
	for index, member := range cluster.Members {
		if index != server.index {
			setPeerUp(convertBool(status.PeersAlive[index]), member.Name)
			setRoundTrip(roundTrips[member.Name].Seconds(), member.Name)
		}
	}

	if usage, err := vfs.Default.GetDiskUsage(server.home.Path); err == nil {
		newGauge("disk_free_bytes", "Space that the replica can still use on the file system of its home.")(
			float64(usage.AvailBytes))
	}
	c.collectKeys(output, status)
	c.collectRPCs(output, status, cluster.Members[server.index].Name)
}

// metricWriter returns functions that each send one series of a metric.
type metricWriter chan<- prometheus.Metric

func (w metricWriter) newMetric(
	kind prometheus.ValueType, name, help string, labels ...string,
) func(float64, ...string) {
	description := prometheus.NewDesc(metricPrefix+name, help, labels, nil)
	return func(value float64, labelValues ...string) {
		w <- prometheus.MustNewConstMetric(description, kind, value, labelValues...)
	}
}

func (w metricWriter) newGauge(name, help string, labels ...string) func(float64, ...string) {
	return w.newMetric(prometheus.GaugeValue, name, help, labels...)
}

// collectRPCs names a server by its host and port, since the rest of its URL may hold a secret.
func (statusCollector) collectRPCs(output metricWriter, status *control.ReplicaStatus, replica string) {
	isUp := map[[2]string]bool{}
	for _, attachment := range status.Attachments {
		for address, hasAnswered := range map[string]bool{
			attachment.RPCAddress: attachment.IsRPCUp, attachment.ReferenceRPCAddress: attachment.IsReferenceRPCUp,
		} {
			parsed, err := chainwatch.ParseAddress(address)
			if address == "" || err != nil {
				continue
			}
			labels := [2]string{attachment.Key.ChainID, parsed.Host}
			if registry.IsLocalHost(parsed.Hostname()) {
				labels[1] = replica + "/" + parsed.Host
			}
			isUp[labels] = isUp[labels] || hasAnswered
		}
	}
	setUp := output.newGauge("chain_rpc_up", "1 if an RPC server of a stock chain has recently answered.",
		"chain_id", "rpc")
	for labels, hasAnswered := range isUp {
		setUp(convertBool(hasAnswered), labels[:]...)
	}
}

func convertBool(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
