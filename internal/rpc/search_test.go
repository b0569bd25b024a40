package rpc

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/search"
	"github.com/haltsafe/haltsafe/internal/store"
)

const transferQuery = "transfer.amount = 5"

func enableEventIndex(config *Config) { config.IndexEvents = new(true) }

// restartWithIndex replaces the server with one that indexes events in fileSystem.
func (n *testNode) restartWithIndex(fileSystem vfs.FS, edits ...func(*Server)) {
	n.stopServer()
	config, backend := n.server.config, n.server.backend
	enableEventIndex(&config)
	backend.IndexFS = fileSystem
	n.server = NewServer(config, backend)
	for _, edit := range edits {
		edit(n.server)
	}
	n.startServer()
}

func (n *testNode) commitTransferBlocks(blockCount int) {
	for range blockCount {
		n.commitBlock(n.signTransfers(2))
	}
}

func (n *testNode) countMatches(query string) (int, error) {
	found, err := n.comet.TxSearch(n.t.Context(), query, false, nil, nil, "")
	if err != nil {
		return 0, err
	}
	return found.TotalCount, nil
}

// requireMatchCount repeats only a query that is refused.
func (n *testNode) requireMatchCount(expected int, query string) {
	n.t.Helper()
	var count int
	require.EventuallyWithT(n.t, func(collect *assert.CollectT) {
		var err error
		count, err = n.countMatches(query)
		assert.NoError(collect, err)
	}, time.Minute, time.Millisecond)
	require.Equal(n.t, expected, count, query)
}

func (n *testNode) requireRefusal(expected, query string) {
	n.t.Helper()
	_, err := n.countMatches(query)
	require.ErrorContains(n.t, err, expected, query)
}

func TestSearchByEventOrdersPagesAndProves(t *testing.T) {
	node := startTestNode(t, 1, enableEventIndex)
	node.requireMatchCount(0, transferQuery)
	var transfers [][]byte
	for height := 1; height <= 3; height++ {
		transfers = append(transfers, node.signTransfers(2)...)
		// The repetition has no final result.
		node.commitBlock([][]byte{transfers[2*height-2], transfers[2*height-1], transfers[0], node.signOverdraft()})
		node.requireMatchCount(2*height, transferQuery)
	}
	node.requireMatchCount(6, "tx.height >= 2")
	node.requireMatchCount(2, "tm.event = 'Tx' AND tx.height = 2 AND transfer.amount > 4")
	for orderBy, expected := range map[string][][]byte{"": transfers[4:], "desc": {transfers[1], transfers[0]}} {
		found, err := node.comet.TxSearch(t.Context(), transferQuery, true, new(2), new(4), orderBy)
		require.NoError(t, err)
		require.Len(t, found.Txs, len(expected))
		for position, result := range found.Txs {
			byHash, err := node.comet.Tx(t.Context(), chain.HashEachTransaction(expected)[position][:], true)
			require.NoError(t, err)
			require.Equal(t, byHash, result)
		}
	}
	for _, page := range []int{-1, 0, 3, 1 << 62} {
		_, err := node.comet.TxSearch(t.Context(), transferQuery, false, &page, new(4), "")
		require.ErrorContains(t, err, "page should be within [1, 2] range")
	}
	node.requireRefusal("no event has the attribute", "message.sender = 'A'")
	node.requireRefusal("HEXADECIMAL", "tx.hash = 'AB'")

	for orderBy, expectedHeight := range map[string]int64{"": 3, "asc": 2} {
		found, err := node.comet.BlockSearch(t.Context(), "block.height > 1", nil, new(1), orderBy)
		require.NoError(t, err)
		block, err := node.comet.Block(t.Context(), &expectedHeight)
		require.NoError(t, err)
		require.Equal(t, 2, found.TotalCount)
		require.Equal(t, block, found.Blocks[0])
	}
	node.editStatus(func(status *Status) { status.IsCatchingUp = true })
	node.requireRefusal("catching up", transferQuery)
	node.requireMatchCount(6, transferQuery+" AND tx.height <= 3")
}

// restartWithExternalApplication replaces the server with one that does not know the application's codes and events.
func (n *testNode) restartWithExternalApplication() {
	n.stopServer()
	backend := n.server.backend
	backend.Application = abci.NewBaseApplication()
	n.server = NewServer(DefaultConfig(), backend)
	n.startServer()
}

func TestIndexFlaggedAttributesOfOwnEventsAndAllOfFetchedOnes(t *testing.T) {
	node := startTestNode(t, 1)
	require.Nil(t, node.server.indexer)
	node.commitTransferBlocks(2)
	events := []abci.Event{{Type: "send_packet", Attributes: []abci.EventAttribute{
		{Key: "sequence", Value: "7", Index: true}, {Key: "data", Value: "7"},
	}}}
	_, first := node.loadEntry(1)
	_, own := node.loadEntry(2)
	var err error
	own.Results.Events = events
	own.Encoded, err = own.Block.Encode()
	require.NoError(t, err)
	require.NoError(t, node.store.SkipTo(store.Checkpoint{State: first.State, Commit: first.Commit}))
	require.NoError(t, node.store.CommitBlock(own))
	node.rewriteBlock(1, func(_ *chain.Block, results *abci.ResponseFinalizeBlock) { results.Events = events })
	node.restartWithExternalApplication()
	node.requireMatchCount(4, "tx.height > 0")
	for query, expectedCount := range map[string]int{
		"send_packet.sequence = '7'": 2, "send_packet.data = '7'": 1, "send_packet.data = '7' AND block.height = 2": 0,
	} {
		found, err := node.comet.BlockSearch(t.Context(), query, nil, nil, "")
		require.NoError(t, err)
		require.Len(t, found.Blocks, expectedCount, query)
	}
}

func TestSearchByHashListsEveryBlockOfRepeatedTransaction(t *testing.T) {
	node := startTestNode(t, 1)
	repeated := node.signTransfers(1)
	for range 5 {
		node.commitBlock(repeated)
	}
	node.restartWithExternalApplication()
	query := fmt.Sprintf("tx.hash = '%v'", chain.HashEachTransaction(repeated)[0])
	node.requireMatchCount(5, query)
	found, err := node.comet.TxSearch(t.Context(), query+" AND tx.height > 1 AND tx.height < 5", true, new(2), new(2), "")
	require.NoError(t, err)
	require.Equal(t, 3, found.TotalCount)
	require.EqualValues(t, 4, found.Txs[0].Height)

	require.NoError(t, node.store.Prune(3))
	node.requireRefusal("lowest height is 3", query+" AND tx.height > 1")
	_, err = node.comet.TxSearch(t.Context(), query, false, new(2), new(2), "")
	require.ErrorContains(t, err, "pruning may have shifted")
}

// startPagingNode returns a node with two transfers in each of the blocks 2 to 4, and a reader of its second page.
func startPagingNode(t *testing.T) (*testNode, func(query, orderBy string) error) {
	node := startTestNode(t, 1, enableEventIndex)
	node.commitEmptyBlocks(1)
	node.commitTransferBlocks(3)
	node.requireMatchCount(6, transferQuery)
	return node, func(query, orderBy string) error {
		_, err := node.comet.TxSearch(t.Context(), query, false, new(2), new(2), orderBy)
		return err
	}
}

func TestRefuseLaterPageOnlyIfPruningHasShiftedIt(t *testing.T) {
	node, readSecondPage := startPagingNode(t)
	require.NoError(t, node.store.Prune(2))
	require.NoError(t, readSecondPage(transferQuery, "asc"))
	require.NoError(t, node.store.Prune(3))
	require.ErrorContains(t, readSecondPage(transferQuery, "asc"), "pruning may have shifted")
	require.NoError(t, readSecondPage(transferQuery, "desc"))
	require.NoError(t, readSecondPage(transferQuery+" AND tx.height >= 3", "asc"))
}

func TestRefuseLaterPageAfterLossOfIndex(t *testing.T) {
	node, readSecondPage := startPagingNode(t)
	require.NoError(t, node.store.Prune(2))
	node.restartWithIndex(node.fileSystem)
	node.requireMatchCount(6, transferQuery)
	require.NoError(t, readSecondPage(transferQuery, "asc"), "the index is intact")

	require.NoError(t, node.store.Prune(3))
	node.restartWithIndex(vfs.NewMem())
	node.requireMatchCount(4, transferQuery)
	require.ErrorContains(t, readSecondPage(transferQuery, "asc"), "pruning may have shifted")
	require.NoError(t, readSecondPage(transferQuery, "desc"))
	require.NoError(t, readSecondPage(transferQuery+" AND tx.height >= 3", "asc"))

	rebuiltIndex := vfs.NewMem()
	for range 2 {
		node.restartWithIndex(rebuiltIndex)
		node.requireMatchCount(4, transferQuery)
		require.ErrorContains(t, readSecondPage(transferQuery, "asc"), "pruning may have shifted")
	}

	node.restartWithIndex(vfs.NewMem(), func(server *Server) { server.indexer.prunedRetention = 0 })
	node.requireMatchCount(4, transferQuery)
	require.NoError(t, readSecondPage(transferQuery, "asc"), "prunedRetention has passed")
}

func TestSearchRefusesHeightsWithoutEvents(t *testing.T) {
	node := startTestNode(t, 1)
	node.commitTransferBlocks(6)
	before, skipped := node.loadEntry(5)
	_, previous := node.loadEntry(4)
	_, last := node.loadEntry(6)
	node.storePeerEvents(2, "from_one_peer", store.EventStatus{IsUnconfirmed: true})
	// The log continues from a snapshot of height 5.
	for _, entry := range []store.Entry{previous, skipped} {
		require.NoError(t, node.store.SkipTo(store.Checkpoint{State: entry.State, Commit: entry.Commit}))
	}
	var err error
	last.Encoded, err = last.Block.Encode()
	require.NoError(t, err)
	require.NoError(t, node.store.CommitBlock(last))
	node.restartWithIndex(node.fileSystem)

	node.requireMatchCount(2, transferQuery+" AND tx.height > 5")
	node.requireMatchCount(4, transferQuery+" AND tx.height > 2 AND tx.height < 5")
	node.requireRefusal("heights 5 to 5 cannot be searched", transferQuery)
	node.storeEntry(before, skipped)
	node.requireMatchCount(8, transferQuery+" AND tx.height > 2")
	node.requireRefusal("events are withheld", transferQuery)
	node.storePeerEvents(2, "from_two_peers", store.EventStatus{})
	node.requireMatchCount(12, transferQuery)

	// Height 2 is a repair, which may have the results of the first release.
	node.restartWithIndex(vfs.NewMem(), func(server *Server) {
		server.blocks.deriver = undecidedDeriver{server.blocks.deriver}
	})
	node.requireMatchCount(2, transferQuery+" AND tx.height < 2")
	node.requireRefusal("did not store", transferQuery+" AND tx.height < 4")
}

func TestIndexFollowsPruning(t *testing.T) {
	node := startTestNode(t, 1)
	node.restartWithIndex(node.fileSystem, func(server *Server) { server.indexer.prunedRetention = 0 })
	node.commitTransferBlocks(5)
	node.requireMatchCount(10, transferQuery)
	require.NoError(t, node.store.Prune(4))
	node.requireMatchCount(4, transferQuery)
	_, reply := node.sendRequest(`/tx_search?query="tx.height>0"`, "")
	require.Contains(t, reply, `"first_height":"4","last_height":"5"`)
	for _, query := range []string{"tx.height > 2", "tx.height < 4", transferQuery + " AND tx.height = 1"} {
		node.requireRefusal("lowest height is 4", query)
	}
	node.commitEmptyBlocks(1)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		assert.NoError(collect, node.server.indexer.database.Read(func(database *pebble.DB) error {
			indexed, err := search.LoadHeights(database)
			assert.Equal(collect, search.HeightSet{{First: 4, Last: 6}}, indexed)
			return err
		}))
	}, time.Minute, time.Millisecond)
}

func TestIndexRecoversFromPowerLoss(t *testing.T) {
	node, disk := startTestNode(t, 1), vfs.NewCrashableMem()
	node.restartWithIndex(disk)
	for height := 1; height <= 4; height++ {
		node.commitTransferBlocks(1)
		node.requireMatchCount(2*height, transferQuery)
		if height%2 == 0 {
			disk = disk.CrashClone(vfs.CrashCloneCfg{})
		}
		node.restartWithIndex(disk)
		node.requireMatchCount(2*height, transferQuery)
	}
}

func TestIndexOfOtherBlocksIsRebuilt(t *testing.T) {
	for _, blockCount := range []int{1, 3} {
		t.Run(fmt.Sprint(blockCount), func(t *testing.T) {
			former := startTestNode(t, 1, enableEventIndex)
			former.commitTransferBlocks(2)
			former.requireMatchCount(4, transferQuery)
			former.stopServer()
			node := startTestNode(t, 1)
			node.commitEmptyBlocks(blockCount)
			node.restartWithIndex(former.fileSystem)
			node.requireMatchCount(0, transferQuery)
		})
	}
}

func TestLongSearchesAreLimited(t *testing.T) {
	node := startTestNode(t, 1, enableEventIndex)
	node.commitTransferBlocks(2)
	node.requireMatchCount(4, transferQuery)
	// Each search has used up its first time slice.
	runSearch := func(timeout time.Duration) error {
		request := &eventSearch{
			searchBudget: searchBudget{server: node.server, deadline: time.Now().Add(timeout)}, pageSize: 1,
		}
		query, err := node.server.compileQuery(search.Transactions, transferQuery+" AND tx.height <= 2")
		require.NoError(t, err)
		return node.server.indexer.database.Read(func(database *pebble.DB) error {
			_, err := request.readPage(database, query)
			return err
		})
	}
	require.ErrorContains(t, runSearch(0), "search has not ended within 10s")
	for range maxLongSearches {
		node.server.longSearchSlots <- struct{}{}
	}
	require.ErrorContains(t, runSearch(time.Hour), "16 long searches are running")
}
