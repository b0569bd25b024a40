package replication_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

// schedule drives one cluster with conflicting requests, arbitrary frame order and loss, stalled disks,
// restarts, silent restores and clones.
type schedule struct {
	random      *rand.Rand
	world       *signertest.World
	cluster     *signertest.Cluster
	backups     [3][][][]byte
	connections map[*signertest.Process]replication.ConnectionID
	// frames caches the requests with their proofs. Every schedule has the same chain.
	frames map[chain.Message]protocol.NodeFrame
	// position is the slot that requests compete for.
	position chain.Position
}

func (s *schedule) runStep() {
	world, random := s.world, s.random
	process := world.Processes[random.IntN(len(world.Processes))]
	switch draw := random.IntN(1000); {
	case draw < 750 && len(world.InFlight) > 0:
		index := min(random.IntN(len(world.InFlight)), random.IntN(len(world.InFlight)))
		if draw < 80 {
			world.InFlight = slices.Delete(world.InFlight, index, index+1)
		} else {
			world.Deliver(index)
		}
	case draw < 850:
		request := newVote(
			s.position.Height,
			s.position.Round,
			s.position.Step,
			[]chain.BlockID{blockX, blockY}[random.IntN(2)],
		)
		if s.frames[request.Message].Requests == nil {
			s.frames[request.Message] = justifyRequest(world, testKey, request)
		}
		frame := new(s.frames[request.Message])
		frame.Key = testKey.ID()
		if s.connections[process] == 0 {
			s.connections[process], frame.Control = process.Open(nil), &protocol.NodeControl{Hello: &protocol.Hello{}}
		}
		process.Send(s.connections[process], frame)
	case draw < 865:
		s.advancePosition()
	case draw < 910:
		world.Now += 100 * time.Millisecond
		process.HandleTick(world.Now)
		process.Step()
	case draw < 960:
		process.IsDiskStalled, process.MustCompact = random.IntN(4) == 0, process.MustCompact || random.IntN(4) == 0
		process.Step()
	case draw < 990:
		s.backups[process.Index] = append(s.backups[process.Index], process.Disk)
	default:
		s.replace(process)
	}
}

func (s *schedule) advancePosition() {
	switch position := &s.position; {
	case position.Step == chain.StepPrevote:
		position.Step = chain.StepPrecommit
	case position.Round < 2:
		position.Round, position.Step = position.Round+1, chain.StepPrevote
	default:
		*position = chain.Position{Height: position.Height + 1, Step: chain.StepPrevote}
	}
}

// replace starts a process from a backup of process, and usually stops the old one. It waits until the
// peers are unfenced, because two fenced replicas need a node's proof.
func (s *schedule) replace(process *signertest.Process) {
	processes := s.world.Processes
	if len(processes) > 4 ||
		slices.ContainsFunc(
			processes,
			func(other *signertest.Process) bool { return !isMember(other) && other.Index != process.Index },
		) {
		return
	}
	backups := append(s.backups[process.Index], process.Disk)
	if s.random.IntN(3) > 0 {
		process.Stop()
	}
	s.cluster.Start(process.Index, process.Machine, backups[s.random.IntN(len(backups))], "").Step()
	if other := processes[s.random.IntN(len(processes))]; other.Index == process.Index {
		other.Stop()
	}
}

func TestRandomSchedulesKeepOneMessagePerSlotAndTheLock(t *testing.T) {
	signedCount, frames := 0, map[chain.Message]protocol.NodeFrame{}
	rapid.Check(t, func(t *rapid.T) {
		world, cluster := startCluster(t, 3, testKey)
		schedule := &schedule{
			random:  rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)),
			world:   world,
			cluster: cluster,
			frames:  frames,
			position: chain.Position{
				Height: 1,
				Step:   chain.StepPrevote,
			},
			connections: map[*signertest.Process]replication.ConnectionID{},
		}
		for range 1500 {
			schedule.runStep()
		}
		for height := int64(1); height <= schedule.position.Height; height++ {
			var lock chain.BlockID
			for round := range int32(3) {
				if prevote, found := world.GetSigned(testKey.PublicKey, newPrevote(height, round, blockX).Position); found {
					require.True(t, lock.IsNil() || lock == prevote.Block, "prevote %v breaks the lock on %v", prevote, lock)
					signedCount++
				}
				// A precommit that was accepted but not issued also moves a replica's lock, so only round 0 is decisive.
				if precommit, found := world.GetSigned(
					testKey.PublicKey,
					newPrecommit(height, round, blockX).Position,
				); found &&
					round == 0 {
					lock = precommit.Block
				} else {
					lock = chain.BlockID{}
				}
			}
		}
	})
	require.Greater(t, signedCount, 100, "the schedules must let the cluster sign")
}
