package tree

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/mesh"
)

// A status section is the sender's cost (a duration), and then for each lane: its alias (1 byte), hasSlot plus
// twice the remote lag (1 byte), the time since the tip arrived (a duration), the number of retained batches (2 bytes),
// the tip's hop count (1 byte) and the tip (a uvarint). The remote lag is the number of batches that are not known to
// be in another site, or unknownRemoteLag.
const (
	statusHeaderBytes = 2
	offerFixedBytes   = 7
	unknownRemoteLag  = 127
	// guardedStatusDelay is how soon a sentry tells the nodes behind it of a copy in another site.
	guardedStatusDelay = 50 * time.Millisecond
	// maxLead bounds the absolute value of a lead.
	maxLead = time.Second
)

// offer is what a peer's statuses have told of one lane.
type offer struct {
	// The peer retains the batches after expiredTip, up to tip.
	expiredTip, tip uint64
	hasSlot         bool
	hopCount        byte
	// advancedAt is the time of the announcement, or of the last status that raised tip.
	advancedAt time.Duration
	// awaitedTip is the first tip that the peer has reported and this node lacks, or zero. That report arrived at
	// awaitedSince, and said that the peer had held the batch for awaitedAge.
	awaitedTip               uint64
	awaitedSince, awaitedAge time.Duration
	// leads are the last two samples of how much earlier a batch would have arrived from the peer than it did. A status
	// and a batch take the same time over the link, so a sample needs neither a common clock nor the round trip.
	leads [2]time.Duration
	// isLate is set if the last status lacked a batch for longer than toleratedLag.
	isLate bool
}

// getLead returns the lower sample, since one retransmission above this node gives every peer a lead.
func (o *offer) getLead() time.Duration { return min(o.leads[0], o.leads[1]) }

func (o *offer) addLead(lead time.Duration) {
	o.leads = [2]time.Duration{min(maxLead, max(-maxLead, lead)), o.leads[0]}
}

// isAhead reports whether the peer claims to retain a batch after this node's tip.
func (e *edge) isAhead() bool { return e.tip > max(e.lane.getTip(), e.expiredTip) }

func (t *Trees) AppendStatus(buffer []byte, to *mesh.Peer) []byte {
	buffer = appendDuration(buffer, t.computeCost())
	for _, followed := range t.lanes {
		remoteLag := byte(min(followed.getTip()-followed.remoteTip, unknownRemoteLag))
		buffer = append(buffer, followed.alias, 2*remoteLag+encodeBool(to.HasReservedLanes || t.hasSlot(followed)))
		buffer = appendDuration(buffer, t.mesh.Now()-followed.advancedAt)
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(min(len(followed.records), math.MaxUint16)))
		buffer = binary.AppendUvarint(append(buffer, followed.path.hopCount), followed.getTip())
	}
	return buffer
}

func (t *Trees) HandleStatus(from *mesh.Peer, section []byte) error {
	if len(section) < statusHeaderBytes {
		return fmt.Errorf("tree status has %d bytes, expected at least %d", len(section), statusHeaderBytes)
	}
	sender := t.neighbors[from.Index]
	sender.cost = decodeDuration(section)
	if !sender.hasSentStatus {
		sender.hasSentStatus = true
		t.reportTimer.FireWithin(0)
	}
	// Only a node without a peer in another site, as behind its sentries, relies on what its peers know of one.
	isIndirect := !slices.ContainsFunc(t.mesh.GetPeers(), (*mesh.Peer).IsProvenRemote)
	for offers := section[statusHeaderBytes:]; len(offers) > 0; {
		tip, tipBytes := binary.Uvarint(offers[min(offerFixedBytes, len(offers)):])
		if tipBytes <= 0 {
			return fmt.Errorf("tree status of %d bytes has an invalid tip", len(section))
		}
		source, err := sender.getEdge(offers[0])
		if err != nil {
			return err
		}
		hasAdvanced := tip > source.tip
		if hasAdvanced {
			source.advancedAt = t.mesh.Now()
		}
		source.hasSlot, source.hopCount, source.tip = offers[1]%2 != 0, offers[6], tip
		source.expiredTip = tip - min(tip, uint64(binary.BigEndian.Uint16(offers[4:])))
		if source.lane != nil {
			t.compareTips(source, decodeDuration(offers[2:]), hasAdvanced)
			var remoteTip uint64
			if remoteLag := uint64(offers[1] / 2); isIndirect && remoteLag != unknownRemoteLag {
				remoteTip = tip - min(tip, remoteLag)
			}
			t.raiseReplicaTips(source.lane, sender, tip, remoteTip)
		}
		offers = offers[offerFixedBytes+tipBytes:]
	}
	return nil
}

func (t *Trees) compareTips(source *edge, tipAge time.Duration, hasAdvanced bool) {
	followed, now := source.lane, t.mesh.Now()
	source.isLate = source.measureMissingAge(now) > source.peer.RoundTrip+toleratedLag
	if source.isAhead() {
		if source.awaitedTip == 0 {
			source.awaitedTip, source.awaitedSince, source.awaitedAge = source.tip, now, tipAge
		}
		followed.repairTimer.FireWithin(t.computeRepairTime(source) - now)
	} else if held := followed.findRecord(source.tip); held != nil && hasAdvanced {
		source.addLead(held.storedAt - (now - tipAge))
	}
}

// raiseReplicaTips takes a tip that holder has, and one that it knows to be in another site.
func (t *Trees) raiseReplicaTips(followed *lane, holder *neighbor, tip, remoteTip uint64) {
	if holder.IsProvenRemote() {
		remoteTip = tip
	}
	tip, remoteTip = min(tip, followed.getTip()), min(remoteTip, followed.getTip())
	if remoteTip > followed.remoteTip {
		for _, peer := range t.mesh.GetPeers() {
			if peer.IsGuarded && !peer.IsInOtherSite() {
				t.mesh.SendStatus(peer, guardedStatusDelay)
			}
		}
	} else if tip <= followed.peerTip {
		return
	}
	followed.remoteTip, followed.peerTip = max(followed.remoteTip, remoteTip), max(followed.peerTip, tip)
	t.listener.HandleReplicaTips(followed.Lane)
}

func (t *Trees) GetReplicaTips(id batch.LaneID) (remoteTip, peerTip uint64) {
	if followed := t.lanesByID[id]; followed != nil {
		return followed.remoteTip, followed.peerTip
	}
	return 0, 0
}
