package gossip

import (
	"bytes"
	"math/bits"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/gossip/blockfetch"
)

const (
	// siblingTopic carries a node's ID and whether it is congested to the other nodes of its validator.
	siblingTopic Topic = 255
	// siblingReportDuration covers several heartbeats, each of which repeats the report.
	siblingReportDuration = 2500 * time.Millisecond
	// A node is congested when lateBlockCount of the last three blocks were late, until historyLength were not.
	lateBlockCount = 2
	historyLength  = 6
	// The downlink's rate is the highest over any rateWindow of a height. It is saturated if a block takes
	// saturatedIntervalPercent of the interval at that rate.
	rateWindow               = 100 * time.Millisecond
	saturatedIntervalPercent = 30
	minBacklogDuration       = time.Second
)

// congestionDetector finds that this node's link or processor makes it slower than the quorum. A network that is slow
// as a whole marks nobody, and neither does the failure of peers, so shedding work never spreads. It has no clock or
// lock.
type congestionDetector struct {
	// lateBlocks has a bit per block, the latest lowest.
	lateBlocks  uint8
	isCongested bool
	// These describe the chunks that have arrived during the current height.
	windowStart, lastChunkAt           time.Duration
	windowBytes, peakBytes, totalBytes int
	// busyBytes have arrived since busySince, without a pause of minFetchDelay.
	busySince time.Duration
	busyBytes int
}

func (d *congestionDetector) recordChunk(now time.Duration, byteCount int) {
	if now-d.windowStart >= rateWindow {
		d.windowStart = now
		d.windowBytes = 0
	}
	if now-d.lastChunkAt >= minFetchDelay {
		d.busySince, d.busyBytes = now, 0
	}
	d.busyBytes += byteCount
	d.lastChunkAt = now
	d.windowBytes += byteCount
	d.totalBytes += byteCount
	d.peakBytes = max(d.peakBytes, d.windowBytes)
}

// isSaturated requires half of the block to have arrived, since a link that gets little proves nothing.
func (d *congestionDetector) isSaturated(blockBytes int, interval time.Duration) bool {
	return 2*d.totalBytes >= blockBytes &&
		rateWindow*time.Duration(blockBytes)/time.Duration(max(1, d.peakBytes)) > interval*saturatedIntervalPercent/100
}

// hasBacklog reports whether chunks wait in the senders' queues, where the missing ones may be too.
func (d *congestionDetector) hasBacklog(now time.Duration) bool {
	return now-d.lastChunkAt < minFetchDelay && now-d.busySince >= minBacklogDuration && d.busyBytes >= congestedBlockBytes
}

func (d *congestionDetector) startHeight(now time.Duration) {
	if !d.hasLateBlock() { // The blocks of a fast chain follow each other without a pause.
		d.busySince, d.busyBytes = now, 0
	}
	d.peakBytes = 0
	d.totalBytes = 0
}

func (d *congestionDetector) recordBlock(isLate bool) {
	d.lateBlocks = d.lateBlocks << 1 & (1<<historyLength - 1)
	if isLate {
		d.lateBlocks |= 1
	}
	d.isCongested = bits.OnesCount8(d.lateBlocks&0b111) >= lateBlockCount || d.isCongested && d.lateBlocks != 0
}

func (d *congestionDetector) hasLateBlock() bool { return d.lateBlocks != 0 }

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
	firstChunkAt := g.previous.GetFirstChunkTime(block)
	if firstChunkAt == 0 {
		return len(block.Encoded)
	}
	completedAt := block.CompletedAt
	if completedAt == 0 { // Catch-up has overtaken the chunks.
		completedAt = g.now()
	}
	duration := completedAt - firstChunkAt
	isLate := completedAt > g.previous.decidedAt-duration/6 && duration > g.params.BlockInterval()*2/5
	isLate = isLate && g.congestion.isSaturated(len(block.Encoded), g.params.BlockInterval())
	// A node that got every chunk unasked, and is still a height behind, is short of CPU.
	isOvertaken := !g.previous.hasRequestedChunks &&
		g.current.IsDecided() && g.now()-firstChunkAt > 3*g.params.BlockInterval()/2
	g.recordBlockArrival(isLate || isOvertaken)
	if g.previous.IsDecided() {
		g.grid.judgeUpstreamRelays(g.now(), g.previous.GetCommit())
	}
	g.grid.adjustRedundancy(g.previous.hasRequestedChunks)
	chunkCount := blockfetch.Header{BlockBytes: len(block.Encoded)}.CountChunks()
	g.grid.judgeParents(g.now(), g.previous.Height, chunkCount)
	proposers := g.selectProposers(g.previous.Validators, g.previous.GetRound(), 1)
	proposers = append(proposers, g.selectProposers(g.current.Validators, 0, commitCollectorCount)...)
	g.grid.judgeRoots(g.previous.Height, chunkCount, proposers)
	g.Logger.Debug("block arrived", "height", g.previous.Height, "bytes", len(block.Encoded),
		"complete", completedAt-firstChunkAt, "decided", g.previous.decidedAt-firstChunkAt,
		"executed", g.now()-firstChunkAt, "uplink_rate", int(g.host.GetUplinkRate()), "children", len(g.grid.children))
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
		firstChunkAt := g.current.GetFirstChunkTime(block)
		return block.Encoded == nil && firstChunkAt != 0 && g.now()-firstChunkAt > g.params.BlockInterval()/2 &&
			g.current.HasQuorumFor(block.ID) && g.congestion.isSaturated(block.GetSize(), g.params.BlockInterval())
	})
}

// detectRelayCongestion does not wait for the late block, or for a second one. A relay gets and sends far more than
// the block, so by then it would be too far behind to recover.
func (g *Gossip) detectRelayCongestion() {
	// Chunks that have stopped coming point to failed roots.
	isReceiving := !g.current.hasRequestedChunks && g.now()-g.congestion.lastChunkAt < rateWindow/2
	if !g.congestion.isCongested && isReceiving && g.router.isRelay() && !g.router.hasFewPeers() && g.lacksPolkaBlock() {
		for range lateBlockCount {
			g.recordBlockArrival(true)
		}
		g.updateRoutes()
	}
}

// detectBacklog does not wait for two late blocks either. Until this node reports congestion, its peers queue
// transactions for its turns as a proposer, which delay its catch-up.
func (g *Gossip) detectBacklog() {
	if g.congestion.isCongested || !g.congestion.hasBacklog(g.now()) || g.findUpstreamAhead() == nil {
		return
	}
	if g.current.IsDecided() {
		if block := g.current.FindBlock(g.current.GetCommit().Block); block != nil && block.Encoded != nil {
			return // It is the execution that is slow.
		}
	}
	for range lateBlockCount {
		g.recordBlockArrival(true)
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

func (g *Gossip) isFarBehind() bool { return g.getUpstreamLead() > 2 || g.isLeftToCatchUp }

// isProvablyBehind reports whether peers with over a third of the power, and so an honest one, have left the next
// height. Catch-up then fetches the tracked heights without a grace period, and chunks of later ones are discarded.
func (g *Gossip) isProvablyBehind() bool {
	var ahead chain.Bitmap
	validators := g.current.Validators
	for _, peer := range g.peers {
		if index, isMember := validators.IndexOf(peer.Validator); isMember && peer.height > g.next.Height {
			ahead.Set(index)
		}
	}
	return validators.ExceedsOneThird(validators.SumPower(ahead))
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

func (g *Gossip) updateFaultyValidators() {
	state := g.current
	congested := g.grid.listFaultyValidators(state.Validators, func(peer *peerState) bool {
		return peer.received.isCongested && !peer.received.hasHealthySibling
	})
	withholders := g.grid.listFaultyValidators(state.Validators, func(peer *peerState) bool {
		return peer.withheldChunks >= maxWithheldChunks
	})
	isChanged := !bytes.Equal(congested, state.congested) || !bytes.Equal(withholders, state.withholders)
	if isChanged && g.OnCongestedValidators != nil {
		g.events.push(func() { g.OnCongestedValidators(state.Height, congested, withholders) })
	}
	state.congested = congested
	state.withholders = withholders
}

func (g *Gossip) isProposerSkipped(validator chain.Address) bool {
	index, isMember := g.current.Validators.IndexOf(validator)
	return isMember && (g.current.congested.Has(index) || g.current.withholders.Has(index))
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
