package p2p

import "github.com/prometheus/client_golang/prometheus"

var (
	peersDescription    = prometheus.NewDesc("haltsafe_p2p_peers", "Connected peers.", nil, nil)
	uplinkDescription   = prometheus.NewDesc("haltsafe_p2p_uplink_bytes_per_second", "Estimated uplink rate.", nil, nil)
	messagesDescription = prometheus.NewDesc("haltsafe_p2p_messages_total", "Peer messages.",
		[]string{"channel", "direction"}, nil)
	bytesDescription = prometheus.NewDesc("haltsafe_p2p_bytes_total", "Payload bytes of peer messages.",
		[]string{"channel", "direction"}, nil)
	droppedDescription = prometheus.NewDesc("haltsafe_p2p_dropped_messages_total",
		"Messages dropped at a full send queue.", []string{"channel"}, nil)
)

// Collector exports the peer count and the counters of each channel.
func (h *Host) Collector() prometheus.Collector {
	return prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		metrics <- prometheus.MustNewConstMetric(peersDescription, prometheus.GaugeValue, float64(len(h.Peers())))
		metrics <- prometheus.MustNewConstMetric(uplinkDescription, prometheus.GaugeValue, h.GetUplinkRate())
		addCounter := func(description *prometheus.Desc, value uint64, labels ...string) {
			metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(value), labels...)
		}
		for channel, counters := range h.Counters() {
			name := h.channels[channel].Name
			addCounter(messagesDescription, counters.MessagesSent, name, "sent")
			addCounter(messagesDescription, counters.MessagesReceived, name, "received")
			addCounter(bytesDescription, counters.BytesSent, name, "sent")
			addCounter(bytesDescription, counters.BytesReceived, name, "received")
			addCounter(droppedDescription, counters.Dropped, name)
		}
	})
}
