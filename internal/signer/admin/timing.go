package admin

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/control"
)

const (
	// defaultBlockInterval stands in for one that no key holder has measured.
	defaultBlockInterval = time.Second
	// slowBlockInterval is the one above which a stock chain can look halted between two blocks.
	slowBlockInterval = 5 * time.Second
	// A block needs a prevote and a precommit, so one signature may take a third of its interval.
	signaturesPerInterval = 3
)

// getMaxSigningDelay returns the time that one signature may take without a missed block.
func (r KeyReport) getMaxSigningDelay() time.Duration {
	return cmp.Or(r.blockInterval, defaultBlockInterval) / signaturesPerInterval
}

// isSilent reports whether the key has signed nothing for three block intervals and margin.
func (r KeyReport) isSilent(margin time.Duration) bool {
	if r.blockInterval == 0 {
		return r.signatureAge > signatureLifetime+margin
	}
	return r.signatureAge > 3*r.blockInterval+margin
}

// getWriteDelay returns the duration of the replica's recent log writes.
func (r ReplicaReport) getWriteDelay() time.Duration {
	return max(r.PendingWrite, cmp.Or(r.SyncLatency.Recent, r.SyncLatency.P99))
}

// findRoundTrip returns the shortest of the links called name, or zero if there is none.
func findRoundTrip(links []control.Link, name string) (shortest time.Duration) {
	for _, link := range links {
		if link.Name == name {
			shortest = min(link.RoundTrip, cmp.Or(shortest, link.RoundTrip))
		}
	}
	return shortest
}

// estimateSigningDelay returns the time in which the slowest key holder makes a vote durable on a majority, without
// the replicas at lostIndexes. Any key holder may be the one that a node asks.
func (s Status) estimateSigningDelay(lostIndexes ...int) (slowest time.Duration) {
	isRemaining := func(index int) bool { return s.Replicas[index].Reachable && !slices.Contains(lostIndexes, index) }
	for index, holder := range s.Replicas {
		if holder.Witness || !isRemaining(index) {
			continue
		}
		var peerDelays []time.Duration
		for peerIndex, peer := range s.Replicas {
			if peerIndex != index && isRemaining(peerIndex) && holder.PeersAlive[peerIndex] {
				peerDelays = append(peerDelays, findRoundTrip(holder.Peers, peer.Name)+peer.getWriteDelay())
			}
		}
		if slowest = max(slowest, holder.getWriteDelay()); len(peerDelays) > 0 {
			slowest = max(slowest, slices.Min(peerDelays))
		}
	}
	return slowest
}

// findNodeRoundTrip returns the shortest round trip between one of nodes and a key holder in isHolder. It is zero for
// stock nodes, whose connections have no heartbeats.
func (s Status) findNodeRoundTrip(nodes []NodeReport, isHolder map[string]bool) time.Duration {
	shortest := time.Duration(math.MaxInt64)
	for _, replica := range s.Replicas {
		for _, node := range nodes {
			if isHolder[replica.Name] && slices.Contains(node.Replicas, replica.Name) {
				shortest = min(shortest, findRoundTrip(replica.Nodes, node.Name))
			}
		}
	}
	return shortest
}

// diagnoseSlowMajorities names each replica without which a signing key would be too slow for its chain.
func (s Status) diagnoseSlowMajorities() (problems []Problem) {
	limit := time.Duration(math.MaxInt64)
	for _, key := range s.Keys {
		if key.Phase == PhaseSigning && key.blockInterval > 0 {
			limit = min(limit, key.getMaxSigningDelay())
		}
	}
	for index, replica := range s.Replicas {
		if delay := s.estimateSigningDelay(index); replica.Reachable && delay > limit {
			problems = append(problems, Problem{
				Severity: SeverityNotice, Remedy: "Check the other replicas' SYNC times and round trips.",
				Summary: fmt.Sprintf("without replica %s a signature would take %v, and the chain allows %v",
					replica.Name, delay.Round(time.Millisecond), limit.Round(time.Millisecond)),
			})
		}
	}
	return problems
}
