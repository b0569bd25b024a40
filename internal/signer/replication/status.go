package replication

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// GetStatus describes the replica and its keys, in the order in which they were added.
func (r *Replica) GetStatus(now time.Duration) protocol.Status {
	ids := make([]protocol.KeyID, len(r.activeKeys))
	for index, key := range r.activeKeys {
		ids[index] = key.id
	}
	return r.GetStatusOfKeys(now, ids)
}

// GetStatusOfKeys describes the replica and those of ids that it knows.
func (r *Replica) GetStatusOfKeys(now time.Duration, ids []protocol.KeyID) protocol.Status {
	status := protocol.Status{Replica: r.getIdentity(), Keys: make([]*protocol.KeyStatus, 0, len(ids))}
	for _, peer := range r.peers {
		status.PeersAlive[peer.index] = peer.isAlive(peer.process, now)
	}
	for _, id := range ids {
		if key := r.GetKeyStatus(now, id); key != nil {
			if len(ids) > protocol.MaxKeysWithChainData {
				key.Migration, key.PendingClaims = key.Migration.WithoutChainData(), nil
			}
			status.Keys = append(status.Keys, key)
		}
	}
	return status
}

// GetKeyStatus describes one key, or returns nil if it is unknown.
func (r *Replica) GetKeyStatus(now time.Duration, id protocol.KeyID) *protocol.KeyStatus {
	r.now = now
	key := r.findKey(id)
	if key == nil {
		return nil
	}
	status := r.buildKeyStatus(key)
	status.Missed, status.NodeState = slices.Clone(key.missed), key.getNodeState(r.config.WallOrigin.Add(now))
	for _, node := range key.nodes {
		if node.isNode || key.Stock {
			status.Nodes = append(status.Nodes, protocol.NodeProgress{
				Connection: uint64(node.connection), Height: node.height,
				Timeliness: node.progress.history.summarizeRequests(&key.misses.times),
			})
		}
	}
	status.NodeReportsHalt, status.MayBeIsolated = key.describeHalt(now)
	status.MissCounts, status.IsStopPlanned = key.misses.counts, key.isStopPlanned(status.Lease.View.Height)
	status.HasFinalMark, status.Announcements = key.HasFinalMark(), nil
	status.UsesGrants, status.GrantedWindows = false, nil
	status.HasUnknownForeignHeight = key.HasUnknownForeignHeight()
	carried := key.chain.GetCarriedClaims()
	status.PendingDigest = carried.Digest
	// A migration takes the list as a promise.
	if !r.isAttesterStateUnsaved() {
		status.PendingClaims = carried.Claims
	}
	return status
}

func (r *Replica) getIdentity() protocol.ReplicaIdentity {
	return protocol.ReplicaIdentity{
		ClusterID: r.config.ClusterID, OperatorID: r.operatorID, Index: r.config.Index, Count: r.config.Count,
		Member: r.process.Member,
	}
}

func (r *Replica) buildKeyStatus(key *keyState) *protocol.KeyStatus {
	height, requester := key.getHeight(), key.GetRequester()
	current := key.GetGroupAt(height)
	_, isHalted := key.getReport()
	status := &protocol.KeyStatus{
		Key: key.Key, Replica: r.getIdentity(), HoldsKey: key.signer != nil, Starting: !r.hasWritten,
		ProtectionState: key.GetProtectionState(), State: key.GetState(current), LiveMembers: r.countLiveMembers(current),
		Fence: r.describeFence(key, current), LockWait: describeLockWait(key),
		GenesisHash: key.chain.GetGenesisHash(), ProvenHeight: key.chain.GetProvenHeight(), Rules: key.chain.getRules(),
		Claims: key.GetClaims(), OperatorID: r.chooseOperatorID(key),
		Nonce: requester.Nonce, ProofIdentity: requester.Identity,
		Height: height, Halted: isHalted, BlockedByPendingClaim: key.isBlockedByPendingClaim(),
		Retired: key.IsRetired(current), TakeOver: key.IsTakingOver(key.GetLatestGroup()), Migration: key.GetMigration(),
	}
	if status.Migration.Retirement != nil {
		status.Migration.Retirement = key.durableRetirement
	}
	if entry := key.FindEntry(key.GetHighWaterMark()); entry != nil && entry.IsIssued() && r.hasWritten {
		status.LastIssued = key.GetLastVote()
	}
	for _, group := range key.ListGroups() {
		status.Groups = append(status.Groups, key.DescribeGroup(group))
	}
	key.policy.fillStatus(key, status)
	status.ReplaceStaleCustodyFence(status.HighWaterMark.Height)
	return status
}

// getReport returns the report of the most advanced node, or nil, and whether all nodes report a halt.
func (k *keyState) getReport() (highest *protocol.Report, isHalted bool) {
	isHalted = true
	for _, node := range k.nodes {
		if node.report == nil {
			continue
		}
		isHalted = isHalted && node.report.Halted
		if highest == nil || node.report.Height > highest.Height {
			highest = node.report
		}
	}
	if highest == nil {
		return k.relayedReport, k.relayedReport != nil && k.relayedReport.Halted
	}
	return highest, isHalted
}

// haltDetectionDelay bounds the time for which a node that has restarted in a halt reports none.
const haltDetectionDelay = 15 * time.Second

// describeHalt returns nil if no node has sent a report. One node suffices, unless the key has passed its height.
func (k *keyState) describeHalt(now time.Duration) (isHalted *bool, mayBeIsolated bool) {
	_, isEveryNodeHalted := k.getReport()
	var reportCount, haltedCount, isolatedCount int
	for _, node := range k.nodes {
		report := node.report
		if report == nil {
			continue
		}
		reportCount++
		if node.reportsHalt() && (isEveryNodeHalted || report.Height >= k.getHeight()) {
			haltedCount++
			if report.MayBeIsolated {
				isolatedCount++
			}
		}
	}
	if reportCount == 0 {
		return nil, false
	}
	isStillHalted := k.haltHeight >= max(1, k.getShownHeight()) && now < k.reportTime+haltDetectionDelay
	return new(haltedCount > 0 || isStillHalted), haltedCount > 0 && isolatedCount == haltedCount
}

func (k *keyState) isBlockedByPendingClaim() bool {
	return slices.ContainsFunc(
		k.nodes,
		func(node *subscription) bool { return node.report != nil && node.report.BlockedByPendingClaim },
	)
}

// getHeight returns the height of the key's most advanced node, as far as it is proven.
func (k *keyState) getHeight() int64 {
	switch report, _ := k.getReport(); report {
	case nil:
		return max(k.chain.GetProvenHeight(), k.GetHighWaterMark().Height, min(k.GetClaims().EffectiveHeight, 1))
	case k.relayedReport:
		return max(report.Height, k.GetHighWaterMark().Height)
	default:
		return max(min(report.Height, k.chain.GetProvenHeight()), k.GetHighWaterMark().Height)
	}
}

// getShownHeight returns the highest height of the key's chain of which this replica has any sign, proven or not.
func (k *keyState) getShownHeight() int64 {
	return max(
		k.getHeight(), k.GetClaims().EffectiveHeight, k.chain.GetProvenHeight(), k.chain.root.Height, k.chain.reportedHeight,
		k.chain.certificates[protocol.KindCommit].Height+1,
	)
}
