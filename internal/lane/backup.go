package lane

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/stream"
)

const (
	// A holder that has failed is the last choice for holderPenalty.
	holderPenalty = 30 * time.Second
	// A holder is drawn among the peers within twice the shortest round trip, plus roundTripMargin.
	roundTripMargin = 5 * time.Millisecond
	// A peer gets no request while it has not acknowledged maxPeerQueueBytes.
	maxPeerQueueBytes = 2 << 20
	// A node relays maxUnstakedRelayRate requests a second for all peers without power, into half of that queue.
	maxUnstakedRelayRate = mesh.MaxFramesPerSecond / 2
)

// BackupRequest asks a node to keep another's pending transactions on its disk.
type BackupRequest struct {
	// Sender is the peer, which may be a relay. Only it vouches for Origin.
	Sender, Origin mesh.NodeID
	IsStaked       bool
	// Each Stripe is a separate list of records.
	Stripe byte
	// Keys are comparable only within one Incarnation. No record below FirstKey is pending.
	Incarnation uint64
	FirstKey    stream.Key
	// Records follow PreviousKey, which is zero if no earlier record is pending. They must not be modified.
	PreviousKey stream.Key
	Records     []stream.Record
}

// BackupPool is what Backups need from the rest of the node. As with Pool, no method may block or call back.
type BackupPool interface {
	// StoreBackup calls finish in a later event. Unless it refuses, the disk then holds every pending record of the
	// origin up to lastKey.
	StoreBackup(request BackupRequest, finish func(lastKey stream.Key, isRefused bool))
	// ConfirmBackups reports that another node's disk holds every pending record of this node up to lastKey.
	ConfirmBackups(lastKey stream.Key)
	// SaveOtherSite reports a change of whether the node knows another site. WasOtherSiteSaved returns the last one
	// before the start.
	SaveOtherSite(isKnown bool)
	WasOtherSiteSaved() bool
	// IsOrdered reports whether a holder must have the predecessors of each record.
	IsOrdered() bool
}

// BackupService mirrors the node's log of pending transactions. The node calls it within the event loop.
type BackupService interface {
	// AddRecord takes records in the order of their keys.
	AddRecord(record stream.Record)
	RemoveRecord(key stream.Key)
}

// backupPeer is the state for one peer.
type backupPeer struct {
	avoidedUntil time.Duration
	stripes      [maxStripeCount]peerStripe
}

type peerStripe struct {
	// sentKey bounds what the peer can confirm of this node's stripe.
	sentKey stream.Key
	// relayTarget gets the requests with relayAttempt of the peer's stripe.
	relayTarget  *mesh.Peer
	relayAttempt uint64
}

// Backups keeps the node's pending transactions on the disk of a peer, their holder, and serves as the holder or the
// relay of other nodes. A holder is in another site, where there is one. It implements BackupService and mesh.Protocol.
type Backups struct {
	*laneTable
	pool BackupPool
	// peers is indexed by mesh.Peer.Index.
	peers        []backupPeer
	relayLimiter *rate.Limiter
	origin       *origin
	backupStripes
}

// NewBackups registers mesh.ProtocolPool. It precedes the first HandleCommit.
func (l *Lanes) NewBackups(pool BackupPool) *Backups {
	node := l.table.mesh
	b := &Backups{
		laneTable: l.table, pool: pool, origin: l.origin,
		backupStripes: backupStripes{incarnation: node.Random.Uint64(), isOrdered: pool.IsOrdered()},
		relayLimiter:  rate.NewLimiter(maxUnstakedRelayRate, maxUnstakedRelayRate),
	}
	b.senders = []*backupSender{{Backups: b}}
	if pool.WasOtherSiteSaved() {
		b.sites.missingCommitCount = forgetCommitCount
	}
	b.timer, l.origin.onFlush, b.sites.saveOtherSite = node.NewTimer(b.flushRecords), b.flushRecords, pool.SaveOtherSite
	node.Register(mesh.ProtocolPool, b)
	return b
}

// selectHolder returns current unless a peer has a better rank, and nil if none is eligible. The peers that have lately
// failed, or for which isAvoided is true, come after all others. current may be nil.
func (b *Backups) selectHolder(current *mesh.Peer, isAvoided func(*mesh.Peer) bool, worstRank replicaRank) *mesh.Peer {
	var best []*mesh.Peer
	bestRank, shortestRoundTrip := 2*rankNone, mesh.Never
	for _, peer := range b.mesh.GetPeers() {
		rank := b.sites.rankReplica(peer, worstRank)
		if rank == rankNone {
			continue
		}
		if isAvoided(peer) || b.mesh.Now() < b.peers[peer.Index].avoidedUntil {
			rank += rankNone
		}
		if rank < bestRank {
			best, bestRank, shortestRoundTrip = append(best[:0], peer), rank, peer.RoundTrip
		} else if rank == bestRank {
			best, shortestRoundTrip = append(best, peer), min(shortestRoundTrip, peer.RoundTrip)
		}
	}
	if len(best) == 0 {
		return nil
	}
	if slices.Contains(best, current) {
		return current
	}
	best = slices.DeleteFunc(best, func(peer *mesh.Peer) bool {
		return peer.RoundTrip > 2*shortestRoundTrip+roundTripMargin
	})
	return best[b.mesh.Random.IntN(len(best))]
}

// HandleMessage implements mesh.Protocol.
func (b *Backups) HandleMessage(from *mesh.Peer, message []byte) error {
	var header backupHeader
	headerBytes, err := binary.Decode(message, binary.BigEndian, &header)
	if err != nil {
		return fmt.Errorf("decode backup message of %d bytes: %w", len(message), err)
	}
	records, err := decodeBackupRecords(message[headerBytes:])
	if err != nil {
		return err
	}
	switch {
	case header.Stripe >= maxStripeCount || header.Kind > kindRelayedReply:
		return fmt.Errorf("backup message has stripe %d and kind %d, expected at most %d and %d", header.Stripe, header.Kind,
			maxStripeCount-1, kindRelayedReply)
	case header.Kind == kindStore:
		if header.Origin != b.mesh.Self.ID {
			b.storeRecords(from, header, records)
		}
	case header.Kind == kindRelay:
		b.relayRequest(from, header, message[headerBytes:])
	case header.Origin == b.mesh.Self.ID:
		if header.Incarnation == b.incarnation && int(header.Stripe) < len(b.senders) {
			b.senders[header.Stripe].applyReply(from, header)
			b.confirmRecords()
		}
	case header.Kind == kindReply:
		origin := b.mesh.FindPeer(header.Origin)
		if origin != nil && b.peers[origin.Index].stripes[header.Stripe].relayTarget == from {
			header.Kind = kindRelayedReply
			b.sendMessage(origin, header, nil)
		}
	}
	return nil
}

// sendMessage drops the message if the peer is slow to read. A timeout or a refusal then follows at the origin.
func (b *Backups) sendMessage(to *mesh.Peer, header backupHeader, encodedRecords []byte) {
	if to.GetUnacknowledgedBytes() < maxPeerQueueBytes {
		b.mesh.Send(to, mesh.ProtocolPool, 0, encodeMessage(header, nil), encodedRecords)
	}
}

func (b *Backups) storeRecords(from *mesh.Peer, header backupHeader, records []stream.Record) {
	b.pool.StoreBackup(BackupRequest{
		Sender: from.ID, Origin: header.Origin, IsStaked: from.Power > 0 && !header.IsUnstaked, Stripe: header.Stripe,
		Incarnation: header.Incarnation, FirstKey: header.FirstKey, PreviousKey: header.LastKey, Records: records,
	}, func(lastKey stream.Key, isRefused bool) {
		if b.mesh.FindPeer(from.ID) == from {
			header.Kind, header.LastKey, header.IsRefused = kindReply, lastKey, isRefused
			b.sendMessage(from, header, nil)
		}
	})
}

// relayRequest draws a target for each attempt, since the last one may have failed. It refuses a peer in another site,
// since the target could be in that one.
func (b *Backups) relayRequest(from *mesh.Peer, header backupHeader, encodedRecords []byte) {
	source := &b.peers[from.Index].stripes[header.Stripe]
	if source.relayTarget == nil || source.relayAttempt != header.Attempt ||
		b.sites.rankReplica(source.relayTarget, rankRemote) == rankNone {
		source.relayTarget = b.selectHolder(nil, func(peer *mesh.Peer) bool { return peer == source.relayTarget }, rankRemote)
	}
	header.Origin, header.IsUnstaked, source.relayAttempt = from.ID, from.Power == 0, header.Attempt
	if source.relayTarget == nil || source.relayTarget == from || from.IsProvenRemote() || header.IsUnstaked &&
		(source.relayTarget.GetUnacknowledgedBytes() > maxPeerQueueBytes/2 || !b.relayLimiter.AllowN(b.mesh.GetClock(), 1)) {
		header.Kind, header.IsRefused = kindRelayedReply, true
		b.sendMessage(from, header, nil)
		return
	}
	header.Kind = kindStore
	b.sendMessage(source.relayTarget, header, encodedRecords)
}

// AddPeer implements mesh.Protocol.
func (b *Backups) AddPeer(peer *mesh.Peer) {
	b.peers = append(b.peers, make([]backupPeer, max(peer.Index+1-len(b.peers), 0))...)
	b.peers[peer.Index] = backupPeer{}
}

// RemovePeer implements mesh.Protocol.
func (b *Backups) RemovePeer(peer *mesh.Peer) {
	for index := range b.peers {
		for stripe := range b.peers[index].stripes {
			if source := &b.peers[index].stripes[stripe]; source.relayTarget == peer {
				source.relayTarget = nil
			}
		}
	}
	for _, sender := range b.senders {
		if sender.holder == peer {
			sender.holder = nil
			b.timer.Reset(0)
		}
	}
}

// AppendStatus implements mesh.Protocol.
func (*Backups) AppendStatus(buffer []byte, _ *mesh.Peer) []byte { return buffer }

// HandleStatus implements mesh.Protocol.
func (*Backups) HandleStatus(*mesh.Peer, []byte) error { return nil }

// ResumeSending implements mesh.Protocol.
func (*Backups) ResumeSending(*mesh.Peer) {}
