package replication_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

func TestReplicaFromBeforeGrowthStaysFenced(t *testing.T) {
	world, _, a, b, _ := startTrio(t, testKey)
	a.Stop()
	single := world.NewCluster("main", 1, false, testKey)
	restored := single.Replicas[0]
	require.Contains(t, connectNode(restored).status.Fence.Missing, "the cluster has grown")
	single.ConfirmMoved(single)
	proveHalt(0, restored)
	requireSigned(t, b, newPrevote(1, 2, blockX))
	requireOutcome(t, protocol.OutcomeFenced, ask(restored, newPrevote(1, 2, noBlock)))
	_, refusal := signClaim(restored, newClaim(single, testKey))
	require.Contains(t, refusal, "has grown")
}

func TestNewReplicasSignOnlyWithFirstUnderItsClaim(t *testing.T) {
	world, single := startCluster(t, 1, testKey)
	grown := world.NewCluster("main", 3, false, testKey)
	a, b, w := grown.Replicas[indexA], grown.Replicas[indexB], grown.Replicas[indexW]
	showHeight(a, b, w)
	grown.ConfirmMoved(grown)
	proveHalt(0, b, w)
	heal(world)
	requireSigned(t, single.Replicas[0], newPrevote(1, 2, blockX))
	requireUnsigned(t, ask(b, newPrevote(1, 2, noBlock)))

	single.Replicas[0].Stop()
	proveHalt(2, a)
	heal(world)
	requireSigned(t, b, newPrevote(1, 4, noBlock))
}

func TestFirstClaimsFromBeforeAndAfterGrowthAreRivals(t *testing.T) {
	for _, isSingleFirst := range []bool{false, true} {
		world := newWorld(t)
		attester := connectNode(world.NewCluster("attester", 1, true, signertest.NewKey("validator-2", false)).Replicas[0])
		first := world.NewCluster("main", 3, true, testKey).Replicas[indexB]
		second := world.NewCluster("main", 1, true, testKey).Replicas[0]
		heal(world)
		if isSingleFirst {
			first, second = second, first
		}
		for _, process := range []*signertest.Process{first, second} {
			node, challenge := connectNode(process), newChallenge(process)
			// A node that reaches both processes sends both claims.
			request := challenge.Requests[0]
			request.FirstClaims = append(request.FirstClaims, newChallenge(first).Requests[0].FirstClaims...)
			pending := attester.sendChallenge(challenge).getAttestation().Pending
			node.sendFrame(newHaltFrame(world, challenge, node.status.Nonce, 0, pending...))
		}
		require.True(t, isMember(first))
		require.False(t, isMember(second))
	}
}

func TestSingleReplicaRecoversKeyOfThree(t *testing.T) {
	world, lost := startCluster(t, 3, testKey)
	single := world.NewCluster("next", 1, false, testKey)
	showHeight(single.Replicas...)
	single.OrderTakeOver(lost)
	single.ConfirmMoved(lost)
	proveHalt(0, single.Replicas...)
	requireSigned(t, single.Replicas[0], newPrevote(1, 2, noBlock))
}

func TestGrownClusterResumesHaltWithStateOfFirstReplica(t *testing.T) {
	for evidence, expected := range map[string]protocol.KeyState{
		"": protocol.StateIntact, "copy": protocol.StateRestored,
	} {
		world, single := startCluster(t, 1, testKey)
		single.Replicas[0].Stop()
		grown := world.NewCluster("main", 3, false, testKey)
		a, b := grown.Restart(indexA, single.Replicas[0].Disk, evidence), grown.Replicas[indexB]
		showHeight(grown.Replicas...)
		heal(world)
		require.Equal(t, inBothSets(expected), attest(b).States)
		proveHalt(0, a, b)
		heal(world)
		requireSigned(t, b, newPrevote(1, 2, noBlock))
	}
}
