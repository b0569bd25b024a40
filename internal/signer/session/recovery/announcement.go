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
	announcements := a.listAnnouncements()
	if len(announcements) == 0 {
		a.nextAnnouncement = 0
		return
	}
	// All keys of a node announce at the same instants, so that they share one payload. An overload lengthens rounds too.
	interval := announcementInterval + a.OverloadDelay.Truncate(announcementInterval)
	isDue := a.nextAnnouncement != 0 && a.Now >= a.nextAnnouncement
	if isDue || a.nextAnnouncement == 0 {
		a.nextAnnouncement = a.Now.Truncate(interval) + interval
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
		if a.HasNodeClone() && a.isAnnouncing(endpoint) {
			a.SendControl(endpoint, protocol.NodeControl{HasNodeClone: true})
		}
	}
}

// isAnnouncing is false for a fenced replica on a live chain, which gets no halt proof.
func (a *announcer) isAnnouncing(endpoint *base.Endpoint) bool {
	isMember := func(group protocol.GroupStatus) bool { return group.Member }
	return endpoint.Status != nil && len(endpoint.Status.Announcements) > 0 &&
		(slices.ContainsFunc(endpoint.Status.Groups, isMember) || !a.IsLive())
}

func (a *announcer) listAnnouncements() (announcements []protocol.Announcement) {
	for _, endpoint := range a.Endpoints {
		if !a.isAnnouncing(endpoint) {
			continue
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
			return !a.mayRefute(&endpoint.Status.Replica, announcement)
		})
		for chunk := range slices.Chunk(shown, protocol.MaxAnnouncements) {
			a.SendControl(endpoint, protocol.NodeControl{Announcements: chunk})
		}
	}
}

// mayRefute leaves an announcement of the replica's own cluster to a connected key holder at its index. It omits one
// that names the connected replica, so the standby of a cluster without a clone sends nothing.
func (a *announcer) mayRefute(replica *protocol.ReplicaIdentity, announcement protocol.Announcement) bool {
	if announcement.ClusterTag != protocol.GetTag(replica.ClusterID) {
		return true
	}
	isAnnounced := func(other *protocol.ReplicaIdentity) bool {
		return other.Member.Incarnation.Random == announcement.Process
	}
	if replica.Index == int(announcement.Index) {
		return !isAnnounced(replica)
	}
	hasIndex := false
	for _, other := range a.Endpoints {
		if status := other.Status; status != nil && status.Replica.ClusterID == replica.ClusterID &&
			status.Replica.Index == int(announcement.Index) {
			if !status.HoldsKey && !isAnnounced(&status.Replica) {
				return true
			}
			hasIndex = true
		}
	}
	return !hasIndex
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
	wire := &recoverypb.MemberVeto{Announcement: encodeAnnouncement(veto.Announcement), Signature: veto.Signature[:]}
	queuePayload(a.Context, a.Address, NewPayload(a.GetHeight(), wire))
	a.deliverVeto(wire)
}

func (a *announcer) deliverVeto(wire *recoverypb.MemberVeto) {
	veto := protocol.MemberVeto{Announcement: decodeAnnouncement(wire.Announcement)}
	if chain.CopyExact("veto signature", veto.Signature[:], wire.Signature) != nil {
		return
	}
	for _, endpoint := range a.Endpoints {
		if endpoint.Status != nil && slices.Contains(endpoint.Status.Announcements, veto.Announcement) {
			a.SendControl(endpoint, protocol.NodeControl{MemberVetoes: []protocol.MemberVeto{veto}})
		}
	}
}

func encodeAnnouncement(announcement protocol.Announcement) *recoverypb.Announcement {
	return &recoverypb.Announcement{
		Sequence: announcement.Sequence, ClusterTag: announcement.ClusterTag, Index: announcement.Index,
		Process: announcement.Process, IsReplacement: announcement.IsReplacement, RetiredIndexes: announcement.RetiredIndexes,
	}
}

func decodeAnnouncement(wire *recoverypb.Announcement) protocol.Announcement {
	return protocol.Announcement{
		Sequence: wire.GetSequence(), ClusterTag: wire.GetClusterTag(), Index: wire.GetIndex(), Process: wire.GetProcess(),
		IsReplacement: wire.GetIsReplacement(), RetiredIndexes: wire.GetRetiredIndexes(),
	}
}
