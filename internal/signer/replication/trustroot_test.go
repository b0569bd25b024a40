package replication_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
	"github.com/haltsafe/haltsafe/internal/signer/proof/prooftest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

// A forged chain can name the true genesis hash, which is all that a log of format version 1 holds.
func TestUnpinnedClusterTrustsNoNode(t *testing.T) {
	for _, knowsGenesisHash := range []bool{false, true} {
		world := newUnpinnedWorld(t)
		replica := world.NewCluster("main", 1, true, testKey).Replicas[0]
		if knowsGenesisHash {
			replica.RaiseTrustRoot(testKey.ChainID, proof.TrustRoot{GenesisHash: world.Chain.State.GenesisHash})
		}
		forged := protocol.NodeFrame{HeightProofs: [][]byte{newForgedChain(world, 9).EncodeHeight(9)}}
		sendFrame(replica, testKey, forged)
		node := connectNode(replica)
		require.Zero(t, node.status.ProvenHeight)
		require.Equal(t, "signer pin --chain-id test-chain --genesis FILE", node.status.Fence.Command)

		world.PinTrustRoot(world.Chain.State)
		require.Empty(t, node.status.Fence.Command)
		require.Contains(t, sendFrame(replica, testKey, forged).getError(), "trust root")
		proveHalt(0, replica)
		requireSigned(t, replica, newSkip(1, 0))
	}
}

func TestPinningFinalGenesisRelaunchesKey(t *testing.T) {
	world, cluster, a, _, _ := startTrio(t, testKey)
	precommit := newPrecommit(1, 0, blockX)
	requireSigned(t, a, precommit)
	world.Chain = prooftest.NewChain(chaintest.NewChainWithRules(signertest.RulesWithoutWindows, 1, 2, 3))
	require.Contains(t, connectNode(a).last.getError(), "genesis hash")
	require.Equal(t, "signer pin --chain-id test-chain --genesis FILE", getStatus(a).Fence.Command)

	world.PinTrustRoot(world.Chain.State)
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

func TestForeignPinRelaunchesProtectedKeyOnlyBeforeFirstPrecommit(t *testing.T) {
	for _, test := range []struct {
		vote                   protocol.VoteRequest
		isProtected, isRefused bool
	}{
		{newPrevote(1, 1, blockX), true, false},
		{newPrecommit(1, 0, blockX), true, true},
		{newPrecommit(2, 0, blockX), false, false},
		{newPrecommit(2, 0, blockX), true, true},
	} {
		world, cluster, a, _, _ := startTrio(t, testKey)
		if test.isProtected {
			cluster.Configure = func(config *replication.Config) { config.ProtectedKeys = []protocol.Key{testKey.Key} }
		}
		requireSigned(t, a, test.vote)
		expected, expectedRoots := getStatus(a), a.GetTrustRoots()
		require.Equal(t, test.vote.Step == chain.StepPrecommit, expected.Lock.Height > 0)

		foreign := prooftest.NewChain(chaintest.NewChain(1, 2, 3)).State
		world.PinTrustRoot(foreign)
		for index := range cluster.Replicas {
			cluster.Restart(index, nil, "")
		}
		heal(world)
		a = cluster.Replicas[indexA]
		require.Equal(t, test.isRefused, a.IsTrustRootRefused(testKey.ChainID))
		if !test.isRefused {
			require.Equal(t, foreign.GenesisHash, getStatus(a).GenesisHash)
			continue
		}
		status := connectNode(a).status
		require.Zero(t, status.ProvenHeight)
		require.Contains(t, status.Fence.Missing, foreign.GenesisHash.String()+" is refused")
		require.Equal(t, expectedRoots, a.GetTrustRoots())

		world.PinTrustRoot(world.Chain.Views[0].State)
		replicas := restartAll(cluster, "")
		require.Equal(t, expected.ProtectionState, getStatus(replicas[indexA]).ProtectionState)
		require.Equal(t, protocol.StateIntact, connectNode(replicas[indexA]).status.State)
		proveHalt(0, replicas[:indexW]...)
		requireSigned(t, replicas[indexA], newPrevote(test.vote.Height+1, 1, blockY))
	}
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
	world.PinTrustRoot(world.Chain.State)
	require.EqualValues(t, 9, connectNode(cluster.Restart(indexW, nil, "")).status.ProvenHeight)
}

func TestTrustRootIsRenewedAsEvidencePeriodPasses(t *testing.T) {
	world, genesis := newUnpinnedWorld(t), chaintest.NewChain(1)
	genesis.Genesis.Params.MaxEvidenceAgeBlocks = 64
	world.Chain = prooftest.NewChain(genesis)
	world.PinTrustRoot(world.Chain.State)
	cluster := world.NewCluster("main", 1, true, testKey)
	for _, step := range []struct{ height, expectedRoot int64 }{{1, 1}, {4, 1}, {7, 7}, {8, 7}} {
		advanceChain(world, step.height)
		showHeight(cluster.Replicas...)
		require.Equal(t, step.expectedRoot, cluster.Replicas[0].GetTrustRoots()[testKey.ChainID].Height)
	}
	require.EqualValues(t, 7, cluster.Restart(0, nil, "").GetTrustRoots()[testKey.ChainID].Height)
}

// A protobuf decoder takes the last of two height fields, and the verifier's cache looks at the first.
func TestRepeatedHeightFieldEvictsNoVerifiedHeight(t *testing.T) {
	world, cluster := startCluster(t, 1, testKey)
	replica := cluster.Replicas[0]
	advanceChain(world, 3)
	showHeight(replica)
	for falseHeight := int64(100); falseHeight < 120; falseHeight++ {
		encoded := append(chain.MustMarshal(&proofpb.HeightProof{Height: falseHeight}), world.Chain.EncodeHeight(2)...)
		sendFrame(replica, testKey, protocol.NodeFrame{HeightProofs: [][]byte{encoded}})
	}
	result := askUnjustified(replica, newPrecommit(3, 0, blockX), world.Chain.NewPolka(0, blockX))
	requireOutcome(t, protocol.OutcomeSigned, result)
}

func TestLaggingNodeDoesNotMakeStatusAskForAPin(t *testing.T) {
	world, _, a, _, _ := startTrio(t, testKey)
	requireSigned(t, a, newPrecommit(9, 0, blockX))
	connectNode(a)
	obsolete := protocol.NodeFrame{HeightProofs: [][]byte{newForgedChain(world, 3).EncodeHeight(3)}}
	require.Contains(t, sendFrame(a, testKey, obsolete).getError(), "trust root")
	require.Nil(t, getStatus(a).Fence)
}

func TestLastTrustRootBeforeHaltIsReported(t *testing.T) {
	world, cluster := startCluster(t, 1, testKey)
	replica := cluster.Replicas[0]
	for _, height := range []int64{3, 4} {
		advanceChain(world, height)
		world.PinTrustRoot(world.Chain.State)
	}
	world.Advance(2 * time.Minute)
	require.Contains(t, replica.Events[len(replica.Events)-1].Detail, "trusted height 4")
}
