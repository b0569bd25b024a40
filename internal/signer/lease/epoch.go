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
}

// Transfer starts an epoch with a given tag and terms. Each process uses it once, and only as part of a majority
// that has it, so at most one epoch can sign under it.
type Transfer struct {
	Epoch Epoch `json:"epoch"`
	Terms Terms `json:"terms"`
}

// NewGeneratedTransfer returns the first lease of a new key. seed must be equal on all replicas.
func NewGeneratedTransfer(seed chain.Hash) Transfer {
	return Transfer{Epoch: deriveEpoch(seed, 0), Terms: Terms{IsGenerated: true}}
}

// deriveEpoch stays below 2^53, so that every JSON reader keeps the value exact.
func deriveEpoch(seed chain.Hash, generation uint64) Epoch {
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(seed[:], generation))
	return Epoch(binary.BigEndian.Uint64(digest[:])>>12) + tagCount
}

// InheritLease gives the holder the lease of a generated or migrated key.
func (h *Holder) InheritLease(transfer Transfer) {
	if h.charter.Epoch != 0 && h.charter.Epoch.getTag() == transfer.Epoch.getTag() {
		h.usedTransfer = transfer.Epoch
	}
	if h.usedTransfer != transfer.Epoch {
		h.inherited = transfer
	}
}

// hasInheritingMajority reports whether a live majority has this holder's unused transfer.
func (h *Holder) hasInheritingMajority() bool {
	return h.inherited.Epoch != 0 &&
		h.isMajority(h.countReplicas(func(message Message) bool { return message.Inherited == h.inherited.Epoch }))
}

// AdvanceEpoch leaves, enters or founds an epoch if that is due, and reports whether it did. The replica must then
// follow: into the epoch of the returned charter, with the founders as its first members, or out of its own.
func (h *Holder) AdvanceEpoch(now time.Duration) (Charter, bool) {
	next := h.charter
	if next.Epoch == 0 {
		next = h.chooseCharter(now)
	} else if h.hasInheritingMajority() || h.trackMinority(now) {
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
	return h.isMajority(outsiderCount) || h.trackWait(now, outsiderCount+pendingCount > 0, timeout)
}

// chooseCharter returns a peer's charter that lists this process, a new one, or none.
func (h *Holder) chooseCharter(now time.Duration) Charter {
	if h.replica.IsRetired {
		return Charter{}
	}
	own, isInheriting := h.GetMessage().Founder, h.hasInheritingMajority()
	var charter Charter
	founderCount, rank, hasSigningPeer := 0, 0, false
	for index, message := range h.listReplicas {
		if message.Charter.Founders[h.replica.Index] == own {
			return message.Charter
		}
		hasSigningPeer = hasSigningPeer || message.HasMajority
		if index == h.replica.Index {
			rank = founderCount
		}
		if message.Charter.Epoch == 0 && (!isInheriting || message.Inherited == h.inherited.Epoch) {
			charter.Founders[index] = message.Founder
			founderCount++
		}
	}
	// Beside an epoch that signs, the other candidate is a clone, and a peer proof is the way in.
	if !h.trackWait(now, h.isMajority(founderCount) && !hasSigningPeer, time.Duration(rank)*foundingTimeout) {
		return Charter{}
	}
	charter.Epoch = deriveEpoch(h.seed, h.generation)
	if isInheriting {
		charter.Epoch += h.inherited.Epoch%tagCount - charter.Epoch%tagCount
	}
	return charter
}

// Surrender is a retired replica's last state of the lease.
type Surrender struct {
	// Token is that of the command that retired the replica. Only its sender may pass the lease on.
	Token uint64 `json:"token,string"`
	// Members are the incarnations that the replica signed with.
	Members [maxReplicas]chain.Incarnation `json:"members"`
	Transfer
}

// SurrenderLease records the lease for a migration, just before the key is retired.
func (h *Holder) SurrenderLease(token uint64, members [maxReplicas]chain.Incarnation) {
	h.inherited = Transfer{}
	if h.charter.Epoch != 0 {
		h.surrender = &Surrender{Token: token, Members: members, Transfer: Transfer{h.charter.Epoch, h.terms}}
	}
}

// CombineSurrenders takes one element for each replica of a cluster. It returns the lease if the command with token
// retired all members of one epoch, and otherwise nil: some process could then still use the tag.
func CombineSurrenders(token uint64, surrenders []*Surrender) *Transfer {
	var combined Transfer
	for _, surrender := range surrenders {
		if surrender == nil || surrender.Token != token ||
			surrender.Epoch != surrenders[0].Epoch || surrender.Members != surrenders[0].Members {
			return nil
		}
		combined = Transfer{surrender.Epoch, combined.Terms.Merge(surrender.Terms)}
	}
	combined.Terms.Boundary = Boundary{}
	return &combined
}
