//go:build virtualtime

package meshbench

import (
	"cmp"
	"fmt"
	"math"
	"reflect"
	"slices"

	"github.com/haltsafe/haltsafe/internal/lane/tree"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
)

// NodeUsage describes one node in one window. CPU times are in percent of a core.
type NodeUsage struct {
	Name         string  `json:"name"`
	CPU          float64 `json:"cpu_pct"`
	Packets      float64 `json:"packets_per_s"`
	SentRate     float64 `json:"out_mbit_s"`
	ReceivedRate float64 `json:"in_mbit_s"`
	PeerCount    int     `json:"peers"`
	// CPUByWork omits the units of work below 1%.
	CPUByWork map[string]int `json:"cpu_pct_by_work"`
}

func (u NodeUsage) String() string {
	return fmt.Sprintf("%s: CPU %.0f%% %v, %.0f packets/s, %.1f Mbit/s out, %.1f in, %d peers", u.Name, u.CPU,
		u.CPUByWork, u.Packets, u.SentRate, u.ReceivedRate, u.PeerCount)
}

// Usage describes the nodes that run at the end of a window. Median and Busiest are by CPU time.
type Usage struct {
	Median       NodeUsage `json:"median"`
	Busiest      NodeUsage `json:"busiest"`
	MaxPeerCount int       `json:"max_peers"`
	// TreeRates holds each field of tree.Counters, per node and second.
	TreeRates map[string]float64 `json:"tree_counters_per_s"`
}

// usageMeter holds each node's usage at the end of the last window.
type usageMeter map[*member]virtual.Usage

func (m usageMeter) measureWindow(members []*member) (usage Usage) {
	var nodes []NodeUsage
	seconds := windowDuration.Seconds()
	for _, node := range members {
		previous, current, host := m[node], virtual.SumUsage(node.runs...), node.host.Load()
		if m[node] = current; host == nil {
			continue
		}
		measured := NodeUsage{
			Name: node.Name, CPU: 100 * (current.CPU - previous.CPU).Seconds() / seconds,
			Packets:      float64(current.PacketCount-previous.PacketCount) / seconds,
			SentRate:     8e-6 * float64(current.SentBytes-previous.SentBytes) / seconds,
			ReceivedRate: 8e-6 * float64(current.ReceivedBytes-previous.ReceivedBytes) / seconds,
			PeerCount:    len(host.Peers()), CPUByWork: map[string]int{},
		}
		for work := range virtual.WorkKindCount {
			if percent := int(100 * (current.WorkTimes[work] - previous.WorkTimes[work]) / windowDuration); percent > 0 {
				measured.CPUByWork[work.String()] = percent
			}
		}
		nodes, usage.MaxPeerCount = append(nodes, measured), max(usage.MaxPeerCount, measured.PeerCount)
	}
	slices.SortFunc(nodes, func(first, second NodeUsage) int { return cmp.Compare(first.CPU, second.CPU) })
	if len(nodes) > 0 {
		usage.Median, usage.Busiest = nodes[len(nodes)/2], nodes[len(nodes)-1]
		usage.TreeRates = members[0].ledger.takeCounters(float64(len(nodes)) * seconds)
	}
	return usage
}

func (l *ledger) addCounters(previous, current tree.Counters) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for field, value := range reflect.ValueOf(current).Fields() {
		l.counters[field.Name] += float64(value.Int() - reflect.ValueOf(previous).FieldByIndex(field.Index).Int())
	}
}

// takeCounters resets the counters, and returns each divided by divisor, to two decimal places.
func (l *ledger) takeCounters(divisor float64) map[string]float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	rates := map[string]float64{}
	for name, total := range l.counters {
		rates[name] = math.Round(100*total/divisor) / 100
	}
	clear(l.counters)
	return rates
}
