package lease

import (
	"cmp"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// Transfer is the tag and the lease of a generated or migrated key. Each process pledges it to one epoch, which
// adopts it on the pledges of a majority. So at most one epoch does.
type Transfer struct {
	// Epoch is the one that has given up the lease.
	Epoch Epoch `json:"epoch"`
	Terms Terms `json:"terms"`
}

// NewGeneratedTransfer returns the first lease of a new key. seed must be equal on all replicas.
func NewGeneratedTransfer(seed chain.Hash) Transfer {
	return Transfer{Epoch: deriveEpoch(seed, 0), Terms: Terms{IsGenerated: true}}
}

// inheritance is the last transfer that a process has received.
type inheritance struct {
	Transfer
	pledgedTo Epoch
}

// InheritLease gives the holder a transfer. Repeating it has no effect.
func (h *Holder) InheritLease(transfer Transfer) {
	if transfer.Epoch != h.inheritance.Epoch {
		h.inheritance = inheritance{Transfer: transfer}
	}
}

// getPledge returns the transfer that this process has pledged to its present epoch, or zero.
func (h *Holder) getPledge() Epoch {
	if h.charter.Epoch == 0 || h.inheritance.pledgedTo != h.charter.Epoch {
		return 0
	}
	return h.inheritance.Epoch
}

// advanceInheritance waits for an epoch with a majority, because one that has just been founded may lose to another.
func (h *Holder) advanceInheritance() {
	if h.inheritance.pledgedTo == 0 && h.replica.HasMajority {
		h.inheritance.pledgedTo = h.charter.Epoch
	}
	pledge := h.getPledge()
	if pledge == 0 || h.terms.InheritedTag != 0 {
		return
	}
	if h.isMajority(h.countReplicas(func(message Message) bool {
		return message.Charter.Epoch == h.charter.Epoch && message.Pledge == pledge
	})) {
		terms := h.inheritance.Terms
		terms.InheritedTag = cmp.Or(terms.InheritedTag, pledge)
		if !terms.Stop.IsActive() {
			// A stop from before the key's return would void the lease. The signer that has caused it was the source.
			terms.Stop = terms.Stop.merge(Stop{h.terms.Stop.Height, h.terms.Stop.Height})
		}
		h.terms = h.terms.Merge(terms)
	}
}

// getTagEpoch returns the epoch whose tag the key's votes carry.
func (h *Holder) getTagEpoch() Epoch { return cmp.Or(h.terms.InheritedTag, h.charter.Epoch) }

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
	// No epoch is below tagCount, so an unused transfer ends here.
	h.inheritance.pledgedTo = 1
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
