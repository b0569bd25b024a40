package gossip

import (
	"bytes"
	"math/bits"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/gossip/blockfetch"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

const (
	// siblingTopic carries a node's ID and whether it is congested to the other nodes of its validator.
	siblingTopic Topic = 255
	// siblingReportDuration covers several heartbeats, each of which repeats the report.
	siblingReportDuration = 2500 * time.Millisecond
	// A node is congested when lateBlockCount of the last three blocks were late, until historyLength were not.
	lateBlockCount = 2
	historyLength  = 6
)

// congestionDetector finds that this node is slower than the quorum, whatever the reason. A network that is slow as a
// whole marks nobody, so shedding work never spreads. It has no clock or lock.
type congestionDetector struct {
	// lateBlocks has a bit per block, the latest lowest.
	lateBlocks  uint8
	isCongested bool
}

func (d *congestionDetector) recordBlock(isLate bool) {
	d.lateBlocks = d.lateBlocks << 1 & (1<<historyLength - 1)
	if isLate {
		d.lateBlocks |= 1
	}
	d.isCongested = bits.OnesCount8(d.lateBlocks&0b111) >= lateBlockCount || d.isCongested && d.lateBlocks != 0
}

// siblings is what this node knows of the other nodes of its validator.
type siblings struct {
	congestedUntil, healthyUntil time.Duration
	preference                   Preference
}

// Preference says which node of a validator should propose.
type Preference uint8

// The configured roles apply unless exactly one of two nodes is congested.
const (
	PreferConfigured Preference = iota
	PreferThisNode
	PreferOtherNode
)

// judgeBlock draws conclusions from how the block of the finished height arrived. It returns the block's size, or zero.
func (g *Gossip) judgeBlock(id chain.BlockID) int {
	if g.previous == nil || g.previous.FindBlock(id) == nil {
		return 0
	}
	block := g.previous.FindBlock(id)
	if block.FirstChunkAt == 0 {
		return len(block.Encoded)
	}
	completedAt := block.CompletedAt
	if completedAt == 0 { // Catch-up has overtaken the chunks.
		completedAt = g.now()
	}
	duration := completedAt - block.FirstChunkAt
	isLate := completedAt > g.previous.decidedAt-duration/6 && duration > g.params.BlockInterval()*2/5
	g.recordBlockArrival(isLate)
	if assembly := block.GetServableAssembly(); assembly != nil {
		g.judgeParents(g.previous.Height, assembly.CountChunks())
	}
	g.Logger.Debug("block arrived", "height", g.previous.Height, "bytes", len(block.Encoded),
		"complete", completedAt-block.FirstChunkAt, "decided", g.previous.decidedAt-block.FirstChunkAt,
		"executed", g.now()-block.FirstChunkAt, "uplink_rate", int(g.host.GetUplinkRate()), "children", len(g.children))
	return len(block.Encoded)
}

func (g *Gossip) recordBlockArrival(isLate bool) {
	g.congestion.recordBlock(isLate)
	if g.isCongested.Load() != g.congestion.isCongested {
		g.isCongested.Store(g.congestion.isCongested)
		g.Logger.Info("congestion has changed", "is_congested", g.congestion.isCongested, "height", g.current.Height)
	}
}

// lacksPolkaBlock reports whether a quorum holds a block that has been arriving here for over half a block interval.
func (g *Gossip) lacksPolkaBlock() bool {
	return slices.ContainsFunc(g.current.ListBlocks(), func(block *blockfetch.Block) bool {
		return block.Encoded == nil && block.FirstChunkAt != 0 && g.now()-block.FirstChunkAt > g.params.BlockInterval()/2 &&
			g.current.HasQuorumFor(block.ID)
	})
}

// detectRelayCongestion does not wait for the late block, or for a second one. A relay gets and sends far more than
// the block, so by then it would be too far behind to recover.
func (g *Gossip) detectRelayCongestion() {
	if !g.congestion.isCongested && g.router.isRelay() && !g.router.hasFewPeers() && g.lacksPolkaBlock() {
		for range lateBlockCount {
			g.recordBlockArrival(true)
		}
		g.updateRoutes()
	}
}

// getUpstreamLead returns the number of heights by which all upstream relays are ahead of this node.
func (g *Gossip) getUpstreamLead() (lead int64) {
	for index, relay := range g.router.listUpstreamRelays() {
		var height int64
		if peer := g.peers[relay]; peer != nil {
			height = peer.height
		}
		if index == 0 || height-g.current.Height < lead {
			lead = height - g.current.Height
		}
	}
	return lead
}

// IsCongested reports whether blocks reach this node later than their commits. It takes no lock.
func (g *Gossip) IsCongested() bool { return g.isCongested.Load() }

func (g *Gossip) sendSiblingReport(isCongested bool) {
	id := g.host.ID()
	report := append(id[:], 0)
	if isCongested {
		report[len(id)] = 1
	}
	g.events.pushOptional(0, func() { g.messenger.sendPayload(siblingTopic, g.host.GetValidator(), report) })
}

func (g *Gossip) receiveSiblingReport(origin chain.Address, report []byte) error {
	id := g.host.ID()
	if origin != g.host.GetValidator() || len(report) != len(id)+1 || bytes.HasPrefix(report, id[:]) {
		return nil
	}
	g.runLocked(func() {
		if report[len(id)] == 0 {
			g.siblings.healthyUntil = g.now() + siblingReportDuration
		} else {
			g.siblings.congestedUntil = g.now() + siblingReportDuration
			if !g.congestion.isCongested {
				g.sendSiblingReport(false)
			}
		}
		g.updatePreference()
	})
	return nil
}

// reportCongestion runs at each heartbeat.
func (g *Gossip) reportCongestion() {
	if g.sizeWindow.isHeightSlow(g.now(), g.params.BlockInterval()) && g.getUpstreamLead() <= 0 && !g.lacksPolkaBlock() {
		g.recordBlockArrival(false) // Nobody is slower than a halted chain.
	}
	if g.congestion.isCongested && g.host.GetValidator() != (chain.Address{}) {
		g.sendSiblingReport(true)
	}
	g.updatePreference()
}

// updateCongestedValidators lists the validators whose nodes are all congested. A node that is no relay knows all
// nodes only of the relays' validators. If the chain needs any of them, it lists none.
func (g *Gossip) updateCongestedValidators() {
	var congested chain.Bitmap
	validators := g.current.Validators
	isHealthy := func(id p2p.ID) bool { return g.peers[id] == nil || !g.peers[id].received.isCongested }
	for id, peer := range g.peers {
		if !peer.received.isCongested || !g.router.isRelay() && !g.host.IsRelay(id) ||
			peer.Validator == g.host.GetValidator() || slices.ContainsFunc(g.host.GetValidatorPeers(peer.Validator), isHealthy) {
			continue
		}
		if index, isMember := validators.IndexOf(peer.Validator); isMember && !peer.received.hasHealthySibling {
			congested.Set(index)
		}
	}
	if !validators.HasQuorum(validators.TotalPower() - validators.SumPower(congested)) {
		congested = nil
	}
	if height := g.current.Height; !bytes.Equal(congested, g.current.congested) && g.OnCongestedValidators != nil {
		g.events.push(func() { g.OnCongestedValidators(height, congested) })
	}
	g.current.congested = congested
}

func (g *Gossip) isValidatorCongested(validator chain.Address) bool {
	index, isMember := g.current.Validators.IndexOf(validator)
	return isMember && g.current.congested.Has(index)
}

func (g *Gossip) updatePreference() {
	preference := PreferConfigured
	switch now := g.now(); {
	case g.congestion.isCongested && now < g.siblings.healthyUntil:
		preference = PreferOtherNode
	case !g.congestion.isCongested && now < g.siblings.congestedUntil:
		preference = PreferThisNode
	}
	if preference != g.siblings.preference && g.OnPreference != nil {
		g.events.push(func() { g.OnPreference(preference) })
	}
	g.siblings.preference = preference
}
