package lease_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

// renewalSimulation runs one cluster through the rounds of a halted height, with no operator. Its faults are those that
// start a renewal, and any others at each frame of that renewal.
type renewalSimulation struct {
	simulation
	cluster *signertest.Cluster
	// position is the highest slot that a node has reached.
	position chain.Position
	// nodes has the node of each key holder's process.
	nodes map[*signertest.Process]*lockingNode
	// leasedEpochs has each epoch that had the lease at a request.
	leasedEpochs map[lease.Epoch]bool
}

// lockingNode never makes use of its exemption from the key's lock.
type lockingNode struct {
	id       uint64
	isLocked bool
}

func newRenewalSimulation(t *testing.T, random *rand.Rand) *renewalSimulation {
	s := &renewalSimulation{
		simulation: simulation{network: newNetwork(t, largePower), random: random},
		position:   chain.Position{Height: 4, Step: chain.StepPrevote}, nodes: map[*signertest.Process]*lockingNode{},
		leasedEpochs: map[lease.Epoch]bool{},
	}
	s.cluster = s.startGenerated(3)
	s.copies, s.isHalted, s.reachesPeerPort = []*signertest.Cluster{s.cluster}, true, true
	checkSlot := s.CheckSignature
	s.CheckSignature = func(message chain.Message) {
		checkSlot(message)
		for _, other := range s.signed {
			s.requireLock(other[0], message)
			s.requireLock(message, other[0])
		}
	}
	return s
}

func (s *renewalSimulation) requireLock(precommit, prevote chain.Message) {
	if precommit.Step == chain.StepPrecommit && !precommit.Block.IsNil() && prevote.Step == chain.StepPrevote &&
		precommit.Height == prevote.Height && precommit.Round < prevote.Round {
		require.Equal(s.t, precommit.Block.Hash, prevote.Block.Hash, "broken lock: %v after %v", prevote, precommit)
	}
}

// TestInterruptedRenewalSimulation requires that no slot gets two signatures, and that no prevote breaks the lock.
func TestInterruptedRenewalSimulation(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		s := newRenewalSimulation(t, random)
		triggers := []func(){s.splitSlot, s.splitSlot, s.silenceAndRestart, s.displaceReplicas}
		faults := []func(){
			s.restartReplica, s.restoreReplica, s.cloneReplica, s.partitionReplicas, s.isolateReplica, s.isolateReplica,
			s.stallDisk, s.pairReplicas, s.pairReplicas,
		}
		for range 3 {
			for range random.IntN(4) {
				s.requestSlot()
				s.Advance(choose(random, []time.Duration{0, 200 * time.Millisecond}))
				s.advancePosition()
			}
			choose(random, triggers)()
			for range random.IntN(3) {
				s.runUntilReservation()
				choose(random, faults)()
			}
			s.probeSlots()
			s.pairReplicas()
			s.probeSlots()
			s.repairCluster()
		}
		t.Logf("%d epochs had the lease", len(s.leasedEpochs))
	})
}

func (s *renewalSimulation) advancePosition() {
	if s.position.Step++; s.position.Step > chain.StepPrecommit {
		s.position.Round, s.position.Step = s.position.Round+1, chain.StepPrevote
	}
}

// requestVote has a new timestamp, so any two signatures of a slot conflict.
func (s *renewalSimulation) requestVote(process *signertest.Process, position chain.Position) {
	node := s.nodes[process]
	if node == nil || s.random.IntN(8) == 0 { // The node has lost its data.
		node = &lockingNode{id: lease.NewConnectionID(uint64(process.Index)<<32, s.random.Uint32()|2)}
		s.nodes[process] = node
	}
	block := choose(s.random, []chain.BlockID{polkaBlock, nilBlock, nilBlock})
	switch {
	case position.Step == chain.StepPrecommit:
		node.isLocked = node.isLocked || !block.IsNil()
	case node.isLocked:
		block = polkaBlock
	case !block.IsNil():
		block = otherBlock
	}
	if status := process.GetKeyStatus(s.Now, testKey.ID()).Lease; status.Held.Last > 0 {
		s.leasedEpochs[status.Epoch] = true
	}
	s.nodeID = node.id
	s.clockOffset += time.Second
	s.showChain(process, s.height)
	s.t.Log(s.Now, "request", process.Index, position, block.Hash, *s.sendVote(process, position, block))
}

func (s *renewalSimulation) requestSlot() {
	for _, process := range s.listKeyHolders() {
		if s.random.IntN(4) > 0 {
			s.requestVote(process, s.position)
		}
	}
}

// probeSlots asks every key holder for the last two slots again, and for the next two.
func (s *renewalSimulation) probeSlots() {
	s.Advance(renewalTimeout)
	last := s.position
	if last.Round > 0 {
		s.position.Round--
	}
	for ; s.position.Round <= last.Round+1; s.advancePosition() {
		for _, process := range s.listKeyHolders() {
			s.requestVote(process, s.position)
		}
		s.Advance(choose(s.random, []time.Duration{200 * time.Millisecond, lease.NilTakeoverDelay + time.Second}))
	}
}

// splitSlot delivers some of the frames of two rival votes, and then cuts one replica off.
func (s *renewalSimulation) splitSlot() {
	s.IsHeld = func(_, _ *signertest.Process) bool { return true }
	for _, process := range s.listKeyHolders() {
		s.requestVote(process, s.position)
	}
	s.Advance(choose(s.random, []time.Duration{0, 200 * time.Millisecond}))
	absent := choose(s.random, s.cluster.Replicas)
	for range s.random.IntN(8) {
		if len(s.InFlight) > 0 {
			s.deliverFirstFrame(choose(s.random, s.InFlight))
		}
	}
	s.t.Log(s.Now, "split without", absent.Index)
	s.Isolate(absent)
	s.Advance(time.Second)
	for _, process := range s.listKeyHolders() {
		s.requestVote(process, s.position)
	}
}

// silenceAndRestart lets two replicas sign beside a silent one, and restarts or restores one of them.
func (s *renewalSimulation) silenceAndRestart() {
	indexes, backup := s.random.Perm(3), copyDisks(s.cluster)
	s.t.Log(s.Now, "silence and restart", indexes)
	s.Isolate(s.cluster.Replicas[indexes[0]])
	s.Advance(3 * time.Second)
	for range s.random.IntN(4) {
		s.requestSlot()
		s.Advance(200 * time.Millisecond)
		s.advancePosition()
	}
	s.requestSlot()
	s.cluster.Restart(indexes[1], choose(s.random, []disk{nil, nil, backup[indexes[1]]}),
		choose(s.random, []string{"", "", "copied"}))
	s.reconnectReplicas()
}

// displaceReplicas starts a clone of each replica in turn, and then separates the originals from the clones.
func (s *renewalSimulation) displaceReplicas() {
	originals := slices.Clone(s.cluster.Replicas)
	for _, index := range s.random.Perm(3)[:1+s.random.IntN(3)] {
		if len(s.Processes) < maxProcessCount {
			s.t.Log(s.Now, "displace", index)
			s.cluster.Replicas[index] = s.cluster.Start(index, "home", originals[index].Disk, "")
			s.Advance(time.Second)
		}
	}
	s.IsHeld = func(from, to *signertest.Process) bool {
		return slices.Contains(originals, from) != slices.Contains(originals, to)
	}
}

// runUntilReservation stops a few frames after one that offers a former epoch's lease, or after renewalTimeout.
func (s *renewalSimulation) runUntilReservation() {
	isHeld, remainingCount := s.IsHeld, -1
	defer func() { s.IsHeld = isHeld }()
	isDeliverable := func(frame signertest.Envelope) bool { return isHeld == nil || !isHeld(frame.From, frame.To) }
	s.IsHeld = func(_, _ *signertest.Process) bool { return true }
	for end := s.Now + renewalTimeout; s.Now < end && remainingCount != 0; {
		index := slices.IndexFunc(s.InFlight, isDeliverable)
		if index < 0 {
			s.Advance(50 * time.Millisecond)
			continue
		}
		if remainingCount < 0 && offersLease(s.InFlight[index]) {
			remainingCount = 1 + s.random.IntN(6)
		}
		s.Deliver(index)
		remainingCount = max(-1, remainingCount-1)
	}
}

func offersLease(frame signertest.Envelope) bool {
	control := frame.Frame.Control
	return control != nil && len(control.Leases) > 0 && control.Leases[0].FormerEpoch.Epoch != 0
}

func (s *renewalSimulation) isolateReplica() {
	s.reconnectReplicas()
	s.Isolate(choose(s.random, s.Processes))
}

// pairReplicas connects the processes in pairs, after it has started a second process at one index.
func (s *renewalSimulation) pairReplicas() {
	if len(s.Processes) == 3 && s.random.IntN(2) == 0 {
		s.cloneReplica()
	}
	s.reconnectReplicas()
	var pairs [][2]*signertest.Process
	for order := s.random.Perm(len(s.Processes)); len(order) >= 2; order = order[2:] {
		pairs = append(pairs, [2]*signertest.Process{s.Processes[order[0]], s.Processes[order[1]]})
	}
	s.Connect(pairs...)
}

func (s *renewalSimulation) stallDisk() { choose(s.random, s.Processes).IsDiskStalled = true }

func (s *renewalSimulation) repairCluster() {
	for _, process := range s.Processes {
		process.IsDiskStalled = false
		if !slices.Contains(s.cluster.Replicas, process) {
			process.Stop()
		}
	}
	s.reconnectReplicas()
	s.Advance(renewalTimeout)
}
