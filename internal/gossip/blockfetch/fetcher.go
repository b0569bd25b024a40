// Package blockfetch cuts blocks into erasure-coded chunks, assembles those of one height, and says when to ask peers
// for missing ones. It has no clock, lock or I/O. Hashing and decoding are separate calls that need no lock.
package blockfetch

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	// maxBlocks bounds the blocks of one height in memory. The store keeps those that a lock refers to.
	maxBlocks = 8
	// A block has one coding unless someone lies. These bound the others.
	maxAssemblies       = 4
	maxHeadersPerRound  = 2
	maxRememberedPeers  = 64
	maxBackOffAttempts  = 8
	backOffStepsPerWait = 4
)

// Peer identifies a node.
type Peer = [32]byte

// Fetcher holds the blocks of one height. The zero value is ready for use.
type Fetcher struct {
	// blocks is in order of arrival.
	blocks []*Block
}

// Block is one that a proposal or consensus has named.
type Block struct {
	ID chain.BlockID
	// Encoded is nil until the block is complete.
	Encoded []byte
	// firstChunkAt and CompletedAt are zero for a block that did not come from peers.
	firstChunkAt, CompletedAt time.Duration

	assemblies   []*Assembly
	headerCounts map[int32]int
	// isRequired is set when consensus needs the block, whatever the round.
	isRequired bool
	// fetchAt is when to ask peers for the missing chunks, or zero.
	fetchAt      time.Duration
	attemptCount int
	// holders have said that they hold the block. askedPeers may each introduce an unsigned header.
	holders, askedPeers []Peer
}

// Request describes the chunks to ask for.
type Request struct {
	*Block
	// Root is zero, and MissingCount is MaxChunkCount, while no header is known.
	Root                       chain.Hash
	Held                       chain.Bitmap
	MissingCount, AttemptCount int
	Holders                    []Peer
	// NeedsReencoding is set once a coding has decoded to other bytes. With false parity, other chunks of the same
	// coding may have given the peers the true block.
	NeedsReencoding bool
}

// ListBlocks returns the tracked blocks. Do not modify the slice.
func (f *Fetcher) ListBlocks() []*Block { return f.blocks }

// FindBlock returns nil if id is not tracked.
func (f *Fetcher) FindBlock(id chain.BlockID) *Block {
	for _, block := range f.blocks {
		if block.ID == id {
			return block
		}
	}
	return nil
}

// TrackBlock is FindBlock, but makes room for a new block.
func (f *Fetcher) TrackBlock(id chain.BlockID) *Block {
	if block := f.FindBlock(id); block != nil {
		return block
	}
	if len(f.blocks) >= maxBlocks {
		oldest := max(0, slices.IndexFunc(f.blocks, func(old *Block) bool { return old.Encoded != nil || !old.isRequired }))
		evicted := f.blocks[oldest]
		f.blocks = slices.Delete(f.blocks, oldest, oldest+1)
		f.forgetReferences(evicted)
	}
	block := &Block{ID: id, headerCounts: map[int32]int{}}
	f.blocks = append(f.blocks, block)
	return block
}

// GetNextRequestTime returns when TakeDueRequests has work, or zero.
func (f *Fetcher) GetNextRequestTime() (earliest time.Duration) {
	for _, block := range f.blocks {
		if block.fetchAt > 0 && (earliest == 0 || block.fetchAt < earliest) {
			earliest = block.fetchAt
		}
	}
	return earliest
}

// TakeDueRequests returns the requests to send now, and repeats each after a growing multiple of delay. It gives up on
// a block that is neither required nor isProposed.
func (f *Fetcher) TakeDueRequests(now, delay time.Duration, isProposed func(chain.BlockID) bool) (requests []Request) {
	for _, block := range f.blocks {
		if block.fetchAt == 0 || block.fetchAt > now {
			continue
		}
		block.fetchAt = 0
		if !block.isRequired && !f.isAwaited(block) && (!isProposed(block.ID) || block.HasInvalidProposal()) {
			continue
		}
		block.attemptCount++
		block.fetchAt = now + delay + delay*time.Duration(min(block.attemptCount, maxBackOffAttempts))/backOffStepsPerWait
		request := Request{
			Block: block, MissingCount: MaxChunkCount, AttemptCount: block.attemptCount, Holders: block.holders,
			NeedsReencoding: slices.ContainsFunc(block.assemblies, func(a *Assembly) bool { return a.isInvalid }),
		}
		// Codings take turns, so that one which a liar never completes cannot keep out the true one.
		open := slices.DeleteFunc(slices.Clone(block.assemblies), func(a *Assembly) bool { return a.countMissing() == 0 })
		if len(open) > 0 {
			assembly := open[block.attemptCount%len(open)]
			request.Root = assembly.Root
			request.Held = assembly.held
			request.MissingCount = assembly.countMissing()
		}
		requests = append(requests, request)
	}
	return requests
}

// Expect has the block requested at deadline, unless it arrives or is being fetched.
func (b *Block) Expect(deadline time.Duration) {
	if b.Encoded == nil && b.fetchAt == 0 && !slices.ContainsFunc(b.assemblies, (*Assembly).isDecoding) {
		b.fetchAt = deadline
	}
}

func (a *Assembly) isDecoding() bool {
	return a.countMissing() == 0 && !a.isValid && !a.isInvalid && a.head == nil
}

// Require is Expect for a block that is needed whatever the round.
func (b *Block) Require(deadline time.Duration) {
	b.isRequired = true
	b.Expect(deadline)
}

func rememberPeer(peers []Peer, peer Peer) []Peer {
	if slices.Contains(peers, peer) {
		return peers
	}
	return append(peers[max(0, len(peers)+1-maxRememberedPeers):], peer)
}

// AddHolder has a block of which nothing has arrived requested at once from the first peer that holds it.
func (b *Block) AddHolder(peer Peer, now time.Duration) {
	if len(b.holders) == 0 && len(b.assemblies) == 0 {
		b.fetchAt = now
	}
	b.holders = rememberPeer(b.holders, peer)
}

// AddAskedPeer records that peer has been sent a request.
func (b *Block) AddAskedPeer(peer Peer) { b.askedPeers = rememberPeer(b.askedPeers, peer) }

// FindAssembly returns nil if header is not known. b may be nil.
func (b *Block) FindAssembly(header Header) *Assembly {
	if b == nil {
		return nil
	}
	for _, assembly := range b.assemblies {
		if assembly.Header == header {
			return assembly
		}
	}
	return nil
}

// trackAssembly makes room by dropping the oldest coding that is neither proven nor the latest signed one.
func (b *Block) trackAssembly(header Header) *Assembly {
	if assembly := b.FindAssembly(header); assembly != nil {
		return assembly
	}
	if len(b.assemblies) >= maxAssemblies {
		kept := b.GetServableAssembly()
		oldest := slices.IndexFunc(b.assemblies, func(assembly *Assembly) bool { return assembly != kept })
		b.assemblies = slices.Delete(b.assemblies, oldest, oldest+1)
	}
	b.assemblies = append(b.assemblies, &Assembly{Header: header})
	return b.assemblies[len(b.assemblies)-1]
}

// AddSignedHeader tracks a header that origin proves to be from the proposer of proposal. It returns nil if that
// proposer has signed too many.
func (b *Block) AddSignedHeader(header Header, proposal chain.SignedMessage, origin []byte) *Assembly {
	if known := b.FindAssembly(header); known.IsSignedFor(proposal.Round) ||
		b.headerCounts[proposal.Round] >= maxHeadersPerRound {
		return known
	}
	b.headerCounts[proposal.Round]++
	assembly := b.trackAssembly(header)
	assembly.Proposal = proposal
	assembly.Origin = slices.Clone(origin)
	assembly.Forwarded = nil
	assembly.Rooted = nil
	return assembly
}

// AddUnsignedHeader tracks a header that peer has derived from its own copy. It returns nil unless the header is
// known or answers a request.
func (b *Block) AddUnsignedHeader(header Header, peer Peer) *Assembly {
	index := slices.Index(b.askedPeers, peer)
	if known := b.FindAssembly(header); known != nil || index < 0 || b.Encoded != nil {
		return known
	}
	b.askedPeers = slices.Delete(b.askedPeers, index, index+1)
	return b.trackAssembly(header)
}

// NeedsChunk reports whether AddChunk would store the chunk at index.
func (b *Block) NeedsChunk(assembly *Assembly, index int) bool {
	return b.Encoded == nil && assembly.countMissing() > 0 && !assembly.held.Has(index)
}

// AddChunk copies a verified chunk, and postpones the next request by delay: while chunks keep arriving, a request
// would only compete with them. If it returns true, the caller must call Decode and then FinishAssembly.
func (b *Block) AddChunk(assembly *Assembly, chunk Chunk, now, delay time.Duration) bool {
	if !b.NeedsChunk(assembly, chunk.Index) {
		return false
	}
	if b.firstChunkAt == 0 {
		b.firstChunkAt = now
	}
	assembly.addChunk(chunk)
	b.fetchAt = 0
	b.Expect(now + delay)
	return assembly.countMissing() == 0
}

// FinishAssembly takes the decoded block, or nil if it does not match the ID. It reports whether that is news.
func (b *Block) FinishAssembly(assembly *Assembly, encoded []byte, now time.Duration) bool {
	assembly.isValid = encoded != nil
	assembly.isInvalid = encoded == nil
	if b.Encoded != nil {
		return false
	}
	if encoded != nil {
		b.Encoded = encoded
		b.CompletedAt = now
		b.fetchAt = 0
	}
	b.Expect(now)
	return true
}

// AddLocalCopy completes the block from this node's own bytes and their Encode.
func (b *Block) AddLocalCopy(encoded []byte, header Header, chunks []Chunk) *Assembly {
	// An existing assembly may be in Decode, so it is replaced and not modified.
	local := NewLocalAssembly(header, chunks)
	if known := b.FindAssembly(header); known != nil {
		local.Proposal = known.Proposal
		local.Origin = known.Origin
	}
	b.assemblies = []*Assembly{local}
	b.Encoded = encoded
	b.fetchAt = 0
	return local
}

// GetServableAssembly returns the proven coding, or else the latest that a proposer has signed, or nil.
func (b *Block) GetServableAssembly() (best *Assembly) {
	for _, assembly := range b.assemblies {
		if assembly.isValid {
			return assembly
		}
		if assembly.Origin != nil && !best.IsSignedFor(assembly.Proposal.Round) {
			best = assembly
		}
	}
	return best
}

// HasInvalidProposal reports whether the latest coding that a proposer has signed is not that of the block.
func (b *Block) HasInvalidProposal() bool {
	assembly := b.GetServableAssembly()
	return assembly != nil && assembly.isInvalid
}
