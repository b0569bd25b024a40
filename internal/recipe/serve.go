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
	// offerInterval spaces the offers of an incomplete block to one peer.
	offerInterval = 30 * time.Millisecond
	// Blocks are read from the store one at a time, at most each minLoadInterval and at loadedBytesPerSecond.
	minLoadInterval      = 20 * time.Millisecond
	loadedBytesPerSecond = 8 << 20
	// maxServedLag bounds how far below the current height a block is loaded. Catch-up serves earlier ones
	// whole.
	maxServedLag = 20
)

// server shares the uplink and the store among the peers in turn.
type server struct {
	serveTimer, offerTimer, loadTimer *mesh.Timer
	servableAt, loadableAt            time.Duration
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
	from.requests = append(from.requests[max(0, len(from.requests)+1-maxBlockCount):], added)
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

func (b *Blocks) serveRequests() {
	now := b.mesh.Now()
	b.servableAt = max(b.servableAt, now-serveBurst)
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
		if index := slices.IndexFunc(peer.requests, func(pending *request) bool { return !pending.isAnswered }); index >= 0 {
			seconds := float64(b.sendNextItem(peer, peer.requests[index])) / (servedUplinkShare * b.mesh.Self.UplinkRate)
			b.servableAt += time.Duration(seconds * float64(time.Second))
			b.finishRequest(peer, peer.requests[index])
			idleCount = -1
		}
	}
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
		hasRoom := b.findBlock(key) != nil || len(b.blocks) < maxBlockCount ||
			slices.ContainsFunc(b.blocks, func(block *trackedBlock) bool { return !b.isNeeded(block) })
		if encoded != nil && hasRoom {
			block := b.trackBlock(key)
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
			if isPending && pending.Height >= b.height-maxServedLag && pending.Height <= b.height {
				pending.isSearchedInStore = true
				return pending.blockKey, true
			}
		}
	}
	return blockKey{}, false
}
