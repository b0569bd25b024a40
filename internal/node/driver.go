package node

import (
	"fmt"
	"math"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/consensus"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// heightState is what the node keeps about the height on which consensus works.
type heightState struct {
	// View is what the signer session is told. Its State is the state after the previous height.
	protocol.View
	blockSizeLimit int64
	startTime      time.Duration

	blocks map[chain.BlockID]*candidate
	// decision is set once the commit is seen and confirmed; applying, once its block has gone to the executor.
	decision *chain.VoteGroup
	applying bool
}

func (h *heightState) getNumber() int64 { return h.State.Height + 1 }

func (n *node) startConsensus() {
	config := consensus.Config{PublicKey: n.publicKey, Timeouts: consensus.DefaultTimeouts()}
	if n.config.Standby {
		config.Role = consensus.RoleStandby
	}
	n.startTime, n.freshness.wallStartTime, n.machine = time.Now(), n.env.Now(), consensus.NewMachine(config)
	n.timer = time.AfterFunc(math.MaxInt64, func() { n.dispatchEvent(consensus.Timer{}) })
	n.progressTimer = time.AfterFunc(math.MaxInt64, func() { n.runLocked(n.checkProgress) })
	view := n.loadView()
	n.mempool.Update(view.State, nil)
	n.runLocked(func() { n.startHeight(view) })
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

// runLocked runs action under the mutex, and then the machine on each event that was queued.
func (n *node) runLocked(action func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.stopped {
		return
	}
	action()
	for index := 0; index < len(n.queue); index++ {
		for _, effect := range n.machine.Handle(n.getUptime(), n.queue[index]) {
			n.runEffect(effect)
		}
	}
	clear(n.queue)
	n.queue = n.queue[:0]
}

// enqueueEvent requires the mutex.
func (n *node) enqueueEvent(event consensus.Event) { n.queue = append(n.queue, event) }

func (n *node) dispatchEvent(event consensus.Event) {
	n.runLocked(func() { n.enqueueEvent(event) })
}

func (n *node) runEffect(effect consensus.Effect) {
	switch effect := effect.(type) {
	case consensus.EnterRound:
		n.height.Round = effect.Round
		n.height.RoundCertificate = effect.Certificate
		n.gossip.SetRound(effect.Round)
		n.mempool.SetRound(effect.Round)
		n.publishView()
		n.env.Logger.Debug("entered round", "height", effect.Height, "round", effect.Round, "is_proposer", effect.IsProposer)
	case consensus.UpdatePolka:
		n.height.Polka = effect.Polka
		n.publishView()
	case consensus.ScheduleTimer:
		n.timer.Reset(effect.At - n.getUptime())
	case consensus.Sign:
		n.requestSignature(effect.Request)
	case consensus.PublishVotes:
		n.gossip.PublishVotes(effect.Group)
		n.prepareBlock(effect.Group.Message)
	case consensus.BuildBlock:
		n.buildBlock(effect.Round)
	case consensus.PublishProposal:
		n.publishProposal(effect.Proposal)
	case consensus.FetchBlock:
		n.fetchBlock(effect.Block)
	case consensus.Decide:
		n.confirmDecision(effect.Commit)
	default:
		panic(fmt.Sprintf("consensus effect %T has no handler", effect))
	}
}

// handleCommit follows every applied block, whether consensus or catch-up applied it.
func (n *node) handleCommit(committed *execution.Committed) {
	n.commitTime.Store(int64(n.getUptime()))
	var transactions [][]byte
	if block := committed.Block; block != nil {
		transactions = block.Transactions
		n.env.Observer.ObserveBlock(platform.AppliedBlock{
			Block: block, Commit: committed.Commit, ResultCodes: execution.GetResultCodes(committed.Results), State: committed.State,
		})
		n.metrics.transactions.Add(float64(len(transactions)))
	}
	n.mempool.Update(committed.State, transactions)
	n.rpc.NotifyCommit()
	if committed.CatchingUp {
		if n.signer != nil {
			n.signer.ObservePassedView(newView(committed))
		}
		return
	}
	n.env.Logger.Info("committed", "height", committed.State.Height, "round", committed.Commit.Round, "block", committed.ID, "transactions", len(transactions))
	n.runLocked(func() { n.startHeight(newView(committed)) })
}

func (n *node) startHeight(view protocol.View) {
	state, lastCommit, recordedCommit := view.State, view.LastCommit, view.RecordedCommit
	sizeLimit := computeBlockSizeLimit(state.Params, n.measureBlock(state.LastBlockID))
	n.height = heightState{
		View: view, blockSizeLimit: sizeLimit, startTime: n.getUptime(), blocks: map[chain.BlockID]*candidate{},
	}
	n.gossip.SetState(state, lastCommit)
	n.checkProgress()
	n.enqueueEvent(consensus.StartHeight{
		Height: state.Height + 1, Validators: state.Validators, LastValidators: state.LastValidators,
		LastCommit: lastCommit, RecordedCommit: recordedCommit, BlockInterval: state.Params.BlockInterval(),
	})
}
