package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// statusTimeout keeps a frozen replica from delaying the report. A healthy one needs three round trips.
// WaitUntilReady doubles it up to maxStatusTimeout, for a replica that is only busy.
const (
	statusTimeout    = 3 * time.Second
	maxStatusTimeout = 4 * statusTimeout
)

// Status is the state of a whole cluster.
type Status struct {
	Cluster   string     `json:"cluster"`
	ClusterID chain.Hash `json:"cluster_id"`
	// Ready means that every replica runs, hears its peers and is unfenced for every key that has not moved away.
	Ready bool `json:"ready"`
	// SurvivesFailure means that every such key would keep signing after the loss of any one more replica.
	SurvivesFailure bool            `json:"survives_failure"`
	Replicas        []ReplicaReport `json:"replicas"`
	Keys            []KeyReport     `json:"keys"`
	Problems        []Problem       `json:"problems"`
}

// ReplicaReport is the state of one replica. ReplicaStatus is nil if it is unreachable.
type ReplicaReport struct {
	registry.Member
	Reachable              bool   `json:"reachable"`
	Error                  string `json:"error,omitempty"`
	*control.ReplicaStatus `json:"status,omitempty"`
}

// KeyReport combines what the reachable replicas know about one key.
type KeyReport struct {
	registry.Key
	Address chain.Address `json:"address"`
	protocol.History
	// State is the worst among the replicas.
	State protocol.KeyState `json:"state"`
	// Signing means that a key-holding replica is part of an unfenced majority.
	Signing bool `json:"signing"`
	// Moved means that the key has been exported, or that the chain names another cluster for it.
	Moved bool `json:"moved,omitempty"`
	// Leaving means that a moved key has been retired here, and that the chain does not name its next cluster yet.
	Leaving bool `json:"leaving,omitempty"`
	// SpareReplicaCount is how many more replicas can fail before the key stops signing.
	SpareReplicaCount int `json:"spare_replicas"`
	// NodeCount is the most nodes that one key-holding replica has for the key.
	NodeCount int  `json:"node_count"`
	Halted    bool `json:"halted,omitempty"`
	// Fences are indexed by replica name.
	Fences map[string]protocol.Fence `json:"fences,omitempty"`
	Missed []protocol.MissedBlocks   `json:"missed,omitempty"`
}

// GetStatus asks every replica. It also delivers any registry change that a replica has missed.
func (a *Admin) GetStatus(ctx context.Context) Status {
	return a.getStatusWithin(ctx, statusTimeout)
}

func (a *Admin) getStatusWithin(ctx context.Context, timeout time.Duration) Status {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	all := a.synchronize(ctx, allKeys)
	if all.joinErrors() != nil && ctx.Err() == nil {
		// The exchange also fails without a passphrase, which says nothing about the replica.
		all = a.sendCommands(ctx, nil, allKeys)
	}
	return newStatus(a.GetRegistry(), all)
}

// WaitUntilReady polls until Status.Ready holds or ctx ends.
func (a *Admin) WaitUntilReady(ctx context.Context) error {
	for timeout := statusTimeout; ; {
		started := time.Now()
		// The last poll must finish, or it would report every replica as unreachable.
		status := a.getStatusWithin(context.WithoutCancel(ctx), timeout)
		if status.Ready {
			return nil
		}
		if time.Since(started) >= timeout {
			timeout = min(2*timeout, maxStatusTimeout)
		}
		if !platform.Sleep(ctx, pollInterval) {
			return fmt.Errorf("cluster %q is not ready: %s", status.Cluster, status.Problems[0].Summary)
		}
	}
}

func newStatus(contents *registry.Registry, all replies) Status {
	cluster, statuses := contents.Cluster, all.groupByKey()
	status := Status{
		Cluster: cluster.Name, ClusterID: cluster.ID, Keys: []KeyReport{},
		SurvivesFailure: protocol.IsMajority(all.countReachable()-1, len(all)),
	}
	for index, reply := range all {
		report := ReplicaReport{Member: cluster.Members[index], Reachable: reply.status != nil}
		if reply.status != nil {
			withoutKeys := *reply.status
			withoutKeys.Keys, report.ReplicaStatus = nil, &withoutKeys
		}
		if reply.err != nil {
			report.Error = reply.err.Error()
		}
		status.Replicas = append(status.Replicas, report)
	}
	for _, key := range contents.ListKeys() {
		report := newKeyReport(key, cluster, statuses[key.ID()])
		status.Keys = append(status.Keys, report)
		status.SurvivesFailure = status.SurvivesFailure && (report.Moved || report.SpareReplicaCount > 0)
	}
	status.Problems = diagnoseProblems(status)
	status.Ready = !slices.ContainsFunc(
		status.Problems,
		func(problem Problem) bool { return problem.Severity != SeverityNotice },
	)
	return status
}

func newKeyReport(key registry.Key, cluster registry.Cluster, statuses []*protocol.KeyStatus) KeyReport {
	report := KeyReport{Key: key, Address: key.PublicKey.Address(), Fences: map[string]protocol.Fence{}}
	holderCount, liveCount := 0, 0
	for position, status := range statuses {
		member := cluster.Members[status.Replica.Index]
		report.History = report.Merge(status.History)
		if position == 0 || status.State < report.State {
			report.State = status.State
		}
		report.Halted = report.Halted || status.Halted
		report.Missed = mergeMissedBlocks(report.Missed, status.Missed)
		switch {
		case status.Fence != nil:
			report.Fences[member.Name] = *status.Fence
		case !member.Witness && !status.HoldsKey:
			report.Fences[member.Name] = protocol.Fence{
				Missing: "the private key",
				Remedy:  "Run `haltsafe signer status` with the key passphrase, which sends it from the admin home.",
			}
		case !member.Witness:
			holderCount, liveCount = holderCount+1, max(liveCount, status.LiveMembers)
		}
		if !member.Witness {
			report.NodeCount = max(report.NodeCount, status.NodeCount)
		}
	}
	custody := readCustody(cluster.ID, statuses)
	// Without a node the replicas know only the mark, which stays below the height at which the latest claim takes effect.
	isGone := custody.isClaimedElsewhere && report.NodeCount == 0 && !custody.isArriving
	if isGone {
		holderCount = 0
	}
	report.Signing = holderCount > 0
	report.Moved = isGone || !report.Signing && (custody.isRetired || custody.isInForceElsewhere && !custody.isArriving)
	report.Leaving = report.Moved && !isGone && !key.Stock && !custody.isInForceElsewhere
	report.SpareReplicaCount = max(0, min(holderCount-1, liveCount-(len(cluster.Members)/2+1)))
	return report
}

// mergeMissedBlocks gives each height one reason. A replica that was down has heard only some of them.
func mergeMissedBlocks(known, more []protocol.MissedBlocks) (merged []protocol.MissedBlocks) {
	runs := slices.Concat(known, more)
	slices.SortStableFunc(runs, func(a, b protocol.MissedBlocks) int { return cmp.Compare(a.FirstHeight, b.FirstHeight) })
	for _, run := range runs {
		if len(merged) > 0 {
			last := &merged[len(merged)-1]
			if run.Reason == last.Reason && run.FirstHeight <= last.LastHeight+1 {
				last.LastHeight = max(last.LastHeight, run.LastHeight)
			}
			run.FirstHeight = max(run.FirstHeight, last.LastHeight+1)
		}
		if run.FirstHeight <= run.LastHeight {
			merged = append(merged, run)
		}
	}
	return merged
}

func (r KeyReport) describeFence() string {
	description := ""
	for _, fence := range r.Fences {
		description = max(description, fence.Missing)
	}
	if description == "" {
		return "a reachable key-holding replica"
	}
	return description
}
