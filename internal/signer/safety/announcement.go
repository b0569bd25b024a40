package safety

import (
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// A claim proves that no other process signs its heights. A halt proof and a handover only assume it, because a clone
// looks like a restart. So until a claim is in force, a process that relies on either announces itself and the peers
// that it signs with, and every running member that conflicts with an announcement vetoes it. Two majorities of one
// cluster share an index, so these vetoes leave at most one of them.

// listActiveGroups returns the groups that may still sign: a halt proof also unfences the claim of the next height.
func (k *KeyState) listActiveGroups() []*Group {
	return slices.Compact([]*Group{k.getCurrentGroup(), k.latest})
}

// isProvisional reports whether the process is a member of group on the assumption that it has no clone.
func (k *KeyState) isProvisional(group *Group) bool {
	return group.membership == MembershipResumed ||
		group.IsMember() && k.GetHandoverPhase(group) == protocol.HandoverActive
}

// ListAnnouncements returns what the key's nodes must repeat. A continuous member announces only the peers that it does
// not know to be continuous, since those may have no node.
func (k *KeyState) ListAnnouncements() (announcements []protocol.Announcement) {
	if k.provenHeight == 0 {
		return nil
	}
	for _, group := range k.listActiveGroups() {
		if k.IsSuspended(group) {
			continue
		}
		announcesAll := k.isProvisional(group) || !group.IsMember() && k.MayUseHaltProof(group)
		for index, incarnation := range group.incarnations {
			if incarnation.Random == 0 || !announcesAll && !group.isUnproven[index] {
				continue
			}
			announcement := protocol.Announcement{
				Sequence: group.GetSequence(), ClusterTag: protocol.GetTag(k.process.ClusterID), Index: uint32(index),
				Process: incarnation.Random, ReplicaKeyTag: protocol.GetKeyTag(k.getReplicaKey(group, index)),
			}
			if index == k.process.Index {
				announcement.IsReplacement, announcement.RetiredIndexes = k.isReplacementIn(group), k.getRetiredIndexes(group)
			}
			announcements = append(announcements, announcement)
		}
	}
	return announcements
}

// getReplicaKey returns this replica's own key, or the one that a claim lists for a peer, which may be zero.
func (k *KeyState) getReplicaKey(group *Group, index int) chain.PublicKey {
	if index == k.process.Index {
		return k.process.Member.ReplicaKey
	}
	return k.getListingClaim(group).GetMember(index).ReplicaKey
}

// isReplacementIn reports whether the process signs the group's heights in place of a cluster that is said to be dead.
func (k *KeyState) isReplacementIn(group *Group) bool {
	return k.IsForeign(group) || k.isTargetDead(group) || k.statements.isSourceDead
}

func (k *KeyState) getRetiredIndexes(group *Group) (indexes uint32) {
	if k.GetHandoverPhase(group) == protocol.HandoverActive {
		for _, retirement := range k.migration.Handover.Retirements {
			indexes |= 1 << retirement.Index
		}
	}
	return indexes
}

// MustVeto reports whether this process refutes announcement.
func (k *KeyState) MustVeto(announcement protocol.Announcement) bool {
	group := k.findGroup(announcement.Sequence)
	switch {
	case group == nil:
		return false
	case announcement.ClusterTag == protocol.GetTag(k.process.ClusterID):
		// A retirement speaks for the index, so no other process may sign there.
		return (group.IsMember() || k.IsRetired(group)) && int(announcement.Index) == k.process.Index &&
			announcement.Process != k.process.Member.Incarnation.Random
	case !group.IsMember():
		return false
	case announcement.RetiredIndexes != 0 && group.claim != nil && group.claim.ClusterID == k.process.ClusterID:
		// The rest of a handover's source is a minority.
		return announcement.RetiredIndexes&(1<<k.process.Index) != 0
	}
	// Attesters order all other pairs of clusters, by the pending claims that they store.
	return announcement.IsReplacement || k.isReplacementIn(group)
}

// MemberVetoReceived is the veto of an announcement, which a node has relayed. One that the process no longer makes is
// obsolete.
type MemberVetoReceived struct{ protocol.MemberVeto }

func (e MemberVetoReceived) apply(k *KeyState) error {
	if !slices.Contains(k.ListAnnouncements(), e.Announcement) {
		return nil
	}
	if !k.key.PublicKey.Verify(e.SignBytes(k.key), e.Signature) {
		return fmt.Errorf("veto of process %d at replica %d is not signed by the consensus key", e.Process, e.Index)
	}
	k.withdrawAnnouncement(e.Announcement)
	k.mayBeVetoedBySource = true
	return nil
}

// ProcessVetoed is a veto for all keys: a clone of one key's replica is a clone for every other. Only VerifyProcessVeto
// makes one.
type ProcessVetoed struct{ process protocol.Announcement }

// VerifyProcessVeto returns the event that the caller applies to each of the replica's keys.
func (k *KeyState) VerifyProcessVeto(veto protocol.MemberVeto) (ProcessVetoed, error) {
	process, replicaKey := veto.GetProcess(), k.getReplicaKey(k.getCurrentGroup(), int(veto.Index))
	if protocol.GetKeyTag(replicaKey) != veto.ReplicaKeyTag ||
		!proof.IsSignedByReplica(replicaKey, process.SignBytes(protocol.Key{}), veto.Signature) {
		return ProcessVetoed{}, fmt.Errorf("veto of process %d is not signed by the key of replica %d",
			veto.Process, veto.Index)
	}
	return ProcessVetoed{process}, nil
}

func (e ProcessVetoed) apply(k *KeyState) error {
	k.withdrawAnnouncements(func(own protocol.Announcement) bool { return own.GetProcess() == e.process })
	return nil
}

func (k *KeyState) withdrawAnnouncements(matches func(protocol.Announcement) bool) {
	// Each withdrawal can end others.
	for {
		announcements := k.ListAnnouncements()
		index := slices.IndexFunc(announcements, matches)
		if index < 0 {
			return
		}
		k.withdrawAnnouncement(announcements[index])
	}
}

// withdrawAnnouncement fences this process, or evicts the announced peer. That may be continuous, or have no node, and
// needs a new proof before this process signs with it again.
func (k *KeyState) withdrawAnnouncement(announcement protocol.Announcement) {
	index := int(announcement.Index)
	if index == k.process.Index {
		k.obeyVeto()
		return
	}
	group := k.findGroup(announcement.Sequence)
	k.replacePeer(group, index, chain.Incarnation{Counter: group.incarnations[index].Counter + 1})
	k.effects.MustJoin = true
}

// NodeCloneReported is a node's report that another process has its node key, and was running after this replica's
// announcements began. Their peers keep only one of the two nodes, so no veto can pass between them, and the report
// takes the place of all.
type NodeCloneReported struct{}

func (NodeCloneReported) apply(k *KeyState) error {
	k.withdrawAnnouncements(func(protocol.Announcement) bool { return true })
	return nil
}
