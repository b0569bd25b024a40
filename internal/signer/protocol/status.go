package protocol

import "github.com/haltsafe/haltsafe/internal/chain"

// IncarnationVector holds, by replica index, the only incarnations whose acknowledgements count.
type IncarnationVector [MaxReplicas]chain.Incarnation

// Machines holds, by replica index, the identities on which the key has been unfenced.
// A zero entry is unknown.
type Machines [MaxReplicas]chain.Hash

// ReplicaIdentity describes one running replica.
type ReplicaIdentity struct {
	ClusterID chain.Hash `json:"cluster_id"`
	// OperatorID is the configured one, or zero.
	OperatorID chain.Hash `json:"operator_id,omitzero"`
	Index      int        `json:"index"`
	Count      int        `json:"count"`
	// Member is the entry that a claim needs in order to list this process.
	Member chain.ClaimMember `json:"member"`
}

// GroupStatus describes a replica's part in the signing group of one claim.
type GroupStatus struct {
	// Sequence is that of the claim, and zero where there is none.
	Sequence uint64   `json:"sequence"`
	State    KeyState `json:"state"`
	// Member is false while the replica is fenced under this claim. It and Listed are false while it is suspended.
	Member bool `json:"member"`
	// IsResumed marks a member by a halt proof, which skips the first window of each height.
	IsResumed bool `json:"resumed,omitempty"`
	// Listed reports whether the claim lists this machine, so that a peer proof or a halt proof applies.
	Listed bool `json:"listed"`
	// Omitted means that the claim lists no machine at this replica's index, which therefore accepts no vote under it.
	Omitted      bool              `json:"omitted,omitempty"`
	Incarnations IncarnationVector `json:"table"`
}

// Fence explains why a key cannot sign on a replica.
type Fence struct {
	// Missing names the proof or condition that is missing, and Remedy what would supply it.
	Missing string `json:"missing"`
	Remedy  string `json:"remedy"`
	// Command is the administrator's command that ends the fence, without the program name, if one is needed.
	Command string `json:"command,omitempty"`
	// FormerClusterID is set if a ConfirmMoved about the machines of that cluster would end the fence.
	FormerClusterID chain.Hash `json:"former_cluster_id,omitzero"`
}

// MissedBlocks is a run of heights whose recorded commit lacks the key's precommit, for one reason.
type MissedBlocks struct {
	FirstHeight int64  `json:"first_height"`
	LastHeight  int64  `json:"last_height"`
	Reason      string `json:"reason"`
}

// NodeState says whether a node could cast a key's next vote.
type NodeState string

// The states of a node.
const (
	NodeUnknown NodeState = ""
	// NodeCurrent means that the node is near the chain's height, and has shown whether the chain is live.
	NodeCurrent NodeState = "current"
	// NodeBehind means that the node is syncing, or trails the chain by more than MaxNodeLag heights.
	NodeBehind NodeState = "behind"
)

// MaxNodeLag allows for heights that are read at different times.
const MaxNodeLag = 5

// NodeProgress describes one connection of a node for one key.
type NodeProgress struct {
	// Name is that of a Haltsafe node's credential, or a stock node's privval address. The server derives it from
	// Connection.
	Name       string `json:"name"`
	Connection uint64 `json:"-"`
	// Height is that of the node's last request or report to this replica.
	Height int64 `json:"height"`
	// Timeliness is nil if the node has requested no precommit from this replica, and from release 0.4.0.
	Timeliness *Timeliness `json:"timeliness,omitempty"`
}

// TimelinessWindow is the number of heights that a Timeliness covers at most.
const TimelinessWindow = 16

// Timeliness says at which of a key's latest heights one node has requested the precommit for the block in time.
type Timeliness struct {
	// TimelyCount counts the consecutive heights up to the latest, and LateCount all with a late request or none.
	TimelyCount int `json:"timely_count"`
	LateCount   int `json:"late_count,omitempty"`
	// BlockIntervalMs is the median time between the key's latest precommits, or zero if that is unknown.
	BlockIntervalMs int64 `json:"interval_ms,omitempty"`
}

// KeyStatus is one replica's state of one key.
type KeyStatus struct {
	Key     Key             `json:"key"`
	Replica ReplicaIdentity `json:"replica"`
	// HoldsKey is false on a witness.
	HoldsKey bool `json:"holds_key"`
	ProtectionState
	// LastIssued is the message at the mark, if it is known to have been signed.
	LastIssued *SignPayload `json:"last_issued,omitempty"`
	State      KeyState     `json:"state"`
	// Fence is nil if the replica is part of a reachable majority that can sign at Height.
	Fence *Fence `json:"fence,omitempty"`
	// LockWait is set while the key signs, but prevotes only nil.
	LockWait *Fence `json:"lock_wait,omitempty"`
	// LiveMembers counts this replica and the peers that it can sign with now.
	LiveMembers int `json:"live_members"`
	// Claims is the latest entry that this replica or a peer has verified. Groups has its previous and latest claim.
	Claims chain.ClaimEntry `json:"claims,omitzero"`
	Groups []GroupStatus    `json:"groups"`
	// Nonce is what a halt proof must cover.
	Nonce uint64 `json:"nonce,string"`
	// ProofIdentity is the identity that a request for attestations must bear together with Nonce.
	ProofIdentity chain.Hash `json:"proof_identity,omitzero"`
	// Announcements are what the node must repeat to the key's other nodes. Only nodes get them.
	Announcements []Announcement `json:"announcements,omitempty"`
	// UsesGrants is false in release 0.4.0. GrantedWindows are those in which the replica can sign with its current
	// peers. Only nodes get both.
	UsesGrants     bool     `json:"uses_grants,omitempty"`
	GrantedWindows []Window `json:"granted_windows,omitempty"`
	// ProvenHeight is the highest height whose validators and claims the replica has verified.
	ProvenHeight int64              `json:"proven_height,omitempty"`
	GenesisHash  chain.Hash         `json:"genesis_hash,omitzero"`
	Rules        chain.RulesVersion `json:"rules,omitempty"`
	// ShownHeight is the highest of which it has any sign, verified or not.
	ShownHeight int64 `json:"shown_height,omitempty"`
	// Power and TotalPower are those of the key and of all validators at ProvenHeight.
	Power      int64 `json:"power,omitempty,string"`
	TotalPower int64 `json:"total_power,omitempty,string"`
	// NodeReportsNoStake is Report.IsUnstaked of the most advanced node.
	NodeReportsNoStake bool `json:"node_reports_no_stake,omitempty"`
	// OperatorID is the one that the key's next claim for this cluster must have.
	OperatorID chain.Hash `json:"operator_id,omitzero"`
	// FirstClaim is set on a key holder while the claim in force lists no machine.
	FirstClaim *FirstClaim `json:"first_claim,omitempty"`
	StockStatus
	NodeCount int `json:"node_count"`
	// Nodes are those that NodeCount counts. Nodes do not get them.
	Nodes []NodeProgress `json:"nodes,omitempty"`
	// NodeState is that of the most advanced Haltsafe node that is connected to this replica. Nodes do not get it.
	NodeState NodeState `json:"node_state,omitempty"`
	// Height is the highest that a node has reported or requested. Halted means that every node reports a halt.
	Height int64 `json:"height"`
	Halted bool  `json:"halted,omitempty"`
	// NodeReportsHalt is what ShowsHalt returns, if set. Nodes do not get it.
	NodeReportsHalt *bool `json:"node_reports_halt,omitempty"`
	// MayBeIsolated qualifies ShowsHalt: every node that reports the halt may be cut off from a live chain.
	MayBeIsolated bool `json:"may_be_isolated,omitempty"`
	// IsStopPlanned means that the key's nodes have stopped at their halt height, or that a stock key has reached its
	// stop height, and that the chain is not known to need the key again.
	IsStopPlanned bool `json:"stop_planned,omitempty"`
	// BlockedByPendingClaim repeats Report.BlockedByPendingClaim.
	BlockedByPendingClaim bool `json:"promised,omitempty"`
	// Machines are the identities that this replica has seen unfenced, until a claim lists machines.
	Machines Machines `json:"machines,omitzero"`
	// HasFinalMark means that the record covers all that the key has signed. Nodes do not get it.
	HasFinalMark bool `json:"has_final_mark,omitempty"`
	// HasUnknownForeignHeight refutes the HasFinalMark of peers, which may have missed a recovery to this cluster.
	HasUnknownForeignHeight bool `json:"has_unknown_foreign_height,omitempty"`
	// Starting means that the log does not hold this process yet.
	Starting bool `json:"starting,omitempty"`
	// Retired means that the key has been given up under the claim in force.
	Retired bool `json:"retired,omitempty"`
	// PendingClaims are the migration claims of all validators that the replica has stored as an attester. They count as
	// chain data, and are omitted until they are durable. PendingDigest identifies them, and is zero if there are
	// none. Nodes get neither.
	PendingClaims []PendingClaim `json:"pending_claims,omitempty"`
	PendingDigest chain.Hash     `json:"pending_digest,omitzero"`
	// AwaitsPendingClaims means that the log is new or restored, and that a peer has not sent its pending claims since.
	AwaitsPendingClaims bool `json:"awaits_pending_claims,omitempty"`
	// IsTargetDead repeats proof.Requester.IsTargetDead.
	IsTargetDead bool `json:"target_dead,omitempty"`
	// LostClusterID is that of the cluster from which an administrator has ordered a take-over, or zero.
	LostClusterID chain.Hash `json:"lost_cluster_id,omitzero"`
	// TakeOver means that an administrator has ordered a claim by the consensus key.
	TakeOver  bool           `json:"take_over,omitempty"`
	Migration Migration      `json:"migration,omitzero"`
	Missed    []MissedBlocks `json:"missed,omitempty"`
	// MissCounts serves the replica's metrics.
	MissCounts MissCounts `json:"-"`
}

// ShowsHalt reports whether operators are told of a halt. Halted, which serves halt proofs, begins before the nodes
// report one, and ends when any of them restarts. A stale view of a stock chain shows no halt.
func (s *KeyStatus) ShowsHalt() bool {
	if s.NodeReportsHalt == nil {
		return s.Halted && !s.Lease.View.IsStale
	}
	return *s.NodeReportsHalt
}

// HasClaimsAt is false if Claims are known only below height, as after a restart beside a node that lags.
func (s *KeyStatus) HasClaimsAt(height int64) bool {
	return max(s.ProvenHeight, s.Claims.EffectiveHeight) >= height
}

// ReplaceStaleCustodyFence replaces a fence that rests on another cluster's claim from below markHeight. The key has
// signed since, so a later claim may name this cluster, and a recovery would be the wrong remedy.
func (s *KeyStatus) ReplaceStaleCustodyFence(markHeight int64) {
	hasOtherCause := s.Retired || s.TakeOver
	if s.Fence != nil && s.Fence.Command == "" && !hasOtherCause && s.hasForeignClaim() && !s.HasClaimsAt(markHeight) {
		s.Fence = &Fence{
			Missing: "the current custody claim: the known one is stale, from below the key's mark",
			Remedy:  "connect a caught-up node of this key",
		}
	}
}

func (s *KeyStatus) hasForeignClaim() bool {
	return s.Claims.Latest != nil && s.Claims.Latest.ClusterID != s.Replica.ClusterID
}

// HasMoved reports whether the key has been retired here, or a claim that is not stale names another cluster.
func (s *KeyStatus) HasMoved() bool {
	return s.Retired || s.hasForeignClaim() && s.HasClaimsAt(s.HighWaterMark.Height)
}

// GetGroup returns the group of the claim with sequence. An unknown claim gives a fenced group with StateNone.
func (s *KeyStatus) GetGroup(sequence uint64) GroupStatus {
	for _, group := range s.Groups {
		if group.Sequence == sequence {
			return group
		}
	}
	return GroupStatus{Sequence: sequence}
}

// MaxKeysWithChainData bounds the keys in a request or Status that has the chain data of retirements. Those of one
// key can approach 1 MB.
const MaxKeysWithChainData = 32

// Status is one replica's state. With more than MaxKeysWithChainData keys, it omits chain data.
type Status struct {
	Replica ReplicaIdentity `json:"replica"`
	// PeersAlive reports, by replica index, whether a frame has arrived within the last second.
	PeersAlive [MaxReplicas]bool `json:"peers_alive"`
	Keys       []*KeyStatus      `json:"keys"`
}

// IsSameReplica reports whether two members differ at most in their incarnation.
func IsSameReplica(first, second chain.ClaimMember) bool {
	return first.ReplicaKey == second.ReplicaKey && first.Identity == second.Identity
}

// ListMembers returns the member list of a claim for the replicas of one cluster that reported
// statuses. An absent replica keeps its key and identity from predecessor, if that names the same cluster.
func ListMembers(statuses []*KeyStatus, predecessor *chain.Claim) []chain.ClaimMember {
	replica := statuses[0].Replica
	members := make([]chain.ClaimMember, replica.Count)
	if predecessor != nil && predecessor.ClusterID == replica.ClusterID && len(predecessor.Members) <= len(members) {
		for index, member := range predecessor.Members {
			members[index] = chain.ClaimMember{ReplicaKey: member.ReplicaKey, Identity: member.Identity}
		}
	}
	for _, status := range statuses {
		if status.Replica.Index < len(members) {
			members[status.Replica.Index] = status.Replica.Member
		}
	}
	return members
}

// UnknownTargetID stands for the target of a migration of which only the attesters know. They store no cluster ID.
var UnknownTargetID = chain.Hash{31: 1}

// AbbreviateClusterID returns the form in which an operator names a cluster.
func AbbreviateClusterID(id chain.Hash) string {
	if id == UnknownTargetID {
		return "migration-target"
	}
	return id.String()[:12]
}
