package catchup

import (
	"context"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

const (
	// A node assembles up to maxAssemblyDepth blocks at once, and fewer if they could exceed maxAssemblyBytes. It needs
	// minAssemblyDepth: the block that executes, its successor, and one that is assembled meanwhile.
	minAssemblyDepth = 3
	maxAssemblyDepth = 8
	maxAssemblyBytes = 32 << 20
	// They should also take no more than targetAssemblyBytes, since each peer holds them all in memory.
	targetAssemblyBytes = 12 << 20
	// maxHintLag is the number of blocks whose hints a peer keeps. It serves their parts for longer.
	maxHintLag = 48
	// From minDistantRoundTrip on, packet loss can slow one connection to a fraction of the chain's rate.
	minDistantRoundTrip = 40 * time.Millisecond
)

// acceptsHint holds if the node has recent transactions, or else for a distant peer, since the assembly uses all
// connections. Most peers must still serve the block's parts, or the hint's sender would decide how long that takes.
func (s *Syncer) acceptsHint(peer p2p.ID, height int64, followsLanes bool) bool {
	return s.config.Assembler != nil && (followsLanes || s.peers.getRoundTrip(peer) >= minDistantRoundTrip) &&
		2*s.peers.countPeers(isAbove(height+maxHintLag)) <= s.peers.countPeers(hasBlock(height))
}

// fetchBlockOrHint downloads a block that it cannot assemble.
func (s *Syncer) fetchBlockOrHint(
	ctx context.Context, sources peerFilter, height int64, followsLanes bool,
) (*fetchedBlock, error) {
	mayHint := map[p2p.ID]bool{}
	answer, err := s.requestBlock(ctx, sources, height, func(peer p2p.ID) bool {
		mayHint[peer] = s.acceptsHint(peer, height, followsLanes)
		return mayHint[peer]
	})
	if err != nil {
		return nil, err
	}
	var signersHash chain.Hash
	if answer.Hint != nil && mayHint[answer.peer] {
		answer.Block, signersHash = s.assembleBlock(ctx, height, answer)
		if ctx.Err() != nil || height <= s.getHeight() {
			return nil, errUnverifiable
		}
		if answer.Block == nil {
			return s.fetchBlock(ctx, hasBlock(height), height)
		}
	}
	fetched, err := s.acceptBlock(answer, height, s.newHeadVerifier(ctx, height))
	if err == nil {
		fetched.signersHash = signersHash
		size := int64(len(fetched.encoded))
		s.recentBlockBytes.Store(max(size, (s.recentBlockBytes.Load()*3+size)/4))
	}
	return fetched, err
}

func (s *Syncer) computeAssemblyDepth(state *chain.State) int64 {
	depth := min(maxAssemblyBytes/state.Params.MaxBlockBytes, targetAssemblyBytes/max(s.recentBlockBytes.Load(), 1))
	return min(max(depth, minAssemblyDepth), maxAssemblyDepth)
}

// assembleBlock waits until height is within the assembly depth. It returns nil unless the node's latest validators,
// those of signersHash, have signed the hint's block, so that no peer can make it search for one that does not exist.
func (s *Syncer) assembleBlock(ctx context.Context, height int64, answer *reply) (_ []byte, signersHash chain.Hash) {
	s.hintCount.Add(1)
	defer s.hintCount.Add(-1)
	state := s.config.Executor.State()
	for ; height > state.Height+s.computeAssemblyDepth(state); state = s.config.Executor.State() {
		if sleep(ctx, refillInterval/2) != nil {
			return nil, signersHash
		}
	}
	validators := state.NextValidators
	if height == state.Height+1 {
		validators = state.Validators
	}
	commit, err := chain.VoteGroupFromProto(answer.Commit)
	if err != nil || validators.VerifyCommit(state.ChainID, height, commit) != nil {
		return nil, signersHash
	}
	return s.config.Assembler.AssembleBlock(ctx, height, commit.Block, answer.Hint), validators.Hash()
}
