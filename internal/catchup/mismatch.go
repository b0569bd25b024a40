package catchup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/store"
)

const (
	// initChainTimeout ends the wait for a quorum of the genesis validators, which InitChain may be about to replace.
	initChainTimeout = 30 * time.Second
	// peerAnswerTimeout is how long the replay to an empty application waits for an answer from any peer.
	peerAnswerTimeout = 10 * time.Second
	// resultsTimeout is how long a node waits for reachable peers to prove the results of an unfinished block.
	resultsTimeout = 3 * time.Second
)

// getApplicationProblem returns an empty string unless the application lacks a state that it once had.
func (s *Syncer) getApplicationProblem() string {
	mismatch := s.config.Executor.GetMismatch()
	if mismatch == nil || errors.Is(mismatch.Cause, execution.ErrUninitialized) {
		return ""
	}
	return mismatch.String() + "; recovering from peers"
}

// resolveMismatch returns once the application holds the store's state.
func (s *Syncer) resolveMismatch(ctx context.Context) error {
	if problem := s.getApplicationProblem(); problem != "" {
		s.config.Logger.Error("application and block store do not match", "problem", problem)
	}
	hint := time.AfterFunc(2*initChainTimeout, s.logInitChainWait)
	defer hint.Stop()
	for startTime := s.config.Now(); s.config.Executor.GetMismatch() != nil; {
		s.client.refreshPeers(ctx)
		var err error
		var damage store.Damage
		switch mismatch := s.config.Executor.GetMismatch(); {
		case errors.Is(mismatch.Cause, execution.ErrUninitialized):
			if !s.checkPeerContact() || !s.mayReplaceValidators() {
				startTime = s.config.Now()
			}
			err = s.startChain(ctx, s.config.Now().Sub(startTime) > initChainTimeout)
		case errors.Is(mismatch.Cause, execution.ErrRestorePending):
			err = s.syncEmptyApplication(ctx)
		case errors.Is(mismatch.Cause, execution.ErrReplayDeferred):
			err = s.replayOrRestore(ctx, s.config.Now().Sub(startTime) > peerAnswerTimeout)
		case errors.Is(mismatch.Cause, execution.ErrApplicationAhead):
			err = s.followApplication(ctx, mismatch.ApplicationHeight)
		case errors.Is(mismatch.Cause, execution.ErrUnfinishedBlock):
			if !s.hasKey() || !s.config.HasRespondingQuorum() {
				startTime = s.config.Now()
			}
			err = s.finishBlock(ctx, s.getHeight()+1, s.config.Now().Sub(startTime) > resultsTimeout)
		case errors.As(mismatch.Cause, &damage):
			err = s.replayAfterRepair(ctx, damage.FirstHeight)
		default:
			err = s.restoreApplication(ctx)
		}
		if err == nil && s.config.Executor.GetMismatch() != nil {
			err = sleep(ctx, retryInterval)
		}
		if err != nil {
			return err
		}
	}
	s.isCatchingUp.Store(false)
	s.setProblem("")
	return nil
}

func (s *Syncer) logInitChainWait() {
	if s.hasKey() && s.getApplicationProblem() == "" && s.peers.getMaxHeight() <= s.config.Executor.GetGenesisHeight() {
		s.config.Logger.Warn("InitChain waits for a quorum or a peer with blocks; if it replaces the validators, " +
			"start the signer and run `haltsafe signer pin` with --proxy-app")
	}
}

func hasAnswered(status *peerStatus) bool { return status.base > 0 }

// checkPeerContact reports whether the absence of blocks at peers means anything. An isolated node that ran
// InitChain could not restore the snapshot that it may need.
func (s *Syncer) checkPeerContact() bool {
	const problem = "InitChain waits for an answer from any peer; if there is none, empty p2p.seeds and " +
		"p2p.persistent_peers"
	if s.config.ExpectsPeers && !s.peers.hasPeer(hasAnswered) {
		s.setProblem(problem)
		return false
	}
	s.problem.CompareAndSwap(problem, "")
	return true
}

// canFetchBlock asks for the block, since the range that a peer states may have gaps. Each refusal corrects that range.
func (s *Syncer) canFetchBlock(ctx context.Context, height int64) bool {
	if time.Since(s.fetchTimes[height]) < repairInterval {
		return true
	}
	_, err := s.client.fetchFromAny(ctx, hasBlock(height),
		&catchuppb.Request{Kind: catchuppb.Request_BLOCK, Height: height})
	if err == nil {
		s.fetchTimes[height] = time.Now()
	}
	return err == nil
}

// startChain runs InitChain if the node will execute block 1, and else restores a snapshot without it.
func (s *Syncer) startChain(ctx context.Context, hasTimedOut bool) error {
	// Other empty nodes say nothing about the chain. Only a launch needs the guess, so only validators make it.
	mayGuess := s.hasKey() || !s.config.ExpectsPeers ||
		s.peers.hasPeer(func(status *peerStatus) bool { return status.isInitialized })
	genesisHeight := s.config.Executor.GetGenesisHeight()
	if max(s.peers.getMaxHeight(), s.config.Trusted.Height) <= genesisHeight &&
		(hasTimedOut && mayGuess || s.config.MayCommit(genesisHeight+1)) {
		return s.config.Executor.RepeatHandshake(ctx)
	}
	return s.syncEmptyApplication(ctx)
}

// syncEmptyApplication executes blocks only if those of peers lead to the chain's height. Many applications restore
// a snapshot only while they are empty.
func (s *Syncer) syncEmptyApplication(ctx context.Context) error {
	switch height := s.getHeight() + 1; {
	case s.gapHeight > 0 && !s.canFetchBlock(ctx, s.gapHeight):
		return s.replacePrunedBlocks(ctx, s.gapHeight)
	case s.canFetchBlock(ctx, height):
		if s.gapHeight = s.findProvenGap(ctx, height); s.gapHeight == 0 && ctx.Err() == nil {
			return s.config.Executor.RepeatHandshake(ctx)
		}
	case s.peers.countPeers(hasPruned(height)) > 0:
		return s.replacePrunedBlocks(ctx, height)
	}
	return nil
}

// replayOrRestore replays the stored blocks to an empty application, unless peers have pruned those that follow.
func (s *Syncer) replayOrRestore(ctx context.Context, hasTimedOut bool) error {
	switch height := s.getHeight() + 1; {
	case s.peers.needsSnapshot(height) && !s.canFetchBlock(ctx, height):
		return s.replacePrunedBlocks(ctx, height)
	case hasTimedOut || s.peers.hasPeer(hasAnswered):
		return s.config.Executor.RepeatHandshake(ctx)
	}
	return nil
}

// followApplication moves the store up to the application's height, or else replaces the application's state.
func (s *Syncer) followApplication(ctx context.Context, height int64) error {
	checkpoint, err := s.obtainCheckpoint(ctx, hasBlock(height+1), height)
	switch {
	case err == nil:
		return s.adoptApplicationState(ctx, checkpoint)
	case isFatal(err):
		return err
	case s.hasBuiltInApplication():
		return s.restoreApplication(ctx)
	}
	before, entry, err := s.fetchProvenEntry(ctx, height, nil)
	switch {
	case err == nil:
		if err := s.config.Store.SaveStartedBlock(store.StartedBlock{Height: height + 1, IsRecordLost: true}); err != nil {
			return err
		}
		return s.config.Executor.AdoptBlock(ctx, before, entry)
	case !s.canFetchBlock(ctx, height+1) && s.peers.needsSnapshot(height+1):
		return s.replacePrunedBlocks(ctx, height+1)
	}
	s.setProblem(fmt.Sprintf("no peer proves the state of height %d (%v); if none will, empty the data of node and "+
		"application", height, err))
	return nil
}

// adoptApplicationState moves the store to checkpoint. An external application may hold the next block uncommitted, and
// the store has lost its record of that. Catch-up checks that block against its successor. If it has none, as in a
// halt, it is replayed against proven results. If a peer has the block, but there are none within resultsTimeout, it
// counts as unfinished. In all other cases, collectOutcome stands in for a successor that is late or missing.
func (s *Syncer) adoptApplicationState(ctx context.Context, checkpoint store.Checkpoint) error {
	height, deadline := checkpoint.State.Height+1, time.Now().Add(resultsTimeout)
	mayBeUnfinished := !s.hasBuiltInApplication() && height <= s.config.HaltHeight
	for mayBeUnfinished && time.Now().Before(deadline) && !s.canFetchBlock(ctx, height+1) {
		if before, entry, err := s.fetchProvenEntry(ctx, height, nil); err == nil {
			return s.replayProvenEntry(ctx, before, entry)
		}
		if err := sleep(ctx, retryInterval); err != nil {
			return err
		}
		s.client.refreshPeers(ctx)
	}
	started := store.StartedBlock{Height: height, IsRecordLost: true}
	if mayBeUnfinished && s.peers.getMaxHeight() <= height && s.canFetchBlock(ctx, height) {
		// Most such applications hold nothing, and executing the block twice would make them need a restart.
		started = store.StartedBlock{Height: height, SeemsRestarted: true}
	}
	if !s.hasBuiltInApplication() {
		if err := s.config.Store.SaveStartedBlock(started); err != nil {
			return err
		}
	}
	return s.config.Executor.AdoptState(ctx, checkpoint)
}

// collectOutcome is an execution.OutcomeCollector. It waits for a proof of the state after the block, unless the chain
// may have been waiting for this node for resultsTimeout.
func (s *Syncer) collectOutcome(ctx context.Context, height int64) (execution.KnownOutcome, error) {
	problem := fmt.Sprintf("block %d waits for peers to prove its results, since the application may have executed it "+
		"before the node lost its data; if no peer will, restart the application", height)
	defer s.problem.CompareAndSwap(problem, "")
	for startTime := time.Now(); s.getHeight() < height; {
		s.client.refreshPeers(ctx)
		if after, err := s.obtainCheckpoint(ctx, hasBlock(height+1), height); err == nil || isFatal(err) {
			return execution.KnownOutcome{ProvenState: after.State}, err
		}
		if _, entry, err := s.fetchProvenEntry(ctx, height, nil); err == nil {
			return execution.KnownOutcome{ProvenState: entry.State}, nil
		}
		if s.peers.needsSnapshot(height) {
			// Callers then drop the block, and catch-up restores a snapshot.
			return execution.KnownOutcome{}, fmt.Errorf("peers have pruned block %d: %w", height, execution.ErrStaleHeight)
		}
		if !s.hasKey() || !s.config.HasRespondingQuorum() {
			startTime = time.Now()
		} else if time.Since(startTime) > resultsTimeout {
			break
		}
		s.setProblem(problem)
		if err := sleep(ctx, retryInterval); err != nil {
			return execution.KnownOutcome{}, err
		}
	}
	return execution.KnownOutcome{SumReports: s.reports.sumReports, HasSuccessor: s.peers.getMaxHeight() > height}, nil
}

// replayProvenEntry stores entry, which the application has not committed, and replays it.
func (s *Syncer) replayProvenEntry(ctx context.Context, before *chain.State, entry store.Entry) error {
	entry.EventStatus = store.EventStatus{IsUnconfirmed: true} // The replay supplies the node's own events.
	return s.config.Executor.AdoptBlock(ctx, before, entry)
}

// finishBlock stores the proven results of a block that the application may hold uncommitted, so that the executor can
// check its replay against them. With hasTimedOut, the chain is waiting for this node, so no peer will have them.
func (s *Syncer) finishBlock(ctx context.Context, height int64, hasTimedOut bool) error {
	after, err := s.obtainCheckpoint(ctx, hasBlock(height+1), height)
	if isFatal(err) {
		return err
	} else if err != nil {
		after.State = nil
	}
	before, entry, err := s.fetchProvenEntry(ctx, height, after.State)
	switch {
	case err == nil:
		return s.replayProvenEntry(ctx, before, entry)
	case !s.canFetchBlock(ctx, height) && s.peers.needsSnapshot(height):
		return s.replacePrunedBlocks(ctx, height)
	}
	s.setProblem(fmt.Sprintf("no peer proves the results of block %d (%v)", height, err))
	if hasTimedOut || after.State != nil {
		return s.config.Executor.RepeatUnfinishedBlock(ctx,
			execution.KnownOutcome{ProvenState: after.State, SumReports: s.reports.sumReports})
	}
	return nil
}

// fetchProvenEntry returns the block of height with results that lead to the verified state after, and the state before
// it. At the height of a halt no header proves a state, so after is nil. The results must then lead to the same state
// at nodes of over a third of the power, of which one is honest.
func (s *Syncer) fetchProvenEntry(
	ctx context.Context, height int64, after *chain.State,
) (*chain.State, store.Entry, error) {
	checkpoint, err := s.obtainCheckpoint(ctx, hasBlock(height), height-1)
	if err != nil {
		return nil, store.Entry{}, err
	}
	fetched, err := s.fetchBlockWithVerifier(ctx, hasBlock(height), height, func(commit *chain.VoteGroup) error {
		return checkpoint.State.Validators.VerifyCommit(checkpoint.State.ChainID, height, commit)
	})
	if err != nil {
		return nil, store.Entry{}, err
	}
	before, validators := checkpoint.State, map[p2p.ID]chain.Address{}
	for _, peer := range s.config.Host.Peers() {
		validators[peer.ID] = peer.Validator
	}
	s.requestStateReports(before)
	for remaining := peerFilter(isAnyPeer); ; {
		report, err := s.fetchResults(ctx, remaining, fetched.block)
		if err != nil {
			return nil, store.Entry{}, errors.New("validators with over a third of the power must be reachable")
		}
		entry := fetched.toEntry(report.results)
		if remaining = remaining.without(report.peer); execution.CompleteEntry(before, &entry) != nil {
			continue
		}
		hash := hashState(entry.State)
		s.reports.addReport(validators[report.peer], height, hash)
		if after == nil && s.reports.isProven(hash) || after != nil && hash == hashState(after) {
			entry.EventStatus, err = s.resolveEvents(ctx, fetched.block, report)
			return before, entry, err
		}
	}
}

func (s *Syncer) replayAfterRepair(ctx context.Context, height int64) error {
	ranges := s.config.Store.ListDamage()
	index := slices.IndexFunc(ranges,
		func(d store.Damage) bool { return d.FirstHeight <= height && height <= d.LastHeight })
	if index < 0 {
		return s.config.Executor.RepeatHandshake(ctx)
	}
	// A repair also needs the next header, which proves the block's results.
	for _, needed := range []int64{height, min(height+1, ranges[index].LastHeight)} {
		if !s.canFetchBlock(ctx, needed) && s.peers.needsSnapshot(needed) {
			return s.replacePrunedBlocks(ctx, height)
		}
	}
	return nil
}

// restoreApplication takes any snapshot from which the stored blocks or those of peers continue. If there is none,
// it has the blocks since an earlier snapshot repaired, which also prove that snapshot.
func (s *Syncer) restoreApplication(ctx context.Context) error {
	minHeight, isIntact := max(1, s.config.Store.Base()-1), len(s.config.Store.ListDamage()) == 0
	err := s.replacePrunedBlocks(ctx, minHeight)
	mismatch := s.config.Executor.GetMismatch()
	if err != nil || mismatch == nil || !isIntact || time.Now().Before(s.snapshotTime) {
		return err
	}
	if offers := s.fetchOffers(ctx, hasBlock(minHeight), mismatch.ApplicationHeight+1, minHeight-1); len(offers) > 0 {
		return s.config.Store.LowerBase(int64(offers[0].description.Height) + 1)
	}
	return nil
}
