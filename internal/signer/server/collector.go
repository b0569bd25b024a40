package server

import (
	"cmp"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/haltsafe/haltsafe/internal/signer/privval"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// statusCollector exports the replica's status as gauges.
type statusCollector struct{ server *server }

// Describe sends nothing, which makes the collector unchecked: its label values come and go with the keys.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(output chan<- prometheus.Metric) {
	newGauge := func(name, help string, labels ...string) func(float64, ...string) {
		description := prometheus.NewDesc(metricPrefix+name, help, labels, nil)
		return func(value float64, labelValues ...string) {
			output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labelValues...)
		}
	}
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

	keys := *server.keys.Load()
	for _, gauge := range keyGauges {
		set := newGauge(gauge.name, gauge.help, "key", "address")
		for _, key := range status.Keys {
			set(gauge.getValue(key), keys[key.Key.ID()].Name, key.Key.PublicKey.Address().String())
		}
	}
	signedHeights := protocol.SignedHeights{}
	signedHeights.AddStatuses(status.Keys)
	setAwaitsStake := newGauge("key_awaits_stake", "1 if the key has never signed, and is not a validator yet.",
		"key", "address")
	setInactive := newGauge("key_inactive", "1 if the key is no longer a validator, and has no node.", "key", "address")
	setNodesBehind := newGauge("key_nodes_behind", "1 if all of the key's nodes on this replica are behind the chain.",
		"key", "address")
	attachments := map[protocol.Key][]privval.AttachmentStatus{}
	for _, attachment := range status.Attachments {
		attachments[attachment.Key] = append(attachments[attachment.Key], attachment)
	}
	for _, key := range status.Keys {
		name, address := keys[key.Key.ID()].Name, key.Key.PublicKey.Address().String()
		stockNodeState, _ := privval.GetBestNodeState(attachments[key.Key])
		areNodesBehind := key.HoldsKey && cmp.Or(key.NodeState, stockNodeState) == protocol.NodeBehind
		setAwaitsStake(convertBool(key.AwaitsStake(signedHeights)), name, address)
		setInactive(convertBool(key.IsInactive(signedHeights)), name, address)
		setNodesBehind(convertBool(areNodesBehind), name, address)
	}
	setAttached := newGauge("privval_connected", "1 if the connection to a stock CometBFT node is open.", "key", "node")
	for _, attachment := range status.Attachments {
		setAttached(convertBool(attachment.Connected), keys[attachment.Key.ID()].Name, attachment.Address)
	}
	isConnected := map[string]bool{}
	for _, link := range status.Nodes {
		isConnected[link.Name] = true
	}
	setConnected := newGauge("node_connected", "1 if a node with a credential for the key is connected.",
		"key", "address", "node")
	for id, names := range server.home.GetRegistry().ListNodeNames() {
		for _, name := range names {
			if key, found := keys[id]; found {
				setConnected(convertBool(isConnected[name]), key.Name, key.PublicKey.Address().String(), name)
			}
		}
	}
}

var keyGauges = []struct {
	name, help string
	getValue   func(*protocol.KeyStatus) float64
}{
	{"key_fenced", "1 if this replica cannot take part in signing for the key.",
		func(key *protocol.KeyStatus) float64 { return convertBool(key.Fence != nil) }},
	{"key_moved", "1 if the key has been retired here, or the chain names another cluster for it.",
		func(key *protocol.KeyStatus) float64 { return convertBool(key.HasMoved()) }},
	{"key_view_stale", "1 if a stock key's chain may be far above the last block that the replicas have verified.",
		func(key *protocol.KeyStatus) float64 { return convertBool(key.Lease.View.IsStale) }},
	{"key_stopped", "1 if a stock key has stopped because another signer has used it.",
		func(key *protocol.KeyStatus) float64 { return convertBool(key.Lease.Stop.IsActive()) }},
	{"key_spare_replicas", "Replicas that can fail before the key loses its majority. See key_nodes_behind.",
		func(key *protocol.KeyStatus) float64 { return float64(max(0, key.LiveMembers-(key.Replica.Count/2+1))) }},
	{"key_mark_height", "Height of the key's high-water mark.",
		func(key *protocol.KeyStatus) float64 { return float64(key.HighWaterMark.Height) }},
	{"key_mark_round", "Round of the key's high-water mark.",
		func(key *protocol.KeyStatus) float64 { return float64(key.HighWaterMark.Round) }},
	{"key_nodes", "Nodes that are connected for the key.",
		func(key *protocol.KeyStatus) float64 { return float64(key.NodeCount) }},
	{"key_chain_halted", "1 if a node reports a halt at the key's latest height.",
		func(key *protocol.KeyStatus) float64 { return convertBool(key.ShowsHalt()) }},
	{"key_may_be_isolated", "1 if every node that reports that halt reaches under a third of the power.",
		func(key *protocol.KeyStatus) float64 { return convertBool(key.MayBeIsolated) }},
	{"key_last_missed_height", "Latest height whose commit lacks the key's precommit, or 0.",
		func(key *protocol.KeyStatus) float64 {
			var height int64
			for _, missed := range key.Missed {
				height = max(height, missed.LastHeight)
			}
			return float64(height)
		}},
}

func convertBool(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
