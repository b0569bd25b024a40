package safety

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/signer/lease"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// A stock chain has no claims or attestations. Package lease decides which heights a cluster may sign there, and these
// events carry its decisions to the one group of such a key.

// EpochEntered unfences a stock key among the founders of an epoch.
type EpochEntered struct{ Charter lease.Charter }

func (e EpochEntered) apply(k *KeyState) error {
	assertInvariant(k.key.Stock, "only a stock key has epochs")
	var incarnations protocol.IncarnationVector
	for index := range k.process.Count {
		incarnations[index] = e.Charter.Founders[index].Incarnation
	}
	k.enterGroup(k.latest, MembershipContinuous, incarnations, "agreed on a tag; signing also needs a lease")
	k.latest.epoch = e.Charter.Epoch
	return nil
}

// LeaseAcquired notes the machine on which a stock key signs.
type LeaseAcquired struct{}

func (LeaseAcquired) apply(k *KeyState) error {
	k.machines[k.process.Index] = k.process.Member.Identity
	k.save()
	return nil
}

// LeaseSurrendered retires a stock key.
type LeaseSurrendered struct{}

func (LeaseSurrendered) apply(k *KeyState) error {
	k.machines = protocol.Machines{}
	k.retireGroups(k.latest)
	return nil
}

// GetMachines returns the identities that the log holds.
func (k *KeyState) GetMachines() protocol.Machines { return k.machines }

// initializePrivvalKey handles a stock key that is new here, or that returns.
func (k *KeyState) initializePrivvalKey(isComplete bool) {
	k.retiredBelow = 0
	k.machines = protocol.Machines{}
	k.provenance = protocol.ProvenanceRestored
	if isComplete {
		k.provenance = protocol.ProvenanceComplete
	}
}

// dropUnissued removes the open votes of group, which is nil for those of the log.
func (k *KeyState) dropUnissued(group *Group) {
	k.record.removeEntries(func(entry *Entry) bool {
		isDropped := entry.group == group && !entry.isIssued
		if isDropped {
			k.droppedVotes = append(k.droppedVotes, entry.SignPayload)
		}
		return isDropped
	})
	k.droppedVotes = selectRecentVotes(k.droppedVotes)
}

// ListRecentVotes returns the latest votes that this or an earlier incarnation has accepted, in ascending position.
func (k *KeyState) ListRecentVotes() []protocol.SignPayload {
	votes := slices.Clone(k.droppedVotes)
	for _, entry := range k.record.entries {
		votes = append(votes, entry.SignPayload)
	}
	return selectRecentVotes(votes)
}

func selectRecentVotes(votes []protocol.SignPayload) []protocol.SignPayload {
	slices.SortFunc(votes, func(first, second protocol.SignPayload) int { return first.Compare(second.Position) })
	votes = slices.Compact(votes)
	return votes[max(0, len(votes)-lease.RecentVoteCount):]
}

// AcceptBoundary closes the slots of a resume. A stock node cannot skip a vote, so it also accepts the boundary's
// messages in the slots that have no entry.
func (k *KeyState) AcceptBoundary(boundary lease.Boundary) (entries []*Entry, effects Effects) {
	assertInvariant(k.key.Stock, "only a stock key resumes at a boundary")
	for _, message := range boundary.Votes {
		if message.Validate() == nil && k.record.Find(message.Position) == nil {
			entry, _ := k.accept(&protocol.AcceptRequest{SignPayload: protocol.SignPayload{Message: message}})
			entries = append(entries, entry)
		}
	}
	k.record.merge(protocol.ProtectionState{HighWaterMark: boundary.Mark})
	return entries, Effects{MustSave: true, IsStatusChanged: true}
}
