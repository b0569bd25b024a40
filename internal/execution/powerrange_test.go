package execution_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
)

// The validators of power 32 and 3 go offline. They hold a third only while the total is 103.
func TestEveryFormerValidatorSetAcceptsNextLink(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		network := executiontest.NewNetwork(t, 0, 68, 32)
		options := executiontest.Options{FS: vfs.NewMem(), RetainBlocks: 1, CheckpointInterval: 1}
		node := network.StartNode(t, options)
		addValidator := func(name string, power uint64) {
			node.CommitBlock(t, network.NewValidatorCreation(name, power))
			node.CommitTransferBlocks(t, 4, 1)
		}
		addValidator("offline", 3)
		root := node.State()
		addValidator("online", 4)
		if restarts {
			require.NoError(t, node.Close())
			node = network.StartNode(t, options)
		}
		for range 10 {
			decision, validators := node.DecideBlock(t, node.ProposeBlock(t)), node.State().Validators
			commit := &chain.VoteGroup{Message: decision.Commit.Message}
			for index := range validators.Len() {
				if power := validators.At(index).Power; power == 68 || power == 4 {
					vote, _ := decision.Commit.Get(index)
					commit.Add(index, vote.Signature)
				}
			}
			decision.Commit = commit
			require.NoError(t, node.ApplyBlock(t.Context(), decision))
		}
		link, err := node.Store.LoadLinkAfter(root.Height)
		require.NoError(t, err)
		require.True(t, root.Validators.HasQuorum(chain.SumTrustedPower(root.Validators, link.Validators, link.Commit)))
		trustedPower := chain.SumTrustedPower(link.NextValidators, node.State().LastValidators, node.LastCommit())
		require.True(t, link.NextValidators.HasQuorum(trustedPower))
		_, err = node.Store.LoadLinkAfter(link.Header.Height)
		require.Error(t, err, "one link suffices")
	}
}

// The set may have changed, and changed back, before the restart.
func TestRestartAddsLinkAlthoughValidatorSetIsEqual(t *testing.T) {
	network, options := executiontest.NewNetwork(t, 0, 1), executiontest.Options{FS: vfs.NewMem()}
	node := network.StartNode(t, options)
	node.CommitTransferBlocks(t, 6, 1)
	require.NoError(t, node.Close())
	node = network.StartNode(t, options)
	node.CommitTransferBlocks(t, 6, 1)
	link, err := node.Store.LoadLinkThrough(12)
	require.NoError(t, err)
	require.EqualValues(t, 5, link.Header.Height)
}
