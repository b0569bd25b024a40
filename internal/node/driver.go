package node

import (
	"fmt"
	"math"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/consensus"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/node/core"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/pool"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// heightState is what the node keeps about the height on which consensus works.
type heightState struct {
	// View is what the signer session is told. Its State is the state after the previous height.
	protocol.View

	blocks map[chain.BlockID]*candidate
	// storedCount is the number of blocks that have gone to the store.
	storedCount int
	// decision is set once the commit is seen and confirmed; applying, once its block has gone to the executor.
	decision *chain.VoteGroup
	applying bool
	// builtAt is the boot time at which the last build of this height has ended.
	builtAt time.Duration
}

func (h *heightState) getNumber() int64 { return h.State.Height + 1 }

func (n *node) startConsensus() {
	config := consensus.Config{Keys: n.listKeys(), Timeouts: consensus.DefaultTimeouts()}
	if n.config.Standby {
		config.Role = consensus.RoleStandby
	}
	n.timer = time.AfterFunc(math.MaxInt64, func() { n.dispatchEvent(consensus.Timer{}) })
	n.tickTimer = time.AfterFunc(math.MaxInt64, func() { n.runLocked(n.enqueueTick) })
	view := n.loadView()
	n.pool.SkipTo(view.State)
	n.runLocked(func() {
		n.driver = core.NewDriver(
			platform.ReadBootClock(),
			core.Config{Consensus: config, HaltHeight: n.config.HaltHeight},
		)
		n.latestView = view
		n.startLatestHeight()
	})
	n.startTask(func() error {
		n.completeView(view)
		return nil
	})
	n.startTask(n.monitorSigner)
}

// completeView reads a view again whose block or previous state was damaged at the start, until catch-up has repaired
// it or the height ends. Without them the signer gets no proof of the height, which a halted chain may need.
func (n *node) completeView(view protocol.View) {
	height := view.State.Height
	for !view.State.IsGenesis() && (view.LastBlock == nil || view.PreviousState == nil) &&
		platform.Sleep(n.ctx, time.Second) {
		if view = n.loadView(); view.State.Height != height {
			return
		}
		n.runAtHeight(height+1, func() {
			n.height.LastBlock = view.LastBlock
			n.height.RecordedCommit = view.RecordedCommit
			n.height.PreviousState = view.PreviousState
			n.publishView()
		})
	}
}

// loadView returns the view of the stored state. At genesis, or after a snapshot, it has no last block.
func (n *node) loadView() protocol.View {
	head := n.store.Head()
	block, _, _ := n.store.LoadBlock(head.State.Height)
	previous, _ := n.store.LoadState(head.State.Height - 1)
	return newView(&execution.Committed{State: head.State, Commit: head.Commit, Block: block, PreviousState: previous})
}

func newView(committed *execution.Committed) protocol.View {
	view := protocol.View{State: committed.State, LastCommit: committed.Commit}
	if committed.Block != nil {
		// The session may retain many views.
		view.LastBlock = new(*committed.Block)
		view.LastBlock.Transactions = nil
		view.RecordedCommit = committed.Block.LastCommit
		view.PreviousState = committed.PreviousState
	}
	return view
}

// runLocked runs action under the mutex, and then the driver on each event that was queued.
func (n *node) runLocked(action func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.stopped {
		return
	}
	action()
	for index := 0; index < len(n.queue); index++ {
		for _, effect := range n.driver.Handle(platform.ReadBootClock(), n.queue[index]) {
			n.runEffect(effect)
		}
		n.notifyConsensusSubscribers(n.queue[index])
	}
	clear(n.queue)
	n.queue = n.queue[:0]
}

// enqueueEvent requires the mutex.
func (n *node) enqueueEvent(event core.Event) { n.queue = append(n.queue, event) }

func (n *node) dispatchEvent(event core.Event) {
	n.runLocked(func() { n.enqueueEvent(event) })
}

func (n *node) runEffect(effect core.Effect) {
	switch effect := effect.(type) {
	case consensus.EnterRound:
		n.height.Round = effect.Round
		n.height.RoundCertificate = effect.Certificate
		n.network.SetRound(effect.Round)
		n.pool.SetRound(effect.Round)
		n.poolGossip.SetRound(effect.Round)
		n.publishView()
		n.env.Logger.Debug(
			"entered round",
			"height",
			effect.Height,
			"round",
			effect.Round,
			"is_proposer",
			effect.IsProposer,
		)
	case consensus.UpdatePolka:
		n.height.Polka = effect.Polka
		n.publishView()
		n.storeDeferredCandidate(effect.Polka.Block)
	case consensus.ScheduleTimer:
		n.timer.Reset(effect.At - platform.ReadBootClock())
	case consensus.Sign:
		n.requestSignatures(effect.Requests)
		n.extendPrecommits(effect.Requests)
	case consensus.PublishVotes:
		n.network.PublishVotes(effect.Group)
		n.notifyConsensusSubscribers(consensus.Votes(effect))
		n.prepareBlock(effect.Group.Message)
	case consensus.BuildBlock:
		n.buildBlock(effect)
	case consensus.PublishProposal:
		n.publishProposal(effect.Proposal)
	case consensus.FetchBlock:
		n.fetchBlock(effect.Block)
	case core.Commit:
		n.commitDecision(effect.Commit)
	case core.ReportDeferredCommit:
		n.env.Logger.Info("deferring a commit until more than two thirds of the power is reachable",
			"commit", effect.Commit.Message)
	case core.ReportHalt:
		n.logHalt(effect.IsHalted)
		n.signing.isHaltReported = effect.IsHalted
		n.publishView()
	case core.SetOwnStatements:
		n.network.SetOwnStatements(effect.Statements)
	case core.SetStatementDemand:
		n.network.SetStatementDemand(effect.IsActive)
	case core.ScheduleTick:
		n.tickTimer.Reset(effect.At - platform.ReadBootClock())
	default:
		panic(fmt.Sprintf("consensus effect %T has no handler", effect))
	}
}

// handleCommit follows every applied block, whether consensus or catch-up applied it.
func (n *node) handleCommit(committed *execution.Committed) {
	var transactions [][]byte
	if block := committed.Block; block != nil {
		transactions = block.Transactions
		n.env.Observer.ObserveBlock(platform.AppliedBlock{
			Block:       block,
			Commit:      committed.Commit,
			ResultCodes: execution.GetResultCodes(committed.Results),
			State:       committed.State,
		})
		n.metrics.transactions.Add(float64(len(transactions)))
		n.pool.Update(committed.State, pool.Block{
			Transactions: transactions, Hashes: committed.TransactionHashes, Results: committed.Results.TxResults,
		})
	} else {
		n.pool.SkipTo(committed.State)
	}
	n.rpc.NotifyCommit(committed.State, committed.CatchingUp)
	n.network.SetAppliedHeight(committed.State.Height)
	view, isPassed := newView(committed), committed.CatchingUp && !n.isHaltHeight(committed.State.Height)
	if !isPassed {
		n.env.Logger.Info("committed", "height", committed.State.Height, "round", committed.Commit.Round,
			"block", committed.ID, "transactions", len(transactions))
	} else {
		n.signer.ObservePassedView(view)
	}
	n.runLocked(func() {
		n.latestView = view
		n.recordParticipation(committed)
		if !isPassed {
			n.startLatestHeight()
		}
	})
}

// startLatestHeight moves consensus to the height after latestView, unless it is there. It requires the mutex.
func (n *node) startLatestHeight() {
	view, state := n.latestView, n.latestView.State
	if state == n.height.State {
		return
	}
	n.height = heightState{View: view, blocks: map[chain.BlockID]*candidate{}}
	if n.isHaltHeight(state.Height) {
		n.env.Logger.Warn("stopped at halt_height; RPC stays available", "height", state.Height)
	}
	if n.driver.IsCommitRecent(platform.ReadBootClock()) {
		n.network.ObserveCommits(state, view.LastCommit, view.RecordedCommit)
	}
	n.network.SetState(state, view.LastCommit)
	n.restoreExtensions()
	n.enqueueEvent(core.StartHeight{
		State: state, LastCommit: view.LastCommit, RecordedCommit: view.RecordedCommit, Condition: n.readCondition(),
	})
}
