package server

import (
	"cmp"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/haltsafe/haltsafe/internal/signer/cometbft/privval"
	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// keyLabels are the values of the labels that every series of a key has.
type keyLabels struct{ name, address, chainID string }

// newKeyMetric is newMetric for the series of keys. extraLabels follow those of the key.
func (w metricWriter) newKeyMetric(
	kind prometheus.ValueType, name, help string, extraLabels ...string,
) func(float64, keyLabels, ...string) {
	set := w.newMetric(kind, name, help, append([]string{"key", "address", "chain_id"}, extraLabels...)...)
	return func(value float64, key keyLabels, extraValues ...string) {
		set(value, append([]string{key.name, key.address, key.chainID}, extraValues...)...)
	}
}

func (c statusCollector) collectKeys(output metricWriter, status *control.ReplicaStatus) {
	keys, labels := *c.server.keys.Load(), make([]keyLabels, len(status.Keys))
	for index, key := range status.Keys {
		labels[index] = keyLabels{keys[key.Key.ID()].Name, key.Key.PublicKey.Address().String(), key.Key.ChainID}
	}
	signedHeights, attachments := protocol.SignedHeights{}, map[protocol.Key][]privval.AttachmentStatus{}
	signedHeights.AddStatuses(status.Keys)
	for _, attachment := range status.Attachments {
		attachments[attachment.Key] = append(attachments[attachment.Key], attachment)
	}
	nodeNames := c.server.home.GetRegistry().ListNodeNames()
	for _, gauge := range append([]keyGauge{
		{"key_in_service", "1 if the key has signed, has a node or voting power, or has lost the record that would tell.",
			func(key *protocol.KeyStatus) float64 {
				mayHaveSigned := key.State < protocol.StateIntact && len(nodeNames[key.Key.ID()])+len(attachments[key.Key]) > 0
				isValidator := key.Power > 0 || key.Lease.View.HasBlocks && key.Lease.View.IsValidator
				isUsed := key.HighWaterMark.Height > 0 || key.NodeCount > 0 || isValidator || mayHaveSigned
				return convertBool(isUsed && key.IsInService(signedHeights))
			}},
		{"key_awaits_stake", "1 if the key has never signed, and is not a validator yet.",
			func(key *protocol.KeyStatus) float64 { return convertBool(key.AwaitsStake(signedHeights)) }},
		{"key_inactive", "1 if the key is no longer a validator, and has no node.",
			func(key *protocol.KeyStatus) float64 { return convertBool(key.IsInactive(signedHeights)) }},
		{"key_nodes_behind", "1 if all of the key's nodes on this replica are behind the chain.",
			func(key *protocol.KeyStatus) float64 {
				stockNodeState, _ := privval.GetBestNodeState(attachments[key.Key])
				return convertBool(key.HoldsKey && cmp.Or(key.NodeState, stockNodeState) == protocol.NodeBehind)
			}},
	}, keyGauges...) {
		set := output.newKeyMetric(prometheus.GaugeValue, gauge.name, gauge.help)
		for index, key := range status.Keys {
			set(gauge.getValue(key), labels[index])
		}
	}
	collectMisses(output, status.Keys, labels)
	c.collectNodes(output, status, labels, attachments, nodeNames)
}

// collectMisses leaves out a witness, which sees neither the requests nor whether they were signed.
func collectMisses(output metricWriter, keys []*protocol.KeyStatus, labels []keyLabels) {
	setBlocks := output.newKeyMetric(prometheus.CounterValue, "key_missed_blocks_total",
		"Commits that lack the key's precommit, by cause.", "cause")
	setProposals := output.newKeyMetric(prometheus.CounterValue, "key_lost_proposals_total",
		"Requested proposals whose round committed no block, by cause.", "cause")
	for index, key := range keys {
		if !key.HoldsKey {
			continue
		}
		for cause := range protocol.MissCauseCount {
			setBlocks(float64(key.MissCounts.Blocks[cause]), labels[index], cause.String())
		}
		for _, cause := range []protocol.MissCause{protocol.MissNotSigned, protocol.MissSignedLate} {
			setProposals(float64(key.MissCounts.Proposals[cause]), labels[index], cause.String())
		}
	}
}

func (c statusCollector) collectNodes(
	output metricWriter, status *control.ReplicaStatus, labels []keyLabels,
	attachments map[protocol.Key][]privval.AttachmentStatus, nodeNames map[protocol.KeyID][]string,
) {
	setAttached := output.newKeyMetric(prometheus.GaugeValue, "privval_connected",
		"1 if the connection to a stock CometBFT node is open.", "node")
	setConnected := output.newKeyMetric(prometheus.GaugeValue, "node_connected",
		"1 if a node with a credential for the key is connected, and serves that key.", "node")
	setLag := output.newKeyMetric(prometheus.GaugeValue, "node_lag_blocks",
		"Heights by which a node's last request to this key holder trails the key. The least of any holder counts.", "node")
	isConnected, latestNames := map[string]bool{}, c.server.home.GetRegistry().ListLatestNodeNames()
	for _, link := range status.Nodes {
		isConnected[link.Name] = true
	}
	for index, key := range status.Keys {
		for _, attachment := range attachments[key.Key] {
			setAttached(convertBool(attachment.Connected), labels[index], attachment.Address)
		}
		for _, name := range nodeNames[key.Key.ID()] {
			isServing := slices.ContainsFunc(key.Nodes, func(node protocol.NodeProgress) bool { return node.Name == name })
			// A connected node whose latest credential omits the key is not expected to serve it.
			if isServing || !isConnected[name] || slices.Contains(latestNames[key.Key.ID()], name) {
				setConnected(convertBool(isServing), labels[index], name)
			}
		}
		if !key.HoldsKey || key.Fence != nil {
			continue
		}
		heights := map[string]int64{}
		for _, node := range key.Nodes {
			heights[node.Name] = max(heights[node.Name], node.Height)
		}
		for name, height := range heights {
			setLag(float64(max(0, key.HighWaterMark.Height-height)), labels[index], name)
		}
	}
}

type keyGauge struct {
	name, help string
	getValue   func(*protocol.KeyStatus) float64
}

var keyGauges = []keyGauge{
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
	{"key_stop_planned", "1 if the key's nodes are at their halt height, or a stock key is at its stop height.",
		func(key *protocol.KeyStatus) float64 { return convertBool(key.IsStopPlanned) }},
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
