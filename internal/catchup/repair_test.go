package catchup

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

// damagedCopy is the closed data directory of a node with 38 blocks in segments of ten.
type damagedCopy struct {
	t       *testing.T
	network *executiontest.Network
	source  *executiontest.Node
	options executiontest.Options
}

func newDamagedCopy(t *testing.T, retainBlocks int64) *damagedCopy {
	c := &damagedCopy{t: t, network: executiontest.NewNetwork(t, 0, 40, 30, 20)}
	c.source = c.network.StartNode(t, executiontest.Options{CheckpointInterval: 5})
	c.options = executiontest.Options{FS: vfs.NewMem(), CheckpointInterval: 7, RetainBlocks: retainBlocks}
	first := c.source.CommitBlock(t, c.network.NewValidatorCreation("newcomer", 25))
	for decisions := range slices.Chunk(slices.Insert(c.source.CommitTransferBlocks(t, 37, 3), 0, first), 10) {
		node := c.network.StartNode(t, c.options)
		for _, decision := range decisions {
			require.NoError(t, node.ApplyBlock(t.Context(), decision))
			node.WaitForCheckpoint(t)
		}
		require.NoError(t, node.Close())
	}
	return c
}

// getSegmentPath counts a negative index from the end.
func (c *damagedCopy) getSegmentPath(index int) string {
	names, err := c.options.FS.List("data/blocks")
	require.NoError(c.t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") })
	slices.Sort(names)
	return "data/blocks/" + names[(index+len(names))%len(names)]
}

func (c *damagedCopy) corruptFile(path string, fraction float64) {
	file, err := c.options.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(c.t, err)
	defer file.Close()
	info, err := file.Stat()
	require.NoError(c.t, err)
	require.NotZero(c.t, info.Size())
	_, err = file.WriteAt([]byte("damage"), int64(fraction*float64(info.Size())))
	require.NoError(c.t, err)
}

func (c *damagedCopy) removePath(path string) { require.NoError(c.t, c.options.FS.RemoveAll(path)) }

func (c *damagedCopy) waitForBlocks(node *executiontest.Node) {
	require.EventuallyWithT(c.t, func(collect *assert.CollectT) {
		for height := max(node.Store.Base(), c.source.Store.Base()); height <= c.source.Store.Height(); height++ {
			expectedBlock, _, _ := c.source.Store.LoadBlock(height)
			block, _, err := node.Store.LoadBlock(height)
			require.NoError(collect, err)
			require.Equal(collect, expectedBlock, block)
			expectedResults, _ := c.source.Store.LoadResults(height)
			results, err := node.Store.LoadResults(height)
			require.NoError(collect, err)
			require.Equal(collect, expectedResults, results)
			_, err = node.Store.LoadState(height - 1)
			require.NoError(collect, err)
		}
	}, p2ptest.Timeout, 50*time.Millisecond)
}

func TestRepairDamageFromPeer(t *testing.T) {
	damageReplayedBlocks := func(c *damagedCopy) {
		c.corruptFile("data/app/checkpoint-35", 0.9)
		c.removePath(c.getSegmentPath(-2))
	}
	for name, test := range map[string]struct {
		retainBlocks, maxBase int64
		damage                func(*damagedCopy)
	}{
		"missing segment":              {0, 1, func(c *damagedCopy) { c.removePath(c.getSegmentPath(1)) }},
		"missing first segment":        {0, 1, func(c *damagedCopy) { c.removePath(c.getSegmentPath(0)) }},
		"missing last segment":         {100, 1, func(c *damagedCopy) { c.removePath(c.getSegmentPath(-1)) }},
		"first record of old segment":  {0, 1, func(c *damagedCopy) { c.corruptFile(c.getSegmentPath(0), 0.01) }},
		"first record of last segment": {0, 1, func(c *damagedCopy) { c.corruptFile(c.getSegmentPath(-1), 0.01) }},
		"middle of old segment":        {0, 1, func(c *damagedCopy) { c.corruptFile(c.getSegmentPath(1), 0.5) }},
		"middle of last segment":       {100, 1, func(c *damagedCopy) { c.corruptFile(c.getSegmentPath(-1), 0.3) }},
		"all blocks":                   {0, 1, func(c *damagedCopy) { c.removePath("data/blocks") }},
		"all checkpoints":              {20, 19, func(c *damagedCopy) { c.removePath("data/app") }},
		"blocks to replay":             {0, 1, damageReplayedBlocks},
		"blocks that peers pruned": {100, 36, func(c *damagedCopy) {
			damageReplayedBlocks(c)
			require.NoError(c.t, c.source.Store.Prune(33))
		}},
		"last segment under external application": {0, 1, func(c *damagedCopy) {
			c.corruptFile(c.getSegmentPath(-1), 0.3)
			c.options.WrapApplication = new(strictApplication).wrap
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newDamagedCopy(t, test.retainBlocks)
			test.damage(c)
			node := c.network.StartNode(t, c.options)
			if c.options.WrapApplication == nil {
				syncNode(t, node, c.source)
			} else {
				syncNode(t, node, c.source, c.source) // Events without a hash need two holders.
			}
			require.LessOrEqual(t, node.Store.Base(), test.maxBase)
			c.waitForBlocks(node)
			require.NoError(t, c.source.ApplyBlock(t.Context(), node.CommitBlock(t, c.network.NewTransfers(1)...)))
			executiontest.RequireSameState(t, c.source.State(), node.State())
		})
	}
}

// No later header proves the application's state, so only a snapshot can replace it.
func TestKeepBlocksWhenApplicationIsAheadAtLastHeight(t *testing.T) {
	t.Parallel()
	c := newDamagedCopy(t, 100)
	node := c.network.StartNode(t, c.options)
	for _, decision := range c.source.CommitTransferBlocks(t, 4, 3) {
		require.NoError(t, node.ApplyBlock(t.Context(), decision))
		node.WaitForCheckpoint(t)
	}
	require.NoError(t, node.Close())
	c.removePath(c.getSegmentPath(-1))
	node = c.network.StartNode(t, c.options)
	syncNode(t, node, c.source)
	require.EqualValues(t, 1, node.Store.Base())
	c.waitForBlocks(node)
}

func TestReportDamageThatNoClientReads(t *testing.T) {
	t.Parallel()
	c := newDamagedCopy(t, 0)
	c.corruptFile(c.getSegmentPath(1), 0.01)
	syncer, _ := startFollower(t, c.network.StartNode(t, c.options), nil)
	require.Eventually(t, func() bool {
		return strings.Contains(syncer.GetProblem(), "blocks 11 to 11 are damaged")
	}, p2ptest.Timeout, 10*time.Millisecond)
}

func TestRefuseForgedRepair(t *testing.T) {
	for expectedError, edit := range map[string]func(*abci.ResponseFinalizeBlock){
		"different events":       func(r *abci.ResponseFinalizeBlock) { r.Events = []abci.Event{{Type: "transfer"}} },
		"other than this node's": func(r *abci.ResponseFinalizeBlock) { r.TxResults[0].Code++ },
	} {
		t.Run(expectedError, func(t *testing.T) {
			c, hosts := newDamagedCopy(t, 0), p2ptest.NewHosts(t, 3)
			c.removePath(c.getSegmentPath(1))
			node := c.network.StartNode(t, c.options)
			syncer := New(newConfig(hosts[0], node))
			startEditingServer(t, hosts[1], c.source,
				func(request *catchuppb.Request, response *catchuppb.Response) bool {
					var results abci.ResponseFinalizeBlock
					if request.Height == 20 && len(response.Results) > 0 && results.Unmarshal(response.Results) == nil {
						edit(&results)
						response.Results, _ = results.Marshal()
					}
					return true
				})
			startSyncer(t, newConfig(hosts[2], c.source))
			p2ptest.Start(t, hosts...)
			syncer.SetPeerHeight(hosts[1].ID(), 38)
			syncer.SetPeerHeight(hosts[2].ID(), 38)
			syncer.client.recordTimeout(hosts[2].ID())
			damage := node.Store.ListDamage()
			require.ErrorContains(t, syncer.repairLastBlocks(t.Context(), damage[0]), expectedError)
			require.Equal(t, damage, node.Store.ListDamage())
		})
	}
}

func TestNodeWithKeyStoresEachRepairOnce(t *testing.T) {
	t.Parallel()
	c := newDamagedCopy(t, 0)
	c.removePath(c.getSegmentPath(1))
	hosts := p2ptest.NewHosts(t, 2, func(_ int, options *p2p.Options) {
		_, key := chaintest.NewKey("validator")
		p2ptest.Endorse(options, key)
	})
	node := c.network.StartNode(t, c.options)
	syncer := New(newConfig(hosts[0], node))
	startSyncer(t, newConfig(hosts[1], c.source))
	p2ptest.Start(t, hosts...)
	require.Eventually(t, func() bool {
		syncer.client.refreshPeers(t.Context())
		return syncer.peers.countPeers(isAbove(0)) == 1
	}, p2ptest.Timeout, 10*time.Millisecond)
	require.NoError(t, syncer.repairRange(t.Context(), node.Store.ListDamage()[0]))
	names, err := c.options.FS.List("data/blocks")
	require.NoError(t, err)
	require.Len(t, slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "repair-") }), 1)
}

func TestRestoreSnapshotBelowTheOwnBase(t *testing.T) {
	t.Parallel()
	c := newDamagedCopy(t, 0)
	c.options.RetainBlocks = 4
	node := c.network.StartNode(t, c.options)
	require.NoError(t, node.Store.Prune(33))
	require.NoError(t, node.Close())
	peer := c.network.StartNode(t, executiontest.Options{CheckpointInterval: 20})
	peer.WaitForCheckpoint(t)
	t.Run("sync the peer", func(t *testing.T) { syncNode(t, peer, c.source) })
	peer.WaitForCheckpoint(t)
	c.removePath("data/app")
	node = c.network.StartNode(t, c.options)
	require.EqualValues(t, 33, node.Store.Base())
	t.Run("restore", func(t *testing.T) { syncNode(t, node, peer) })
	require.NoError(t, node.Close())
	node = c.network.StartNode(t, c.options)
	require.NoError(t, peer.ApplyBlock(t.Context(), node.CommitBlock(t)))
	require.Empty(t, node.Store.ListDamage())
}
