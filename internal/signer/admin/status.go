package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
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

// reconnectDelay is the uptime from which a replica's list of nodes counts as complete.
const reconnectDelay = 2 * time.Second

// Status is the state of a whole cluster.
type Status struct {
	Cluster   string     `json:"cluster"`
	ClusterID chain.Hash `json:"cluster_id"`
	Verdict   Verdict    `json:"verdict"`
	// ReplicasReady means that every replica runs, can write, hears its peers and is unfenced for every key that
	// another can sign for. That must be at least one, if any is in service.
	ReplicasReady bool `json:"replicas_ready"`
	// Ready adds that no chain is halted, and that every key which has ever signed still does.
	Ready bool `json:"ready"`
	// SurvivesFailure means that every such key would keep signing after the loss of any one more replica.
	SurvivesFailure bool            `json:"survives_failure"`
	Replicas        []ReplicaReport `json:"replicas"`
	Keys            []KeyReport     `json:"keys"`
	Problems        []Problem       `json:"problems"`
	// FilterError means that an argument of Admin.FilterStatus selects no key. The status then covers all keys.
	FilterError error `json:"-"`

	// maySurviveFailure is SurvivesFailure if every node of unknown height is current.
	maySurviveFailure bool
	// unlistedKeyCount counts the keys that a replica has and the registry lacks.
	unlistedKeyCount int
	unconfirmedPins  registry.UnconfirmedPins
	replies          replies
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
	status := a.getStatusWithin(ctx, statusTimeout)
	isBusy := func(reply reply) bool {
		_, isConnected := errors.AsType[runningReplicaError](reply.err)
		return isConnected && errors.Is(reply.err, context.DeadlineExceeded)
	}
	// With thousands of keys, no replica may finish in time.
	if status.replies.checkMajority() != nil && slices.ContainsFunc(status.replies, isBusy) {
		return a.getStatusWithin(ctx, maxStatusTimeout)
	}
	return status
}

func (a *Admin) getStatusWithin(ctx context.Context, timeout time.Duration) Status {
	var replyTimes [protocol.MaxReplicas]time.Time
	all := a.callCurrentMembers(func(index int) (control.Response, error) {
		defer func() { replyTimes[index] = time.Now() }()
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		if a.view.Load() == nil {
			// A missing passphrase or a read-only home says nothing about the replica.
			if response, err := a.synchronizeReplica(ctx, index, allKeys); !errors.Is(err, errLocalHome) {
				return response, err
			}
		}
		return a.readReplica(ctx, index, allKeys)
	})
	a.refreshEarlyReplies(ctx, all, replyTimes)
	status := newStatus(a.GetRegistry(), all)
	status.FilterError = status.applyFilter(a.GetRegistry(), a.statusNames, a.statusChainIDs)
	for index, problem := range status.Problems {
		if problem.Command != "" {
			status.Problems[index].Command = fmt.Sprintf("haltsafe %s --home '%s'",
				problem.Command, strings.ReplaceAll(a.home.Path, "'", `'\''`))
		}
	}
	return status
}

// refreshEarlyReplies reads a status again if another is much later. Its marks would trail that one's heights.
func (a *Admin) refreshEarlyReplies(ctx context.Context, all replies, replyTimes [protocol.MaxReplicas]time.Time) {
	const maxReplySkew = 500 * time.Millisecond
	var lastTime time.Time
	for index, reply := range all {
		if reply.status != nil && replyTimes[index].After(lastTime) {
			lastTime = replyTimes[index]
		}
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for index, reply := range all {
		if reply.status != nil && lastTime.Sub(replyTimes[index]) > maxReplySkew {
			calls.Go(func() {
				if response, err := a.callReplica(ctx, index, control.Request{Status: true}); err == nil {
					all[index].status = cmp.Or(response.Status, reply.status)
				}
			})
		}
	}
	calls.Wait()
}

// WaitUntilReady polls until Status.ReplicasReady holds and every key in service is unfenced, or ctx ends.
func (a *Admin) WaitUntilReady(ctx context.Context) error {
	status, isReady := a.waitForStatus(ctx, KeyReport.isFencedEverywhere)
	if isReady {
		return nil
	}
	return status.newUnreadyError()
}

// WaitForReadyStatus returns a status with ReplicasReady, or the last one and an error. Until ctx ends, it also waits
// for each fenced key that has a node and needs no command, and for nodes to show whether their chain is live.
func (a *Admin) WaitForReadyStatus(ctx context.Context) (Status, error) {
	status, _ := a.waitForStatus(ctx, KeyReport.isPending)
	if status.ReplicasReady {
		return status, nil
	}
	return status, status.newUnreadyError()
}

// isPending reports whether the key's fence or unknown phase may end without an operator.
func (r KeyReport) isPending() bool {
	needsCommand := func(fence protocol.Fence) bool { return fence.Command != "" }
	return r.awaitsCurrentNode() || r.isFencedEverywhere() && r.NodeCount > 0 &&
		(r.isInElection || !slices.ContainsFunc(slices.Collect(maps.Values(r.Fences)), needsCommand))
}

// waitForStatus polls until the replicas are ready and no key is pending, or ctx ends.
func (a *Admin) waitForStatus(ctx context.Context, isPending func(KeyReport) bool) (status Status, isReady bool) {
	for timeout := statusTimeout; ; {
		started := time.Now()
		// The last poll must finish, or it would report every replica as unreachable.
		status = a.getStatusWithin(context.WithoutCancel(ctx), timeout)
		if status.FilterError != nil && status.replies.checkMajority() == nil {
			return status, false
		}
		if status.ReplicasReady && !slices.ContainsFunc(status.Keys, isPending) {
			return status, true
		}
		if time.Since(started) >= timeout {
			timeout = min(2*timeout, maxStatusTimeout)
		}
		if !platform.Sleep(ctx, pollInterval) {
			return status, false
		}
	}
}

func (s Status) newUnreadyError() error {
	return fmt.Errorf("cluster %q is not ready: %s", s.Cluster, s.Problems[0].Summary)
}

// waitForCompleteStatus is GetStatus for a guard. It gives a busy replica more time, and the nodes of one that has
// just started the time to connect.
func (a *Admin) waitForCompleteStatus(ctx context.Context) Status {
	status, delay := a.GetStatus(ctx), time.Duration(0)
	for _, replica := range status.Replicas {
		if replica.Reachable {
			delay = max(delay, reconnectDelay-replica.Uptime)
		}
	}
	if delay == 0 && status.checkComplete() == nil {
		return status
	}
	platform.Sleep(ctx, max(delay, pollInterval))
	return a.getStatusWithin(ctx, maxStatusTimeout)
}

// checkComplete fails unless the status shows every node that can obtain a signature.
func (s Status) checkComplete() error {
	answerCount := 0
	for index, replica := range s.Replicas {
		if replica.Reachable {
			answerCount++
		} else if !replica.Witness && s.isRunning(index) {
			return fmt.Errorf("replica %s runs, but its nodes are unknown: restore the route to it, or stop it: %s",
				replica.Name, replica.Error)
		}
	}
	if !protocol.IsMajority(answerCount, len(s.Replicas)) {
		return fmt.Errorf("%d of %d replicas have sent their status, expected a majority", answerCount, len(s.Replicas))
	}
	return nil
}

func newStatus(contents *registry.Registry, all replies) Status {
	cluster, statuses := contents.Cluster, all.groupByKey()
	status := Status{Cluster: cluster.Name, ClusterID: cluster.ID, replies: all}
	status.Keys = make([]KeyReport, 0, len(contents.Keys))
	for index, reply := range all {
		status.Replicas = append(status.Replicas, newReplicaReport(cluster.Members[index], reply))
	}
	signedHeights := protocol.SignedHeights{}
	awaitsStake := func(status *protocol.KeyStatus) bool { return status.AwaitsStake(signedHeights) }
	isInactive := func(status *protocol.KeyStatus) bool { return status.IsInactive(signedHeights) }
	for id := range statuses {
		signedHeights.AddStatuses(statuses[id])
		if _, found := contents.Keys[id]; !found {
			status.unlistedKeyCount++
		}
	}
	hasUnheardHolder := !status.HasAnswer()
	for index, replica := range status.Replicas {
		hasUnheardHolder = hasUnheardHolder || !replica.Witness && !replica.Reachable && status.isRunning(index)
	}
	nodeNames, latestNames, isConnected := contents.ListNodeNames(), contents.ListLatestNodeNames(), map[string]bool{}
	for _, link := range status.listNodeLinks() {
		isConnected[link.Name] = true
	}
	isWatched := contents.FindWatchedKeys()
	minHeights := contents.GetMinimumHeights()
	status.unconfirmedPins = contents.FindUnconfirmedPins()
	for _, key := range contents.ListKeys() {
		id := key.ID()
		keyStatuses := statuses[id]
		report := newKeyReport(key, cluster, keyStatuses)
		report.applyActivity(all, isWatched[id])
		// Replicas of 0.4.0 sign with an unconfirmed pin.
		if minHeight := minHeights[id]; minHeight < registry.UnboundedHeight || !all.hasReleasedMajority() {
			report.applyMinimumHeight(max(minHeight, contents.Marks[id].HighWaterMark.Height), keyStatuses)
		}
		report.awaitsStake = isUnstaked(keyStatuses) && slices.ContainsFunc(keyStatuses, awaitsStake)
		report.isSpare = isSpareKey(contents, report, keyStatuses)
		report.isInactive = report.NodeCount == 0 && slices.ContainsFunc(keyStatuses, isInactive)
		report.mayHaveUnseenNode = (hasUnheardHolder || report.CanSign && !report.hasKeyHolder) && report.NodeCount == 0
		if report.applyNodeReports(status.Replicas, keyStatuses); !hasUnheardHolder {
			report.AbsentNodes = report.listAbsentNodes(nodeNames[id], latestNames[id], isConnected)
		}
		if key.Stock {
			report.applyStockNodes(status.Replicas, keyStatuses, isWatched[id])
		} else {
			report.applyNativeNodes(status.Replicas, keyStatuses)
		}
		report.applyPhase()
		status.Keys = append(status.Keys, report)
	}
	status.summarize()
	return status
}

// hasReleasedMajority reports whether a majority has answered with release 0.4.0.
func (r replies) hasReleasedMajority() bool {
	releasedCount := 0
	for _, reply := range r {
		if reply.status != nil && reply.status.ControlVersion < control.Version {
			releasedCount++
		}
	}
	return protocol.IsMajority(releasedCount, len(r))
}

// summarize sets the fields that follow from Replicas and Keys.
func (s *Status) summarize() {
	s.applyRedundancy()
	s.Problems = diagnoseProblems(*s)
	s.ReplicasReady = !slices.ContainsFunc(s.Problems, func(problem Problem) bool {
		return problem.Severity != SeverityNotice && !problem.isExternal
	})
	s.Verdict = decideVerdict(*s)
	s.Ready = s.Verdict == VerdictReady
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

func (r ReplicaReport) isStalled() bool {
	return r.Reachable && r.PendingWrite > control.StalledWriteThreshold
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
