package lease

import (
	"cmp"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// Transfer is the tag and the lease of a generated or migrated key. Each process reserves it for one epoch, which
// adopts it on the reservations of a majority. So at most one epoch does.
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
	reservedFor Epoch
}

// InheritLease gives the holder a transfer. Repeating it has no effect.
func (h *Holder) InheritLease(transfer Transfer) {
	if transfer.Epoch != h.inheritance.Epoch {
		h.inheritance = inheritance{Transfer: transfer}
	}
}

// getReservation returns the transfer that this process has reserved for its present epoch, or zero.
func (h *Holder) getReservation() Epoch {
	if h.epochConfig.Epoch == 0 || h.inheritance.reservedFor != h.epochConfig.Epoch {
		return 0
	}
	return h.inheritance.Epoch
}

// advanceInheritance waits for an epoch with a majority, because one that has just been founded may lose to another.
func (h *Holder) advanceInheritance() {
	if h.inheritance.reservedFor == 0 && h.replica.HasMajority {
		h.inheritance.reservedFor = h.epochConfig.Epoch
	}
	reservation := h.getReservation()
	if reservation == 0 || h.terms.InheritedTag != 0 {
		return
	}
	if h.isMajority(h.countReplicas(func(message Message) bool {
		return message.EpochConfig.Epoch == h.epochConfig.Epoch && message.Reservation == reservation
	})) {
		terms := h.inheritance.Terms
		terms.InheritedTag = cmp.Or(terms.InheritedTag, reservation)
		if !terms.Stop.IsActive() {
			// A stop from before the key's return would void the lease. The signer that has caused it was the source.
			terms.Stop = terms.Stop.merge(Stop{h.terms.Stop.Height, h.terms.Stop.Height})
		}
		h.terms = h.terms.Merge(terms)
	}
}

// getTagEpoch returns the epoch whose tag the key's votes carry.
func (h *Holder) getTagEpoch() Epoch { return cmp.Or(h.terms.InheritedTag, h.epochConfig.Epoch) }

// LeaseRelease is a retired replica's last state of the lease.
type LeaseRelease struct {
	// Token is that of the command that retired the replica. Only its sender may pass the lease on.
	Token uint64 `json:"token,string"`
	// Members are the incarnations that the replica signed with.
	Members [maxReplicas]chain.Incarnation `json:"members"`
	Transfer
}

// ReleaseLease records the lease for a migration, just before the key is retired.
func (h *Holder) ReleaseLease(token uint64, members [maxReplicas]chain.Incarnation) {
	// No epoch is below tagCount, so an unused transfer ends here.
	h.inheritance.reservedFor, h.renewal = 1, renewal{}
	if h.epochConfig.Epoch != 0 {
		h.leaseRelease = &LeaseRelease{Token: token, Members: members, Transfer: Transfer{h.epochConfig.Epoch, h.terms}}
	}
}

// CombineLeaseReleases takes one element for each replica of a cluster. It returns the lease if the command with token
// retired all members of one epoch, and otherwise nil: some process could then still use the tag.
func CombineLeaseReleases(token uint64, leaseReleases []*LeaseRelease) *Transfer {
	var combined Transfer
	for _, leaseRelease := range leaseReleases {
		if leaseRelease == nil || leaseRelease.Token != token ||
			leaseRelease.Epoch != leaseReleases[0].Epoch || leaseRelease.Members != leaseReleases[0].Members {
			return nil
		}
		combined = Transfer{leaseRelease.Epoch, combined.Terms.Merge(leaseRelease.Terms)}
	}
	combined.Terms.Boundary = Boundary{}
	return &combined
}
