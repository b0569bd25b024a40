package lease

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// These affect only availability. Any number of epochs may exist at once, since each has its own tag.
const (
	// foundingTimeout is how long a replica waits for each one of a lower index to found an epoch, and for the other
	// initial members to enter its own.
	foundingTimeout = 1500 * time.Millisecond
	// minorityTimeout is how long a replica keeps a lease that it cannot use, in case a silent member returns.
	minorityTimeout = 5 * time.Second
	// maxImmediateLeaveCount is the burst of epochs that a replica leaves at once because both peers are outside. Clones
	// of the peers could otherwise make it leave and found in a loop.
	maxImmediateLeaveCount = 3
)

// InitialMember names one process between two of its epochs.
type InitialMember struct {
	Incarnation chain.Incarnation `json:"incarnation"`
	Generation  uint64            `json:"generation,omitempty"`
}

// EpochConfig lists, by replica index, the only processes that may enter an epoch without a peer proof.
type EpochConfig struct {
	Epoch          Epoch                      `json:"epoch"`
	InitialMembers [maxReplicas]InitialMember `json:"founders,omitzero"`
	// Number is above that of every epoch that an initial member has been in.
	// It ends in the tag, so that the epochs of two clones differ in it.
	Number uint64 `json:"number,omitempty"`
}

// deriveEpoch stays below 2^53, so that every JSON reader keeps the value exact.
func deriveEpoch(seed chain.Hash, generation uint64) Epoch {
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(seed[:], generation))
	return Epoch(binary.BigEndian.Uint64(digest[:])>>12) + tagCount
}

// AdvanceEpoch leaves, enters or founds an epoch if that is due, and reports whether it did. The replica must then
// follow: into the epoch of the returned configuration, with its initial members, or out of its own.
func (h *Holder) AdvanceEpoch(now time.Duration) (EpochConfig, bool) {
	next := h.epochConfig
	if next.Epoch == 0 {
		next = h.chooseEpochConfig(now)
	} else if h.trackMinority(now) {
		next = EpochConfig{}
	}
	if next.Epoch == h.epochConfig.Epoch {
		return next, false
	}
	h.changeEpoch(next)
	return next, true
}

// trackWait reports whether isWaiting has been true for timeout.
func (h *Holder) trackWait(now time.Duration, isWaiting bool, timeout time.Duration) bool {
	if !isWaiting {
		h.waitStart = 0
	} else if h.waitStart == 0 {
		h.waitStart = now
	}
	return isWaiting && now-h.waitStart >= timeout
}

// trackMinority reports whether the epoch should be given up: it cannot sign, a peer proof needs two members, and a
// live peer outside it could found another with this replica. A lasting split of a slot counts too.
func (h *Holder) trackMinority(now time.Duration) bool {
	if h.replica.HasMajority {
		return h.trackWait(now, h.mustRenewForSlot(), minorityTimeout)
	}
	outsiderCount, pendingCount := 0, 0
	for index, message := range h.listReplicas {
		if message.EpochConfig.Epoch == 0 && message.InitialMember == h.epochConfig.InitialMembers[index] {
			pendingCount++
		} else if message.EpochConfig.Epoch != h.epochConfig.Epoch {
			outsiderCount++
		}
	}
	timeout := minorityTimeout
	if h.terms.Held.isEmpty() && !h.terms.isUnbounded() {
		timeout = foundingTimeout
	}
	if h.isMajority(outsiderCount) && h.immediateLeaveEnd-now < maxImmediateLeaveCount*foundingTimeout {
		h.immediateLeaveEnd = max(h.immediateLeaveEnd, now) + foundingTimeout
		return true
	}
	return h.trackWait(now, outsiderCount+pendingCount > 0, timeout+h.replica.ExtraTimeout)
}

// mustRenewForSlot reports whether the chain is halted at a slot that only the Boundary of a next epoch can decide.
// The third replica must be silent, since it could decide the slot or a peer proof meanwhile.
// With three key holders no Boundary can, and a replica on release 0.4.0 renews no lease.
func (h *Holder) mustRenewForSlot() bool {
	if !h.replica.HasUndecidedSlot || h.replica.Log.IsRecovering || !slices.Contains(h.replica.Witnesses[:], true) {
		return false
	}
	view, height := h.getView(), h.replica.Log.HighWaterMark.Height
	return view.IsHalted && view.Height+1 == height && h.terms.Held.Contains(height) &&
		h.countReplicas(func(Message) bool { return true }) < h.replica.Count &&
		h.countReplicas(func(message Message) bool { return !message.KnowsNonceClaims }) == 0
}

// chooseEpochConfig returns a peer's configuration that lists this process, a new one, or none.
func (h *Holder) chooseEpochConfig(now time.Duration) EpochConfig {
	if h.replica.IsRetired {
		return EpochConfig{}
	}
	own := h.GetMessage().InitialMember
	var epochConfig EpochConfig
	memberCount, rank, hasSigningPeer := 0, 0, false
	for index, message := range h.listReplicas {
		if message.EpochConfig.InitialMembers[h.replica.Index] == own {
			return message.EpochConfig
		}
		hasSigningPeer = hasSigningPeer || message.HasMajority
		epochConfig.Number = max(epochConfig.Number, message.EpochNumber)
		if index == h.replica.Index {
			rank = memberCount
		}
		if message.EpochConfig.Epoch == 0 {
			epochConfig.InitialMembers[index] = message.InitialMember
			memberCount++
		}
	}
	// Beside an epoch that signs, the other candidate is a clone, and a peer proof is the way in.
	timeout := time.Duration(rank) * (foundingTimeout + h.replica.ExtraTimeout)
	if !h.trackWait(now, h.isMajority(memberCount) && !hasSigningPeer, timeout) || h.replica.IsFoundingDeferred {
		return EpochConfig{}
	}
	epochConfig.Epoch = deriveEpoch(h.seed, h.generation)
	epochConfig.Number = (epochConfig.Number/tagCount+1)*tagCount + uint64(epochConfig.Epoch.getTag())
	return epochConfig
}
