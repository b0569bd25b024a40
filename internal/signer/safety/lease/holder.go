package lease

import (
	"fmt"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	maxReplicas = chain.MaxClaimMembers
	// maxHeightJump bounds how far one request can raise the mark of a key whose lease has no end.
	maxHeightJump = 10_000
)

// Message is one replica's whole state of a key's lease. It is sent to the peers whenever it changes. The JSON
// names are those that release 0.4.0 reads.
type Message struct {
	// InitialMember is zero while the key is retired.
	InitialMember InitialMember `json:"founder,omitzero"`
	EpochConfig   EpochConfig   `json:"charter,omitzero"`
	HasMajority   bool          `json:"has_majority,omitempty"`
	EpochNumber   uint64        `json:"epoch_number,omitempty"`
	// Reservation is the epoch of the Transfer that the replica has reserved for that of EpochConfig.
	Reservation Epoch `json:"pledge,omitempty"`
	// FormerEpoch is the one whose lease the replica has reserved for that of EpochConfig.
	FormerEpoch FormerEpoch `json:"former_epoch,omitzero"`
	Terms       Terms       `json:"terms,omitzero"`
	View        View        `json:"view,omitzero"`
	// Log is zero once the epoch holds a lease, so that a vote does not change the message.
	Log LogSummary `json:"log,omitzero"`
	// Promotion makes a node the active one, because it had the block where the active node voted nil.
	Promotion   NodeRequest `json:"promotion,omitzero"`
	FreedHeight int64       `json:"freed_height,omitempty"`
	// NodeLocks lets a peer check a forwarded prevote. The sender adds it, so that a vote does not change the message.
	NodeLocks NodeLocks `json:"node_locks,omitzero"`
	// LaggingNode has asked for nil where the key voted for a block.
	LaggingNode NodeRequest `json:"lagging_node,omitzero"`
	// KnowsNonceClaims is false for release 0.4.0.
	KnowsNonceClaims bool `json:"knows_nonce_claims,omitempty"`
	// RecoveryHeight is the first height whose commit can end the sender's LogSummary.IsRecovering, or zero.
	RecoveryHeight int64 `json:"recovery_height,omitempty"`
}

// Replica is the state of the replica that a Holder belongs to.
type Replica struct {
	Index, Count int
	Incarnation  chain.Incarnation
	IsRetired    bool
	Witnesses    [maxReplicas]bool
	// Epoch is zero while the replica is fenced.
	Epoch Epoch
	// EpochNumber is the highest of any epoch that the replica has been in.
	EpochNumber uint64
	// HasMajority means that EpochNumber is durable, and that the replica can sign with a live member of its epoch, or
	// alone.
	HasMajority bool
	// Processes has, by index, the random number of the process that is registered in Epoch, or zero after its eviction.
	// IsConfirmed marks the peers among those that are members.
	Processes   [maxReplicas]uint64
	IsConfirmed [maxReplicas]bool
	// HasUndecidedSlot means that one member is down, and the other has refused the vote at this replica's mark.
	HasUndecidedSlot bool
	// IsFoundingDeferred means that too many other keys are founding an epoch. ExtraTimeout lengthens each wait for a
	// peer, which may have such a backlog.
	IsFoundingDeferred bool
	ExtraTimeout       time.Duration
	// IsPeerAlive says, by index, whether the sender of the last Message still runs.
	IsPeerAlive [maxReplicas]bool
	// HasRPC means that an attachment of the key, on any replica, has an RPC address.
	HasRPC bool
	// IsActivated means that the key was generated here, arrived with its history, or has signed since its recovery.
	IsActivated bool
	ClaimFloor  ClaimFloor
	Log         LogSummary
	// SignClaim is nil for a witness.
	SignClaim ClaimSigner
}

// Holder is one replica's part in the lease of one key. Call SetReplica before any other method, and again whenever
// the replica may have changed.
type Holder struct {
	Arbiter
	lockEvidence

	// seed is distinct for each process and key.
	seed    chain.Hash
	replica Replica
	peers   [maxReplicas]Message

	// generation counts the epochs that this process has left.
	generation  uint64
	epochConfig EpochConfig
	// waitStart is when the present wait to found or to leave an epoch began, or zero.
	waitStart time.Duration
	// immediateLeaveEnd is when the replica may again leave maxImmediateLeaveCount epochs without waiting.
	immediateLeaveEnd time.Duration
	inheritance       inheritance
	leaseRelease      *LeaseRelease
	// membership is the FormerEpoch that the present epoch will become.
	membership FormerEpoch
	renewal    renewal

	terms    Terms
	view     View
	baseline baseline
	// advanceTime is the Observation.Time at which the view has reached its height.
	advanceTime int64
	// hasMinorPower means that the cluster's keys had less than a third of the power in the last observation.
	hasMinorPower bool
	// heldHeight is that of the last request, if it was held.
	heldHeight int64
	// statedHeight is that of the last resume, even a refused one. A node that is held below it could not catch up.
	statedHeight int64
	// freedHeight is that at which a resume has requests refused, because a held node shows no votes.
	freedHeight int64
}

// NewHolder returns a holder without an epoch. stop comes from the log.
func NewHolder(seed chain.Hash, stop Stop) *Holder {
	return &Holder{seed: seed, terms: Terms{Stop: stop}}
}

// SetReplica follows the replica into or out of an epoch.
func (h *Holder) SetReplica(replica Replica) {
	h.replica = replica
	if replica.Epoch != h.epochConfig.Epoch {
		h.membership.WasEvicted[replica.Index] = true
		h.changeEpoch(EpochConfig{Epoch: replica.Epoch})
	}
	h.trackMembers()
	h.advanceInheritance()
}

func (h *Holder) changeEpoch(epochConfig EpochConfig) {
	if h.epochConfig.Epoch != 0 {
		h.generation++
	}
	h.storeRenewal(epochConfig.Epoch)
	h.epochConfig = epochConfig
	h.waitStart = 0
	h.baseline = baseline{}
	h.statedHeight = 0
	h.freedHeight = 0
	// Until the next observation: a request that is held can still be refused, but not the reverse.
	h.SetBlocked(true)
	h.terms = Terms{Stop: h.terms.Stop}
	if epochConfig.Epoch == 0 {
		return
	}
	for index, message := range h.peers {
		h.HandleMessage(index, message)
	}
}

// HandleMessage takes the state of the peer at index.
func (h *Holder) HandleMessage(index int, message Message) {
	h.peers[index] = message
	terms := Terms{Stop: message.Terms.Stop}
	if h.epochConfig.Epoch != 0 && message.EpochConfig.Epoch == h.epochConfig.Epoch {
		terms = message.Terms
		if !message.KnowsNonceClaims {
			// An epoch with such a member has made no nonce claim, so each of its precommits confers incumbency.
			terms.IncumbentHeight = terms.TaggedHeight
		}
		h.freedHeight = max(h.freedHeight, message.FreedHeight)
	} else if height := terms.Stop.Height; terms.Stop.IsActive() && h.terms.ownsCommit(height) {
		// A replica that was cut off in an older epoch takes this one's precommits for another signer's.
		h.terms.Stop = h.terms.Stop.merge(Stop{height, height})
	}
	h.terms = h.terms.Merge(terms)
	h.promoteNode(message.Promotion)
	h.noteLaggingNode(message.LaggingNode)
	h.nodeLocks.merge(message.NodeLocks)
}

// GetMessage returns what the peers must know.
func (h *Holder) GetMessage() Message {
	if h.replica.IsRetired {
		return Message{}
	}
	message := Message{
		InitialMember: InitialMember{h.replica.Incarnation, h.generation}, EpochConfig: h.epochConfig,
		HasMajority: h.replica.HasMajority, EpochNumber: h.replica.EpochNumber,
		Reservation: h.getReservation(), Terms: h.terms, View: h.view, Promotion: h.promotion,
		FreedHeight: h.freedHeight, LaggingNode: h.laggingNode, KnowsNonceClaims: true, FormerEpoch: h.getFormerEpoch(),
	}
	if h.terms.Held.isEmpty() && !h.terms.isUnbounded() {
		message.Log = h.replica.Log
	}
	return message
}

// GetPeerProcess returns the random number of the process that sent the last message from index, or zero.
func (h *Holder) GetPeerProcess(index int) uint64 {
	return h.peers[index].InitialMember.Incarnation.Random
}

// listReplicas yields the message of this replica and of each live peer, by index, unless the key is retired there.
func (h *Holder) listReplicas(yield func(int, Message) bool) {
	for index, message := range h.peers[:h.replica.Count] {
		if index == h.replica.Index {
			message = h.GetMessage()
		} else if !h.replica.IsPeerAlive[index] {
			continue
		}
		if message.InitialMember != (InitialMember{}) && !yield(index, message) {
			return
		}
	}
}

func (h *Holder) countReplicas(matches func(Message) bool) (count int) {
	for _, message := range h.listReplicas {
		if matches(message) {
			count++
		}
	}
	return count
}

func (h *Holder) isMajority(count int) bool { return 2*count > h.replica.Count }

// getView returns the most advanced view of any live replica. A witness has no RPC of its own.
func (h *Holder) getView() (best View) {
	for _, message := range h.listReplicas {
		if message.View.IsKnown && (!best.IsKnown || message.View.Height > best.Height) {
			best = message.View
		}
		best.IsBlocked = best.IsBlocked || message.View.IsBlocked && message.View.Height == best.Height
	}
	return best
}

// IsLeased reports whether the key may sign any message at height.
func (h *Holder) IsLeased(height int64) bool {
	return h.terms.Held.Contains(height) || h.signsWithoutRPC()
}

// signsWithoutRPC reports whether a generated key uses its lease without an end. One that has begun to do so goes on
// until an RPC shows the chain, since a standby is attached before it starts.
func (h *Holder) signsWithoutRPC() bool {
	return h.terms.isUnbounded() && (!h.replica.HasRPC || h.replica.Log.HighWaterMark.Height > 0)
}

// Verdict is the kind of a Decision.
type Verdict uint8

// A node does not repeat a refused request, and makes no progress while one is held.
const (
	VerdictRefuse Verdict = iota
	VerdictHold
	VerdictSign
)

// Decision answers a request for a new signature.
type Decision struct {
	Verdict Verdict
	// Message is the one to sign, with the tag in its timestamp.
	Message chain.Message
	// IsUntagged means that Message is the same for every node, so that the Arbiter need not choose one.
	IsUntagged bool
	Reason     string
}

// DecideRequest applies the lease to message. The replica must be in an epoch.
func (h *Holder) DecideRequest(message chain.Message) Decision {
	h.heldHeight = 0
	if h.terms.Stop.IsActive() {
		return Decision{Verdict: VerdictRefuse, Reason: describeStop(h.terms.Stop)}
	}
	mark := h.replica.Log.HighWaterMark
	if h.signsWithoutRPC() && mark.Height > 0 && message.Height-maxHeightJump > mark.Height {
		reason := fmt.Sprintf("height %d is too far above the mark %v for a key without an RPC", message.Height, mark)
		return Decision{Verdict: VerdictRefuse, Reason: reason}
	}
	if h.IsLeased(message.Height) {
		return Decision{Verdict: VerdictSign, Message: h.getTagEpoch().stampMessage(message)}
	}
	claim, isAllowed := h.terms.decideClaim(h.getTagEpoch(), message, h.canShortenElection())
	if isAllowed && h.replica.ClaimFloor.allows(message.Height) {
		isUntagged := !Precommit{IsPresent: true, Timestamp: claim.Block.Time}.IsTagged()
		return Decision{Verdict: VerdictSign, Message: claim, IsUntagged: isUntagged}
	}
	verdict := VerdictHold
	var cause string
	switch view := h.getView(); {
	case !view.IsKnown:
		verdict, cause = h.getStaleViewVerdict(), "no RPC shows the chain"
	case message.Height-Length > view.Height:
		verdict, cause = VerdictRefuse, fmt.Sprintf("that is too far above block %d, the chain's latest", view.Height)
	case message.Height > view.Height+1:
		verdict, cause = h.getStaleViewVerdict(), fmt.Sprintf("no RPC shows block %d yet", message.Height-1)
	case h.terms.isUnbounded():
		cause = "its first lease begins with the next answer of an RPC"
	case message.Height == view.Height+1 && view.IsBlocked && message.Height > max(h.statedHeight, h.freedHeight):
		cause = "the chain cannot commit a claim without this cluster's keys"
	default:
		verdict, cause = VerdictRefuse, fmt.Sprintf("it claims one after %d commits without it", Length)
	}
	if verdict == VerdictHold {
		h.heldHeight = message.Height
	}
	reason := fmt.Sprintf("the key is fenced: it has no lease for height %d, and %s", message.Height, cause)
	return Decision{Verdict: verdict, Reason: reason}
}

// SetMinorPower says whether the cluster's keys have less than a third of the power. It outlasts the view.
func (h *Holder) SetMinorPower(hasMinorPower bool) { h.hasMinorPower = hasMinorPower }

// getStaleViewVerdict applies to a request above the lease and above every RPC's latest block. A held request blocks
// its node, so it is held only if the chain may need the vote.
func (h *Holder) getStaleViewVerdict() Verdict {
	if h.hasMinorPower {
		return VerdictRefuse
	}
	return VerdictHold
}
