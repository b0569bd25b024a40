package runner

import (
	"context"
	"errors"
	"slices"

	"github.com/haltsafe/haltsafe/internal/testnet/history"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/internal/testnet/supervisor"
)

// maxSampleInterval bounds the consumption that goes unrecorded when a host loses power.
const maxSampleInterval scenario.Seconds = 10

// listSampleTimes divides a scenario into intervals, of which none spans the start or the end of a window.
func listSampleTimes(definition *scenario.Scenario) []scenario.Seconds {
	times := []scenario.Seconds{definition.Duration}
	for offset := maxSampleInterval; offset < definition.Duration; offset += maxSampleInterval {
		times = append(times, offset)
	}
	for _, window := range definition.Expect {
		times = append(times, window.From, window.To)
	}
	slices.Sort(times)
	return slices.Compact(times)
}

// measureConsumption records what this machine's processes consume and send, until the scenario or ctx ends.
func (r *run) measureConsumption(ctx context.Context) error {
	nodeTotals := map[string]supervisor.Usage{}
	r.takeTraffic(history.Usage{}, nodeTotals)
	previous, previousHost, err := r.readUsage()
	for _, offset := range listSampleTimes(r.network.Manifest.Scenario) {
		instant := r.start.Add(offset.Duration())
		if instant.UnixNano() <= int64(previous.To) {
			continue
		}
		if sleepUntil(ctx, instant) != nil {
			break
		}
		total, host, readErr := r.readUsage()
		err = errors.Join(err, readErr)
		usage := total
		usage.From = previous.To
		usage.NodeCPUSeconds -= previous.NodeCPUSeconds
		usage.SignerCPUSeconds -= previous.SignerCPUSeconds
		if host.Total > previousHost.Total {
			usage.HostCPUShare = (host.Busy - previousHost.Busy) / (host.Total - previousHost.Total)
		}
		r.network.Record(append(r.takeTraffic(usage, nodeTotals), usage)...)
		r.recordMisbehavior()
		previous, previousHost = total, host
	}
	return err
}

// readUsage returns the totals since the processes first started.
func (r *run) readUsage() (history.Usage, supervisor.HostCPU, error) {
	total := history.Usage{Host: r.options.Network.Host, To: history.GetCurrentTime()}
	for _, member := range r.network.ListMembers() {
		usage := member.Supervised.GetUsage()
		if !member.IsNode() {
			total.SignerCPUSeconds += usage.CPU.Seconds()
			total.PeakSignerBytes = max(total.PeakSignerBytes, usage.PeakBytes)
			continue
		}
		if !member.IsClone() {
			total.NodeCount++
		}
		total.NodeCPUSeconds += usage.CPU.Seconds()
		total.PeakNodeBytes = max(total.PeakNodeBytes, usage.PeakBytes)
	}
	host, err := supervisor.ReadHostCPU()
	return total, host, err
}

// takeTraffic returns each node's share of the interval of usage. It resets the node's counters, and replaces its
// entry in totals.
func (r *run) takeTraffic(usage history.Usage, totals map[string]supervisor.Usage) (records []history.Record) {
	for _, member := range r.network.ListOriginalNodes() {
		previous, total := totals[member.Name], member.Supervised.GetUsage()
		totals[member.Name] = total
		records = append(records, history.Traffic{
			Node: member.Name, Time: usage.GetMidpoint(), Seconds: usage.To.Sub(usage.From).Seconds(),
			MessageCount:  float64(member.Conditions.WriteCount.Swap(0)),
			ByteCount:     float64(member.Conditions.SentBytes.Swap(0)),
			CPUSeconds:    (total.CPU - previous.CPU).Seconds(),
			PeerCount:     member.Conditions.PeerCount.Load(),
			PacketCount:   float64(total.PacketCount - previous.PacketCount),
			ReceivedBytes: float64(total.ReceivedBytes - previous.ReceivedBytes),
		})
	}
	return records
}

func (r *run) recordMisbehavior() {
	for _, member := range r.network.ListMembers() {
		for index, behavior := range scenario.Behaviors {
			if count := member.Conditions.Misbehaviors[index].ActionCount.Swap(0); count > 0 {
				r.network.Record(history.Misbehavior{Node: member.Name, Behavior: behavior, Count: count})
			}
		}
	}
}
