package node

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// keyCollector exports a series of each metric for each key that the node has when it is scraped.
type keyCollector struct {
	node                                                   *node
	info, signerReady, jailed, downtimeRatio, missedBlocks *prometheus.Desc
}

func newKeyCollector(node *node) *keyCollector {
	describe := func(name, help string, labels prometheus.Labels) *prometheus.Desc {
		return prometheus.NewDesc("haltsafe_node_"+name, help, []string{"address"}, labels)
	}
	return &keyCollector{
		node: node,
		info: describe("key_info", "1 for each key of the node.",
			prometheus.Labels{"standby": strconv.FormatBool(node.config.Standby)}),
		signerReady: describe("signer_ready", "1 while a majority of the signer cluster can sign for the key.", nil),
		jailed:      describe("key_jailed", "1 while the key is jailed.", nil),
		downtimeRatio: describe("key_downtime_ratio",
			"Missed blocks in the downtime window, over the number that jails.", nil),
		missedBlocks: describe("key_missed_blocks_total",
			"Recorded commits without the key's precommit, while this node was current.", nil),
	}
}

func (c *keyCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{c.info, c.signerReady, c.jailed, c.downtimeRatio, c.missedBlocks} {
		descriptions <- description
	}
}

func (c *keyCollector) Collect(metrics chan<- prometheus.Metric) {
	keys, missedCounts := c.node.countMissedBlocks()
	for index, jail := range c.node.rpc.ListJailStatuses(keys) {
		address := keys[index].Address().String()
		addGauge := func(description *prometheus.Desc, value float64) {
			metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, address)
		}
		addGauge(c.info, 1)
		addGauge(c.signerReady, convertFlag(c.node.signer.GetCondition(keys[index]).IsReady))
		addGauge(c.jailed, convertFlag(jail.IsJailed))
		addGauge(c.downtimeRatio, jail.UsedShare)
		metrics <- prometheus.MustNewConstMetric(c.missedBlocks, prometheus.CounterValue, missedCounts[index], address)
	}
}

func (n *node) countMissedBlocks() (keys []chain.PublicKey, counts []float64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, key := range n.signing.publicKeys {
		counts = append(counts, float64(n.signing.keys[key].missedBlockCount))
	}
	return n.signing.publicKeys, counts
}

func convertFlag(isSet bool) float64 {
	if isSet {
		return 1
	}
	return 0
}
