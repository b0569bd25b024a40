package safety

import (
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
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

// ListAnnouncements returns what the key's nodes must repeat. It is empty once the process is vetoed or continuous.
func (k *KeyState) ListAnnouncements() (announcements []protocol.Announcement) {
	if k.provenHeight == 0 {
		return nil
	}
	for _, group := range k.listActiveGroups() {
		if !k.isProvisional(group) && (group.IsMember() || !k.MayUseHaltProof(group)) || k.IsSuspended(group) {
			continue
		}
		for index, incarnation := range group.incarnations {
			announcement := protocol.Announcement{
				Sequence: group.GetSequence(), ClusterTag: protocol.GetTag(k.process.ClusterID), Index: uint32(index),
				Process: incarnation.Random,
			}
			if index == k.process.Index {
				announcement.IsReplacement, announcement.RetiredIndexes = k.isReplacementIn(group), k.getRetiredIndexes(group)
			}
			if announcement.Process != 0 {
				announcements = append(announcements, announcement)
			}
		}
	}
	return announcements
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
	index := int(e.Index)
	if index == k.process.Index {
		k.obeyVeto()
		return nil
	}
	// The peer may be continuous, or have no node. It needs a new proof before this process signs with it again.
	group := k.findGroup(e.Sequence)
	k.replacePeer(group, index, chain.Incarnation{Counter: group.incarnations[index].Counter + 1})
	k.effects.MustJoin = true
	return nil
}

// NodeCloneReported is a node's report that another running process has its node key. Their peers keep only one of the
// two, so no veto can pass between them, and the report takes its place.
type NodeCloneReported struct{}

func (NodeCloneReported) apply(k *KeyState) error {
	if len(k.ListAnnouncements()) > 0 {
		k.obeyVeto()
	}
	return nil
}
