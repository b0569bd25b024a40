package replication_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/prooftest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

// startRestarted returns the only replica of a cluster, fenced by a restart under a claim that lists its machine.
func startRestarted(t *testing.T) (*signertest.World, *signertest.Cluster, *signertest.Process) {
	t.Helper()
	world, cluster := startCluster(t, 1, testKey)
	return world, cluster, restartAll(cluster, "")[0]
}

// moveReplica stops process, and starts its successor on another machine with the same disk.
func moveReplica(process *signertest.Process) *signertest.Process {
	process.Stop()
	moved := process.Cluster.Start(process.Index, "elsewhere", process.Disk, "")
	process.Cluster.Replicas[process.Index] = moved
	return moved
}

func TestHaltProofFencesRoundsAndLockProofRestoresLock(t *testing.T) {
	world, cluster, replica := startRestarted(t)
	node := connectNode(replica)
	early := newLockFrame(world, 2, blockX)
	advanceChain(world, 2)
	proveHalt(2, replica)
	requireOutcome(t, protocol.OutcomeFencedRound, ask(replica, newPrevote(2, 3, noBlock)))
	requireSigned(t, replica, newSkip(2, 3))
	node.sendFrame(early)
	node.sendFrame(newLockFrame(world, 1, blockX))
	requireOutcome(t, protocol.OutcomeNilOnly, ask(replica, newPrevote(2, 4, blockX)))
	require.Contains(t, getStatus(replica).LockWait.Missing, "lock proof at height 2")

	node.sendFrame(newLockFrame(world, 2, blockY))
	require.Nil(t, node.status.LockWait)
	node.sendFrame(newLockFrame(world, 3, blockX))
	proveHalt(9, replica)
	expected := protocol.ProtectionState{
		HighWaterMark: newSkip(
			2,
			3,
		).Position,
		Lock:         protocol.Lock{Height: 2, Round: 2, Block: blockY},
		FencedRounds: protocol.FencedRounds{Height: 2, Round: 3},
	}
	require.Equal(t, expected, getStatus(replica).ProtectionState, "proofs that are not needed change nothing")
	require.Equal(t, protocol.StateIntact, getStatus(replica).State)
	require.Equal(t, expected, getStatus(cluster.Restart(0, nil, "")).ProtectionState)
}

func TestForgedHaltProofIsRefused(t *testing.T) {
	world, _, replica := startRestarted(t)
	node, challenge := connectNode(replica), newChallenge(replica)
	content := prooftest.NewAttestation(protocol.StateContinuous, chain.Position{})
	lowered := world.Chain.Attest(challenge, prooftest.NewAttestation(protocol.StateContinuous, newSkip(7, 0).Position))
	for _, entry := range lowered {
		entry.HighMark = chain.Position{}
	}
	for _, entries := range [][]proof.Entry{
		nil, lowered, world.Chain.Attest(challenge, content, 0, 1), world.Chain.Attest(prooftest.NewChallenge(), content),
	} {
		frame := newHaltFrame(world, challenge, node.status.Nonce, 0)
		frame.Evidence.Encoded = world.Chain.EncodeEvidence(entries, protocol.Certificate{})
		require.Contains(t, node.sendFrame(frame).getError(), "no threshold")
		require.False(t, isMember(replica))
	}
}

func TestHaltProofOfEarlierProcessIsIgnored(t *testing.T) {
	world, cluster, earlier := startRestarted(t)
	frame := newHaltFrame(world, newChallenge(earlier), getStatus(earlier).Nonce, 0)
	replica := cluster.Restart(0, nil, "")
	connectNode(replica).sendFrame(frame)
	require.False(t, isMember(replica))
	proveHalt(0, replica)
	require.True(t, isMember(replica))
}

func TestHaltProofOfLastRoundDoesNotOverflow(t *testing.T) {
	_, _, replica := startRestarted(t)
	for _, round := range []int32{math.MaxInt32, math.MaxInt32 - 1} {
		proveHalt(round, replica)
		require.Equal(t, round < math.MaxInt32, isMember(replica))
	}
}

// The process that superseded this one may have signed since the attestations were made.
func TestHaltProofFromBeforeLeavingIsIgnored(t *testing.T) {
	world, cluster, a, _, _ := startTrio(t, testKey)
	frame := newHaltFrame(world, newChallenge(a), getStatus(a).Nonce, 0)
	frame.Key = testKey.ID()
	node, verified := connectNode(a), a.VerifyNodeFrame(world.Now, &frame)
	cluster.Start(indexA, a.Machine, a.Disk, "")
	heal(world)
	a.HandleVerifiedFrame(world.Now, node.connection, verified)
	require.False(t, isMember(a))
}

func TestNonceDependsOnReplicaKey(t *testing.T) {
	nonces := map[uint64]bool{}
	for _, name := range []string{"first", "second"} {
		nonces[getStatus(newWorld(t).NewCluster(name, 1, true, testKey).Replicas[0]).Nonce] = true
	}
	require.Len(t, nonces, 2, "processes with one public random number must not have one nonce")
}

func TestRunningReplicaVetoesItsClone(t *testing.T) {
	for _, isVetoLate := range []bool{false, true} {
		for index := range 3 {
			world, cluster := startCluster(t, 3, testKey)
			original := cluster.Replicas[index]
			clone := cluster.Start(index, original.Machine, original.Disk, "")
			world.Isolate(clone)
			node, challenge := connectNode(clone), newChallenge(clone)
			require.Empty(t, connectNode(cluster.Replicas[(index+1)%3]).sendChallenge(challenge).getVetoes())
			require.Empty(t, connectNode(original).sendChallenge(newChallenge(original)).getVetoes())
			vetoes := connectNode(original).sendChallenge(challenge).getVetoes()
			if isVetoLate {
				proveHalt(0, clone)
				require.True(t, isMember(clone))
			}
			node.sendControl(protocol.NodeControl{Veto: &vetoes[0]})
			require.Contains(t, node.status.Fence.Missing, "vetoed")
			proveHalt(0, clone)
			require.False(t, isMember(clone))

			connectNode(original).sendControl(protocol.NodeControl{Veto: &vetoes[0]})
			require.True(t, getLatestGroup(original).Listed, "a veto concerns only its nonce")
		}
	}
}

func TestOneOfTwoFencedClonesIsVetoed(t *testing.T) {
	_, cluster, first := startRestarted(t)
	lower, higher := connectNode(first), connectNode(cluster.Start(0, first.Machine, first.Disk, ""))
	if lower.status.Nonce > higher.status.Nonce {
		lower, higher = higher, lower
	}
	higher.sendControl(protocol.NodeControl{Veto: &lower.sendChallenge(newChallenge(higher.process)).getVetoes()[0]})
	veto := higher.sendChallenge(newChallenge(lower.process)).getVetoes()[0]
	lower.sendControl(protocol.NodeControl{Veto: &veto})
	lowest := getRequester(higher.process)
	lowest.Nonce = 0
	limited := lower.sendChallenge(prooftest.NewChallenge(lowest)).getVetoes()[0]
	require.EqualValues(t, 2, limited.MinSequence, "a vetoed process vetoes nobody under the claims that it knows")
	proveHalt(0, lower.process, higher.process)
	require.True(t, isMember(higher.process) && !isMember(lower.process))

	higher.process.Stop()
	cluster.Replicas[0] = lower.process
	cluster.ConfirmMoved(cluster)
	lower.sendControl(protocol.NodeControl{Veto: &veto})
	proveHalt(0, lower.process)
	require.True(t, isMember(lower.process))
}

func TestForgedVetoIsRefused(t *testing.T) {
	node := connectNode(newWorld(t).NewCluster("main", 1, true, testKey).Replicas[0])
	// The zero signature is valid for the zero key, which is what a missing claim lists.
	require.Contains(
		t,
		node.sendControl(protocol.NodeControl{Veto: &protocol.Veto{Nonce: node.status.Nonce}}).getError(),
		"not signed",
	)
	require.True(t, getLatestGroup(node.process).Listed)
}

func TestClaimOverridesVeto(t *testing.T) {
	for _, isVetoLate := range []bool{false, true} {
		world, cluster := startCluster(t, 1, testKey)
		original := cluster.Replicas[0]
		cluster.Replicas[0] = cluster.Start(0, original.Machine, original.Disk, "")
		node := connectNode(cluster.Replicas[0])
		veto := connectNode(original).sendChallenge(newChallenge(node.process)).getVetoes()[0]
		commitClaim(world, newClaim(cluster, testKey))
		if isVetoLate {
			showHeight(node.process)
		}
		node.sendControl(protocol.NodeControl{Veto: &veto})
		requireSigned(t, node.process, newPrevote(3, 0, blockX))
		require.Equal(t, !isVetoLate, getLatestGroup(node.process).Listed)
	}
}

func TestMovedReplicasResumeAfterConfirmation(t *testing.T) {
	world, cluster, oldA, oldB, w := startTrio(t, testKey)
	stale := &protocol.ConfirmMoved{Members: protocol.ListMembers(cluster.GetStatuses(testKey), nil)}
	a, b := moveReplica(oldA), moveReplica(oldB)
	proveHalt(0, a, b)
	require.False(t, isMember(a) || isMember(b))
	require.Contains(t, getStatus(a).Fence.Command, "signer confirm-moved")
	require.ErrorContains(t, a.RunCommand(protocol.Command{Key: testKey.ID(), ConfirmMoved: stale}), "restarted")

	node, requester, witnessNonce := connectNode(a), getRequester(a), getStatus(w).Nonce
	cluster.ConfirmMoved(cluster)
	require.Equal(t, witnessNonce, getStatus(w).Nonce, "the statement does not concern a member")
	require.Equal(t, stale.Members[indexA].Identity, node.status.ProofIdentity)
	requester.Identity = node.status.ProofIdentity
	node.sendFrame(newHaltFrame(world, prooftest.NewChallenge(requester), requester.Nonce, 0))
	require.False(t, isMember(a), "attestations from before the statement do not count")

	proveHalt(0, a)
	require.Equal(t, protocol.StateRestored, getStatus(a).State)
	requireSigned(t, a, newPrevote(1, 2, noBlock))
}

func TestOldMachineVetoesFalseConfirmation(t *testing.T) {
	world, cluster := startCluster(t, 1, testKey)
	target := world.NewCluster("target", 1, false, testKey)
	node := connectNode(target.Replicas[0])
	target.ConfirmMoved(cluster)
	require.False(t, getLatestGroup(node.process).Listed, "another cluster's key must also be taken over")
	target.OrderTakeOver(cluster)
	require.False(t, node.status.GetGroup(1).Listed, "a statement from before the take-over does not count")
	require.Contains(t, node.status.Fence.Remedy, "no replica of cluster main")
	target.ConfirmMoved(cluster)
	require.True(t, node.status.GetGroup(1).Listed)

	vetoes := connectNode(cluster.Replicas[0]).sendChallenge(newChallenge(node.process)).getVetoes()
	node.sendControl(protocol.NodeControl{Veto: &vetoes[0]})
	proveHalt(0, node.process)
	require.False(t, isMember(node.process))
}

func TestOneCopySignsBeforeFirstClaim(t *testing.T) {
	for name, startCopy := range map[string]func(*signertest.Cluster, [][]byte) *signertest.Process{
		"home that never started": func(cluster *signertest.Cluster, disk [][]byte) *signertest.Process {
			return cluster.Start(0, "elsewhere", disk, "")
		},
		"recovered key": func(cluster *signertest.Cluster, _ [][]byte) *signertest.Process {
			recovered := cluster.World.NewCluster("recovered", 1, false, testKey).Replicas[0]
			recovered.Cluster.OrderTakeOver(cluster)
			return recovered
		},
	} {
		world := newWorld(t)
		attester := connectNode(world.NewCluster("attester", 1, true, signertest.NewKey("validator-2", false)).Replicas[0])
		cluster := world.NewCluster("main", 1, true, testKey)
		original, duplicate := cluster.Replicas[0], startCopy(cluster, cluster.Replicas[0].Disk)
		requestProof := func(process *signertest.Process) {
			node, challenge := connectNode(process), newChallenge(process)
			node.sendFrame(
				newHaltFrame(world, challenge, node.status.Nonce, 0, attester.sendChallenge(challenge).getAttestation().Pending...),
			)
		}
		requireOutcome(t, protocol.OutcomeFenced, ask(original, newPrevote(1, 2, noBlock)))
		requestProof(original)
		requestProof(duplicate)
		requireSigned(t, original, newPrevote(1, 2, noBlock))
		require.False(t, isMember(duplicate), name)

		attestation := connectNode(duplicate).sendChallenge(newChallenge(original)).getAttestation()
		require.Equal(t, protocol.StateNone, attestation.States[0])
		require.Contains(t, getStatus(duplicate).Fence.Command, "signer confirm-moved")
		original.Stop()
		duplicate.Cluster.Replicas[0] = duplicate
		duplicate.Cluster.ConfirmMoved(cluster)
		require.NotEqual(t, protocol.StateNone, attest(duplicate).States[0])
		requestProof(duplicate)
		require.True(t, isMember(duplicate), name)
	}
}

func TestPeerProofBeforeFirstClaimAdmitsOnlyKnownMachine(t *testing.T) {
	world := newWorld(t)
	cluster := world.NewCluster("main", 3, true, testKey)
	a, b, w := cluster.Replicas[indexA], cluster.Replicas[indexB], cluster.Replicas[indexW]
	world.Connect()
	node := connectNode(a)
	require.Nil(t, node.status.FirstClaim, "a first claim lists a majority")
	heal(world)
	require.NotNil(t, node.status.FirstClaim)
	proveHalt(0, a, b)
	heal(world)
	require.False(t, isMember(w))

	challenge := newChallenge(w)
	challenge.Requests[0].FirstClaims = newChallenge(a).Requests[0].FirstClaims
	connectNode(w).sendFrame(newHaltFrame(world, challenge, getStatus(w).Nonce, 0))
	w = cluster.Restart(indexW, nil, "")
	heal(world)
	require.Equal(t, protocol.StateIntact, getStatus(w).State)
	require.True(t, isMember(w))
	w = moveReplica(w)
	heal(world)
	require.False(t, isMember(w))
	require.Equal(t, protocol.StateRestored, getStatus(w).State)
}

func TestTakeOverDuringHaltEndsOnlyWithOwnClaim(t *testing.T) {
	world, source := startCluster(t, 1, testKey)
	source.Replicas[0].Stop()
	target := world.NewCluster("target", 1, false, testKey)
	replica := connectNode(target.Replicas[0]).process
	target.OrderTakeOver(source)
	target.ConfirmMoved(source)
	proveHalt(0, replica)
	require.True(t, isMember(replica) && getStatus(replica).TakeOver)

	signed, _ := signClaim(replica, newClaim(target, testKey))
	requireValidClaim(t, world, signed)
	commitClaim(world, signed)
	requireSigned(t, replica, newPrevote(3, 0, blockX))
	require.False(t, getStatus(replica).TakeOver)
}

// The clone signs as soon as it sees its claim, so the original must not prove a halt under that claim meanwhile.
func TestProcessVetoesUnderClaimThatItHasNotSeen(t *testing.T) {
	for _, vetoTime := range []string{"before the claim", "before the proof", "after the proof"} {
		world, cluster := startCluster(t, 1, testKey)
		original := connectNode(cluster.Replicas[0])
		cluster.Replicas[0] = cluster.Start(0, original.process.Machine, original.process.Disk, "")
		clone := connectNode(cluster.Replicas[0])
		clone.sendControl(protocol.NodeControl{Veto: &original.sendChallenge(newChallenge(clone.process)).getVetoes()[0]})
		vetoes := clone.sendChallenge(newChallenge(original.process)).getVetoes()
		relayVetoes := func(now string) {
			for _, veto := range vetoes {
				if now == vetoTime {
					original.sendControl(protocol.NodeControl{Veto: &veto})
				}
			}
		}
		relayVetoes("before the claim")
		commitClaim(world, newClaim(cluster, testKey))
		showHeight(original.process)
		relayVetoes("before the proof")
		proveHalt(0, original.process)
		relayVetoes("after the proof")
		requireSigned(t, clone.process, newPrevote(3, 2, blockX))
		requireOutcome(t, protocol.OutcomeFenced, ask(original.process, newPrevote(3, 2, noBlock)))
	}
}

func TestStatusNamesDisplacement(t *testing.T) {
	world, cluster, a, _, _ := startTrio(t, testKey)
	clone := cluster.Start(indexA, a.Machine, a.Disk, "")
	heal(world)
	ask(a, newPrevote(1, 0, blockX))
	require.Contains(t, getStatus(a).Fence.Missing, "displaced by a later process")
	clone.Stop()
	heal(world)
	require.Nil(t, getStatus(a).Fence)

	cluster.Replicas[indexA] = cluster.Start(indexA, "elsewhere", a.Disk, "")
	commitClaim(world, newClaim(cluster, testKey))
	node := connectNode(a)
	require.Contains(t, node.status.Fence.Missing, "displaced by another machine")
	node.sendReport(protocol.Report{})
	require.Contains(t, node.status.Fence.Missing, "displaced by another machine")
}

// Each nonce costs a veto, which the replica signs while all other keys wait.
func TestChallengeWithManyNoncesIsRefused(t *testing.T) {
	_, cluster := startCluster(t, 1, testKey)
	clones := slices.Repeat([]proof.Requester{getRequester(cluster.Replicas[0])}, 1000)
	for index := range clones {
		clones[index].Nonce = uint64(index)
	}
	result := connectNode(cluster.Replicas[0]).sendChallenge(prooftest.NewChallenge(clones...))
	require.Zero(t, len(result.getVetoes()))
	require.Contains(t, result.getError(), "nonces")
}
