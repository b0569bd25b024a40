package session_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// This is an expected failure. The key misses six blocks, and the signer should list them.
func TestEmptyNodeReportsNoBlockThatItsSnapshotSkips(t *testing.T) {
	countMissedBlocks := func(isEmpty bool) (count int64) {
		network, first := startLiveNetwork(t, 3)
		first.isDown = true
		require.Zero(t, network.commitBlocks(6))
		network.view = protocol.View{State: network.view.State, LastCommit: network.view.LastCommit}
		if first.isDown = false; isEmpty {
			first.restart(first.cluster.Replicas...)
		}
		network.setView(network.view)
		snapshotHeight := network.view.State.Height
		network.commitBlocks(3)
		require.True(t, network.view.LastCommit.Signers.Has(0))
		for _, run := range first.getStatus().Missed {
			count += max(0, min(run.LastHeight, snapshotHeight)-run.FirstHeight+1)
		}
		return count
	}
	require.EqualValues(t, 6, countMissedBlocks(false))
	require.EqualValues(t, 1, countMissedBlocks(true))
}

// This is an expected failure. All keys sign the same data, so each of the key holders should get one copy.
func TestVoteExtensionIsUploadedOnceForEachKey(t *testing.T) {
	const keyCount, extensionSize = 12, 64 << 10
	network := newGroupNetwork(t, keyCount)
	network.runUntilReady()
	node := network.nodes[0]
	precommit := chain.Message{Position: chain.Position{Height: 1, Step: chain.StepPrecommit}, Block: blockX}
	node.uploadedSize = 0
	node.SignExtension(network.Now, node.ListKeys(), precommit, make([]byte, extensionSize))
	network.settle()
	require.Greater(t, node.uploadedSize, keyCount*extensionSize)
}
