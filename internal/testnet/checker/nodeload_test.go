package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/testnet/history"
	"github.com/haltsafe/haltsafe/internal/testnet/load"
)

func TestWindowReportsNodeLoadAndAcceptanceLatency(t *testing.T) {
	sample := newSample()
	addTraffic := func(node string, seconds, value float64) {
		sample.records = append(sample.records, history.Traffic{
			Node: node, Time: computeTime(seconds), Seconds: 4, CPUSeconds: value, MessageCount: 4 * value,
			ByteCount: 8 * value, PacketCount: 12 * value, ReceivedBytes: 16 * value, PeerCount: int64(value),
		})
	}
	addTraffic("a", 2, 1)
	addTraffic("a", 6, 3)
	addTraffic("b", 2, 1)
	addTraffic("c", 2, 4)
	addTraffic("c", 6, 0) // stopped
	addTraffic("c", 35, 40)
	sample.loadRecords = append(sample.loadRecords, load.Record{Type: load.RecordCounts, Acceptances: []load.Acceptance{
		{SentNs: int64(computeTime(1)), Latency: time.Millisecond, TransferCount: 9},
		{SentNs: int64(computeTime(2)), Latency: time.Second, TransferCount: 1},
		{SentNs: int64(computeTime(35)), Latency: time.Minute, TransferCount: 1},
	}})
	window := sample.check(t).Windows[0]
	require.Equal(t, NodeLoad{
		CPUShare: Spread{0.5, 1}, Writes: Spread{2, 4}, SentBytes: Spread{4, 8}, Packets: Spread{6, 12},
		ReceivedBytes: Spread{8, 16}, Peers: Spread{3, 4},
	}, window.NodeLoad)
	require.Equal(t, Latency{P50: 1, P99: 1000, Max: 1000, Count: 10}, window.AcceptanceLatency)
}
