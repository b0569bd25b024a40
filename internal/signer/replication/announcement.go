package replication

import (
	"errors"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

// handleCloneControl answers the announcements that a node has seen, and applies the vetoes of this replica's own.
func (r *Replica) handleCloneControl(key *keyState, control *protocol.NodeControl) error {
	if count := max(len(control.Announcements), len(control.MemberVetoes)); count > protocol.MaxAnnouncements {
		return fmt.Errorf("frame has %d announcements or vetoes, limit is %d", count, protocol.MaxAnnouncements)
	}
	for _, announcement := range control.Announcements {
		if key.MustVeto(announcement) {
			r.sendMemberVeto(key, announcement)
			continue
		}
		// The node may not reach the peer that refutes it, and a witness cannot sign its veto.
		isOwnCluster := announcement.ClusterTag == protocol.GetTag(r.config.ClusterID)
		for _, peer := range r.peers {
			if !isOwnCluster || peer.index == int(announcement.Index) {
				forwarded := r.getControl(peer)
				forwarded.Announcements = append(forwarded.Announcements,
					protocol.KeyAnnouncement{Key: key.id, Announcement: announcement})
			}
		}
	}
	var errs []error
	for _, veto := range control.MemberVetoes {
		errs = append(errs, r.apply(key, safety.MemberVetoReceived{MemberVeto: veto}))
	}
	if control.HasNodeClone {
		r.mustApply(key, safety.NodeCloneReported{})
	}
	return errors.Join(errs...)
}

// handlePeerAnnouncements returns those that this replica refutes, and signs the vetoes of those that the peer does.
func (r *Replica) handlePeerAnnouncements(peer *peer, control *protocol.PeerControl) {
	for _, announced := range control.Announcements {
		if key := r.findKey(announced.Key); key != nil && !key.Stock && key.MustVeto(announced.Announcement) {
			reply := r.getControl(peer)
			reply.RefutedAnnouncements = append(reply.RefutedAnnouncements, announced)
		}
	}
	for _, refuted := range control.RefutedAnnouncements {
		if key := r.findKey(refuted.Key); key != nil && !key.Stock {
			r.sendMemberVeto(key, refuted.Announcement)
		}
	}
}

func (r *Replica) sendMemberVeto(key *keyState, announcement protocol.Announcement) {
	if key.signer == nil {
		return
	}
	veto := protocol.MemberVeto{Announcement: announcement, Signature: key.signer(announcement.SignBytes(key.Key))}
	for _, node := range key.nodes {
		if node.isNode {
			r.sendControl(node.connection, key.id, protocol.ReplicaControl{MemberVetoes: []protocol.MemberVeto{veto}})
		}
	}
}
