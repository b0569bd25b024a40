package runner

import (
	"context"

	"github.com/haltsafe/haltsafe/internal/testnet/history"
	"github.com/haltsafe/haltsafe/internal/testnet/localnet"
)

// measureTraffic records what each node sends to its peers until ctx ends.
func (run *run) measureTraffic(ctx context.Context) {
	run.takeTraffic()
	<-ctx.Done()
	run.network.Record(run.takeTraffic()...)
}

// takeTraffic resets the counters of each node, and returns their values.
func (run *run) takeTraffic() (records []history.Record) {
	isOriginalNode := func(member *localnet.Member) bool { return member.IsNode() && !member.IsClone() }
	for _, member := range run.network.FilterMembers(isOriginalNode) {
		records = append(records, history.Traffic{
			Node:         member.Name,
			MessageCount: float64(member.Conditions.WriteCount.Swap(0)),
			ByteCount:    float64(member.Conditions.SentBytes.Swap(0)),
		})
	}
	return records
}
