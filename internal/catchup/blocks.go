package catchup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution"
)

const (
	// The pipeline holds at most maxPipelineDepth blocks, and fewer if they could exceed maxPipelineBytes.
	maxPipelineDepth = 16
	maxPipelineBytes = 64 << 20
	// While the next block is late, requests for later ones replace those that have arrived every refillInterval.
	refillInterval = 100 * time.Millisecond
	// The wait for the next header, which only saves signature checks, lasts as long as the block is old, within
	// these bounds. An old block has a successor, and its checks would add to the load that makes the peers slow.
	minLookaheadTimeout = time.Second
	maxLookaheadTimeout = 4 * time.Second
)

var errCommitDeferred = errors.New("the last block may not commit yet")

// blockPipeline fetches the blocks after the node's height in parallel, each from the least loaded peer.
type blockPipeline struct {
	*Syncer
	fetches map[int64]*future[*fetchedBlock]
	backlog backlogSkipper
	// syncBlocks has started at startTime, after a block of startBlockTime.
	startTime, startBlockTime time.Time
}

// syncBlocks applies blocks until no peer supplies the next one. Blocks that it has fetched stay for the next call.
func (p *blockPipeline) syncBlocks(ctx context.Context) error {
	p.backlog.resetMeasurement()
	startHeight := p.getHeight()
	p.startTime, p.startBlockTime = time.Now(), p.config.Executor.State().LastBlockID.Timestamp()
	for {
		err := p.applyNextBlock(ctx)
		if errors.Is(err, errNoPeer) || errors.Is(err, errCommitDeferred) {
			if height := p.getHeight(); height > startHeight {
				p.config.Logger.Info("caught up from blocks",
					"from_height", startHeight, "height", height, "duration", time.Since(p.startTime))
			}
			return nil
		}
		if err != nil {
			return err
		}
	}
}

// applyNextBlock returns nil if the caller should continue, whether or not a block was applied.
func (p *blockPipeline) applyNextBlock(ctx context.Context) error {
	state := p.config.Executor.State()
	height := state.Height + 1
	if !p.refillPipeline(ctx, state, height) {
		return ctx.Err()
	}
	current, err := p.waitForBlock(ctx, state.ChainID, state.Validators, height)
	if current == nil {
		return err
	}
	decision := execution.Decision{
		Block: current.block, ID: current.commit.Block, Encoded: current.encoded, Commit: current.commit,
		TransactionHashes: current.transactionHashes,
	}
	if next := p.waitForSuccessor(ctx, state, current); next != nil {
		decision.CatchingUp, decision.NextHeader = true, &next.block.Header
		if execution.CheckResultCodes(current.resultCodes, &next.block.Header) {
			decision.CertifiedCodes = current.resultCodes
		}
	}
	p.isCatchingUp.Store(decision.CatchingUp)
	// Below the trusted block the node does not count as reachable, so a quorum that needs it would never form.
	if !decision.CatchingUp && height > p.config.Trusted.Height && !p.config.MayCommit(height) {
		return errCommitDeferred
	}
	delete(p.fetches, height)
	switch err := p.applyDecision(ctx, decision); {
	case errors.Is(err, execution.ErrInvalidBlock):
		p.rejectPeer(current.peer, err)
	case err == nil:
		if snapshot := p.backlog.findSnapshot(ctx, len(current.encoded)); snapshot != nil {
			p.cancelFetches(math.MaxInt64)
			return p.backlog.skipBacklog(ctx, snapshot)
		}
	case !errors.Is(err, execution.ErrStaleHeight):
		return err
	}
	return nil
}

// waitForSuccessor returns the block after current, which follows state, or nil if it is unannounced or late.
func (p *blockPipeline) waitForSuccessor(ctx context.Context, state *chain.State, current *fetchedBlock) *fetchedBlock {
	height, blockAge := state.Height+2, p.config.Now().Sub(current.block.Header.Time)
	if !p.isFetched(height) && p.peers.getMaxHeight() < height {
		return nil
	}
	lookaheadContext, cancel := context.WithTimeout(ctx, min(max(blockAge, minLookaheadTimeout), maxLookaheadTimeout))
	defer cancel()
	for lookaheadContext.Err() == nil && !p.isFetched(height) {
		p.refillPipeline(ctx, state, height)
	}
	next, _ := p.waitForBlock(lookaheadContext, state.ChainID, state.NextValidators, height)
	return next
}

func (p *blockPipeline) cancelFetches(maxHeight int64) {
	for height, fetch := range p.fetches {
		if height <= maxHeight {
			fetch.cancel()
			delete(p.fetches, height)
		}
	}
}

// isFetched reports whether no fetch of height is running.
func (p *blockPipeline) isFetched(height int64) bool {
	return p.fetches[height] == nil || p.fetches[height].isDone()
}

// refillPipeline starts further fetches, waits up to refillInterval for that of height, and returns isFetched.
func (p *blockPipeline) refillPipeline(ctx context.Context, state *chain.State, height int64) bool {
	p.fillPipeline(ctx, state)
	if fetch := p.fetches[height]; fetch != nil {
		refillContext, cancel := context.WithTimeout(ctx, refillInterval)
		defer cancel()
		_, _ = fetch.waitForValue(refillContext) // waitForBlock handles a failure.
	}
	return p.isFetched(height)
}

func (p *blockPipeline) fillPipeline(ctx context.Context, state *chain.State) {
	p.cancelFetches(state.Height)
	p.client.probeNearestPeers(ctx, state.Height)
	maxBlockBytes := int(state.Params.MaxBlockBytes)
	depth := min(maxPipelineDepth, maxPipelineBytes/maxBlockBytes)
	followsLanes := p.config.Assembler != nil && p.config.Assembler.CanAssemble()
	freeCount := p.getPipelineDepth(hasBlock(state.Height+1), maxBlockBytes) + int(p.hintCount.Load())
	for _, fetch := range p.fetches {
		if fetch.getValueIfReady() == nil {
			freeCount--
		}
	}
	lead := p.computeRequestLead(state)
	for height := state.Height + 1; height <= min(state.Height+int64(depth), p.config.HaltHeight); height++ {
		isAllowed := freeCount > 0 || height <= state.Height+2
		if !isAllowed || p.fetches[height] != nil {
			continue
		}
		if sources := p.peers.selectSources(height, lead); p.peers.countPeers(sources) > 0 {
			freeCount--
			p.fetches[height] = startFuture(ctx, func(ctx context.Context) (*fetchedBlock, error) {
				return p.fetchBlockOrHint(ctx, sources, height, followsLanes)
			})
		}
	}
}

// getPipelineDepth returns how many requests for itemBytes each may be outstanding at the peers that pass filter.
func (s *Syncer) getPipelineDepth(filter peerFilter, itemBytes int) int {
	window := s.client.congestion.getSize(s.config.Standby)
	return min(s.peers.countPeers(filter)*requestsPerPeer, window, maxPipelineBytes/itemBytes)
}

// waitForBlock returns the block of height with a commit that validators signed. It returns neither
// a block nor an error if the fetch must be repeated.
func (p *blockPipeline) waitForBlock(
	ctx context.Context, chainID string, validators *chain.ValidatorSet, height int64,
) (*fetchedBlock, error) {
	fetch := p.fetches[height]
	if fetch == nil {
		return nil, errNoPeer
	}
	fetched, err := fetch.waitForValue(ctx)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if err == nil && fetched.signersHash == validators.Hash() {
		fetched.isVerified = true
	}
	if err == nil && !fetched.isVerified && !p.verifyByDescendant(chainID, validators, fetched) {
		if err = fetched.verifyCommit(chainID, validators); err != nil {
			p.rejectPeer(fetched.peer, fmt.Errorf("commit of height %d: %w", height, err))
		}
	}
	if err != nil {
		delete(p.fetches, height)
		return nil, nil //nolint:nilnil // See above.
	}
	return fetched, nil
}

// verifyByDescendant verifies one commit for a whole run of blocks that have already arrived: that of
// the last one, which validators must have signed too. Each committed block holds the commit of its
// parent, which its own quorum has verified.
func (p *blockPipeline) verifyByDescendant(chainID string, validators *chain.ValidatorSet, first *fetchedBlock) bool {
	run, validatorsHash := []*fetchedBlock{first}, validators.Hash()
	for {
		parent := run[len(run)-1]
		child := p.fetches[parent.block.Header.Height+1].getValueIfReady()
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
		parent.commit = run[index+1].block.LastCommit
		parent.isVerified = true
	}
	return true
}
