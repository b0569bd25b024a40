package checker

import (
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/testnet/history"
)

// NodeLoad describes the nodes that ran in an interval, without their signers.
type NodeLoad struct {
	// CPUShare is in cores. Writes and SentBytes are per second, to peers. Peers is each node's highest sample.
	CPUShare  Spread `json:"cpu_share"`
	Writes    Spread `json:"writes_per_s"`
	SentBytes Spread `json:"sent_bytes_per_s"`
	Peers     Spread `json:"peers"`
	// Packets, with acknowledgements and in both directions, and ReceivedBytes are known only in virtual time.
	Packets       Spread `json:"packets_per_s,omitzero"`
	ReceivedBytes Spread `json:"received_bytes_per_s,omitzero"`
}

// Spread summarizes one value per node.
type Spread struct {
	Median float64 `json:"median"`
	Max    float64 `json:"max"`
}

// measureNodeLoad averages each node over the samples in which it ran.
func (c *checker) measureNodeLoad(span interval) NodeLoad {
	totals := map[string]history.Traffic{}
	for _, sample := range c.traffic {
		if !span.contains(sample.Time) || sample.CPUSeconds == 0 {
			continue
		}
		total := totals[sample.Node]
		total.Seconds += sample.Seconds
		total.CPUSeconds += sample.CPUSeconds
		total.MessageCount += sample.MessageCount
		total.ByteCount += sample.ByteCount
		total.PacketCount += sample.PacketCount
		total.ReceivedBytes += sample.ReceivedBytes
		total.PeerCount = max(total.PeerCount, sample.PeerCount)
		totals[sample.Node] = total
	}
	if len(totals) == 0 {
		return NodeLoad{}
	}
	summarizeNodes := func(getValue func(history.Traffic) float64) Spread {
		var values []float64
		for _, total := range totals {
			values = append(values, getValue(total))
		}
		slices.Sort(values)
		return Spread{Median: values[len(values)/2], Max: values[len(values)-1]}
	}
	return NodeLoad{
		CPUShare:      summarizeNodes(func(total history.Traffic) float64 { return total.CPUSeconds / total.Seconds }),
		Writes:        summarizeNodes(func(total history.Traffic) float64 { return total.MessageCount / total.Seconds }),
		SentBytes:     summarizeNodes(func(total history.Traffic) float64 { return total.ByteCount / total.Seconds }),
		Peers:         summarizeNodes(func(total history.Traffic) float64 { return float64(total.PeerCount) }),
		Packets:       summarizeNodes(func(total history.Traffic) float64 { return total.PacketCount / total.Seconds }),
		ReceivedBytes: summarizeNodes(func(total history.Traffic) float64 { return total.ReceivedBytes / total.Seconds }),
	}
}

func (l NodeLoad) String() string {
	text := fmt.Sprintf("median/busiest node: %s%% CPU, %s writes/s, %s kB/s sent, %s peers", l.CPUShare.formatScaled(100),
		l.Writes.formatScaled(1), l.SentBytes.formatScaled(1e-3), l.Peers.formatScaled(1))
	if l.Packets.Max > 0 {
		text += fmt.Sprintf(", %s kB/s received, %s packets/s", l.ReceivedBytes.formatScaled(1e-3), l.Packets.formatScaled(1))
	}
	return text
}

func (s Spread) formatScaled(factor float64) string {
	return fmt.Sprintf("%.0f/%.0f", factor*s.Median, factor*s.Max)
}
