package simulator

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/consensus"
	"github.com/haltsafe/haltsafe/internal/node/core"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofenc"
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
	world *world
	// validators belong to one operator. removedAt has those whose credentials the node lacks at present.
	validators []*validator
	removedAt  map[*validator]time.Duration
	isStandby  bool
	// isClone marks a node that was started with a cloned cluster.
	isClone bool
	// keyOwner is the node whose node key this one has, or nil.
	keyOwner    *nodeProcess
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
	ownStatements              []core.Statement
	tickTimer, statementTimer  *timer
	session                    *session.Group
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
func (n *nodeProcess) getUptime() time.Duration { return n.world.now - n.startedAt }

func (n *nodeProcess) getWallClock() time.Time {
	return genesisTime.Add(n.world.now + n.clockOffset)
}

// getHeight returns the height that the node is deciding.
func (n *nodeProcess) getHeight() int64 { return n.view.State.Height + 1 }

func (n *nodeProcess) start() {
	if n.isUp {
		return
	}
	world := n.world
	world.markStarted(&n.host)
	config := consensus.Config{Keys: n.listKeys(), Timeouts: consensus.DefaultTimeouts()}
	if n.isStandby {
		config.Role = consensus.RoleStandby
	}
	n.nodeMemory = nodeMemory{
		driver:    core.NewDriver(time.Millisecond, core.Config{Consensus: config}),
		startedAt: world.now - time.Millisecond,
		tickTimer: &timer{}, statementTimer: &timer{},
		machineTimer: &timer{}, sessionTimer: &timer{}, connections: map[int]*connection{},
		session: session.NewGroup(session.Config{
			ChainID: chainID, Standby: n.isStandby, Random: world.random.Uint64(),
			WallOrigin: n.getWallClock(), Links: proofenc.LinkSource{LoadAfter: n.loadLinkAfter},
		}),
	}
	for _, key := range config.Keys {
		n.session.AddKey(n.getUptime(), key)
	}
	n.startHeight()
	for endpoint := range n.routes {
		n.connectLater(endpoint, 0)
	}
	n.scheduleRepair()
	n.flush()
}

func (n *nodeProcess) stop(mode stopMode) {
	if n.isUp {
		n.world.markStopped(&n.host, mode)
		for endpoint := range n.routes {
			if connection := n.connections[endpoint]; connection != nil {
				connection.breakOff(mode)
			}
		}
		n.nodeMemory = nodeMemory{}
	}
	if mode == stopPowerLoss {
		n.disk.commits = n.disk.commits[:n.disk.syncedCount]
	}
}

func (n *nodeProcess) startHeight() {
	n.view = protocol.View{State: n.world.ledger.states[0]}
	if height := len(n.disk.commits); height > 0 {
		n.view = n.world.ledger.newView(n.disk.commits[height-1])
	}
	n.view.CaughtUp = true
	n.decision = nil
	state := n.view.State
	n.claims = slices.DeleteFunc(n.claims, func(claim *chain.Claim) bool {
		return claim.Sequence <= state.Claims.Get(claim.Validator).Latest.GetSequence()
	})
	n.enqueueEvent(core.StartHeight{
		State: state, LastCommit: n.view.LastCommit, RecordedCommit: n.view.RecordedCommit, Condition: n.getCondition(),
	})
	n.resetGossip()
}

func (n *nodeProcess) enqueueEvent(event core.Event) {
	n.events = append(n.events, event)
}

// runLater runs action after a delay of up to maxDelay, if the node is still at the same height.
func (n *nodeProcess) runLater(maxDelay time.Duration, action func()) {
	state := n.view.State
	n.world.scheduleOn(&n.host, n.world.drawDuration(maxDelay/10, maxDelay), func() {
		if n.view.State == state {
			action()
			n.flush()
		}
	})
}

// flush runs the driver and the session until neither has input left.
func (n *nodeProcess) flush() {
	for isFirstPass := true; isFirstPass || len(n.events) > 0; isFirstPass = false {
		for index := 0; index < len(n.events); index++ {
			for _, effect := range n.driver.Handle(n.getUptime(), n.events[index]) {
				n.runEffect(effect)
			}
		}
		n.events = n.events[:0]
		n.handleSessionOutput(n.session.Flush())
	}
}

func (n *nodeProcess) runEffect(effect core.Effect) {
	world := n.world
	switch effect := effect.(type) {
	case consensus.EnterRound:
		if world.trace != nil {
			world.tracef(n.name, "enters %d/%d", effect.Height, effect.Round)
		}
		if effect.Round > n.view.Round+1 {
			world.count(counterRoundSkips)
		}
		n.view.Round = effect.Round
		n.view.RoundCertificate = effect.Certificate
		n.session.SetView(n.getUptime(), n.view)
		n.pruneGossip()
		if effect.Round > 0 && world.drawPercent(world.lockProbePercent) {
			for _, validator := range n.validators {
				n.probeLock(validator, effect.Round, effect.Certificate)
			}
		}
		for _, adversary := range world.adversaries {
			adversary.attackRound(n, effect.Round)
		}
	case consensus.UpdatePolka:
		n.view.Polka = effect.Polka
		n.session.SetView(n.getUptime(), n.view)
	case consensus.ScheduleTimer:
		world.setTimer(&n.host, n.machineTimer, n.startedAt+effect.At, n.handleMachineTimer)
	case consensus.Sign:
		for _, request := range effect.Requests {
			n.requestSignature(request)
		}
	case consensus.PublishVotes:
		n.publishVotes(effect.Group)
	case consensus.PublishProposal:
		n.publishProposal(effect.Proposal)
	case consensus.BuildBlock:
		n.runLater(world.plan.maxWorkTime, func() { n.buildBlock(effect) })
	case consensus.FetchBlock:
		n.fetchBlock(effect.Block)
	case core.ScheduleTick:
		world.setTimer(&n.host, n.tickTimer, n.startedAt+effect.At, n.handleTick)
	case core.SetOwnStatements:
		n.ownStatements = effect.Statements
	case core.SetStatementDemand:
		n.setStatementDemand(effect.IsActive)
	case core.ReportDeferredCommit:
		world.count(counterDeferredCommits)
		world.checkDecision(n, effect.Commit)
	case core.Commit:
		world.checkDecision(n, effect.Commit)
		world.checkCommitGate(n)
		n.decision = effect.Commit
		n.applyDecision()
	}
}

func (n *nodeProcess) requestSignature(request consensus.KeyRequest) {
	world := n.world
	if world.trace != nil {
		world.tracef(n.name, "requests %v for %s", request.Message, world.validatorsByKey[request.Key].name)
	}
	if polka := request.Polka; polka != nil && polka.Step == chain.StepPrecommit {
		world.count(counterLatePrecommits)
	}
	n.session.Sign(n.getUptime(), request.Key, request.SignRequest)
}

func (n *nodeProcess) handleMachineTimer() {
	n.enqueueEvent(consensus.Timer{})
	n.flush()
}

func (n *nodeProcess) handleSessionTimer() {
	n.session.HandleTick(n.getUptime())
	n.flush()
}

func (n *nodeProcess) handleSessionOutput(output session.GroupOutput) {
	world := n.world
	for _, frame := range output.Frames {
		if connection := n.connections[frame.Endpoint]; connection != nil {
			for _, edited := range n.editFrame(frame.Frame, frame.Endpoint) {
				connection.sendToReplica(edited)
			}
		}
	}
	var results consensus.SignResults
	for _, result := range output.Results {
		world.observeSignResult(n, result.SignResult)
		results.Results = append(results.Results, consensus.KeyResult(result))
	}
	if len(results.Results) > 0 {
		n.enqueueEvent(results)
	}
	var records consensus.SignerRecords
	for _, record := range output.Records {
		world.observeRecord(n, record)
		records.Records = append(records.Records, consensus.KeyRecord{Key: record.Key, Record: *record.Record})
	}
	if len(records.Records) > 0 {
		n.enqueueEvent(records)
	}
	for _, claim := range output.Claims {
		n.publishClaim(claim)
	}
	for _, recovery := range output.Recovery {
		world.sendRecovery(&n.host, append([]chain.Address{recovery.From}, n.listAddresses()...), recovery)
	}
	for _, err := range output.Errors {
		world.tracef(n.name, "session error: %v", err)
	}
	if output.Deadline != 0 {
		output.Deadline += n.startedAt
	}
	if output.Deadline != n.sessionTimer.deadline {
		world.setTimer(&n.host, n.sessionTimer, output.Deadline, n.handleSessionTimer)
	}
}

func (n *nodeProcess) buildBlock(request consensus.BuildBlock) {
	world, claims := n.world, n.claims
	if world.plan.replaysClaims && world.drawPercent(30) {
		claims = world.ledger.submittedClaims
	}
	var lastCommit *chain.VoteGroup
	if n.gossip.lastCommit != nil {
		lastCommit = n.gossip.lastCommit.Clone()
	}
	clock := n.getWallClock()
	if request.UseEarliestTime {
		clock = time.Unix(0, 0)
	}
	built := world.buildBlock(n.view.State, lastCommit, claims, clock)
	n.gossip.blocks = append(n.gossip.blocks, built)
	n.enqueueEvent(consensus.BlockBuilt{Height: built.height, Round: request.Round, Block: built.id})
	n.storeBlock(built)
}

func (n *nodeProcess) fetchBlock(id chain.BlockID) {
	if held := n.findBlock(id); held != nil {
		n.validateBlock(held)
	} else if !slices.Contains(n.gossip.missingBlocks, id) {
		n.gossip.missingBlocks = append(n.gossip.missingBlocks, id)
	}
}

// findBlock returns a block from the node's memory or disk, or nil.
func (n *nodeProcess) findBlock(id chain.BlockID) *block {
	found := n.world.ledger.built[id]
	if found == nil || slices.Contains(n.gossip.blocks, found) || slices.Contains(n.disk.pending, found) ||
		(found.height <= int64(len(n.disk.commits)) && n.world.ledger.blocks[found.height] == found) {
		return found
	}
	return nil
}

func (n *nodeProcess) validateBlock(held *block) {
	n.runLater(n.world.plan.maxWorkTime, func() {
		isTimely := held.id.Time == n.view.State.LastBlockID.Time+1 ||
			held.id.Timestamp().Before(n.getWallClock().Add(time.Minute))
		n.enqueueEvent(consensus.BlockValidated{
			Height: held.height, Block: held.id, Valid: held.isValid, Timely: isTimely,
		})
		if held.isValid {
			n.storeBlock(held)
		}
		n.applyDecision()
	})
}

func (n *nodeProcess) storeBlock(held *block) {
	n.runLater(n.world.plan.maxWorkTime, func() {
		disk := &n.disk
		disk.syncedCount = len(disk.commits)
		disk.pending = append(slices.DeleteFunc(slices.Clone(disk.pending), func(other *block) bool {
			return other == held || other.height < held.height
		}), held)
		n.diskHistory.add(n.world.now, *disk)
		n.enqueueEvent(consensus.BlockStored{Height: held.height, Block: held.id})
	})
}

func (n *nodeProcess) applyDecision() {
	if commit := n.decision; commit != nil && n.findBlock(commit.Block) != nil {
		n.decision = nil
		n.runLater(n.world.plan.maxWorkTime, func() { n.applyCommits(commit) })
	}
}

func (n *nodeProcess) applyCommits(commits ...*chain.VoteGroup) {
	for _, passed := range commits[:len(commits)-1] {
		n.session.ObservePassedView(n.world.ledger.newView(passed))
	}
	n.disk.commits = slices.Concat(n.disk.commits, commits)
	n.startHeight()
}

// loadLinkAfter returns the next block after which the validator set changes, or nil.
func (n *nodeProcess) loadLinkAfter(height int64) *proofenc.Link {
	for _, commit := range n.disk.commits {
		view := n.world.ledger.newView(commit)
		if state := view.State; commit.Height > height && state.LastValidators.Hash() != state.Validators.Hash() {
			return &proofenc.Link{
				Header: view.LastBlock.Header, Commit: commit,
				Validators: state.LastValidators, NextValidators: state.Validators,
			}
		}
	}
	return nil
}
