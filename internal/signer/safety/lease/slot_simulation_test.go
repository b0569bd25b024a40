package lease_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

const witnessIndex = 2

// slotSimulation runs one cluster through one round of a chain that needs its key.
type slotSimulation struct {
	*network
	random  *rand.Rand
	cluster *signertest.Cluster
	backups [][]disk
	// isCut is indexed by the sum of a link's two replica indexes.
	isCut [4]bool
}

// TestSlotSimulation requires that no slot gets two signatures, and that the key signs both votes of the round once
// every replica runs and the operator has resumed it.
func TestSlotSimulation(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		s := &slotSimulation{network: newNetwork(t, largePower), random: random}
		s.cluster = s.startGenerated(3)
		s.CheckSignature = nil
		// One replica loses its log at any time or, with -1, each does while its peers can give it a peer proof.
		lossyIndex := random.IntN(4) - 1
		faults := []func(int){
			s.stopOrStartReplica, s.restartReplica, s.restartAllReplicas, s.toggleDiskStall, s.toggleLink, s.toggleLink,
			s.advanceClock, s.advanceClock, s.resumeReplica, s.resumeReplica, s.requestVote, s.requestVote, s.requestVote,
			func(index int) { s.restoreReplica(index, lossyIndex) },
		}
		for range 5 + random.IntN(60) {
			s.backups = append(s.backups, copyDisks(s.cluster))
			choose(random, faults)(random.IntN(3))
			for range random.IntN(2) * random.IntN(12) {
				s.deliverFrame()
			}
		}
		s.requireBothVotes(lossyIndex)
	})
}

func (s *slotSimulation) stopOrStartReplica(index int) {
	if replica := s.cluster.Replicas[index]; !replica.IsStopped {
		s.t.Log("stop", index)
		replica.Stop()
		return
	}
	s.restartReplica(index)
}

func (s *slotSimulation) restartReplica(index int) {
	s.t.Log("restart", index)
	s.cluster.Restart(index, nil, "")
}

func (s *slotSimulation) restartAllReplicas(int) {
	for index := range s.cluster.Replicas {
		s.restartReplica(index)
	}
}

func (s *slotSimulation) restoreReplica(index, lossyIndex int) {
	if lossyIndex >= 0 {
		index = lossyIndex
	} else {
		s.repairCluster()
		defer s.Advance(time.Second)
	}
	s.t.Log("restore", index)
	// On a real disk the evidence lasts until the first write.
	s.cluster.Restart(index, choose(s.random, s.backups)[index], "copied").Step()
}

func (s *slotSimulation) toggleDiskStall(index int) {
	replica := s.cluster.Replicas[index]
	replica.IsDiskStalled = !replica.IsDiskStalled
	s.t.Log("disk stalled", index, replica.IsDiskStalled)
	replica.Step()
}

// toggleLink cuts or repairs the link between the other two replicas.
func (s *slotSimulation) toggleLink(index int) {
	s.isCut[3-index] = !s.isCut[3-index]
	s.t.Log("link cut opposite", index, s.isCut[3-index])
	s.IsHeld = func(from, to *signertest.Process) bool { return s.isCut[from.Index+to.Index] }
}

func (s *slotSimulation) advanceClock(index int) {
	s.t.Log("advance", index)
	s.Advance([]time.Duration{200 * time.Millisecond, 2 * time.Second, 7 * time.Second}[index])
}

func (s *slotSimulation) deliverFrame() {
	if len(s.InFlight) == 0 {
		return
	}
	if link := choose(s.random, s.InFlight); !s.isCut[link.From.Index+link.To.Index] {
		s.deliverFirstFrame(link)
	}
}

func (s *slotSimulation) resumeReplica(index int) {
	if replica := s.cluster.Replicas[index]; !replica.IsStopped {
		s.showChain(replica, s.height)
		halt := &lease.Halt{Height: s.height, CoversEveryNode: true}
		s.t.Log("resume", index, replica.RunCommand(newResumeCommand(halt)))
	}
}

// requestVote asks for the precommit only once the prevote exists, since a polka needs it.
func (s *slotSimulation) requestVote(index int) {
	position := chain.Position{Height: s.height + 1, Step: chain.StepPrevote}
	if _, found := s.GetSigned(testKey.PublicKey, position); found && s.random.IntN(2) == 0 {
		position.Step = chain.StepPrecommit
	}
	// With the witness's index, both nodes ask.
	for _, replica := range s.cluster.Replicas[:witnessIndex] {
		if !replica.IsStopped && slices.Contains([]int{replica.Index, witnessIndex}, index) {
			s.clockOffset += time.Second
			s.showChain(replica, s.height)
			s.t.Log("request", replica.Index, position, *s.sendVote(replica, position, polkaBlock))
		}
	}
}

func (s *slotSimulation) repairCluster() {
	s.isCut = [4]bool{}
	for index, replica := range s.cluster.Replicas {
		replica.IsDiskStalled = false
		replica.Step()
		if replica.IsStopped {
			s.restartReplica(index)
		}
	}
	s.Advance(10 * time.Second)
}

func (s *slotSimulation) requireBothVotes(lossyIndex int) {
	s.repairCluster()
	s.resumeReplica(0)
	for _, step := range []chain.Step{chain.StepPrevote, chain.StepPrecommit} {
		var outcomes []protocol.Outcome
		for _, replica := range s.cluster.Replicas[:witnessIndex] {
			outcome := s.sendVote(replica, chain.Position{Height: s.height + 1, Step: step}, polkaBlock)
			s.Advance(200 * time.Millisecond)
			outcomes = append(outcomes, *outcome)
		}
		require.Contains(s.t, outcomes, protocol.OutcomeSigned, "step=%v lossyIndex=%d", step, lossyIndex)
	}
}
