package replication

import (
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

const (
	// maxMissedRuns bounds the runs of missed blocks that a key remembers, and maxReasonBytes their text.
	maxMissedRuns  = 32
	maxReasonBytes = 512
)

// GetStatus describes the replica and its keys, in the order in which they were added.
func (replica *Replica) GetStatus(now time.Duration) protocol.Status {
	ids := make([]protocol.KeyID, len(replica.activeKeys))
	for index, key := range replica.activeKeys {
		ids[index] = key.id
	}
	return replica.GetStatusOfKeys(now, ids)
}

// GetStatusOfKeys describes the replica and those of ids that it knows.
func (replica *Replica) GetStatusOfKeys(now time.Duration, ids []protocol.KeyID) protocol.Status {
	status := protocol.Status{Replica: replica.getIdentity(), Keys: make([]*protocol.KeyStatus, 0, len(ids))}
	for _, peer := range replica.peers {
		status.PeersAlive[peer.index] = peer.isAlive(peer.process, now)
	}
	for _, id := range ids {
		if key := replica.GetKeyStatus(now, id); key != nil {
			status.Keys = append(status.Keys, key)
		}
	}
	return status
}

// GetKeyStatus describes one key, or returns nil if it is unknown.
func (replica *Replica) GetKeyStatus(now time.Duration, id protocol.KeyID) *protocol.KeyStatus {
	replica.now = now
	key := replica.findKey(id)
	if key == nil {
		return nil
	}
	status := replica.buildKeyStatus(key)
	status.Missed = slices.Clone(key.missed)
	return status
}

func (replica *Replica) getIdentity() protocol.ReplicaIdentity {
	config := &replica.config
	return protocol.ReplicaIdentity{ClusterID: config.ClusterID, Index: config.Index, Count: config.Count, Member: replica.getMember()}
}

func (replica *Replica) buildKeyStatus(key *keyState) *protocol.KeyStatus {
	height := key.getHeight()
	current := key.getGroupAt(height)
	_, isHalted := key.getReport()
	status := &protocol.KeyStatus{
		Key: key.Key, Replica: replica.getIdentity(), HoldsKey: key.signer != nil, History: key.History,
		State: replica.getState(key, current), Fence: replica.describeFence(key, current), LiveMembers: replica.countLiveMembers(current),
		Claims: key.claims, Nonce: key.nonce, Height: height, Halted: isHalted, Promised: key.isPromised(),
		Retired: key.isRetired(current), TakeOver: key.takeOver, Migration: key.migration, Starting: !replica.hasWritten,
	}
	if !key.Stock && !key.claims.Latest.IsBound() {
		status.Machines = key.machines
	}
	if key.isRetirementUnwritten {
		status.Migration.Retirement = nil
	}
	if entry := key.Find(key.Mark); entry != nil && entry.Issued {
		status.LastIssued = key.getLastVote()
	}
	for _, node := range key.nodes {
		if node.isNode || key.Stock {
			status.NodeCount++
		}
	}
	for _, group := range key.getGroups() {
		status.Groups = append(status.Groups, protocol.GroupStatus{
			Sequence: group.getSequence(), State: replica.getState(key, group), Member: group.isMember, Table: group.table,
			Listed: replica.isEligible(key, group), Omitted: replica.isOmittedCustodian(key, group),
		})
	}
	if key.Stock {
		replica.fillStockStatus(key, status)
	}
	return status
}

func (replica *Replica) countLiveMembers(group *group) int {
	if !group.isMember {
		return 0
	}
	count := 1
	for _, peer := range replica.peers {
		if replica.canSignWith(group, peer) {
			count++
		}
	}
	return count
}

// getReport returns the report of the most advanced node, or nil, and whether all nodes report a halt.
func (key *keyState) getReport() (highest *protocol.Report, isHalted bool) {
	isHalted = true
	for _, node := range key.nodes {
		if node.report == nil {
			continue
		}
		isHalted = isHalted && node.report.Halted
		if highest == nil || node.report.Height > highest.Height {
			highest = node.report
		}
	}
	if highest == nil {
		return key.relayedReport, key.relayedReport != nil && key.relayedReport.Halted
	}
	return highest, isHalted
}

func (key *keyState) isPromised() bool {
	return slices.ContainsFunc(key.nodes, func(node *attachment) bool { return node.report != nil && node.report.Promised })
}

func (key *keyState) getHeight() int64 {
	if report, _ := key.getReport(); report != nil {
		return max(report.Height, key.Mark.Height)
	}
	return key.Mark.Height
}

// addMissed extends the list of missed blocks. Both nodes of a key report them, and the first reason stays.
func (key *keyState) addMissed(run protocol.MissedBlocks) {
	run.Reason = run.Reason[:min(len(run.Reason), maxReasonBytes)]
	if len(key.missed) > 0 {
		last := &key.missed[len(key.missed)-1]
		if run.FirstHeight = max(run.FirstHeight, last.LastHeight+1); run.FirstHeight > run.LastHeight {
			return
		}
		if run.FirstHeight == last.LastHeight+1 && run.Reason == last.Reason {
			last.LastHeight = run.LastHeight
			return
		}
	}
	key.missed = append(key.missed[max(0, len(key.missed)-maxMissedRuns+1):], run)
}

func (replica *Replica) describeFencedRequest(key *keyState, group *group, request *request) string {
	if group.getSequence() != request.Sequence {
		return fmt.Sprintf("request %v names claim %d, but the replica knows claim %d at that height", request.Position, request.Sequence, group.getSequence())
	}
	if request.Height < group.firstHeight {
		return fmt.Sprintf("request %v names claim %d, which is in force only from height %d", request.Position, request.Sequence, group.firstHeight)
	}
	return "the key is fenced: missing " + replica.describeFence(key, group).Missing
}

// describeFence says which proof is missing and what would supply it, or returns nil if the key can sign.
func (replica *Replica) describeFence(key *keyState, group *group) *protocol.Fence {
	switch {
	case protocol.IsMajority(replica.countLiveMembers(group), replica.config.Count):
		return nil
	case group.isMember:
		return &protocol.Fence{Missing: "a second unfenced replica", Remedy: "start or reconnect another replica of this cluster"}
	case key.isRetired(group):
		return &protocol.Fence{Missing: "custody: the key has been retired here", Remedy: "sign with the cluster that it moved to, or move it back"}
	case key.Stock:
		return replica.describeStockFence(key)
	}
	return replica.describeNativeFence(key, group)
}

func (replica *Replica) describeNativeFence(key *keyState, group *group) *protocol.Fence {
	report, isHalted := key.getReport()
	isForeign := group.claim != nil && group.claim.ClusterID != replica.config.ClusterID
	peerProof := ""
	if len(replica.peers) > 0 {
		peerProof = "; a peer proof needs both other replicas unfenced and reachable"
	}
	switch {
	case report == nil:
		return &protocol.Fence{Missing: "a custody claim or a halt proof, which need a node", Remedy: "connect a node of this key" + peerProof}
	case key.latest.isMember:
		return &protocol.Fence{
			Missing: fmt.Sprintf("height %d, at which the committed claim takes effect", key.claims.EffectiveHeight), Remedy: "the next two blocks",
		}
	case isForeign && key.migration.Handover != nil && !key.migration.Handover.IsActive():
		return &protocol.Fence{
			Missing: "proof that the source of the migration cannot sign again",
			Remedy:  "more than two thirds of the power must store the pending claim; keep the source running until then",
		}
	case isForeign && !replica.isListed(key, group) && !key.takeOver:
		return &protocol.Fence{
			Missing: fmt.Sprintf("custody: claim %d names cluster %v", group.getSequence(), group.claim.ClusterID),
			Remedy:  "migrate the key to this cluster, or take it over if the other cluster has lost its majority",
		}
	case !replica.isEligible(key, group) && !group.claim.IsBound():
		return &protocol.Fence{
			Missing: "a first custody claim, because the log does not show that the key was generated on this machine",
			Remedy:  "a live chain with the key as a validator; if the chain needs this key, take it over once no other copy of it runs",
		}
	case !replica.isEligible(key, group):
		return &protocol.Fence{
			Missing: "a custody claim that lists this machine, data directory and listen address",
			Remedy:  "a live chain and a majority of this cluster's replicas; during a halt, start the replica at its previous location",
		}
	case isHalted && key.isPromised():
		return &protocol.Fence{
			Missing: "custody: validators have stored the claim of a migration during this halt",
			Remedy:  "sign with the migration's target; if that is fenced too, repeat the migration",
		}
	case isHalted:
		return &protocol.Fence{
			Missing: fmt.Sprintf("a halt proof at height %d: %.512s", report.Height, report.Progress),
			Remedy:  "validators with more than two thirds of the power must be reachable, and more than a third continuous or more than two thirds intact" + peerProof,
		}
	}
	return &protocol.Fence{Missing: "a custody claim", Remedy: "about three blocks, with a majority of replicas connected to a caught-up node" + peerProof}
}
