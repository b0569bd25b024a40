package replication_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/prooftest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

func pinChain(cluster *signertest.Cluster) {
	roots := map[string]proof.TrustRoot{testKey.ChainID: proof.NewTrustRoot(cluster.World.Chain.State)}
	cluster.Configure = func(config *replication.Config) { config.TrustRoots = roots }
}

func TestPinningFinalGenesisRelaunchesKey(t *testing.T) {
	world, cluster, a, _, _ := startTrio(t, testKey)
	precommit := newPrecommit(1, 0, blockX)
	requireSigned(t, a, precommit)
	world.Chain = prooftest.NewChain(chaintest.NewChain(1, 2, 3))
	require.Contains(t, connectNode(a).last.getError(), "genesis hash")
	require.Equal(t, "signer pin --chain-id test-chain --genesis FILE", getStatus(a).Fence.Command)

	pinChain(cluster)
	a = cluster.Restart(indexA, nil, "")
	heal(world)
	require.Nil(t, getStatus(a).Claims.Latest, "the peers still have the claims of the draft")
	replicas := restartAll(cluster, "")
	node := connectNode(replicas[indexA])
	read := findRead(t, node.sendControl(protocol.NodeControl{Read: &protocol.Read{ID: 1, Votes: true}}))
	require.Empty(t, read.Certificates)
	require.Equal(t, protocol.ProtectionState{HighWaterMark: precommit.Position}, read.Control.Status.ProtectionState)
	require.Equal(t, protocol.StateIntact, read.Control.Status.State)
	proveHalt(0, replicas[:indexW]...)
	requireSigned(t, replicas[indexA], newPrevote(2, 1, blockY))
}

func TestWipedReplicaTakesTrustRootFromConfiguration(t *testing.T) {
	world, cluster := startCluster(t, 1, testKey)
	roots := cluster.Replicas[0].GetTrustRoots()
	require.True(t, slices.ContainsFunc(cluster.Replicas[0].Events, func(event replication.Event) bool {
		return event.Kind == replication.EventTrustRoot
	}))
	cluster.Configure = func(config *replication.Config) { config.TrustRoots = roots }
	frame := protocol.NodeFrame{HeightProofs: [][]byte{newForgedChain(world, 2).EncodeHeight(2)}}
	require.Contains(t, sendFrame(cluster.Restart(0, [][]byte{}, "empty"), testKey, frame).getError(), "trust root")
}

func TestTrustRootFollowsValidatorSet(t *testing.T) {
	world, cluster, a, _, w := startTrio(t, testKey)
	backup := w.Disk
	publicKey, privateKey := chaintest.NewKey("successor")
	world.Chain.Keys[publicKey] = privateKey
	updates := []chain.Validator{{PublicKey: publicKey, Power: 1}}
	for _, validator := range world.Chain.Genesis.Validators {
		updates = append(updates, chain.Validator{PublicKey: validator.PublicKey})
	}
	world.Chain.CommitBlock(nil, updates...)
	advanceChain(world, 3)
	showHeight(a)
	heal(world)
	advanceChain(world, 9)
	world.Connect()
	require.EqualValues(
		t,
		9,
		connectNode(cluster.Restart(indexW, nil, "")).status.ProvenHeight,
		"its peer has shared the root",
	)

	require.Contains(t, connectNode(cluster.Restart(indexW, backup, "")).status.Fence.Command, "--header-hash")
	pinChain(cluster)
	require.EqualValues(t, 9, connectNode(cluster.Restart(indexW, nil, "")).status.ProvenHeight)
}

func TestTrustRootIsRenewedAsEvidencePeriodPasses(t *testing.T) {
	world, genesis := newWorld(t), chaintest.NewChain(1)
	genesis.Genesis.Params.MaxEvidenceAgeBlocks = 64
	world.Chain = prooftest.NewChain(genesis)
	cluster := world.NewCluster("main", 1, true, testKey)
	for _, step := range []struct{ height, expectedRoot int64 }{{1, 1}, {4, 1}, {7, 7}, {8, 7}} {
		advanceChain(world, step.height)
		showHeight(cluster.Replicas...)
		require.Equal(t, step.expectedRoot, cluster.Replicas[0].GetTrustRoots()[testKey.ChainID].Height)
	}
	require.EqualValues(t, 7, cluster.Restart(0, nil, "").GetTrustRoots()[testKey.ChainID].Height)
}
