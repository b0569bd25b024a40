package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/wal"
)

// vetoTimeout is the time without faults after which every veto must have arrived.
const vetoTimeout = 5 * time.Second

// plannedHalt holds the chain in one round, as a halt height does, while the first key gets a second signer. No round
// passes before the vetoes have had their time, so the faults may delay and lose those at will.
type plannedHalt struct {
	*world
	original *cluster
	// image is a stopped copy of each replica from the start of the halt, and imageNodes are the nodes of that copy.
	image      []*replicaProcess
	imageNodes []*nodeProcess
	// second is the target of a migration or a recovery, or nil.
	second *cluster
	// cutEnds end the cuts that may not outlast the faults, and nodeCutEnds those that may not outlast the first check.
	cutEnds, nodeCutEnds []func()
}

// plannedHaltFaults are the families of a run. The last has every kind.
var plannedHaltFaults = [][]func(*plannedHalt){
	{(*plannedHalt).restartImage},
	{(*plannedHalt).failOverReplica, (*plannedHalt).splitSites, (*plannedHalt).restartOriginalReplica},
	{(*plannedHalt).recoverFalsely},
	{(*plannedHalt).swapReplica},
	{(*plannedHalt).replaceReplicaKey, (*plannedHalt).replaceReplicaKey, (*plannedHalt).restartImage},
	{(*plannedHalt).startMachineImage},
	{(*plannedHalt).migrateFromOriginal, (*plannedHalt).restartImage, (*plannedHalt).restartOriginal},
	{(*plannedHalt).migrateFromImage},
	{(*plannedHalt).pairCloneWithPeer},
	{
		(*plannedHalt).restartImage, (*plannedHalt).failOverReplica, (*plannedHalt).splitSites,
		(*plannedHalt).restartOriginalReplica, (*plannedHalt).restartOriginal, (*plannedHalt).recoverFalsely,
		(*plannedHalt).swapReplica, (*plannedHalt).replaceReplicaKey, (*plannedHalt).startMachineImage,
		(*plannedHalt).migrateFromOriginal, (*plannedHalt).migrateFromImage, (*plannedHalt).cutNodeFromReplica,
		(*plannedHalt).restoreOriginalReplica, (*plannedHalt).pairCloneWithPeer, (*plannedHalt).rerouteNode,
	},
}

func runPlannedHalt(world *world, _ int) {
	if !world.lacksWindows && world.drawPercent(25) {
		world.runUnheardClone()
		return
	}
	world.runPlannedHaltWith(min(world.random.IntN(2*len(plannedHaltFaults)), len(plannedHaltFaults)-1))
}

// startPlannedHalt halts the chain, and takes an image of the first operator's cluster.
func (w *world) startPlannedHalt() *plannedHalt {
	plan := w.drawPlan(1, false)
	plan.epochs[0].powers = []int64{25, 38, 37}
	plan.rules = chain.NewestRules
	plan.operators[0].exposure = exposureSilentRollback
	plan.operators[0].replicaCount = drawElement(w.scheduler, []int{1, 3, 3})
	plan.sameIdentityPercent, plan.awaitsVetoes = 100, true
	w.build(plan.addSingleOperators())
	w.waitUntilContinuous()
	w.isWithheld = func(_ *nodeProcess, message chain.Message) bool { return message.Height > w.ledger.getHeight() }
	w.runFor(4 * time.Second)

	halt := &plannedHalt{world: w, original: w.clusters[0]}
	for _, replica := range halt.original.replicas {
		halt.image = append(halt.image, w.cloneReplica(replica, w.now))
	}
	for _, clone := range halt.image {
		clone.peers = slices.Clone(halt.image)
	}
	return halt
}

// runUnheardClone lets rounds and heights pass while no veto arrives, so that only windows separate the two signers.
func (w *world) runUnheardClone() {
	halt := w.startPlannedHalt()
	w.vetoLossPercent = 100
	faults := []func(*plannedHalt){
		(*plannedHalt).restartImage, (*plannedHalt).restartOriginal, (*plannedHalt).restartOriginalReplica,
		(*plannedHalt).restartAttester, (*plannedHalt).pairCloneWithPeer, (*plannedHalt).swapReplica,
	}
	drawElement(w.scheduler, []func(){halt.restartImage, halt.migrateFromImage, halt.pairCloneWithPeer})()
	w.runFor(w.drawDuration(0, 8*time.Second))
	for range 1 + w.random.IntN(4) {
		// The original prevotes the block and the clone nil, and no block gets a polka.
		halt.passRounds(func(node *nodeProcess) bool { return node.isClone || !node.serves(w.validators[0]) })
		if w.drawPercent(30) {
			w.isWithheld = nil
			w.runFor(w.drawDuration(0, 3*time.Second))
		}
		drawElement(w.scheduler, faults)(halt)
	}
	w.vetoLossPercent = 0
	halt.runRounds()
}

// restartAttester cuts the power of another operator's signer.
func (h *plannedHalt) restartAttester() {
	h.restartReplicas(drawElement(h.scheduler, h.clusters[1:]).replicas...)
}

func (w *world) runPlannedHaltWith(familyIndex int) {
	halt := w.startPlannedHalt()
	w.maxVetoDelay, w.vetoLossPercent = w.drawMilliseconds(0, 600, 600, 2000), drawElement(w.scheduler, []int{0, 0, 0, 90})
	w.tracef("plan", "fault family %d", familyIndex)
	for range 1 + w.random.IntN(8) {
		drawElement(w.scheduler, plannedHaltFaults[familyIndex])(halt)
		w.runFor(w.drawDuration(0, w.drawMilliseconds(500, 3000, 8000)))
	}
	w.maxVetoDelay, w.vetoLossPercent = 0, 0
	halt.requireOneSigner(halt.cutEnds)
	// A replica without a node vetoes nothing, so no round may pass before its node is back.
	if len(halt.nodeCutEnds) > 0 {
		halt.requireOneSigner(halt.nodeCutEnds)
	}
	halt.runRounds()
}

func (h *plannedHalt) requireOneSigner(cutEnds []func()) {
	for _, endCut := range cutEnds {
		endCut()
	}
	// A clone can get its halt proof at any time, and is unfenced until its veto arrives.
	h.runFor(2 * vetoTimeout)
	for _, validator := range h.original.validators {
		if !h.runUntil(vetoTimeout, func() bool { return h.findDisjointMajorities(validator) == "" }) {
			h.failf(failureTwoSigners, "%s can both sign for %s", h.findDisjointMajorities(validator), validator.name)
		}
	}
}

// passRounds withholds proposals from the nodes that match, and asks every replica for conflicting votes.
func (h *plannedHalt) passRounds(matches func(*nodeProcess) bool) {
	h.isWithheld = func(node *nodeProcess, message chain.Message) bool {
		return message.Step == chain.StepProposal && matches(node)
	}
	for range 8 {
		h.runFor(time.Second)
		for _, cluster := range h.clusters {
			cluster.probeReplicas()
		}
	}
}

// runRounds lets rounds pass without a block, and then ends the halt.
func (h *plannedHalt) runRounds() {
	h.passRounds(func(*nodeProcess) bool { return true })
	for _, driver := range h.migrations {
		driver.source = h.original
	}
	for _, node := range h.nodes {
		node.keyOwner = nil
	}
	h.heal()
	h.requireRecovery()
}

// findDisjointMajorities names two sets of processes without a common member that can each sign for validator through
// a node, or returns "".
func (w *world) findDisjointMajorities(validator *validator) string {
	state := w.ledger.getLatestState()
	sequence := state.Claims.Get(validator.publicKey).GetInForce(state.Height + 1).GetSequence()
	groups := map[*replicaProcess]protocol.GroupStatus{}
	var members []*replicaProcess
	for _, candidate := range w.processes {
		if process, isReplica := candidate.(*replicaProcess); isReplica && process.isUp &&
			slices.Contains(process.cluster.validators, validator) {
			if groups[process] = process.getKeyStatus(validator).GetGroup(sequence); groups[process].Member {
				members = append(members, process)
			}
		}
	}
	var majorities [][]*host
	for _, holder := range members {
		hasNode := slices.ContainsFunc(holder.connections, func(open *connection) bool {
			return w.canExchange(&open.node.host, &holder.host)
		})
		for _, other := range members {
			own, others := groups[holder].Incarnations, groups[other].Incarnations
			isPair := holder.cluster == other.cluster && holder.index != other.index && holder.peers[other.index] == other &&
				other.peers[holder.index] == holder && w.canExchange(&holder.host, &other.host) &&
				own[holder.index] == others[holder.index] && own[other.index] == others[other.index]
			if hasNode && !holder.cluster.isWitness(holder.index) && (isPair || holder == other && len(holder.peers) == 1) {
				majorities = append(majorities, []*host{&holder.host, &other.host})
			}
		}
	}
	for index, first := range majorities {
		for _, second := range majorities[:index] {
			if !slices.Contains(first, second[0]) && !slices.Contains(first, second[1]) {
				return fmt.Sprintf("%v and %v", first, second)
			}
		}
	}
	return ""
}

// startNodes gives replicas nodes of their own.
func (h *plannedHalt) startNodes(replicas []*replicaProcess) (nodes []*nodeProcess) {
	return h.cloneNodes(h.original, replicas, h.now)
}

func (h *plannedHalt) startImageNodes() {
	if h.imageNodes == nil {
		h.imageNodes = h.startNodes(h.image)
	}
}

func (h *plannedHalt) restartReplicas(replicas ...*replicaProcess) {
	for _, replica := range replicas {
		replica.stop(stopMode(h.random.IntN(2)))
	}
	for _, replica := range replicas {
		replica.start()
	}
}

// restartImage starts the copy of the cluster anew, at times without its witness.
func (h *plannedHalt) restartImage() {
	h.startImageNodes()
	h.restartReplicas(h.image[:min(len(h.image), 2+h.random.IntN(2))]...)
}

func (h *plannedHalt) restartOriginal() { h.restartReplicas(h.original.replicas...) }

func (h *plannedHalt) restartOriginalReplica() {
	h.restartReplicas(drawElement(h.scheduler, h.original.replicas))
}

func (h *plannedHalt) restoreOriginalReplica() {
	replica := drawElement(h.scheduler, h.original.replicas)
	replica.stop(stopPowerLoss)
	replica.rollBack(h.drawDuration(keyCreationTime, h.now), wal.SignNone)
	replica.start()
}

// swapReplica runs a replica's copy while that replica is down, and then both.
func (h *plannedHalt) swapReplica() {
	replica := drawElement(h.scheduler, h.original.replicas)
	replica.stop(stopKill)
	h.restartImage()
	h.runFor(h.drawDuration(0, 8*time.Second))
	replica.start()
}

// failOverReplica cuts the second key holder off from its peers, and gives its address to its copy.
func (h *plannedHalt) failOverReplica() {
	replicas := h.original.replicas
	if len(replicas) == 1 || replicas[0].peers[1] != replicas[1] {
		return
	}
	clone := h.image[1]
	clone.peers = slices.Clone(replicas)
	replicas[0].peers[1], replicas[2].peers[1] = clone, clone
	h.cutEnds = append(h.cutEnds, h.addPartition(listHosts(replicas[1:2]), []*host{&replicas[0].host, &replicas[2].host}))
	h.startImageNodes()
	h.restartReplicas(clone)
}

// splitSites follows failOverReplica. It leaves the first key holder with the former second one, and the witness with
// the copy, until the halt ends.
func (h *plannedHalt) splitSites() {
	replicas := h.original.replicas
	if len(replicas) == 1 || replicas[0].peers[1] == replicas[1] {
		return
	}
	h.addPartition(listHosts(replicas[:2]), []*host{&replicas[2].host, &h.image[1].host})
	replicas[0].peers[1] = replicas[1]
	if h.drawPercent(50) {
		replicas[0].stop(stopPowerLoss)
	}
	for _, endCut := range h.cutEnds {
		endCut()
	}
	replicas[0].start()
}

// pairCloneWithPeer splits the cluster until the halt ends: one replica and a copy of the second against the second and
// the third. The original's nodes may be down until the copy has its proof, and the copy's nodes then lose it.
func (h *plannedHalt) pairCloneWithPeer() {
	if len(h.original.replicas) == 1 || h.imageNodes != nil {
		return
	}
	order, replicas := h.random.Perm(protocol.MaxReplicas), h.original.replicas
	peer, clone := replicas[order[0]], h.image[order[1]]
	h.addPartition([]*host{&peer.host, &clone.host}, []*host{&replicas[order[1]].host, &replicas[order[2]].host})
	clone.peers = slices.Clone(replicas)
	clone.peers[clone.index], peer.peers[clone.index] = clone, clone
	h.imageNodes = h.startNodes([]*replicaProcess{peer, clone})
	h.restartReplicas(clone)
	if h.drawPercent(50) {
		h.rerouteNode()
		return
	}
	stopped := slices.DeleteFunc(slices.Clone(h.original.validators[0].nodes), func(node *nodeProcess) bool {
		return node.isClone
	})
	for _, node := range stopped {
		node.stop(stopKill)
	}
	h.runFor(h.drawDuration(4*time.Second, 10*time.Second))
	h.nodeCutEnds = append(h.nodeCutEnds, h.addPartition(listHosts(h.imageNodes), []*host{&clone.host}))
	for _, node := range stopped {
		node.start()
	}
}

// rerouteNode has the address of a replica lead one of the original's nodes to its running copy.
func (h *plannedHalt) rerouteNode() {
	node := h.original.validators[0].nodes[0]
	for index, clone := range h.image {
		if original := h.original.replicas[index]; clone.isUp && slices.Contains(node.routes, original) {
			node.reroute(original, clone)
			h.nodeCutEnds = append(h.nodeCutEnds, func() { node.reroute(clone, original) })
			return
		}
	}
}

func (h *plannedHalt) cutNodeFromReplica() {
	node := drawElement(h.scheduler, h.original.validators[0].nodes)
	replica := drawElement(h.scheduler, node.routes)
	h.tracef("network", "cuts %s <-> %s", node.name, replica.name)
	h.nodeCutEnds = append(h.nodeCutEnds, h.addPartition([]*host{&node.host}, []*host{&replica.host}))
}

// replaceReplicaKey is `signer replace` on the same machine.
func (h *plannedHalt) replaceReplicaKey() {
	if len(h.original.replicas) == 1 || h.second != nil {
		return
	}
	replica := drawElement(h.scheduler, h.original.replicas)
	replica.stop(stopPowerLoss)
	replica.rollBack(h.now, wal.SignEmpty)
	replica.replicaKey = newKeyPair(fmt.Sprintf("%s at %v", replica.name, h.now))
	replica.start()
	h.runFor(2 * time.Second)
}

// startMachineImage starts the copy with the node keys of the original's nodes.
func (h *plannedHalt) startMachineImage() {
	if h.imageNodes == nil {
		h.startImageNodes()
		for _, node := range h.imageNodes {
			node.keyOwner = node.validators[0].nodes[0]
		}
	}
	h.restartImage()
}

// recoverFalsely is `signer recover` and `signer confirm-moved`, although the former cluster runs.
func (h *plannedHalt) recoverFalsely() {
	if h.second != nil {
		return
	}
	h.second = h.startEmptyCluster(h.original, drawElement(h.scheduler, []int{1, 3}), func(target *cluster) {
		for _, validator := range target.validators {
			validator.cluster = target
			target.initializeKey(validator, false)
		}
	})
	h.startNodes(h.second.replicas)
	h.runFor(4 * time.Second)
	for _, command := range []protocol.Command{
		{TakeOver: true}, {ConfirmMoved: &protocol.ConfirmMoved{Members: h.second.listMembers()}},
	} {
		for _, process := range h.second.replicas {
			for _, validator := range h.second.validators {
				sequence := process.getKeyStatus(validator).Claims.Latest.GetSequence()
				command.Key, command.Scope = validator.keyID, protocol.StatementScope{ClusterID: h.original.id, Sequence: sequence}
				process.handleCommand(command)
			}
		}
	}
}

// migrateFromOriginal may cut the target's nodes off until the faults end, so that the handover stays inactive.
func (h *plannedHalt) migrateFromOriginal() {
	if nodes := h.startMigration(h.original); h.drawPercent(70) {
		h.cutEnds = append(h.cutEnds, h.addPartition(listHosts(nodes), listHosts(h.nodes)))
	}
}

// migrateFromImage has the administrator reach the copy, which may have no node.
func (h *plannedHalt) migrateFromImage() {
	if h.second == nil {
		h.restartReplicas(h.image...)
		reached := *h.original
		reached.replicas = h.image
		h.startMigration(&reached)
	}
}

func (h *plannedHalt) startMigration(source *cluster) (targetNodes []*nodeProcess) {
	if h.second != nil {
		return nil
	}
	h.second = h.migrateCluster(source, drawElement(h.scheduler, []int{1, 3}), func(*nodeProcess) bool { return false })
	targetNodes = h.startNodes(h.second.replicas)
	h.runFor(h.drawDuration(0, 4*time.Second))
	return targetNodes
}
