package simulator

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/consensus"
	"github.com/haltsafe/haltsafe/internal/node/core"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session"
)

// nodeDisk is a node's store. Its slices are never modified in place, so a copy is a snapshot.
type nodeDisk struct {
	// commits[h-1] is the commit of height h. Only the first syncedCount survive a power loss:
	// as in the product, storing a pending block is what flushes the store.
	commits     []*chain.VoteGroup
	syncedCount int
	// pending holds the durable blocks above syncedCount.
	pending []*block
}

// nodeProcess runs the production driver and session as internal/node does.
type nodeProcess struct {
	host
	world     *world
	validator *validator
	isStandby bool
	// isClone marks a node that was started with a cloned cluster.
	isClone     bool
	clockOffset time.Duration
	liesUntil   time.Duration
	disk        nodeDisk
	diskHistory history[nodeDisk]
	// routes[e] is the replica that answers at endpoint e.
	routes []*replicaProcess
	nodeMemory
}

// nodeMemory is lost when the node stops.
type nodeMemory struct {
	driver                     *core.Driver
	ownStatement               core.Statement
	tickTimer, statementTimer  *timer
	session                    *session.Session
	startedAt                  time.Duration
	machineTimer, sessionTimer *timer
	connections                map[int]*connection
	events                     []core.Event
	view                       protocol.View
	gossip                     gossipStore
	claims                     []*chain.Claim
	// decision is the current height's commit until its block is applied.
	decision *chain.VoteGroup
}

// getUptime is the node's monotonic clock.
func (node *nodeProcess) getUptime() time.Duration { return node.world.now - node.startedAt }

func (node *nodeProcess) getWallClock() time.Time {
	return genesisTime.Add(node.world.now + node.clockOffset)
}

// getHeight returns the height that the node is deciding.
func (node *nodeProcess) getHeight() int64 { return node.view.State.Height + 1 }

func (node *nodeProcess) start() {
	if node.isUp {
		return
	}
	world := node.world
	world.markStarted(&node.host)
	config := consensus.Config{PublicKey: &node.validator.publicKey, Timeouts: consensus.DefaultTimeouts()}
	if node.isStandby {
		config.Role = consensus.RoleStandby
	}
	node.nodeMemory = nodeMemory{
		driver: core.NewDriver(time.Millisecond, core.Config{Consensus: config}), startedAt: world.now - time.Millisecond,
		tickTimer: &timer{}, statementTimer: &timer{},
		machineTimer: &timer{}, sessionTimer: &timer{}, connections: map[int]*connection{},
		session: session.New(session.Config{
			PublicKey: node.validator.publicKey, ChainID: chainID, Standby: node.isStandby, Random: world.random.Uint64(), WallOrigin: node.getWallClock(),
		}),
	}
	node.startHeight()
	for endpoint := range node.routes {
		node.connectLater(endpoint, 0)
	}
	node.scheduleRepair()
	node.flush()
}

func (node *nodeProcess) stop(mode stopMode) {
	if node.isUp {
		node.world.markStopped(&node.host, mode)
		for endpoint := range node.routes {
			if connection := node.connections[endpoint]; connection != nil {
				connection.breakOff(mode)
			}
		}
		node.nodeMemory = nodeMemory{}
	}
	if mode == stopPowerLoss {
		node.disk.commits = node.disk.commits[:node.disk.syncedCount]
	}
}

func (node *nodeProcess) startHeight() {
	node.view = protocol.View{State: node.world.ledger.states[0]}
	if height := len(node.disk.commits); height > 0 {
		node.view = node.world.ledger.newView(node.disk.commits[height-1])
	}
	node.view.CaughtUp = true
	node.decision = nil
	state := node.view.State
	node.claims = slices.DeleteFunc(node.claims, func(claim *chain.Claim) bool {
		return claim.Sequence <= state.Claims.Get(claim.Validator).Latest.GetSequence()
	})
	node.enqueueEvent(core.StartHeight{
		State: state, LastCommit: node.view.LastCommit, RecordedCommit: node.view.RecordedCommit, Condition: node.getCondition(),
	})
	node.resetGossip()
}

func (node *nodeProcess) enqueueEvent(event core.Event) {
	node.events = append(node.events, event)
}

// runLater runs action after a delay of up to maxDelay, if the node is still at the same height.
func (node *nodeProcess) runLater(maxDelay time.Duration, action func()) {
	state := node.view.State
	node.world.scheduleOn(&node.host, node.world.drawDuration(maxDelay/10, maxDelay), func() {
		if node.view.State == state {
			action()
			node.flush()
		}
	})
}

// flush runs the driver and the session until neither has input left.
func (node *nodeProcess) flush() {
	for isFirstPass := true; isFirstPass || len(node.events) > 0; isFirstPass = false {
		for index := 0; index < len(node.events); index++ {
			for _, effect := range node.driver.Handle(node.getUptime(), node.events[index]) {
				node.runEffect(effect)
			}
		}
		node.events = node.events[:0]
		node.handleSessionOutput(node.session.Flush())
	}
}

func (node *nodeProcess) runEffect(effect core.Effect) {
	world := node.world
	switch effect := effect.(type) {
	case consensus.EnterRound:
		if world.trace != nil {
			world.tracef(node.name, "enters %d/%d", effect.Height, effect.Round)
		}
		if effect.Round > node.view.Round+1 {
			world.count(counterRoundSkips)
		}
		node.view.Round = effect.Round
		node.view.RoundCertificate = effect.Certificate
		node.session.SetView(node.getUptime(), node.view)
		node.pruneGossip()
		if effect.Round > 0 && world.drawPercent(world.lockProbePercent) {
			node.probeLock(effect.Round, effect.Certificate)
		}
		for _, adversary := range world.adversaries {
			adversary.attackRound(node, effect.Round)
		}
	case consensus.UpdatePolka:
		node.view.Polka = effect.Polka
		node.session.SetView(node.getUptime(), node.view)
	case consensus.ScheduleTimer:
		world.setTimer(&node.host, node.machineTimer, node.startedAt+effect.At, node.handleMachineTimer)
	case consensus.Sign:
		if world.trace != nil {
			world.tracef(node.name, "requests %v", effect.Request.Message)
		}
		if polka := effect.Request.Polka; polka != nil && polka.Step == chain.StepPrecommit {
			world.count(counterLatePrecommits)
		}
		node.session.Sign(node.getUptime(), effect.Request)
	case consensus.PublishVotes:
		node.publishVotes(effect.Group)
	case consensus.PublishProposal:
		node.publishProposal(effect.Proposal)
	case consensus.BuildBlock:
		node.runLater(world.plan.maxWorkTime, func() { node.buildBlock(effect) })
	case consensus.FetchBlock:
		node.fetchBlock(effect.Block)
	case core.ScheduleTick:
		world.setTimer(&node.host, node.tickTimer, node.startedAt+effect.At, node.handleTick)
	case core.SetOwnStatement:
		node.ownStatement = effect.Statement
	case core.SetStatementDemand:
		node.setStatementDemand(effect.IsActive)
	case core.ReportDeferredCommit:
		world.count(counterDeferredCommits)
		world.checkDecision(node, effect.Commit)
	case core.Commit:
		world.checkDecision(node, effect.Commit)
		world.checkCommitGate(node)
		node.decision = effect.Commit
		node.applyDecision()
	}
}

func (node *nodeProcess) handleMachineTimer() {
	node.enqueueEvent(consensus.Timer{})
	node.flush()
}

func (node *nodeProcess) handleSessionTimer() {
	node.session.HandleTick(node.getUptime())
	node.flush()
}

func (node *nodeProcess) handleSessionOutput(output session.Output) {
	world := node.world
	for _, frame := range output.Frames {
		if connection := node.connections[frame.Endpoint]; connection != nil {
			for _, edited := range node.editFrame(frame.Frame, frame.Endpoint) {
				connection.sendToReplica(edited)
			}
		}
	}
	for _, result := range output.Results {
		world.observeSignResult(node, result)
		node.enqueueEvent(consensus.SignResult{Result: result})
	}
	if record := output.Record; record != nil {
		world.observeRecord(node, record)
		node.enqueueEvent(consensus.SignerRecord{Record: *record})
	}
	for _, claim := range output.Claims {
		node.publishClaim(claim)
	}
	for _, recovery := range output.Recovery {
		world.sendRecovery(&node.host, node.validator.address, recovery)
	}
	for _, err := range output.Errors {
		world.tracef(node.name, "session error: %v", err)
	}
	if output.Deadline != 0 {
		output.Deadline += node.startedAt
	}
	if output.Deadline != node.sessionTimer.deadline {
		world.setTimer(&node.host, node.sessionTimer, output.Deadline, node.handleSessionTimer)
	}
}

func (node *nodeProcess) buildBlock(request consensus.BuildBlock) {
	world, claims := node.world, node.claims
	if world.plan.replaysClaims && world.drawPercent(30) {
		claims = world.ledger.submittedClaims
	}
	var lastCommit *chain.VoteGroup
	if node.gossip.lastCommit != nil {
		lastCommit = node.gossip.lastCommit.Clone()
	}
	clock := node.getWallClock()
	if request.UseEarliestTime {
		clock = time.Unix(0, 0)
	}
	built := world.buildBlock(node.view.State, lastCommit, claims, clock)
	node.gossip.blocks = append(node.gossip.blocks, built)
	node.enqueueEvent(consensus.BlockBuilt{Height: built.height, Round: request.Round, Block: built.id})
	node.storeBlock(built)
}

func (node *nodeProcess) fetchBlock(id chain.BlockID) {
	if held := node.findBlock(id); held != nil {
		node.validateBlock(held)
	} else if !slices.Contains(node.gossip.missingBlocks, id) {
		node.gossip.missingBlocks = append(node.gossip.missingBlocks, id)
	}
}

// findBlock returns a block from the node's memory or disk, or nil.
func (node *nodeProcess) findBlock(id chain.BlockID) *block {
	found := node.world.ledger.built[id]
	if found == nil || slices.Contains(node.gossip.blocks, found) || slices.Contains(node.disk.pending, found) ||
		(found.height <= int64(len(node.disk.commits)) && node.world.ledger.blocks[found.height] == found) {
		return found
	}
	return nil
}

func (node *nodeProcess) validateBlock(held *block) {
	node.runLater(node.world.plan.maxWorkTime, func() {
		isTimely := held.id.Time == node.view.State.LastBlockID.Time+1 || held.id.Timestamp().Before(node.getWallClock().Add(time.Minute))
		node.enqueueEvent(consensus.BlockValidated{Height: held.height, Block: held.id, Valid: held.isValid, Timely: isTimely})
		if held.isValid {
			node.storeBlock(held)
		}
		node.applyDecision()
	})
}

func (node *nodeProcess) storeBlock(held *block) {
	node.runLater(node.world.plan.maxWorkTime, func() {
		disk := &node.disk
		disk.syncedCount = len(disk.commits)
		disk.pending = append(slices.DeleteFunc(slices.Clone(disk.pending), func(other *block) bool {
			return other == held || other.height < held.height
		}), held)
		node.diskHistory.add(node.world.now, *disk)
		node.enqueueEvent(consensus.BlockStored{Height: held.height, Block: held.id})
	})
}

func (node *nodeProcess) applyDecision() {
	if commit := node.decision; commit != nil && node.findBlock(commit.Block) != nil {
		node.decision = nil
		node.runLater(node.world.plan.maxWorkTime, func() { node.applyCommits(commit) })
	}
}

func (node *nodeProcess) applyCommits(commits ...*chain.VoteGroup) {
	for _, passed := range commits[:len(commits)-1] {
		node.session.ObservePassedView(node.world.ledger.newView(passed))
	}
	node.disk.commits = slices.Concat(node.disk.commits, commits)
	node.startHeight()
}
