package catchup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/gossip"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

const (
	// The pipeline holds at most maxPipelineDepth blocks, and fewer if they could exceed maxPipelineBytes.
	maxPipelineDepth = 16
	maxPipelineBytes = 64 << 20
	// A response that takes busyLatency has waited in a queue. Servers answer in arrival order, so a node's
	// share of them is proportional to its pipeline depth. See journal/resume-after-halt.md.
	busyLatency           = 300 * time.Millisecond
	yieldingPipelineDepth = 3
	// minSampledBlocks is the number of blocks from which the size of the backlog is estimated.
	minSampledBlocks = 8
	// The wait for the next header, which only saves signature checks, lasts as long as the block is old, within
	// these bounds. An old block has a successor, and its checks would add to the load that makes the peers slow.
	minLookaheadTimeout = time.Second
	maxLookaheadTimeout = initialRequestTimeout
)

var errNoPeer = errors.New("no usable peer has the block")

// fetchedBlock is a block whose bytes and header match the ID in its commit.
type fetchedBlock struct {
	peer        p2p.ID
	block       *chain.Block
	encoded     []byte
	commit      *chain.VoteGroup
	resultCodes []uint32
	// transactionHashes is computed while earlier blocks execute.
	transactionHashes []chain.Hash
	// isVerified is set once commit is known to be valid.
	isVerified bool
	latency    time.Duration
}

// blockPipeline fetches the blocks after the node's height in parallel, each from the least loaded peer.
type blockPipeline struct {
	*Syncer
	fetches map[int64]*future[*fetchedBlock]

	appliedCount, appliedBytes int64
	// recentLatency is a maximum that decays with each block.
	recentLatency time.Duration
}

// syncBlocks applies blocks until no peer supplies the next one.
func (syncer *Syncer) syncBlocks(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pipeline := &blockPipeline{Syncer: syncer, fetches: map[int64]*future[*fetchedBlock]{}, recentLatency: busyLatency}
	startHeight, startTime := syncer.getHeight(), time.Now()
	for {
		err := pipeline.applyNextBlock(ctx)
		if errors.Is(err, errNoPeer) {
			if height := syncer.getHeight(); height > startHeight {
				syncer.config.Logger.Info("caught up from blocks", "from_height", startHeight, "height", height, "duration", time.Since(startTime))
			}
			return nil
		}
		if err != nil {
			return err
		}
	}
}

// applyNextBlock returns nil if the caller should continue, whether or not a block was applied.
func (pipeline *blockPipeline) applyNextBlock(ctx context.Context) error {
	state := pipeline.config.Executor.State()
	height := state.Height + 1
	pipeline.fillPipeline(ctx, state)
	current, err := pipeline.waitForBlock(ctx, state.ChainID, state.Validators, height)
	if current == nil {
		return err
	}
	if trusted := pipeline.config.TrustedHash; height == pipeline.config.TrustedHeight && current.commit.Block.Hash != trusted {
		return fmt.Errorf("peers committed block %v at trusted_height %d, but trusted_hash is %v", current.commit.Block.Hash, height, trusted)
	}
	pipeline.recordLatency(current.latency)
	decision := execution.Decision{
		Block: current.block, ID: current.commit.Block, Encoded: current.encoded, Commit: current.commit, TransactionHashes: current.transactionHashes,
	}
	blockAge := pipeline.config.Now().Sub(current.block.Header.Time)
	lookaheadContext, cancel := context.WithTimeout(ctx, min(max(blockAge, minLookaheadTimeout), maxLookaheadTimeout))
	defer cancel()
	if next, _ := pipeline.waitForBlock(lookaheadContext, state.ChainID, state.NextValidators, height+1); next != nil {
		decision.CatchingUp = true
		if execution.CheckResultCodes(current.resultCodes, &next.block.Header) {
			decision.CertifiedCodes = current.resultCodes
		}
	}
	pipeline.isCatchingUp.Store(decision.CatchingUp)
	if !decision.CatchingUp && !pipeline.config.MayCommit(height) {
		return errNoPeer
	}
	delete(pipeline.fetches, height)
	switch err := pipeline.config.Executor.ApplyBlock(ctx, decision); {
	case errors.Is(err, execution.ErrInvalidBlock):
		pipeline.rejectPeer(current.peer, err)
	case err == nil:
		pipeline.appliedCount++
		pipeline.appliedBytes += int64(len(current.encoded))
		if pipeline.appliedCount >= minSampledBlocks {
			return pipeline.skipBacklog(ctx, pipeline.appliedBytes/pipeline.appliedCount)
		}
	case !errors.Is(err, execution.ErrStaleHeight):
		return err
	}
	return nil
}

func (pipeline *blockPipeline) fillPipeline(ctx context.Context, state *chain.State) {
	maps.DeleteFunc(pipeline.fetches, func(height int64, _ *future[*fetchedBlock]) bool { return height <= state.Height })
	_, peerCount := pipeline.peers.selectPeer(hasBlock(state.Height + 1))
	depth := min(int64(peerCount*requestsPerPeer), pipeline.getMaxDepth(), maxPipelineBytes/state.Params.MaxBlockBytes)
	for height := state.Height + 1; height <= min(state.Height+depth, pipeline.config.HaltHeight); height++ {
		if pipeline.fetches[height] != nil {
			continue
		}
		if _, holderCount := pipeline.peers.selectPeer(hasBlock(height)); holderCount > 0 {
			pipeline.fetches[height] = startFuture(func() (*fetchedBlock, error) { return pipeline.fetchBlock(ctx, height) })
		}
	}
}

func (pipeline *blockPipeline) recordLatency(latency time.Duration) {
	pipeline.recentLatency = max(latency, pipeline.recentLatency*7/8)
}

func (pipeline *blockPipeline) getMaxDepth() int64 {
	if pipeline.config.Standby && pipeline.recentLatency >= busyLatency {
		return yieldingPipelineDepth
	}
	return maxPipelineDepth
}

// waitForBlock returns the block of height with a commit that validators signed. It returns neither
// a block nor an error if the fetch must be repeated.
func (pipeline *blockPipeline) waitForBlock(ctx context.Context, chainID string, validators *chain.ValidatorSet, height int64) (*fetchedBlock, error) {
	fetch := pipeline.fetches[height]
	if fetch == nil {
		return nil, errNoPeer
	}
	fetched, err := fetch.waitForValue(ctx)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if err == nil && !fetched.isVerified && !pipeline.verifyByDescendant(chainID, validators, fetched) {
		if err = fetched.verifyCommit(chainID, validators); err != nil {
			pipeline.rejectPeer(fetched.peer, fmt.Errorf("commit of height %d: %w", height, err))
		}
	}
	if err != nil {
		delete(pipeline.fetches, height)
		return nil, nil //nolint:nilnil // See above.
	}
	return fetched, nil
}

func (fetched *fetchedBlock) verifyCommit(chainID string, validators *chain.ValidatorSet) error {
	commit := validators.TrimToQuorum(fetched.commit)
	if err := validators.VerifyCommit(chainID, fetched.block.Header.Height, commit); err != nil {
		return err
	}
	fetched.commit, fetched.isVerified = commit, true
	return nil
}

// verifyByDescendant verifies one commit for a whole run of blocks that have already arrived: that of
// the last one, which validators must have signed too. Each committed block holds the commit of its
// parent, which its own quorum has verified.
func (pipeline *blockPipeline) verifyByDescendant(chainID string, validators *chain.ValidatorSet, first *fetchedBlock) bool {
	run, validatorsHash := []*fetchedBlock{first}, validators.Hash()
	for {
		parent := run[len(run)-1]
		child := pipeline.fetches[parent.block.Header.Height+1].getValueIfReady()
		if child == nil || child.block.LastCommit == nil || child.block.LastCommit.Block != parent.commit.Block ||
			!bytes.Equal(child.block.Header.ValidatorsHash, validatorsHash[:]) {
			break
		}
		run = append(run, child)
	}
	if len(run) == 1 || run[len(run)-1].verifyCommit(chainID, validators) != nil {
		return false
	}
	for index, parent := range run[:len(run)-1] {
		parent.commit, parent.isVerified = run[index+1].block.LastCommit, true
	}
	return true
}

// fetchBlock makes one attempt. Every failure leaves its peer suspended, removed or known to lack the block.
func (syncer *Syncer) fetchBlock(ctx context.Context, height int64) (*fetchedBlock, error) {
	peer, holderCount := syncer.peers.selectPeer(hasBlock(height))
	if holderCount == 0 {
		return nil, errNoPeer
	}
	startTime := time.Now()
	response, err := syncer.client.sendRequest(ctx, peer, &catchuppb.Request{Kind: catchuppb.Request_BLOCK, Height: height})
	if err != nil {
		syncer.config.Logger.Debug("block request failed", "peer", peer, "height", height, "error", err)
		return nil, err
	}
	fetched, err := decodeCommittedBlock(response, height)
	if err == nil {
		// The parts hash covers every byte, and other encodings of the block could not be passed on as its parts.
		if partsHash := gossip.ComputePartsHash(fetched.encoded); partsHash != fetched.commit.Block.PartsHash {
			err = fmt.Errorf("block %d has parts hash %v, expected %v", height, partsHash, fetched.commit.Block.PartsHash)
		}
	}
	if err != nil {
		syncer.rejectPeer(peer, err)
		return nil, err
	}
	fetched.peer, fetched.transactionHashes = peer, chain.HashEachTransaction(fetched.block.Transactions)
	fetched.latency = time.Since(startTime)
	return fetched, nil
}

// decodeCommittedBlock checks that the response's commit names its header. It verifies no signature.
func decodeCommittedBlock(response *catchuppb.Response, height int64) (*fetchedBlock, error) {
	if len(response.Block) > chain.MaxBlockBytesLimit {
		return nil, fmt.Errorf("block has %d bytes, limit is %d", len(response.Block), chain.MaxBlockBytesLimit)
	}
	block, blockErr := chain.DecodeBlock(response.Block)
	commit, commitErr := chain.VoteGroupFromProto(response.Commit)
	if err := errors.Join(blockErr, commitErr); err != nil {
		return nil, err
	}
	if block.Header.Height != height || block.Hash() != commit.Block.Hash {
		return nil, fmt.Errorf("block has height %d and hash %v, expected %d and %v", block.Header.Height, block.Hash(), height, commit.Block.Hash)
	}
	return &fetchedBlock{block: block, encoded: response.Block, commit: commit, resultCodes: response.ResultCodes}, nil
}
