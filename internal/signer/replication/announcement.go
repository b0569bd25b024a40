package replication

import (
	"errors"
	"fmt"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

// processVetoInterval separates the answers to a node's keys, which all announce a process at once.
const processVetoInterval = 200 * time.Millisecond

// sentProcessVetoes has the vetoes for all keys that were sent in the interval before expiry.
type sentProcessVetoes struct {
	isSent map[processVetoID]bool
	expiry time.Duration
}

type processVetoID struct {
	connection ConnectionID
	process    uint64
}

// handleCloneControl answers the announcements that a node has seen, and applies the vetoes of this replica's own.
func (r *Replica) handleCloneControl(node *subscription, control *protocol.NodeControl) error {
	key := node.key
	if count := max(len(control.Announcements), len(control.MemberVetoes)); count > protocol.MaxAnnouncements {
		return fmt.Errorf("frame has %d announcements or vetoes, limit is %d", count, protocol.MaxAnnouncements)
	}
	for _, announcement := range control.Announcements {
		switch isOwnCluster := announcement.ClusterTag == protocol.GetTag(r.config.ClusterID); {
		case !key.MustVeto(announcement):
			r.forwardAnnouncement(key, announcement, isOwnCluster)
		case isOwnCluster && announcement.ReplicaKeyTag == protocol.GetKeyTag(r.config.ReplicaKey):
			r.sendProcessVeto(node, announcement.GetProcess())
		default:
			r.sendMemberVeto(key, announcement)
		}
	}
	var errs []error
	for _, veto := range control.MemberVetoes {
		errs = append(errs, r.applyMemberVeto(key, veto))
	}
	if control.HasNodeClone {
		r.mustApply(key, safety.NodeCloneReported{})
	}
	return errors.Join(errs...)
}

// forwardAnnouncement asks the peers that could refute it. The node may not reach them, and a witness cannot sign.
func (r *Replica) forwardAnnouncement(key *keyState, announcement protocol.Announcement, isOwnCluster bool) {
	for _, peer := range r.peers {
		if !isOwnCluster || peer.index == int(announcement.Index) {
			control := r.getControl(peer)
			control.Announcements = append(control.Announcements,
				protocol.KeyAnnouncement{Key: key.id, Announcement: announcement})
		}
	}
}

// sendProcessVeto answers with one small message, where a veto for each of 1,000 keys would take 120 KiB.
func (r *Replica) sendProcessVeto(node *subscription, process protocol.Announcement) {
	sent, id := &r.processVetoes, processVetoID{node.connection, process.Process}
	if r.now >= sent.expiry {
		*sent = sentProcessVetoes{map[processVetoID]bool{}, r.now + processVetoInterval}
	}
	if sent.isSent[id] {
		return
	}
	sent.isSent[id] = true
	r.sendControl(node.connection, node.key.id, protocol.ReplicaControl{MemberVetoes: []protocol.MemberVeto{{
		Announcement: process, CoversAllKeys: true, Signature: r.config.SignAsReplica(process.SignBytes(protocol.Key{})),
	}}})
}

func (r *Replica) applyMemberVeto(key *keyState, veto protocol.MemberVeto) error {
	if !veto.CoversAllKeys {
		return r.apply(key, safety.MemberVetoReceived{MemberVeto: veto})
	}
	event, err := key.VerifyProcessVeto(veto)
	if err != nil {
		return err
	}
	for _, other := range r.activeKeys {
		r.mustApply(other, event)
	}
	return nil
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
