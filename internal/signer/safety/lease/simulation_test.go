package lease_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of the simulations")
	seedCount = flag.Uint64("seeds", 40, "number of seeds of each simulation")
)

const (
	stepCount       = 300
	maxProcessCount = 10
)

// skipInShortMode keeps a slow test out of test/mutation, which runs the others once for each mutant.
func skipInShortMode(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
}

func runSeeds(t *testing.T, run func(*testing.T, *rand.Rand)) {
	skipInShortMode(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			run(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

func choose[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

// simulation runs copies of a signer on a live chain. Their nodes may lag, pause, or be restored to any height.
type simulation struct {
	*network
	random *rand.Rand
	copies []*signertest.Cluster
	// backups has earlier disks of the whole cluster.
	backups [][]disk
	// mayLackVotes means that the faults include restores and clones.
	mayLackVotes bool
}

// TestSimulation requires that no slot gets two signatures, and that following the status of any one copy
// afterwards makes it sign.
func TestSimulation(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		s := &simulation{network: newNetwork(t, smallPower), random: random}
		s.followChain(random.IntN(2) * random.IntN(20))
		first := s.NewCluster("main", choose(random, []int{1, 3, 3}), false, testKey)
		first.Initialize(protocol.Initialize{Generated: true})
		s.showChain(first.Replicas[0], s.height)
		s.Settle()
		s.claimFloor = lease.NewClaimFloor(s.getStatus(first).Lease.FirstLeaseEnd)
		s.copies, s.backups = []*signertest.Cluster{first}, [][]disk{copyDisks(first)}

		faults := []func(){s.restartReplica, s.partitionReplicas, s.migrateCopy}
		if s.mayLackVotes = random.IntN(4) != 0; s.mayLackVotes {
			faults = append(faults, s.restoreReplica, s.cloneReplica, s.cloneCluster, s.cloneCluster)
		}
		// Each phase has its own share of blocks without the key, so that leases both last and expire.
		var absentPercent int
		for step := range stepCount {
			if step%50 == 0 {
				absentPercent = choose(random, []int{0, 30, 90})
			}
			switch draw := random.IntN(100); {
			case draw < 6:
				choose(random, faults)()
			case draw < 50:
				s.advanceChain(absentPercent)
			default:
				s.requestVotes()
			}
		}
		// The phases above are too short for most elections, so the copies now get the time to finish one.
		for range maxClaimLength {
			s.advanceChain(0)
		}
		s.requireRecovery()
	})
}

func (s *simulation) listKeyHolders() []*signertest.Process {
	return slices.DeleteFunc(
		slices.Clone(s.Processes),
		func(process *signertest.Process) bool { return process.Index == 2 },
	)
}

// advanceChain has some nodes vote in time. The proposer includes any one of the key's precommits, or none.
func (s *simulation) advanceChain(absentPercent int) {
	for _, process := range s.listKeyHolders() {
		if s.random.IntN(3) > 0 {
			s.voteAt(process, s.height+1, choose(s.random, []chain.BlockID{polkaBlock, polkaBlock, nilBlock}))
		}
	}
	var timestamp int64
	if precommits := s.listPrecommits(s.height); len(precommits) > 0 && s.random.IntN(100) >= absentPercent {
		timestamp = choose(s.random, precommits).Block.Time
	}
	s.commitBlock(timestamp)
	s.Advance(choose(s.random, []time.Duration{0, 100 * time.Millisecond, time.Second}))
}

// requestVotes leaves its frames in flight, for the next fault to find.
func (s *simulation) requestVotes() {
	process := choose(s.random, s.listKeyHolders())
	height := max(1, s.height+1-s.random.Int64N(2)*s.random.Int64N(25))
	s.clockOffset = -time.Duration(s.random.IntN(2)) * s.Now / 2
	s.showChain(process, max(0, height-1-s.random.Int64N(2)))
	step, blocks := chain.StepPrecommit, []chain.BlockID{polkaBlock, nilBlock}
	if s.random.IntN(2) == 0 {
		step, blocks = chain.StepPrevote, append(blocks, otherBlock)
	}
	s.sendVote(process, chain.Position{Height: height, Step: step}, choose(s.random, blocks))
}

func (s *simulation) chooseReplica() (*signertest.Cluster, int) {
	cluster := choose(s.random, s.copies)
	s.backups = append(s.backups, copyDisks(cluster))
	return cluster, s.random.IntN(len(cluster.Replicas))
}

func (s *simulation) restartReplica() {
	for range 1 + s.random.IntN(3) {
		cluster, index := s.chooseReplica()
		cluster.Restart(index, nil, "")
	}
}

func (s *simulation) restoreReplica() {
	cluster, index := s.chooseReplica()
	cluster.Restart(index, choose(s.random, s.backups)[index], choose(s.random, []string{"", "copied"}))
}

func (s *simulation) cloneReplica() {
	if cluster, index := s.chooseReplica(); len(s.Processes) < maxProcessCount {
		cluster.Start(index, "home", choose(s.random, s.backups)[index], "")
	}
}

func (s *simulation) cloneCluster() {
	if cluster, _ := s.chooseReplica(); len(s.Processes) < maxProcessCount {
		s.copies = append(s.copies, s.startCopy(cluster, choose(s.random, s.backups), ""))
	}
}

// migrateCopy leaves the source's clones running.
func (s *simulation) migrateCopy() {
	index := s.random.IntN(len(s.copies))
	source := s.copies[index]
	s.copies[index] = s.NewCluster("main", len(source.Replicas), false, testKey)
	s.migrateKey(source, s.copies[index], 1)
	for _, replica := range source.Replicas {
		replica.Stop()
	}
}

// partitionReplicas loses the frames that the last partition held.
func (s *simulation) partitionReplicas() {
	s.reconnectReplicas()
	if s.random.IntN(2) == 0 {
		sides := map[*signertest.Process]int{}
		for _, process := range s.Processes {
			sides[process] = s.random.IntN(2)
		}
		s.IsHeld = func(from, to *signertest.Process) bool { return sides[from] != sides[to] }
	}
}

func (s *simulation) reconnectReplicas() {
	s.IsHeld, s.InFlight = nil, nil
	for _, process := range s.Processes {
		for index := range process.Cluster.Replicas {
			process.HandlePeerConnected(s.Now, index)
		}
		process.Step()
	}
}

// requireRecovery stops all but one copy, and then either lets the chain run or halts it.
func (s *simulation) requireRecovery() {
	survivor := choose(s.random, s.copies)
	for _, process := range s.Processes {
		if !slices.Contains(survivor.Replicas, process) {
			process.Stop()
		}
	}
	s.reconnectReplicas()
	s.Advance(10 * time.Second)
	s.followChain(2)
	isHalted := s.random.IntN(2) == 0
	for range 2 {
		s.showChain(survivor.Replicas[0], s.height)
		if fence := s.getStatus(survivor).Fence; fence != nil && fence.Command == "" {
			require.True(s.t, s.mayLackVotes, fence.Missing)
			require.Contains(s.t, fence.Remedy, "A halt after lost logs")
			isHalted = false
		} else if fence != nil && !strings.Contains(fence.Command, "--height") {
			require.Contains(s.t, fence.Command, "signer resume", fence.Missing)
			require.NoError(s.t, s.resumeKey(survivor, nil))
		} else if fence != nil && isHalted {
			require.NoError(s.t, s.resumeKey(survivor, &lease.Halt{Height: s.height}))
		}
	}
	if !isHalted {
		s.followChain(maxClaimLength, survivor)
	}
	require.Equal(s.t, bothSigned, s.voteAt(survivor.Replicas[0], s.height+1, polkaBlock))
	require.Equal(s.t, len(survivor.Replicas), s.getStatus(survivor).LiveMembers)
}

// TestGeneratedKeyGetsItsLeaseInAnyOrder interleaves the command with the frames of the first agreement on a tag.
func TestGeneratedKeyGetsItsLeaseInAnyOrder(t *testing.T) {
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		n := newNetwork(t, largePower)
		cluster := n.NewCluster("main", 3, false, testKey)
		initialize := &protocol.Initialize{Generated: true, Members: protocol.ListMembers(cluster.GetStatuses(testKey), nil)}
		for _, replica := range cluster.Replicas {
			replica.Step()
		}
		for pending := random.Perm(3); len(pending)+len(n.InFlight) > 0; {
			if len(n.InFlight) == 0 || len(pending) > 0 && random.IntN(8) == 0 {
				require.NoError(
					t,
					cluster.Replicas[pending[0]].RunCommand(protocol.Command{Key: testKey.ID(), Initialize: initialize}),
				)
				pending = pending[1:]
				continue
			}
			n.deliverFirstFrame(choose(random, n.InFlight))
		}
		require.Equal(t, bothSigned, n.voteAt(cluster.Replicas[0], 1, polkaBlock))
		require.Equal(t, 3, n.getStatus(cluster).LiveMembers)
	})
}
