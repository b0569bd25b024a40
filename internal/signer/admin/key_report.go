package admin

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// A refusal counts for refusalLifetime, unless the key has signed within signatureLifetime or since.
const (
	refusalLifetime   = 30 * time.Second
	signatureLifetime = 10 * time.Second
)

// maxSignatureAge is how long a key of a live chain counts as signing after its last signature.
const maxSignatureAge = 2 * time.Minute

// KeyReport combines what the reachable replicas know about one key.
type KeyReport struct {
	registry.Key
	Address chain.Address `json:"address"`
	protocol.ProtectionState
	// State is the worst among the replicas.
	State protocol.KeyState `json:"state"`
	// Phase follows from the other fields. See decidePhase.
	Phase Phase `json:"phase"`
	// StopHeight, unless it is zero, is the last height that a stock key may sign.
	StopHeight int64 `json:"stop_height,omitempty"`
	// Recovering means that a stock key cannot be exported or migrated until a new precommit of it has committed.
	Recovering bool `json:"recovering,omitempty"`
	// CanSign means that a key-holding replica is part of an unfenced majority.
	CanSign bool `json:"can_sign"`
	// Signing adds that a node is connected, and obtains the votes of its chain's current heights.
	Signing bool `json:"signing"`
	// Unknown means that the key may sign through a silent key holder, or that its commits are unknown.
	Unknown bool `json:"unknown,omitempty"`
	// Moved means that the key has been exported, or that the chain names another cluster for it.
	Moved bool `json:"moved,omitempty"`
	// Leaving means that a moved key has been retired here, and that the chain does not name its next cluster yet.
	Leaving bool `json:"leaving,omitempty"`
	// SpareReplicaCount is how many more replicas can fail before the key stops signing.
	SpareReplicaCount int `json:"spare_replicas"`
	// NodeCount is the most nodes that one key-holding replica has for the key.
	NodeCount int  `json:"node_count"`
	Halted    bool `json:"halted,omitempty"`
	// MayBeIsolated qualifies Halted: the key's nodes reach so little power that the chain may run without them.
	MayBeIsolated bool `json:"may_be_isolated,omitempty"`
	// Fences are indexed by replica name.
	Fences map[string]protocol.Fence `json:"fences,omitempty"`
	Missed []protocol.MissedBlocks   `json:"missed,omitempty"`
	// LockWait is set while the key prevotes only nil, because it may have lost its lock.
	LockWait *protocol.Fence `json:"lock_wait,omitempty"`
	// Refusal is the reason for which the key's recent requests have all failed.
	Refusal string `json:"refusal,omitempty"`
	// Nodes are connected to a key holder that has answered.
	Nodes []NodeReport `json:"nodes,omitempty"`
	// AbsentNodes have a credential for the key, and no connection that serves it.
	AbsentNodes []string `json:"absent_nodes,omitempty"`

	// hasKeyHolder means that a key-holding replica has answered.
	hasKeyHolder, hasEveryKeyHolder bool
	// liveMemberCounts has protocol.KeyStatus.LiveMembers by replica index.
	liveMemberCounts [protocol.MaxReplicas]int
	// signatureAge is the time since the key's last signature, or since the latest start of a replica if that is less.
	signatureAge time.Duration
	// blockInterval is the one that the key holders have measured, or zero.
	blockInterval time.Duration
	// hasPower means that the key is a validator at the last height that a replica has verified.
	hasPower bool
	// isInElection means that a stock key's fence ends by itself, and needs its command only if the chain halts.
	isInElection bool
	// hasPendingClaim means that the claim of a migration is signed, and can still commit.
	hasPendingClaim bool
	awaitsStake     bool
	isSpare         bool
	isStopPlanned   bool
	// hasStaleClaims means that no replica knows the claims at the mark.
	hasStaleClaims bool
	// isInactive is protocol.KeyStatus.IsInactive for the whole cluster.
	isInactive bool
	// isVoting means that the key's recent signatures, or its stock chain's commits, follow the chain's height.
	isVoting bool
	// mayHaveUnseenNode, lacksChainView (of a stock key) and lacksCurrentNode are the reasons for PhaseUnknown.
	mayHaveUnseenNode, lacksChainView, lacksCurrentNode bool
	// isVoteMissing means that a stock node lacks a vote for which the chain may be waiting.
	isVoteMissing bool
	// mayHaveSpare is SpareReplicaCount > 0 if every node of unknown height is current.
	mayHaveSpare bool
	// laggingReplicas hold the key, and have only Haltsafe nodes that are behind.
	laggingReplicas []string
	// minHeight is the first height that the registry leaves open, or zero once the chain has reached it.
	minHeight int64
	// awaitingReplicas have a new or restored log, and have not heard both peers since.
	awaitingReplicas []string
	// isSignedAway also covers a claim that only some replicas have signed, but only at its source.
	isSignedAway bool
	// isAboutToArrive means that the source of a live migration signs its last heights, and hasJustArrived that the key
	// may have had no vote to sign here yet.
	isAboutToArrive, hasJustArrived bool
}

func newKeyReport(key registry.Key, cluster registry.Cluster, statuses []*protocol.KeyStatus) KeyReport {
	report := KeyReport{Key: key, Address: key.PublicKey.Address(), Fences: map[string]protocol.Fence{}}
	holderCount, liveCount, chainHeight, isWitnessUnfenced := 0, 0, int64(0), false
	hasEveryHolder, isEveryHolderFenced := hasEveryKeyHolder(cluster, statuses), true
	for _, status := range statuses {
		report.ProtectionState = report.Merge(status.ProtectionState)
	}
	for position, received := range statuses {
		status, member := *received, cluster.Members[received.Replica.Index]
		// A replica knows only its own mark.
		status.ReplaceStaleCustodyFence(report.HighWaterMark.Height)
		if position == 0 || status.State < report.State {
			report.State = status.State
		}
		if status.AwaitsPendingClaims && status.Fence == nil {
			report.State, report.awaitingReplicas = protocol.StateRestored, append(report.awaitingReplicas, member.Name)
		}
		report.liveMemberCounts[status.Replica.Index] = status.LiveMembers
		report.hasPower = report.hasPower || status.Power > 0 || status.Lease.View.HasBlocks && status.Lease.View.IsValidator
		report.StopHeight = max(report.StopHeight, status.StopHeight)
		report.LockWait = cmp.Or(report.LockWait, status.LockWait)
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
			holderCount++
			liveCount = max(liveCount, status.LiveMembers)
		default:
			isWitnessUnfenced = true
		}
		chainHeight = max(chainHeight, status.Height)
		isEveryHolderFenced = isEveryHolderFenced && (member.Witness || status.Fence != nil)
		// The witness's count stands in for a key holder that does not answer.
		if !member.Witness || !hasEveryHolder {
			report.NodeCount = max(report.NodeCount, status.NodeCount)
		}
		report.hasKeyHolder = report.hasKeyHolder || !member.Witness
	}
	// A replica without a majority follows the requests of its node, but signs none of them.
	unfenced := slices.DeleteFunc(slices.Clone(statuses), func(status *protocol.KeyStatus) bool {
		return status.Fence != nil && len(report.Fences) < len(statuses)
	})
	markHeight, unfencedHeight, unfencedNodeCount := int64(0), int64(0), 0
	for _, status := range unfenced {
		markHeight = max(markHeight, status.HighWaterMark.Height)
		unfencedHeight = max(unfencedHeight, status.Height)
		if !cluster.Members[status.Replica.Index].Witness || !hasEveryHolder {
			unfencedNodeCount += status.NodeCount
		}
	}
	report.Halted, report.MayBeIsolated = readHalt(unfenced)
	report.isStopPlanned = readPlannedStop(statuses, chainHeight)
	// Halted nodes differ by at most one height.
	report.MayBeIsolated = report.MayBeIsolated || report.Halted && !key.Stock && chainHeight > unfencedHeight+1
	markLagLimit := int64(maxMarkLag)
	if unfencedNodeCount == 0 && !key.Stock { // No request can be in transit.
		markLagLimit = 1
	}
	custody := readCustody(cluster.ID, statuses)
	hasCurrentClaims := func(status *protocol.KeyStatus) bool { return status.HasClaimsAt(report.HighWaterMark.Height) }
	report.hasStaleClaims = !slices.ContainsFunc(statuses, hasCurrentClaims)
	if report.hasStaleClaims {
		custody.isClaimedElsewhere, custody.isInForceElsewhere = false, false
	}
	report.hasEveryKeyHolder = hasEveryHolder
	report.hasPendingClaim = hasPendingClaim(statuses)
	// Without a node the replicas know only the mark, which stays below the height at which the latest claim takes effect.
	isGone := custody.isClaimedElsewhere && report.NodeCount == 0 && !custody.isArriving
	if isGone {
		holderCount = 0
	}
	// An unfenced witness signs together with a key holder, even if that is unreachable from here.
	report.Recovering = slices.ContainsFunc(statuses, func(status *protocol.KeyStatus) bool { return status.IsRecovering })
	report.CanSign = holderCount > 0 || isWitnessUnfenced && !hasEveryHolder && isEveryHolderFenced && !isGone
	report.isSignedAway = custody.isSignedAway
	// The replies can be from both sides of the first height.
	isCrossing := chainHeight <= custody.arrivalHeight+1 && custody.waitingMemberCount > 0 &&
		custody.waitingMemberCount == len(report.Fences)
	report.isAboutToArrive = custody.isArriving && (chainHeight < custody.arrivalHeight || isCrossing) &&
		!custody.hasHandover && !report.Halted && report.NodeCount > 0
	report.hasJustArrived = custody.arrivalHeight > 0 && chainHeight <= custody.arrivalHeight+maxMarkLag
	report.isVoting = chainHeight <= markHeight+markLagLimit || report.hasJustArrived
	report.Moved = isGone || !report.CanSign && (custody.isRetired || custody.isInForceElsewhere && !custody.isArriving)
	report.Leaving = report.Moved && !isGone && !key.Stock && !custody.isInForceElsewhere
	if key.Stock && report.Moved {
		report.Leaving = key.Activated || key.Export != nil && !key.Export.Destination.IsZero() && !key.Export.Delivered
	}
	report.SpareReplicaCount = max(0, min(holderCount-1, liveCount-(len(cluster.Members)/2+1)))
	return report
}

// applyMinimumHeight compares minHeight with the verified height, since KeyStatus.Height is never below the mark.
func (r *KeyReport) applyMinimumHeight(minHeight int64, statuses []*protocol.KeyStatus) {
	hasReached := func(status *protocol.KeyStatus) bool {
		return status.ProvenHeight >= minHeight || status.HighWaterMark.Height > minHeight
	}
	if r.CanSign && !slices.ContainsFunc(statuses, hasReached) {
		r.minHeight = minHeight
	}
}

func hasEveryKeyHolder(cluster registry.Cluster, statuses []*protocol.KeyStatus) bool {
	for index, member := range cluster.Members {
		isOwn := func(status *protocol.KeyStatus) bool { return status.Replica.Index == index }
		if !member.Witness && !slices.ContainsFunc(statuses, isOwn) {
			return false
		}
	}
	return true
}

// readPlannedStop merges IsStopPlanned. A replica that is behind the others may not know that the chain has resumed,
// and one that lacks a connection may not know that a Haltsafe node still votes.
func readPlannedStop(statuses []*protocol.KeyStatus, chainHeight int64) bool {
	isCurrent := func(status *protocol.KeyStatus) bool { return status.Height+1 >= chainHeight }
	hasRunningNode := slices.ContainsFunc(statuses, func(status *protocol.KeyStatus) bool {
		return isCurrent(status) && len(status.Nodes) > 0 && !status.IsStopPlanned && !status.ShowsHalt()
	})
	return slices.ContainsFunc(statuses, func(status *protocol.KeyStatus) bool {
		return status.IsStopPlanned && (status.StopHeight > 0 || isCurrent(status) && !hasRunningNode)
	})
}

// readHalt considers only the nodes near the highest height, since one that is cut off sees no block either.
func readHalt(statuses []*protocol.KeyStatus) (isHalted, mayBeIsolated bool) {
	isConfirmed, chainHeight := false, int64(0)
	for _, status := range statuses {
		chainHeight = max(chainHeight, status.Height)
	}
	for _, status := range statuses {
		switch {
		case status.Height < chainHeight-maxMarkLag:
		case status.ShowsHalt():
			isHalted, isConfirmed = true, isConfirmed || !status.MayBeIsolated
		case status.NodeCount > 0:
			return false, false
		}
	}
	return isHalted, isHalted && !isConfirmed
}

func hasPendingClaim(statuses []*protocol.KeyStatus) bool {
	var latestSequence, signedSequence uint64
	for _, status := range statuses {
		latestSequence = max(latestSequence, status.Claims.Latest.GetSequence())
		if status.Migration.Signed {
			signedSequence = max(signedSequence, status.Migration.Claim.GetSequence())
		}
	}
	// A replica that has had no node since its start knows no claim, but remembers its last migration.
	return latestSequence > 0 && signedSequence > latestSequence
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

// applyActivity considers the replies that the key has had from all replicas. isWatched means that commits show
// whether it votes.
func (r *KeyReport) applyActivity(all replies, isWatched bool) {
	latest := control.KeyActivity{SignatureAge: math.MaxInt64, RefusalAge: refusalLifetime}
	id, uptime := r.ID(), time.Duration(math.MaxInt64)
	for _, reply := range all {
		if reply.status == nil {
			continue
		}
		uptime = min(uptime, reply.status.Uptime)
		activity, found := reply.status.Activity[id]
		if !found {
			continue
		}
		latest.SignatureAge = min(latest.SignatureAge, activity.SignatureAge)
		if activity.RefusalAge < latest.RefusalAge {
			latest.RefusalAge = activity.RefusalAge
			latest.Refusal = activity.Refusal
		}
	}
	r.signatureAge = min(uptime, latest.SignatureAge)
	// The mark does not trail a node that is catching up.
	if !isWatched && !r.Halted && !r.hasJustArrived && r.hasEveryKeyHolder && r.signatureAge > maxSignatureAge {
		r.isVoting = false
	}
	if latest.Refusal != "" && latest.SignatureAge > max(latest.RefusalAge, signatureLifetime) {
		r.Refusal = latest.Refusal
	}
}

// isSpareKey is isUnused for the status. A replaced replica has no record of such a key, so one intact record suffices,
// and so does a registry that has never given the key a node.
func isSpareKey(contents *registry.Registry, report KeyReport, statuses []*protocol.KeyStatus) bool {
	isIntact := func(status *protocol.KeyStatus) bool { return status.State >= protocol.StateIntact }
	report.State = protocol.StateIntact
	return report.isUnused() && (slices.ContainsFunc(statuses, isIntact) || !mayHaveSigned(contents, report.Key))
}

// isUnused reports whether the key has no node, and a record that is empty and shows no sign of a restore.
func (r KeyReport) isUnused() bool {
	return r.hasKeyHolder && r.NodeCount == 0 && r.HighWaterMark.Height == 0 && r.State >= protocol.StateIntact
}
