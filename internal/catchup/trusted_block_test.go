package catchup

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
	"github.com/haltsafe/haltsafe/internal/store"
)

func getLastBlock(node *executiontest.Node) execution.TrustedBlock {
	return execution.TrustedBlock{Height: node.State().Height, Hash: node.State().LastBlockID.Hash}
}

func copyBlocks(t *testing.T, source, target *executiontest.Node) {
	for height := range source.State().Height {
		block, _, err := source.Store.LoadBlock(height + 1)
		require.NoError(t, err)
		require.NoError(t, target.ApplyBlock(t.Context(), target.DecideBlock(t, block)))
		target.WaitForCheckpoint(t)
	}
}

func TestSyncWithTrustedBlockAfterSnapshotAndChangeOfStake(t *testing.T) {
	t.Parallel()
	network := executiontest.NewNetwork(t, 0, 10)
	source := network.StartNode(t, executiontest.Options{CheckpointInterval: 12, RetainBlocks: 4})
	fork := network.StartNode(t, executiontest.Options{})
	source.CommitTransferBlocks(t, 40, 1)
	source.CommitBlock(t, network.NewValidatorCreation("majority", 1000))
	commitWithBareQuorum(t, source, 6)
	fork.CommitTransferBlocks(t, 40, 0)
	trustSource := func(config *Config) {
		config.Trusted = getLastBlock(source)
		config.MayCommit = func(int64) bool { return false } // The halted chain needs this node.
	}
	syncer, peers := startFollower(t, network.StartNode(t, pruningOptions), trustSource, source)
	waitForState(t, syncer, source, peers...)

	trusted, err := decodeStateProof(loadProofResponse(t, source, 46), source.State(), 46)
	require.NoError(t, err)
	forged, err := decodeStateProof(loadProofResponse(t, fork, 36), source.State(), 36)
	require.NoError(t, err)
	require.ErrorContains(t, syncer.verifyAncestor(t.Context(), peers[0].ID(), trusted, forged), "does not lead to")
}

func TestSyncAgainAfterPeersHavePrunedTrustedBlock(t *testing.T) {
	for _, trustedHeight := range []int{3, 23} {
		t.Run(fmt.Sprint(trustedHeight), func(t *testing.T) {
			t.Parallel()
			network, path := executiontest.NewNetwork(t, 0, 10), filepath.Join(t.TempDir(), "proof")
			source := network.StartNode(t, pruningOptions)
			source.CommitTransferBlocks(t, trustedHeight, 0)
			trusted := getLastBlock(source)
			for range 2 {
				syncer, peers := startFollower(t, network.StartNode(t, pruningOptions), func(config *Config) {
					config.Trusted, config.TrustedProofPath = trusted, path
				}, source)
				waitForState(t, syncer, source, peers...)
				require.Eventually(t, func() bool {
					_, err := syncer.loadTrustedProof()
					return err == nil
				}, p2ptest.Timeout, 10*time.Millisecond)
				source.CommitTransferBlocks(t, 20, 0)
				require.NoError(t, source.Store.Prune(trusted.Height+1)) // The first follower holds a lease.
			}
		})
	}
}

func TestKeepNoFalseBlockBelowSnapshotOfTrustedChain(t *testing.T) {
	for _, isTrustedLater := range []bool{false, true} {
		t.Run(fmt.Sprint("isTrustedLater=", isTrustedLater), func(t *testing.T) {
			t.Parallel()
			network, complete := newSource(t, executiontest.Options{})
			pruned := network.StartNode(t, pruningOptions)
			copyBlocks(t, complete, pruned)
			options := executiontest.Options{FS: vfs.NewMem(), Trusted: getLastBlock(pruned)}
			firstOptions := options
			if isTrustedLater {
				firstOptions.Trusted = execution.TrustedBlock{}
			}
			node := network.StartNode(t, firstOptions)
			node.CommitTransferBlocks(t, 3, 0)
			require.NoError(t, node.Close())
			node = network.StartNode(t, options)
			hosts := p2ptest.NewHosts(t, 3)
			config := newConfig(hosts[0], node)
			config.Trusted = options.Trusted
			syncer := New(config)
			startSyncer(t, newConfig(hosts[1], pruned))
			startSyncer(t, newConfig(hosts[2], complete))
			p2ptest.Start(t, hosts...)
			syncer.SetPeerHeight(hosts[1].ID(), 30)
			require.NoError(t, syncer.restoreAnyOffer(t.Context(), 4))
			if isTrustedLater {
				require.ErrorIs(t, syncer.repairDamage(t.Context()), execution.ErrFalseChain)
				return
			}
			require.NoError(t, node.Close())
			_, _, err := network.StartNode(t, options).Store.LoadBlock(2)
			require.ErrorIs(t, err, store.ErrDamaged)
		})
	}
}
