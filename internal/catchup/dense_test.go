package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
	"github.com/haltsafe/haltsafe/internal/chain/parts"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

func TestVerifyCommitOfDenseBlockBeforeDecodingIt(t *testing.T) {
	network, source := newSource(t, executiontest.Options{})
	hosts := p2ptest.NewHosts(t, 2)
	syncer := New(newConfig(hosts[0], network.StartNode(t, executiontest.Options{})))
	startEditingServer(t, hosts[1], source, func(_ *catchuppb.Request, response *catchuppb.Response) bool {
		commit, err := chain.VoteGroupFromProto(response.Commit)
		if err == nil {
			padding := &chainpb.Block{Transactions: make([][]byte, minDenseElements+1)}
			response.Block = append(response.Block, chain.MustMarshal(padding)...)
			commit.Block.PartsHash = parts.HashShards(response.Block)
			commit.Block.PartCount = parts.CountShards(response.Block)
			response.Commit = commit.ToProto()
		}
		return true
	})
	p2ptest.Start(t, hosts...)
	require.Eventually(t, func() bool { return syncer.peers.hasPeer(isAnyPeer) }, p2ptest.Timeout, time.Millisecond)
	_, err := syncer.fetchBlock(t.Context(), isAnyPeer, 1)
	require.ErrorContains(t, err, "signature")
}

func TestSyncAndRepairCommittedDenseBlock(t *testing.T) {
	network := executiontest.NewNetwork(t, 0, 40, 30, 20)
	source := network.StartNode(t, executiontest.Options{CheckpointInterval: 5})
	source.CommitTransferBlocks(t, 6, 1)
	dense := source.CommitBlock(t, make([][]byte, minDenseElements+1)...)
	source.CommitTransferBlocks(t, 5, 1)
	source.WaitForCheckpoint(t)
	for _, usesSnapshot := range []bool{false, true} {
		hosts, node := p2ptest.NewHosts(t, 2), network.StartNode(t, executiontest.Options{})
		syncer := New(newConfig(hosts[0], node))
		startSyncer(t, newConfig(hosts[1], source))
		p2ptest.Start(t, hosts...)
		if usesSnapshot {
			require.Eventually(t, func() bool {
				syncer.SetPeerHeight(hosts[1].ID(), source.State().Height)
				return syncer.restoreAnyOffer(t.Context(), 10) == nil && syncer.getHeight() == 10
			}, p2ptest.Timeout, 10*time.Millisecond)
		}
		p2ptest.RunInBackground(t, syncer.Run)
		waitForState(t, syncer, source, hosts[1])
		require.Eventually(t, func() bool {
			_, _, err := node.Store.LoadBlock(dense.Block.Header.Height)
			return err == nil
		}, p2ptest.Timeout, 10*time.Millisecond)
	}
}

func TestAskOtherPeerWhileNearestLeavesRequestUnanswered(t *testing.T) {
	table, silent, distant := newTableByDistance(5, 1, 200), p2p.ID{1, 0}, p2p.ID{200, 1}
	table.updatePeer(silent, func(status *peerStatus) { status.load, status.loadTime = 1, time.Now().Add(-3*time.Second) })
	require.Equal(t, distant, table.listPeers(hasBlock(5))[0])
}
