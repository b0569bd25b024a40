package rpc

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/node/core"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/rpc/jsonrpc"
)

// volatileSyncInterval bounds the syncs that showing the progress of a catch-up costs.
const volatileSyncInterval = 250 * time.Millisecond

// publication holds the one height that all methods show. A block is published once it is durable and the application
// has committed it. The store and the application each get there earlier.
type publication struct {
	publishMutex sync.Mutex
	latestState  atomic.Pointer[chain.State]
	// nextCommit is closed and replaced whenever latestState advances.
	nextCommit atomic.Pointer[chan struct{}]
	// volatileState follows the last block that was committed without a sync.
	volatileState atomic.Pointer[chain.State]
	syncSignal    chan struct{}
}

// NotifyCommit shows state to clients, after a sync of the store if isVolatile is set. Call it once the application
// has committed the block. It never blocks.
func (s *Server) NotifyCommit(state *chain.State, isVolatile bool) {
	if !isVolatile {
		s.publishState(state)
		return
	}
	s.volatileState.Store(state)
	select {
	case s.syncSignal <- struct{}{}:
	default:
	}
}

func (s *Server) publishState(state *chain.State) {
	s.publishMutex.Lock()
	defer s.publishMutex.Unlock()
	if state.Height >= s.getLatestHeight() {
		s.latestState.Store(state)
		close(*s.nextCommit.Swap(new(make(chan struct{}))))
	}
}

func (s *Server) publishVolatileBlocks(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.syncSignal:
		}
		// After a failed sync, the next write to the store stops the node.
		if state := s.volatileState.Load(); s.backend.Store.Sync() == nil {
			s.publishState(state)
		}
		platform.Sleep(ctx, volatileSyncInterval)
	}
}

func (s *Server) getLatestState() *chain.State { return s.latestState.Load() }

func (s *Server) getLatestHeight() int64 { return s.getLatestState().Height }

// includePublicationLag extends a catch-up until its blocks are published. Read the published height afterwards.
func (s *Server) includePublicationLag(progress core.Status) core.Status {
	if applied := s.volatileState.Load(); applied != nil && applied.Height > s.getLatestHeight() ||
		s.unexecuted.Load() != nil {
		progress.IsCatchingUp, progress.IsHalted, progress.IsAtHaltHeight = true, false, false
	}
	return progress
}

func (s *Server) readProgress() core.Status { return s.includePublicationLag(s.backend.GetProgress()) }

// readStatus returns the node's status at the published height.
func (s *Server) readStatus() Status {
	status := s.backend.GetStatus()
	status.Status = s.includePublicationLag(status.Status)
	if latest := s.getLatestState(); latest.Height != status.State.Height {
		status.Decided = latest.Height < status.State.Height
		status.State, status.Round, status.Step = latest, 0, chain.StepNone
		status.Prevotes, status.Precommits = nil, nil
		status.Proposal, status.ValidBlock = chain.BlockID{}, chain.BlockID{}
	}
	return status
}

// waitForHeight returns once height is published, or with the error of ctx.
func (s *Server) waitForHeight(ctx context.Context, height int64) error {
	for {
		nextCommit := *s.nextCommit.Load()
		if s.getLatestHeight() >= height {
			return nil
		}
		select {
		case <-nextCommit:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// waitForPublication delays an answer that reflects the block at height.
func (s *Server) waitForPublication(call *jsonrpc.Call, height int64) error {
	if height <= s.getLatestHeight() {
		return nil
	}
	ctx, cancel := context.WithDeadline(call, cmp.Or(call.AnswerDeadline, time.Now().Add(longPollTimeout)))
	defer cancel()
	if err := call.Wait(func() error { return s.waitForHeight(ctx, height) }); err != nil {
		return jsonrpc.NewServerError("block %d is not stored yet: %v", height, err)
	}
	return nil
}

// waitForAppliedBlocks waits for the publication of every block that the application has reflected so far. The built-in
// application shows a block before the store has it, and an external one afterwards.
func (s *Server) waitForAppliedBlocks(call *jsonrpc.Call) error {
	if s.blocks.interpreter == nil {
		return s.waitForPublication(call, s.backend.GetState().Height)
	}
	info, err := s.backend.Application.Info(call, &abci.RequestInfo{})
	if err != nil {
		return err
	}
	return s.waitForPublication(call, info.LastBlockHeight)
}
