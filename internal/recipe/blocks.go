package recipe

import (
	"cmp"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/parts"
	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/feed"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
)

const (
	// A node holds maxBlockCount blocks in memory, and up to maxSmallBlockCount while they take under maxHeldBytes. The
	// store keeps those that a lock refers to.
	maxBlockCount      = 8
	maxSmallBlockCount = 32
	maxHeldBytes       = 48 << 20
	// A block of an earlier height stays for servingPeriod after a peer's last request. That peer may fetch lower
	// blocks first.
	servingPeriod = 10 * time.Second
	// progressInterval spaces the calls of HandleProgress.
	progressInterval = 100 * time.Millisecond
	// commitPollInterval spaces the searches for missing precommits.
	commitPollInterval = 10 * time.Millisecond
)

// Blocks is one node's state.
type Blocks struct {
	Hooks Hooks
	// IsBehind reports whether catch-up supplies the next blocks.
	IsBehind func() bool

	mesh  *mesh.Mesh
	feeds *feed.Feeds
	node  Node
	// peers is indexed by mesh.Peer.Index.
	peers   []*peerState
	batches batchStore

	// state precedes height, and is nil before the first SetState.
	state                 *chain.State
	height, appliedHeight int64
	round                 int32
	proposals             []*storedProposal
	// blocks is in order of arrival.
	blocks []*trackedBlock
	hints  []storedHint
	// catchUpProgressAt is the arrival of the last part of a block that catch-up awaits.
	catchUpProgressAt time.Duration

	startTimer, advanceTimer *mesh.Timer
	server
}

type peerState struct {
	*mesh.Peer
	// requests are those of the peer, oldest first.
	requests []*request
	// requestSize is the number of parts in the next request to the peer.
	requestSize int
	// isSuspect is set from an expired or fruitless request until the peer's next part.
	isSuspect bool
}

// trackedBlock is one that a proposal, consensus or a peer has named.
type trackedBlock struct {
	blockKey
	assembly
	fetch
	// complete is nil until the block matches its ID.
	complete *Block
	// isRequired is set if consensus needs the block, whatever the round.
	isRequired, isDelivered, isSearchedInStore bool
	// hasMalformedRecipe is set until the Node knows of it.
	hasMalformedRecipe bool
	// hasNewRecipe is set until the first attempt to resolve it.
	hasNewRecipe bool
	reportableAt time.Duration
	// recipe is the last one that was decoded, or empty.
	recipe []byte
	// finish is nil, or that of the AssembleBlock of awaitedAt.
	finish    func(encoded []byte)
	awaitedAt time.Duration
	// servedUntil is servingPeriod after a peer's last request.
	servedUntil time.Duration
}

// New registers the protocol with feeds.
func New(m *mesh.Mesh, feeds *feed.Feeds, node Node) *Blocks {
	b := &Blocks{mesh: m, feeds: feeds, node: node, batches: batchStore{batchesByTag: map[batchTag]*retainedBatch{}}}
	b.IsBehind = func() bool { return false }
	b.startTimer, b.advanceTimer = m.NewTimer(b.startProposals), m.NewTimer(b.advanceBlocks)
	b.serveTimer, b.offerTimer = m.NewTimer(b.serveRequests), m.NewTimer(b.sendOffers)
	b.loadTimer = m.NewTimer(b.loadRequestedBlock)
	feeds.Register(mesh.ProtocolRecipes, b)
	return b
}

// SetState moves to the height after state.
func (b *Blocks) SetState(state *chain.State) {
	if last := b.findBlock(blockKey{state.Height, state.LastBlockID}); last != nil && state.Height >= b.height {
		b.batches.recordCommit(last.recipe)
	}
	b.state, b.height = state, state.Height+1
	b.blocks = slices.DeleteFunc(b.blocks, func(block *trackedBlock) bool {
		return block.Height < state.Height && (block.complete == nil || b.mesh.Now() >= block.servedUntil) ||
			block.Height == state.Height && block.ID != state.LastBlockID
	})
	b.batches.expireBatches(b.height, b.mesh.Now())
	b.SetRound(0)
}

// SetRound records that consensus has entered round at the current height.
func (b *Blocks) SetRound(round int32) {
	b.round = round
	b.proposals = slices.DeleteFunc(b.proposals, func(stored *storedProposal) bool {
		return b.getValidators(stored.Position) == nil
	})
	b.startProposals()
}

// SetAppliedHeight ends the fetches up to height. Catch-up passes heights without a SetState.
func (b *Blocks) SetAppliedHeight(height int64) {
	b.appliedHeight = height
	for _, block := range b.blocks {
		if block.Height <= height {
			block.endAssembly(nil)
		}
	}
}

// AddBatch takes all transactions of a batch, in order, and the hash of each. Neither may be modified afterwards.
func (b *Blocks) AddBatch(source batch.Reference, transactions [][]byte, hashes []chain.Hash) {
	b.batches.addBatch(&retainedBatch{
		tag: getBatchTag(source.Hash[:]), transactions: transactions, hashes: hashes, height: b.height, addedAt: b.mesh.Now(),
	})
	if slices.ContainsFunc(b.blocks, b.isNeeded) {
		b.advanceTimer.FireWithin(1) // The batch is forwarded first.
	}
}

// FetchBlock requests a block of the current height until Node.HandleBlock gets it, even if it did before.
func (b *Blocks) FetchBlock(height int64, id chain.BlockID) {
	if height != b.height {
		return
	}
	block := b.trackBlock(blockKey{height, id})
	if !b.isNeeded(block) { // Votes can overtake the proposal.
		block.scheduleFetch(b.mesh.Now(), b.mesh.Self.ScaleDuration(fetchDelay))
	}
	block.isRequired, block.isDelivered = true, false
	b.advanceBlock(block)
}

func (b *Blocks) findBlock(key blockKey) *trackedBlock {
	for _, block := range b.blocks {
		if block.blockKey == key {
			return block
		}
	}
	return nil
}

func (b *Blocks) isFull() bool {
	byteCount := 0
	for _, block := range b.blocks {
		byteCount += len(block.buffer)
	}
	return len(b.blocks) >= maxSmallBlockCount || len(b.blocks) >= maxBlockCount && byteCount >= maxHeldBytes
}

// selectEvictedIndex returns that of the block of an earlier height that no peer has requested for longest, or else of
// the oldest that is not needed, or else of the oldest that is only proposed, or else of the oldest.
func (b *Blocks) selectEvictedIndex() int {
	index := -1
	for candidate, block := range b.blocks {
		if block.Height < b.getNextHeight()-1 && (index < 0 || block.servedUntil < b.blocks[index].servedUntil) {
			index = candidate
		}
	}
	if index < 0 {
		index = slices.IndexFunc(b.blocks, func(block *trackedBlock) bool { return !b.isNeeded(block) })
	}
	if index < 0 {
		index = max(0, slices.IndexFunc(b.blocks, func(block *trackedBlock) bool { return !block.isRequired }))
	}
	return index
}

func (b *Blocks) trackBlock(key blockKey) *trackedBlock {
	if block := b.findBlock(key); block != nil {
		return block
	}
	for b.isFull() {
		index := b.selectEvictedIndex()
		b.blocks[index].endAssembly(nil)
		b.blocks = slices.Delete(b.blocks, index, index+1)
	}
	b.blocks = append(b.blocks, &trackedBlock{blockKey: key})
	return b.blocks[len(b.blocks)-1]
}

// isNeeded reports whether catch-up or consensus may yet need block from this protocol.
func (b *Blocks) isNeeded(block *trackedBlock) bool {
	return block.isAwaited() || b.isNeededByConsensus(block)
}

func (b *Blocks) isNeededByConsensus(block *trackedBlock) bool {
	isProposed := func(stored *storedProposal) bool {
		return stored.isStarted && stored.getKey() == block.blockKey && b.isImminent(stored.Position)
	}
	return !block.isDelivered && block.Height >= b.height && block.Height > b.appliedHeight &&
		(block.isRequired || slices.ContainsFunc(b.proposals, isProposed))
}

func (b *Blocks) startAssembly(stored *storedProposal) {
	block := b.trackBlock(stored.getKey())
	if block.complete != nil {
		return
	}
	block.firstSource = stored.sender
	block.scheduleFetch(b.mesh.Now(), 0)
	if len(stored.recipe) == 0 {
		return
	}
	segments, blockBytes, err := decodeRecipe(stored.recipe)
	if block.hasMalformedRecipe = err != nil; err == nil {
		b.batches.omitLostRuns(segments, 0, b.mesh.Now())
		block.setRecipe(segments, blockBytes)
		block.recipe, block.hasNewRecipe = stored.recipe, true
		if !block.hasSegment(segmentOmitted) {
			block.scheduleFetch(b.mesh.Now(), b.mesh.Self.ScaleDuration(fetchDelay))
		}
	}
}

// advanceBlocks gives the lowest height the first choice of peers.
func (b *Blocks) advanceBlocks() {
	compareHeight := func(x, y *trackedBlock) int { return cmp.Compare(x.Height, y.Height) }
	for _, block := range slices.SortedStableFunc(slices.Values(b.blocks), compareHeight) {
		b.advanceBlock(block)
	}
}

// advanceBlock takes every step that is due for block.
func (b *Blocks) advanceBlock(block *trackedBlock) {
	if !b.isNeeded(block) {
		return
	}
	if block.hasMalformedRecipe && block.Height == b.height {
		block.hasMalformedRecipe = false
		b.node.HandleMalformedRecipe(block.Height, block.ID)
	}
	if block.complete == nil {
		b.assembleBlock(block)
	}
	if block.complete != nil {
		block.endAssembly(block.complete.Encoded)
	} else if b.mesh.Now() >= max(block.awaitedAt, b.catchUpProgressAt)+assemblyTimeout {
		block.endAssembly(nil)
	}
	switch {
	case block.complete == nil:
		b.continueFetch(block)
	case block.Height == b.height && b.isNeededByConsensus(block):
		block.isDelivered = true
		b.node.HandleBlock(block.complete)
	}
}

func (b *Blocks) assembleBlock(block *trackedBlock) {
	getCommit := func() *chain.VoteGroup { return b.node.GetCommit(block.Height - 1) }
	if writtenBytes := block.resolveSegments(&b.batches, getCommit); writtenBytes > 0 {
		if !block.hasNewRecipe {
			block.postponeFetch(b.mesh.Now(), writtenBytes)
		} else if b.mesh.Self.Load > saturatedLoad || b.mesh.Self.Slowdown >= saturatedSlowdown {
			block.postponeFetch(b.mesh.Now(), len(block.buffer)-writtenBytes)
		}
		if block.manifest == nil && block.isFilled() {
			b.checkAssembly(block)
		}
		if !block.isVerified() {
			b.recordProgress(block)
		}
	}
	if block.hasNewRecipe = false; block.isVerified() {
		b.finishBlock(block)
	} else if block.hasSegment(segmentSignatures) && block.stage == stageWaiting {
		b.advanceTimer.FireWithin(commitPollInterval)
	}
}

// checkAssembly derives the manifest from a block that its recipe has filled. A mismatch does not prove that the
// proposer is at fault: any validator can give it another valid signature for the same precommit.
func (b *Blocks) checkAssembly(block *trackedBlock) {
	manifest := parts.NewManifest(len(block.buffer), block.hashes)
	if parts.HasManifest(block.ID) && manifest.Hash() == block.ID.PartsHash ||
		!parts.HasManifest(block.ID) && parts.MatchesID(block.ID, block.buffer) {
		block.setManifest(manifest)
	} else {
		block.fetchAt = min(block.fetchAt, b.mesh.Now())
	}
}

// finishBlock requires that all parts match the manifest.
func (b *Blocks) finishBlock(block *trackedBlock) {
	if source := block.manifestSource; source != nil && !parts.MatchesID(block.ID, block.buffer) {
		b.mesh.Disconnect(source.Peer, newManifestError(block.blockKey))
		block.discardManifest()
		return
	}
	slices.SortFunc(block.runs, func(x, y placedRun) int { return cmp.Compare(x.offset, y.offset) })
	block.buffer = virtual.ShareReadOnly(block.buffer)
	block.complete = &Block{Height: block.Height, ID: block.ID, Encoded: block.buffer, runs: block.runs}
	block.unresolved, block.fetch = nil, fetch{}
	b.retainHint(block)
	b.offerTimer.FireWithin(0)
}

// addLocalCopy completes block from bytes that match its ID. manifest may be nil.
func (b *Blocks) addLocalCopy(block *trackedBlock, encoded []byte, manifest parts.Manifest) {
	if block.complete != nil {
		return
	}
	if manifest == nil {
		manifest = parts.ComputeManifest(encoded)
	}
	block.assembly, block.fetch = assembly{buffer: encoded, manifest: manifest}, fetch{}
	for index := range parts.CountParts(len(encoded)) {
		block.verified.Set(index)
	}
	b.finishBlock(block)
}

func (b *Blocks) recordProgress(block *trackedBlock) {
	b.offerTimer.FireWithin(offerInterval)
	stored := b.findProposal(newPosition(b.height, b.round))
	if now := b.mesh.Now(); stored != nil && stored.getKey() == block.blockKey && now >= block.reportableAt {
		block.reportableAt = now + progressInterval
		b.node.HandleProgress(b.height, b.round)
	}
}

// AddPeer implements mesh.Protocol.
func (b *Blocks) AddPeer(peer *mesh.Peer) {
	for len(b.peers) <= peer.Index {
		b.peers = append(b.peers, nil)
	}
	b.peers[peer.Index] = &peerState{Peer: peer, requestSize: minRequestSize}
	b.advanceTimer.FireWithin(0)
}

// RemovePeer implements mesh.Protocol.
func (b *Blocks) RemovePeer(peer *mesh.Peer) {
	b.peers[peer.Index] = nil
	for _, block := range b.blocks {
		block.sources = slices.DeleteFunc(block.sources, func(asked *source) bool { return asked.Peer == peer })
	}
	b.advanceTimer.FireWithin(0)
}

// ResumeSending implements mesh.Protocol.
func (b *Blocks) ResumeSending(*mesh.Peer) { b.serveTimer.FireWithin(0) }
