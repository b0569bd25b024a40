package recovery

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session/base"
	"github.com/haltsafe/haltsafe/internal/signer/session/recovery/recoverypb"
)

const (
	// announcementInterval is below the two rounds that a halt proof fences.
	announcementInterval = 500 * time.Millisecond
	// maxFloodRate bounds the flooded announcements of all nodes together, per announcementInterval. The others follow
	// only the routes to the key's nodes, which a lying peer can cut.
	maxFloodRate = 8
)

// announcer repeats the announcements of the key's replicas to its other nodes, shows theirs to the replicas, and
// carries the vetoes back. The next announcement replaces whatever is lost, and a vetoed replica announces no more.
type announcer struct {
	*base.Context
	// nextAnnouncement is zero while there is nothing to announce.
	nextAnnouncement time.Duration
}

func (a *announcer) repeatAnnouncements() {
	announcements := a.collectAnnouncements()
	if len(announcements) == 0 {
		a.nextAnnouncement = 0
		return
	}
	// All keys of a node announce at the same instants, so that they share one payload. An overload slows only those that
	// cannot sign yet, since the other validators may pass rounds at full speed.
	interval := announcementInterval
	if !slices.ContainsFunc(a.Endpoints, isMember) {
		interval += a.OverloadDelay.Truncate(announcementInterval)
	}
	isDue := a.nextAnnouncement != 0 && a.Now >= a.nextAnnouncement
	if next := a.Now.Truncate(interval) + interval; isDue || a.nextAnnouncement == 0 || next < a.nextAnnouncement {
		a.nextAnnouncement = next
	}
	if a.AwaitDeadline(a.nextAnnouncement); !isDue {
		return
	}
	wire := &recoverypb.Announcements{}
	for _, announcement := range announcements {
		wire.Entries = append(wire.Entries, encodeAnnouncement(announcement))
	}
	floodPeriod := 1 + a.View.State.Validators.Len()/(maxFloodRate*max(1, a.CountNodeKeys()))
	a.Output.Recovery = append(a.Output.Recovery, base.Recovery{
		To: a.Address, Payload: chain.MustMarshal(NewPayload(a.GetHeight(), wire)),
		IsDirected: (uint64(a.Now/interval)+a.GetNodeRandom())%uint64(floodPeriod) != 0,
	})
	a.showAnnouncements(announcements)
	for _, endpoint := range a.Endpoints {
		// An earlier clone may have stopped before the replica's start, or the operator's statement.
		if since := endpoint.AnnouncingSince; since != nil && a.GetNodeCloneTime() > *since {
			a.SendControl(endpoint, protocol.NodeControl{HasNodeClone: true})
		}
	}
}

// isAnnouncing is false for a fenced replica on a live chain, which gets no halt proof.
func (a *announcer) isAnnouncing(endpoint *base.Endpoint) bool {
	return endpoint.Status != nil && len(endpoint.Status.Announcements) > 0 && (isMember(endpoint) || !a.IsLive())
}

func isMember(endpoint *base.Endpoint) bool {
	return endpoint.Status != nil &&
		slices.ContainsFunc(endpoint.Status.Groups, func(group protocol.GroupStatus) bool { return group.Member })
}

func (a *announcer) collectAnnouncements() (announcements []protocol.Announcement) {
	for _, endpoint := range a.Endpoints {
		if !a.isAnnouncing(endpoint) {
			endpoint.AnnouncingSince = nil
			continue
		}
		if endpoint.AnnouncingSince == nil {
			endpoint.AnnouncingSince = new(a.Now)
		}
		for _, announcement := range endpoint.Status.Announcements {
			if !slices.Contains(announcements, announcement) {
				announcements = append(announcements, announcement)
			}
		}
	}
	return announcements
}

// showAnnouncements gives each key holder those that it or a peer may refute.
func (a *announcer) showAnnouncements(announcements []protocol.Announcement) {
	for _, endpoint := range a.Endpoints {
		if endpoint.Status == nil || !endpoint.Status.HoldsKey {
			continue
		}
		shown := slices.DeleteFunc(slices.Clone(announcements), func(announcement protocol.Announcement) bool {
			return !a.mayRefute(endpoint.Status, announcement)
		})
		for chunk := range slices.Chunk(shown, protocol.MaxAnnouncements) {
			a.SendControl(endpoint, protocol.NodeControl{Announcements: chunk})
		}
	}
}

// mayRefute reports whether the key holder with status, or a peer that it signs with, can conflict with announcement.
// So the standby of a cluster without a clone shows nothing.
func (a *announcer) mayRefute(status *protocol.KeyStatus, announcement protocol.Announcement) bool {
	index := int(announcement.Index)
	switch {
	case announcement.ClusterTag != protocol.GetTag(status.Replica.ClusterID):
		return true
	case index == status.Replica.Index:
		return status.Replica.Member.Incarnation.Random != announcement.Process
	case index >= protocol.MaxReplicas:
		return false
	}
	peer := status.GetGroup(announcement.Sequence).Incarnations[index].Random
	answersItself := func(other *base.Endpoint) bool {
		return other.Status != nil && other.Status.HoldsKey && other.Status.Replica.Member.Incarnation.Random == peer
	}
	return peer != 0 && peer != announcement.Process && !slices.ContainsFunc(a.Endpoints, answersItself)
}

func (a *announcer) handleAnnouncements(wire *recoverypb.Announcements) {
	var announcements []protocol.Announcement
	for _, entry := range wire.Entries[:min(len(wire.Entries), 2*protocol.MaxAnnouncements)] {
		announcements = append(announcements, decodeAnnouncement(entry))
	}
	a.showAnnouncements(announcements)
}

// sendVeto relays the veto of one of the node's replicas.
func (a *announcer) sendVeto(veto protocol.MemberVeto) {
	wire := &recoverypb.MemberVeto{
		Announcement: encodeAnnouncement(veto.Announcement), Signature: veto.Signature[:], CoversAllKeys: veto.CoversAllKeys,
	}
	queuePayload(a.Context, a.Address, NewPayload(a.GetHeight(), wire))
	a.deliverVeto(wire)
}

func (a *announcer) deliverVeto(wire *recoverypb.MemberVeto) {
	veto := protocol.MemberVeto{Announcement: decodeAnnouncement(wire.Announcement), CoversAllKeys: wire.CoversAllKeys}
	if chain.CopyExact("veto signature", veto.Signature[:], wire.Signature) != nil {
		return
	}
	for _, endpoint := range a.Endpoints {
		// A veto for all keys still concerns the others once this key has its own.
		if status := endpoint.Status; status != nil && (slices.Contains(status.Announcements, veto.Announcement) ||
			veto.CoversAllKeys && protocol.GetTag(status.Replica.ClusterID) == veto.ClusterTag) {
			a.SendControl(endpoint, protocol.NodeControl{MemberVetoes: []protocol.MemberVeto{veto}})
		}
	}
}

func encodeAnnouncement(announcement protocol.Announcement) *recoverypb.Announcement {
	return &recoverypb.Announcement{
		Sequence: announcement.Sequence, ClusterTag: announcement.ClusterTag, Index: announcement.Index,
		Process: announcement.Process, IsReplacement: announcement.IsReplacement, RetiredIndexes: announcement.RetiredIndexes,
		ReplicaKeyTag: announcement.ReplicaKeyTag,
	}
}

func decodeAnnouncement(wire *recoverypb.Announcement) protocol.Announcement {
	return protocol.Announcement{
		Sequence: wire.GetSequence(), ClusterTag: wire.GetClusterTag(), Index: wire.GetIndex(), Process: wire.GetProcess(),
		IsReplacement: wire.GetIsReplacement(), RetiredIndexes: wire.GetRetiredIndexes(),
		ReplicaKeyTag: wire.GetReplicaKeyTag(),
	}
}
