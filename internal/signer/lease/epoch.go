package lease

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// These affect only availability. Any number of epochs may exist at once, since each has its own tag.
const (
	// foundingTimeout is how long a replica waits for each one of a lower index to found an epoch, and for the other
	// founders to enter its own.
	foundingTimeout = 1500 * time.Millisecond
	// minorityTimeout is how long a replica keeps a lease that it cannot use, in case a silent member returns.
	minorityTimeout = 5 * time.Second
	// maxImmediateLeaveCount is the burst of epochs that a replica leaves at once because both peers are outside. Clones
	// of the peers could otherwise make it leave and found in a loop.
	maxImmediateLeaveCount = 3
)

// Founder names one process between two of its epochs.
type Founder struct {
	Incarnation chain.Incarnation `json:"incarnation"`
	Generation  uint64            `json:"generation,omitempty"`
}

// Charter lists, by replica index, the only processes that may enter an epoch without a peer proof.
type Charter struct {
	Epoch    Epoch                `json:"epoch"`
	Founders [maxReplicas]Founder `json:"founders,omitzero"`
	// Number is above that of every epoch that a founder has been in.
	// It ends in the tag, so that the epochs of two clones differ in it.
	Number uint64 `json:"number,omitempty"`
}

// deriveEpoch stays below 2^53, so that every JSON reader keeps the value exact.
func deriveEpoch(seed chain.Hash, generation uint64) Epoch {
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(seed[:], generation))
	return Epoch(binary.BigEndian.Uint64(digest[:])>>12) + tagCount
}

// AdvanceEpoch leaves, enters or founds an epoch if that is due, and reports whether it did. The replica must then
// follow: into the epoch of the returned charter, with the founders as its first members, or out of its own.
func (h *Holder) AdvanceEpoch(now time.Duration) (Charter, bool) {
	next := h.charter
	if next.Epoch == 0 {
		next = h.chooseCharter(now)
	} else if h.trackMinority(now) {
		next = Charter{}
	}
	if next.Epoch == h.charter.Epoch {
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
// live peer outside it could found another with this replica.
func (h *Holder) trackMinority(now time.Duration) bool {
	if h.replica.HasMajority {
		return h.trackWait(now, false, 0)
	}
	outsiderCount, pendingCount := 0, 0
	for index, message := range h.listReplicas {
		if message.Charter.Epoch == 0 && message.Founder == h.charter.Founders[index] {
			pendingCount++
		} else if message.Charter.Epoch != h.charter.Epoch {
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
	return h.trackWait(now, outsiderCount+pendingCount > 0, timeout)
}

// chooseCharter returns a peer's charter that lists this process, a new one, or none.
func (h *Holder) chooseCharter(now time.Duration) Charter {
	if h.replica.IsRetired {
		return Charter{}
	}
	own := h.GetMessage().Founder
	var charter Charter
	founderCount, rank, hasSigningPeer := 0, 0, false
	for index, message := range h.listReplicas {
		if message.Charter.Founders[h.replica.Index] == own {
			return message.Charter
		}
		hasSigningPeer = hasSigningPeer || message.HasMajority
		charter.Number = max(charter.Number, message.EpochNumber)
		if index == h.replica.Index {
			rank = founderCount
		}
		if message.Charter.Epoch == 0 {
			charter.Founders[index] = message.Founder
			founderCount++
		}
	}
	// Beside an epoch that signs, the other candidate is a clone, and a peer proof is the way in.
	if !h.trackWait(now, h.isMajority(founderCount) && !hasSigningPeer, time.Duration(rank)*foundingTimeout) {
		return Charter{}
	}
	charter.Epoch = deriveEpoch(h.seed, h.generation)
	charter.Number = (charter.Number/tagCount+1)*tagCount + uint64(charter.Epoch.getTag())
	return charter
}
