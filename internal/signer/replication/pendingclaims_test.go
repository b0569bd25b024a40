package replication_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

// admitReplicas commits a claim that lists the running replicas.
func (f attesterFixture) admitReplicas() {
	commitClaim(f.world, newClaim(f.cluster, f.cluster.Keys[0]))
	showHeight(f.cluster.Replicas...)
	heal(f.world)
}

func TestReplacedReplicasKeepPendingClaim(t *testing.T) {
	world, source := startCluster(t, 1, testKey)
	attester := newAttesterFixture(t, world)
	expected := attester.storeOn(indexA, indexW, newMigrationChallenge(world, "target"))
	require.Len(t, expected, 1)
	for index, replica := range attester.cluster.Replicas {
		replica.Stop()
		attester.cluster.Replicas[index] = attester.cluster.Start(index, fmt.Sprint("new-", index), nil, "")
		heal(world)
		attester.admitReplicas()
	}
	restartAll(attester.cluster, "")
	heal(world)
	attester.admitReplicas()
	require.Equal(t, expected, attester.storeOn(indexA, indexB, newChallenge(source.Replicas[0])))
}

func TestAddedReplicasKeepPendingClaim(t *testing.T) {
	world, source := startCluster(t, 1, testKey)
	key := signertest.NewKey("validator-2", false)
	single := attesterFixture{world, world.NewCluster("attester", 1, true, key)}
	single.admitReplicas()
	first := single.cluster.Replicas[0]
	expected := connectNode(first).sendChallenge(newMigrationChallenge(world, "target")).getAttestation().Pending
	require.Len(t, expected, 1)
	first.Stop()

	grown := attesterFixture{world, world.NewCluster("attester", 3, false, key)}
	grown.cluster.Restart(indexA, first.Disk, "")
	heal(world)
	require.Equal(t, expected, getStatus(grown.cluster.Replicas[indexW]).PendingClaims, "before its admission")
	grown.admitReplicas()
	require.Equal(t, expected, grown.storeOn(indexB, indexW, newChallenge(source.Replicas[0])))
}

func TestConfirmedPeerReceivesMissedPendingClaim(t *testing.T) {
	world, _ := startCluster(t, 1, testKey)
	attester := newAttesterFixture(t, world)
	expected := attester.storeOn(indexA, indexW, newMigrationChallenge(world, "target"))
	require.Empty(t, getStatus(attester.cluster.Replicas[indexB]).PendingClaims)
	attester.admitReplicas()
	require.Equal(t, expected, getStatus(attester.cluster.Replicas[indexB]).PendingClaims)
}

func TestPendingClaimOfAnotherGenesisIsIgnored(t *testing.T) {
	world, _, a, _, _ := startTrio(t, testKey)
	for expectedCount, genesisHash := range []chain.Hash{{1}, world.Chain.State.GenesisHash} {
		control := &protocol.PeerControl{PendingClaims: map[string]protocol.ChainPendingClaims{
			testKey.ChainID: {GenesisHash: genesisHash, Claims: []protocol.PendingClaim{{Sequence: 2}}},
		}}
		a.HandlePeerFrame(world.Now, indexB,
			&protocol.PeerFrame{Process: 999, Number: uint64(expectedCount + 1), Control: control})
		a.Step()
		require.Len(t, getStatus(a).PendingClaims, expectedCount)
	}
}

func TestReplacedReplicaBesideLaggingPeerAttestsAsRestored(t *testing.T) {
	world, source := startCluster(t, 1, testKey)
	attester := newAttesterFixture(t, world)
	replicas := attester.cluster.Replicas
	expected := attester.storeOn(indexA, indexB, newMigrationChallenge(world, "target"))
	replicas[indexA].Stop()
	replicas[indexB].Stop()
	replicas[indexA] = attester.cluster.Start(indexA, "new", nil, "")
	heal(world)
	attester.admitReplicas()
	challenge := newChallenge(source.Replicas[0])
	attestation := connectNode(replicas[indexA]).sendChallenge(challenge).getAttestation()
	require.Empty(t, attestation.Pending)
	require.Equal(t, protocol.StateRestored, attestation.States[0])

	attester.cluster.Restart(indexB, nil, "")
	heal(world)
	challenge.Salt++
	attestation = connectNode(replicas[indexA]).sendChallenge(challenge).getAttestation()
	expected[0].AskedHeight = world.Chain.GetHeight()
	require.Equal(t, expected, attestation.Pending)
	require.Equal(t, protocol.StateContinuous, attestation.States[0])
}
