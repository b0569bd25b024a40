package recipe

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/parts"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
)

const (
	// A fetch starts after fetchDelay. Late batches postpone it, by their share of the block times maxLaneLag, to at most
	// maxFetchDelay after the last one. So a node whose lanes lag downloads nothing twice, and a lane that trickles
	// gains little time.
	fetchDelay    = 150 * time.Millisecond
	maxFetchDelay = 600 * time.Millisecond
	maxLaneLag    = 4 * time.Second
	// A node at either of these may still be receiving earlier batches, so it counts what is missing as late.
	saturatedLoad     = 0.95
	saturatedSlowdown = 2
	// It asks firstSourceCount peers, and all others if these lack a part after searchDelay, or still send after
	// slowFetchDelay.
	firstSourceCount = 3
	searchDelay      = 100 * time.Millisecond
	slowFetchDelay   = 500 * time.Millisecond
	// A request expires after a round trip and stallTimeout, unless a part of the block has arrived within stallTimeout.
	stallTimeout = 200 * time.Millisecond
	// After restartInterval without a part, every peer is asked again.
	restartInterval = 4 * time.Second
	maxQueueDelay   = 4 * time.Second
	fetchTick       = 50 * time.Millisecond
	// A peer's requests double in size while it answers within two round trips and promptAnswerMargin.
	minRequestSize     = 2
	firstRequestSize   = 8
	maxRequestSize     = 32
	promptAnswerMargin = 20 * time.Millisecond
	// maxRequestedParts bounds the parts of one block that are in flight, and maxCongestedParts while the downlink is
	// full. A link that overflows loses the signer's answers and the votes too.
	maxRequestedParts = 48
	maxCongestedParts = 8
	// A block and all lower ones together have sharedWindowCount such windows, and maxPeerRequests requests for parts
	// at one peer.
	sharedWindowCount = 3
	maxPeerRequests   = 2
)

type fetchStage uint8

const (
	stageWaiting fetchStage = iota
	stageFirstSources
	stageAllSources
)

// fetch is the search for a block's missing parts. A request subscribes to the peer's offers, so each part spreads as
// soon as a node has verified it.
type fetch struct {
	stage   fetchStage
	fetchAt time.Duration
	// receivedAt is the time of the last part, or of the start.
	receivedAt time.Duration
	// queueDelay is the least time by which an answer has exceeded its round trip, or zero before the first answer.
	// If all peers answer late, the queue is on this node's own link, and more requests would lengthen it.
	queueDelay time.Duration
	// firstSource has sent the proposal, and may be nil or disconnected.
	firstSource *mesh.Peer
	sources     []*source
	// manifestSource has sent a manifest that only the whole block can confirm, because the ID has a shard hash.
	manifestSource *peerState
}

// source is a peer that has been asked for a block.
type source struct {
	*peerState
	offered chain.Bitmap
	// isBusy is set from a request until its answer. Unless the request expires, no other peer is asked for its content.
	isBusy, owesManifest bool
	owedParts            chain.Bitmap
	requestedAt          time.Duration
	requestedCount       int
}

func (f *fetch) scheduleFetch(now, delay time.Duration) {
	f.stage, f.sources, f.fetchAt = stageWaiting, nil, now+delay
}

func (t *trackedBlock) postponeFetch(now time.Duration, lateBytes int) {
	if t.stage == stageWaiting && t.fetchAt > now {
		t.fetchAt = min(t.fetchAt+maxLaneLag*time.Duration(lateBytes)/time.Duration(len(t.buffer)), now+maxFetchDelay)
	}
}

func (f *fetch) findSource(peer *peerState) *source {
	for _, asked := range f.sources {
		if asked.peerState == peer {
			return asked
		}
	}
	return nil
}

func (t *trackedBlock) discardManifest() {
	t.manifest, t.verified, t.manifestSource = nil, nil, nil
}

func newManifestError(key blockKey) error {
	return fmt.Errorf("manifest does not match block %v of height %d", key.ID, key.Height)
}

// shouldDeferFetch reports whether the block's bytes are probably on their way: by catch-up, or in batches that queue
// at the downlink.
func (b *Blocks) shouldDeferFetch(block *trackedBlock) bool {
	now := b.mesh.Now()
	mayArrive := block.hasSegment(segmentRun) || !block.hasSegment(segmentOmitted)
	return b.IsBehind() && !block.isAwaited() || block.stage == stageWaiting && b.mesh.IsDownlinkFull() && mayArrive &&
		now < block.fetchAt+maxLaneLag && b.batches.hasBatchSince(now-maxFetchDelay)
}

func (b *Blocks) continueFetch(block *trackedBlock) {
	now := b.mesh.Now()
	if b.shouldDeferFetch(block) {
		b.advanceTimer.FireWithin(fetchTick)
		return
	}
	if block.stage == stageWaiting {
		if now < block.fetchAt {
			b.advanceTimer.FireWithin(block.fetchAt - now)
			return
		}
		block.stage, block.fetchAt, block.receivedAt = stageFirstSources, now, now
		b.loadTimer.FireWithin(0)
	}
	if now-block.receivedAt >= restartInterval+4*block.queueDelay {
		if block.manifestSource != nil && len(block.sources) > 0 {
			// The next manifest comes from a random peer, so that no near one can keep the true manifest out.
			next := block.sources[b.mesh.Random.IntN(len(block.sources))]
			block.firstSource, next.isSuspect = next.Peer, false
			block.discardManifest()
		}
		block.sources, block.receivedAt = nil, now
	}
	missing, requestedCount, isManifestRequested := block.listMissingParts(), 0, false
	unoffered, timeout := missing, stallTimeout+2*block.queueDelay
	for _, asked := range block.sources {
		if asked.isBusy && now > max(asked.requestedAt+asked.RoundTrip, block.receivedAt)+timeout {
			asked.isSuspect = asked.isSuspect || len(asked.owedParts) > 0
			asked.owedParts, asked.owesManifest, asked.requestSize = nil, false, minRequestSize
		}
		missing, requestedCount = missing.Without(asked.owedParts), requestedCount+asked.owedParts.Count()
		isManifestRequested = isManifestRequested || asked.owesManifest
		if !asked.isSuspect {
			unoffered = unoffered.Without(asked.offered)
		}
	}
	if now >= block.fetchAt+searchDelay && (block.manifest == nil || len(unoffered) > 0) ||
		block.hasSegment(segmentOmitted) && block.firstSource != nil || now >= block.fetchAt+slowFetchDelay {
		block.stage = stageAllSources
	}
	virtual.Charge(virtual.TableLookup, 10*len(block.sources))
	b.addSources(block, missing)
	if block.manifest != nil {
		b.requestParts(block, missing, unoffered, b.getPartWindow(block)-requestedCount)
	} else if !isManifestRequested {
		b.requestManifest(block, missing)
	}
	b.advanceTimer.FireWithin(max(fetchTick, (now-block.receivedAt)/4))
}

// listEarlierRequests returns the sources that owe parts of the needed blocks below height.
func (b *Blocks) listEarlierRequests(height int64) (owing []*source) {
	for _, block := range b.blocks {
		if block.Height < height && len(block.sources) > 0 && b.isNeeded(block) {
			for _, asked := range block.sources {
				if len(asked.owedParts) > 0 {
					owing = append(owing, asked)
				}
			}
		}
	}
	return owing
}

func (b *Blocks) getPartWindow(block *trackedBlock) int {
	window := maxRequestedParts
	if b.mesh.IsDownlinkFull() {
		window = maxCongestedParts
	}
	sharedWindow := sharedWindowCount * window
	for _, asked := range b.listEarlierRequests(block.Height) {
		sharedWindow -= asked.owedParts.Count()
	}
	return min(window, sharedWindow)
}

// addSources asks the proposal's sender first, and then the nearest peers. The first request also asks for data, which
// saves a round trip if the peer has it.
func (b *Blocks) addSources(block *trackedBlock, missing chain.Bitmap) {
	if block.stage == stageFirstSources && len(block.sources) >= firstSourceCount {
		return
	}
	peers := slices.DeleteFunc(slices.Clone(b.mesh.GetPeers()), func(peer *mesh.Peer) bool {
		return block.findSource(b.peers[peer.Index]) != nil || block.stage == stageFirstSources && !peer.IsUsable()
	})
	getDelay := func(peer *mesh.Peer) time.Duration {
		switch {
		case b.peers[peer.Index].isSuspect:
			return mesh.Never
		case peer == block.firstSource:
			return 0
		}
		return peer.RoundTrip
	}
	slices.SortStableFunc(peers, func(x, y *mesh.Peer) int { return cmp.Compare(getDelay(x), getDelay(y)) })
	for _, peer := range peers {
		if block.stage == stageFirstSources && len(block.sources) == firstSourceCount {
			return
		}
		added := &source{peerState: b.peers[peer.Index]}
		if block.sources = append(block.sources, added); len(block.sources) == 1 && block.manifest == nil {
			b.sendRequest(block, added, true, b.drawParts(missing, b.limitRequest(block, added, firstRequestSize)))
		} else {
			b.sendRequest(block, added, false, nil)
		}
	}
}

func (b *Blocks) sendRequest(block *trackedBlock, to *source, needsManifest bool, requested chain.Bitmap) {
	to.isBusy, to.owesManifest, to.owedParts = true, needsManifest, requested
	to.requestedAt, to.requestedCount = b.mesh.Now(), requested.Count()
	flag := byte(0)
	if needsManifest {
		flag = 1
	}
	b.sendMessage(to.Peer, kindRequest, block.blockKey, []byte{flag}, requested)
}

// listIdleSources returns those that offer a part, nearest first and suspect ones last.
func (f *fetch) listIdleSources() []*source {
	idle := slices.DeleteFunc(slices.Clone(f.sources), func(asked *source) bool {
		return asked.isBusy || len(asked.offered) == 0
	})
	getDelay := func(asked *source) time.Duration {
		if asked.isSuspect {
			return mesh.Never
		}
		return asked.RoundTrip
	}
	slices.SortStableFunc(idle, func(x, y *source) int { return cmp.Compare(getDelay(x), getDelay(y)) })
	return idle
}

func (b *Blocks) requestManifest(block *trackedBlock, missing chain.Bitmap) {
	if idle := block.listIdleSources(); len(idle) > 0 {
		count := b.limitRequest(block, idle[0], idle[0].requestSize)
		b.sendRequest(block, idle[0], true, b.drawParts(missing.Intersect(idle[0].offered), count))
	}
}

// requestParts asks a suspect peer only for the parts in unoffered, which no other peer offers.
func (b *Blocks) requestParts(block *trackedBlock, missing, unoffered chain.Bitmap, maxCount int) {
	for _, asked := range block.listIdleSources() {
		candidates := missing.Intersect(asked.offered)
		if asked.isSuspect {
			candidates = candidates.Intersect(unoffered)
		}
		if maxCount <= 0 || len(candidates) == 0 {
			continue
		}
		count := b.limitRequest(block, asked, min(asked.requestSize, maxCount))
		if selected := b.drawParts(candidates, count); len(selected) > 0 {
			b.sendRequest(block, asked, false, selected)
			missing, maxCount = missing.Without(selected), maxCount-selected.Count()
		}
	}
}

// limitRequest returns partCount, or zero if the peer is occupied with lower heights.
func (b *Blocks) limitRequest(block *trackedBlock, to *source, partCount int) int {
	isOtherPeer := func(asked *source) bool { return asked.peerState != to.peerState }
	if len(slices.DeleteFunc(b.listEarlierRequests(block.Height), isOtherPeer)) >= maxPeerRequests {
		return 0
	}
	return partCount
}

// drawParts returns up to count of candidates at random, so that the proposer's peers get different parts.
func (b *Blocks) drawParts(candidates chain.Bitmap, count int) (selected chain.Bitmap) {
	indexes := slices.Collect(candidates.All())
	for ; count > 0 && len(indexes) > 0; count-- {
		drawn := b.mesh.Random.IntN(len(indexes))
		selected.Set(indexes[drawn])
		indexes[drawn] = indexes[0]
		indexes = indexes[1:]
	}
	return selected
}

// findFetch returns nil unless peer has been asked for a block that is still incomplete.
func (b *Blocks) findFetch(peer *peerState, key blockKey) (*trackedBlock, *source) {
	if block := b.findBlock(key); block != nil {
		return block, block.findSource(peer)
	}
	return nil, nil
}

func (b *Blocks) handleOffer(from *peerState, key blockKey, isAnswer bool, offered chain.Bitmap) {
	block, asked := b.findFetch(from, key)
	if asked == nil {
		return
	}
	if isAnswer && asked.isBusy {
		delay := min(max(1, b.mesh.Now()-asked.requestedAt-asked.RoundTrip), maxQueueDelay)
		block.queueDelay = min(delay, cmp.Or(block.queueDelay, delay))
		switch {
		case len(asked.offered) > 0 && len(offered) == 0 && block.isAwaited():
			// The peer has dropped an old block, and offers it again once it has read it from its store.
			asked.isSuspect = true
		case len(asked.offered) > 0 && (asked.owesManifest || len(asked.owedParts) > 0):
			// The peer has not sent what it offered. It is not asked again before the next restart.
			asked.isSuspect, asked.owesManifest, asked.owedParts = true, false, nil
			b.advanceTimer.FireWithin(0)
			return
		case asked.requestedCount < asked.requestSize:
		case b.mesh.Now()-asked.requestedAt <= 2*asked.RoundTrip+promptAnswerMargin:
			asked.requestSize = min(2*asked.requestSize, maxRequestSize)
		default:
			asked.requestSize = max(asked.requestSize/2, minRequestSize)
		}
		asked.isBusy, asked.owesManifest, asked.owedParts = false, false, nil
	}
	if !asked.isBusy || len(asked.offered) > 0 {
		asked.offered = offered
	}
	b.advanceTimer.FireWithin(0)
}

func (b *Blocks) handleManifest(from *peerState, key blockKey, encoded []byte) error {
	block, asked := b.findFetch(from, key)
	if asked == nil || !asked.isBusy {
		return nil
	}
	if asked.owesManifest = false; block.manifest != nil {
		return nil
	}
	manifest, err := parts.DecodeManifest(encoded)
	switch {
	case err != nil:
		return err
	case !parts.HasManifest(key.ID):
		block.manifestSource = from
	case manifest.Hash() != key.ID.PartsHash:
		return newManifestError(key)
	}
	block.setManifest(manifest)
	b.recordProgress(block)
	b.advanceTimer.FireWithin(0)
	return nil
}

func (b *Blocks) handlePart(from *peerState, key blockKey, index int, part []byte) error {
	block, asked := b.findFetch(from, key)
	if asked == nil {
		return nil
	}
	asked.owedParts = removeIndex(asked.owedParts, index)
	switch {
	case block.manifest == nil || index >= len(block.hashes) || block.verified.Has(index):
	case block.addPart(index, part):
		block.receivedAt, from.isSuspect = b.mesh.Now(), false
		if block.isAwaited() {
			b.catchUpProgressAt = b.mesh.Now()
		}
		b.recordProgress(block)
		if block.isVerified() {
			b.advanceTimer.FireWithin(0)
		}
	case block.manifestSource == nil || block.manifestSource == from:
		return fmt.Errorf("part %d does not match the manifest of block %v of height %d", index, key.ID, key.Height)
	default: // One of the two peers lies. The restart tries another manifest.
		from.isSuspect = true
	}
	return nil
}
