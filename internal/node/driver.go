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
	// state is the state after the previous height. lastCommit is that height's commit, and
	// recordedCommit the one inside its block.
	state                      *chain.State
	lastCommit, recordedCommit *chain.VoteGroup
	blockSizeLimit             int64
	startTime                  time.Duration

	round     int32
	reachable chain.Bitmap
	polka     *chain.VoteGroup
	blocks    map[chain.BlockID]*candidate
	// decision is set once the commit is seen and confirmed; applying, once its block has gone to the executor.
	decision *chain.VoteGroup
	applying bool
}

func (height *heightState) getNumber() int64 { return height.state.Height + 1 }

func (node *node) startConsensus() {
	config := consensus.Config{PublicKey: node.publicKey, Timeouts: consensus.DefaultTimeouts()}
	if node.config.Standby {
		config.Role = consensus.RoleStandby
	}
	node.startTime, node.freshness.wallStartTime, node.machine = time.Now(), node.env.Now(), consensus.NewMachine(config)
	node.timer = time.AfterFunc(math.MaxInt64, func() { node.dispatchEvent(consensus.Timer{}) })
	node.progressTimer = time.AfterFunc(math.MaxInt64, func() { node.runLocked(node.checkProgress) })
	state := node.executor.State()
	node.mempool.Update(state, nil)
	var recordedCommit *chain.VoteGroup
	if block, _, err := node.store.LoadBlock(state.Height); err == nil {
		recordedCommit = block.LastCommit
	}
	node.runLocked(func() { node.startHeight(state, node.executor.LastCommit(), recordedCommit) })
}

// runLocked runs action under the mutex, and then the machine on each event that was queued.
func (node *node) runLocked(action func()) {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	if node.stopped {
		return
	}
	action()
	for index := 0; index < len(node.queue); index++ {
		for _, effect := range node.machine.Handle(node.getUptime(), node.queue[index]) {
			node.runEffect(effect)
		}
	}
	clear(node.queue)
	node.queue = node.queue[:0]
}

// enqueueEvent requires the mutex.
func (node *node) enqueueEvent(event consensus.Event) { node.queue = append(node.queue, event) }

func (node *node) dispatchEvent(event consensus.Event) {
	node.runLocked(func() { node.enqueueEvent(event) })
}

func (node *node) runEffect(effect consensus.Effect) {
	switch effect := effect.(type) {
	case consensus.EnterRound:
		node.height.round = effect.Round
		node.gossip.SetRound(effect.Round)
		node.mempool.SetRound(effect.Round)
		node.publishView()
		node.env.Logger.Debug("entered round", "height", effect.Height, "round", effect.Round, "is_proposer", effect.IsProposer)
	case consensus.UpdatePolka:
		node.height.polka = effect.Polka
		node.publishView()
	case consensus.ScheduleTimer:
		node.timer.Reset(effect.At - node.getUptime())
	case consensus.Sign:
		node.requestSignature(effect.Request)
	case consensus.PublishVotes:
		node.gossip.PublishVotes(effect.Group)
		node.prepareBlock(effect.Group.Message)
	case consensus.BuildBlock:
		node.buildBlock(effect.Round)
	case consensus.PublishProposal:
		node.publishProposal(effect.Proposal)
	case consensus.FetchBlock:
		node.fetchBlock(effect.Block)
	case consensus.Decide:
		node.confirmDecision(effect.Commit)
	default:
		panic(fmt.Sprintf("consensus effect %T has no handler", effect))
	}
}

// handleCommit follows every applied block, whether consensus or catch-up applied it.
func (node *node) handleCommit(committed *execution.Committed) {
	node.commitTime.Store(int64(node.getUptime()))
	var transactions [][]byte
	var recordedCommit *chain.VoteGroup
	if block := committed.Block; block != nil {
		transactions, recordedCommit = block.Transactions, block.LastCommit
		node.env.Observer.ObserveBlock(platform.AppliedBlock{
			Block: block, Commit: committed.Commit, ResultCodes: execution.GetResultCodes(committed.Results), State: committed.State,
		})
		node.metrics.transactions.Add(float64(len(transactions)))
	}
	node.mempool.Update(committed.State, transactions)
	node.rpc.NotifyCommit()
	if committed.CatchingUp {
		if node.signer != nil {
			node.signer.ObservePassedView(protocol.View{State: committed.State, LastCommit: committed.Commit})
		}
		return
	}
	node.env.Logger.Info("committed", "height", committed.State.Height, "round", committed.Commit.Round, "block", committed.ID, "transactions", len(transactions))
	node.runLocked(func() { node.startHeight(committed.State, committed.Commit, recordedCommit) })
}

func (node *node) startHeight(state *chain.State, lastCommit, recordedCommit *chain.VoteGroup) {
	sizeLimit := computeBlockSizeLimit(state.Params, node.measureBlock(state.LastBlockID))
	node.height = heightState{
		state: state, lastCommit: lastCommit, recordedCommit: recordedCommit,
		blockSizeLimit: sizeLimit, startTime: node.getUptime(), blocks: map[chain.BlockID]*candidate{},
	}
	node.gossip.SetState(state, lastCommit)
	node.checkProgress()
	node.enqueueEvent(consensus.StartHeight{
		Height: state.Height + 1, Validators: state.Validators, LastValidators: state.LastValidators,
		LastCommit: lastCommit, RecordedCommit: recordedCommit, BlockInterval: state.Params.BlockInterval(),
	})
}
