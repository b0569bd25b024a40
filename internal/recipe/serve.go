package recipe

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/parts"
	"github.com/haltsafe/haltsafe/internal/mesh"
)

const (
	// Parts and manifests take at most servedUplinkShare of the uplink, and serveBurst of it at once.
	servedUplinkShare = 0.6
	serveBurst        = 20 * time.Millisecond
	// Of that, the blocks before the last one get what the node's load lacks to fullLoad, within these shares. Its votes
	// and lanes so keep the processor and the uplink, and a returning site spreads over many peers. The load omits the
	// kernel's work on packets, which is most of the cost on a small machine.
	fullLoad        = 0.85
	minCatchUpShare = 0.025
	maxCatchUpShare = 0.25
	// maxRequestCount bounds the blocks that one peer has requested.
	maxRequestCount = 16
	// offerInterval spaces the offers of an incomplete block to one peer.
	offerInterval = 30 * time.Millisecond
	// Blocks are read from the store one at a time, at most each minLoadInterval and at loadedBytesPerSecond.
	minLoadInterval      = 20 * time.Millisecond
	loadedBytesPerSecond = 16 << 20
	// maxServedLag bounds how far below the current height a block is loaded. Catch-up serves earlier ones
	// whole.
	maxServedLag = maxHintCount + 16
)

// server shares the uplink and the store among the peers in turn.
type server struct {
	serveTimer, offerTimer, loadTimer *mesh.Timer
	servableAt, loadableAt            time.Duration
	// catchUpServableAt is servableAt for the blocks before the last one.
	catchUpServableAt time.Duration
	// These are the turns, as indexes of Blocks.peers.
	servedIndex, loadedIndex int
	isLoading                bool
}

// request stays after its answer, as a subscription to offers.
type request struct {
	blockKey
	needsManifest, isAnswered, isSearchedInStore bool
	parts                                        chain.Bitmap
	// offeredCount is the number of parts in the last offer.
	offeredCount int
}

func (b *Blocks) handleRequest(from *peerState, key blockKey, needsManifest bool, requested chain.Bitmap) {
	added := &request{blockKey: key, needsManifest: needsManifest, parts: requested}
	from.requests = slices.DeleteFunc(from.requests, func(earlier *request) bool { return earlier.blockKey == key })
	from.requests = append(from.requests[max(0, len(from.requests)+1-maxRequestCount):], added)
	if block := b.findBlock(key); block != nil {
		block.servedUntil = b.mesh.Now() + servingPeriod
	}
	b.finishRequest(from, added)
	b.serveTimer.FireWithin(0)
	b.loadTimer.FireWithin(0)
}

// findServableBlock returns nil unless the block's manifest is confirmed.
func (b *Blocks) findServableBlock(key blockKey) *trackedBlock {
	if block := b.findBlock(key); block != nil && block.manifest != nil && block.manifestSource == nil {
		return block
	}
	return nil
}

// finishRequest answers pending, unless it asks for data that this node holds.
func (b *Blocks) finishRequest(peer *peerState, pending *request) {
	var held chain.Bitmap
	if block := b.findServableBlock(pending.blockKey); block != nil {
		held, pending.parts = block.verified, pending.parts.Intersect(block.verified)
		if pending.needsManifest || len(pending.parts) > 0 {
			return
		}
	}
	pending.isAnswered, pending.offeredCount = true, held.Count()
	b.sendMessage(peer.Peer, kindAnswer, pending.blockKey, held)
}

func (b *Blocks) getNextHeight() int64 { return max(b.height, b.appliedHeight+1) }

func (b *Blocks) isForCatchUp(pending *request) bool { return pending.Height < b.getNextHeight()-1 }

func (b *Blocks) serveRequests() {
	now := b.mesh.Now()
	b.servableAt, b.catchUpServableAt = max(b.servableAt, now-serveBurst), max(b.catchUpServableAt, now-serveBurst)
	for idleCount := 0; idleCount < len(b.peers); idleCount++ {
		if b.servableAt > now {
			b.mesh.HasUplinkDemand = true
			b.serveTimer.FireWithin(b.servableAt + serveBurst/2 - now)
			return
		}
		b.servedIndex = (b.servedIndex + 1) % len(b.peers)
		peer := b.peers[b.servedIndex]
		if peer == nil || !peer.HasWindow() {
			continue
		}
		if pending := b.selectRequest(peer); pending != nil {
			duration := float64(b.sendNextItem(peer, pending)) / b.mesh.Self.UplinkRate * float64(time.Second)
			b.servableAt += time.Duration(duration / servedUplinkShare)
			if b.isForCatchUp(pending) {
				share := min(max(fullLoad-b.mesh.Self.Load, minCatchUpShare), maxCatchUpShare)
				b.catchUpServableAt += time.Duration(duration / share)
			}
			b.finishRequest(peer, pending)
			idleCount = -1
		}
	}
}

// selectRequest returns the oldest request of peer that may be served now, or nil.
func (b *Blocks) selectRequest(peer *peerState) *request {
	for _, pending := range peer.requests {
		switch delay := b.catchUpServableAt - b.mesh.Now(); {
		case pending.isAnswered:
		case delay > 0 && b.isForCatchUp(pending):
			b.serveTimer.FireWithin(delay + serveBurst/2)
		default:
			return pending
		}
	}
	return nil
}

// sendNextItem sends the manifest or one part, and returns its size.
func (b *Blocks) sendNextItem(to *peerState, pending *request) int {
	block := b.findServableBlock(pending.blockKey)
	switch {
	case block == nil:
	case pending.needsManifest:
		pending.needsManifest = false
		b.sendMessage(to.Peer, kindManifest, pending.blockKey, block.manifest)
		return len(block.manifest)
	default:
		for index := range pending.parts.All() {
			if pending.parts = removeIndex(pending.parts, index); block.verified.Has(index) {
				part := applyHook(b.Hooks.EditPart, parts.GetPart(block.buffer, index))
				b.sendMessage(to.Peer, kindPart, pending.blockKey, binary.BigEndian.AppendUint16(nil, uint16(index)), part)
				return len(part)
			}
		}
	}
	return 0
}

func removeIndex(indexes chain.Bitmap, index int) chain.Bitmap {
	var removed chain.Bitmap
	removed.Set(index)
	return indexes.Without(removed)
}

func (b *Blocks) sendOffers() {
	for _, peer := range b.mesh.GetPeers() {
		for _, answered := range b.peers[peer.Index].requests {
			block := b.findServableBlock(answered.blockKey)
			if answered.isAnswered && block != nil && block.verified.Count() > answered.offeredCount {
				answered.offeredCount = block.verified.Count()
				b.sendMessage(peer, kindOffer, answered.blockKey, block.verified)
			}
		}
	}
}

// loadRequestedBlock searches the store for a block that this node fetches or a peer has requested. After a power loss
// everywhere, only the stores hold a locked block.
func (b *Blocks) loadRequestedBlock() {
	if b.isLoading || b.state == nil {
		return
	}
	if b.mesh.Now() < b.loadableAt {
		b.loadTimer.FireWithin(b.loadableAt - b.mesh.Now())
		return
	}
	key, found := b.selectBlockToLoad()
	if b.isLoading = found; !found {
		return
	}
	var encoded []byte
	var manifest parts.Manifest
	b.mesh.StartJob(func() {
		if encoded = b.node.LoadBlock(key.Height, key.ID); encoded != nil {
			manifest = parts.ComputeManifest(encoded)
		}
	}, func() {
		b.isLoading = false
		b.loadableAt = b.mesh.Now() + max(minLoadInterval, time.Duration(len(encoded))*time.Second/loadedBytesPerSecond)
		b.loadTimer.FireWithin(0)
		hasRoom := b.findBlock(key) != nil || !b.isFull() ||
			slices.ContainsFunc(b.blocks, func(block *trackedBlock) bool { return !b.isNeeded(block) })
		if encoded != nil && hasRoom {
			block := b.trackBlock(key)
			block.servedUntil = b.mesh.Now() + servingPeriod
			b.addLocalCopy(block, encoded, manifest)
			b.advanceBlock(block)
		}
	})
}

func (b *Blocks) selectBlockToLoad() (key blockKey, found bool) {
	for _, block := range b.blocks {
		if block.stage != stageWaiting && !block.isSearchedInStore {
			block.isSearchedInStore = true
			return block.blockKey, true
		}
	}
	for range b.peers {
		b.loadedIndex = (b.loadedIndex + 1) % len(b.peers)
		if b.peers[b.loadedIndex] == nil {
			continue
		}
		for _, pending := range b.peers[b.loadedIndex].requests {
			block := b.findBlock(pending.blockKey)
			// A block that this node needs is searched when its fetch starts.
			isPending := !pending.isSearchedInStore && (block == nil || block.complete == nil && !b.isNeeded(block))
			if isPending && pending.Height >= b.getNextHeight()-maxServedLag && pending.Height <= b.getNextHeight() {
				pending.isSearchedInStore = true
				return pending.blockKey, true
			}
		}
	}
	return blockKey{}, false
}
