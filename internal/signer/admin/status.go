package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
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
	// ReplicasReady means that every replica runs, hears its peers and is unfenced for every key that has not moved away.
	ReplicasReady bool `json:"replicas_ready"`
	// Ready adds that no chain is halted, and that every key which has ever signed still does.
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
	Reachable bool `json:"reachable"`
	// Refused means that the replica runs, but rejects this home's connection.
	Refused                bool   `json:"refused,omitempty"`
	Error                  string `json:"error,omitempty"`
	*control.ReplicaStatus `json:"status,omitempty"`

	// isOutdated means that the replica's own certificate is no longer valid.
	isOutdated bool
}

// GetStatus asks every replica. It also delivers any registry change that a replica has missed.
func (a *Admin) GetStatus(ctx context.Context) Status {
	return a.getStatusWithin(ctx, statusTimeout)
}

func (a *Admin) getStatusWithin(ctx context.Context, timeout time.Duration) Status {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	all := a.callEach(func(index int) (control.Response, error) {
		response, err := a.synchronizeReplica(ctx, index, allKeys)
		if errors.Is(err, errLocalHome) {
			// A missing passphrase or a read-only home says nothing about the replica.
			return a.callReplica(ctx, index, control.Request{Status: true})
		}
		return response, err
	})
	status := newStatus(a.GetRegistry(), all)
	for index, problem := range status.Problems {
		if problem.Command != "" {
			status.Problems[index].Command = fmt.Sprintf("haltsafe %s --home '%s'",
				problem.Command, strings.ReplaceAll(a.home.Path, "'", `'\''`))
		}
	}
	return status
}

// WaitUntilReady polls until Status.ReplicasReady holds or ctx ends.
func (a *Admin) WaitUntilReady(ctx context.Context) error {
	for timeout := statusTimeout; ; {
		started := time.Now()
		// The last poll must finish, or it would report every replica as unreachable.
		status := a.getStatusWithin(context.WithoutCancel(ctx), timeout)
		if status.ReplicasReady {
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
		status.Replicas = append(status.Replicas, newReplicaReport(cluster.Members[index], reply))
	}
	nodeNames, isConnected := contents.ListNodeNames(), map[string]bool{}
	for _, link := range status.listNodeLinks() {
		isConnected[link.Name] = true
	}
	for _, key := range contents.ListKeys() {
		report := newKeyReport(key, cluster, statuses[key.ID()])
		report.applyActivity(all)
		report.AbsentNodes = slices.DeleteFunc(nodeNames[key.ID()], func(name string) bool { return isConnected[name] })
		status.Keys = append(status.Keys, report)
		status.SurvivesFailure = status.SurvivesFailure && (report.Moved || report.SpareReplicaCount > 0)
	}
	status.Problems = diagnoseProblems(status)
	status.Ready = len(status.Problems) == 0 || status.Problems[0].Severity == SeverityNotice
	status.ReplicasReady = !slices.ContainsFunc(status.Problems, func(problem Problem) bool {
		return problem.Severity != SeverityNotice && !problem.isExternal
	})
	return status
}

func newReplicaReport(member registry.Member, reply reply) ReplicaReport {
	report := ReplicaReport{Member: member, Reachable: reply.status != nil}
	if reply.status != nil {
		report.ReplicaStatus = new(*reply.status)
		report.Keys = nil
		report.Activity = nil
	}
	if reply.err != nil {
		report.Error = reply.err.Error()
		report.isOutdated = errors.Is(reply.err, errOutdatedHome)
		_, report.Refused = errors.AsType[*transport.RefusalError](reply.err)
	}
	return report
}

// HasAnswer reports whether any replica has sent its status.
func (s Status) HasAnswer() bool {
	return slices.ContainsFunc(s.Replicas, func(replica ReplicaReport) bool { return replica.Reachable })
}

// isRunning reports whether this home or a peer hears the replica at index.
func (s Status) isRunning(index int) bool {
	replica := s.Replicas[index]
	isLink := func(link control.Link) bool { return link.Name == replica.Name }
	return replica.Reachable || replica.Refused || slices.ContainsFunc(s.Replicas, func(peer ReplicaReport) bool {
		return peer.Reachable && peer.PeersAlive[index] && slices.ContainsFunc(peer.Peers, isLink)
	})
}

// listNodeLinks returns the connections of nodes to key holders.
func (s Status) listNodeLinks() (links []control.Link) {
	for _, replica := range s.Replicas {
		if replica.Reachable && !replica.Witness {
			links = append(links, replica.Nodes...)
		}
	}
	return links
}
