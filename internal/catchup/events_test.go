package catchup

import (
	"sync/atomic"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
	"github.com/haltsafe/haltsafe/internal/store"
)

// repairFromOneHolder returns a node with an external application that has blocks 11 to 20 from the first peer alone.
// The others seem to have pruned them. Within a test, the same number of edits gives the peers the same IDs.
func (c *damagedCopy) repairFromOneHolder(
	holder *executiontest.Node, edits ...resultsEdit,
) (*executiontest.Node, *Syncer) {
	c.removePath(c.getSegmentPath(1))
	c.options.WrapApplication = hideFastPaths
	node := c.network.StartNode(c.t, c.options)
	syncer, peers := connectEditingPeers(c.t, node, holder, edits...)
	for _, peer := range peers[1:] {
		syncer.peers.updatePeer(peer.ID(), func(status *peerStatus) { status.base = 21 })
	}
	repairAllDamage(c.t, syncer)
	return node, syncer
}

func repairAllDamage(t *testing.T, syncer *Syncer) {
	for blocks := syncer.config.Store; len(blocks.ListDamage()) > 0; {
		require.NoError(t, syncer.repairRange(t.Context(), blocks.ListDamage()[0]))
	}
}

func (c *damagedCopy) restartNode(node *executiontest.Node) *executiontest.Node {
	require.NoError(c.t, node.Close())
	return c.network.StartNode(c.t, c.options)
}

func requireWithheldEvents(t *testing.T, node *executiontest.Node) {
	t.Helper()
	for height := int64(10); height <= 21; height++ {
		results, err := node.Store.LoadResults(height)
		require.NoError(t, err)
		require.Equal(t, 11 <= height && height <= 20, len(results.Events) == 0, "height %d", height)
	}
	require.Equal(t, []store.Damage{{FirstHeight: 11, LastHeight: 20, Cause: store.ErrUnconfirmedEvents}},
		node.Store.ListUnconfirmedEvents())
}

func TestWithholdEventsOfOneHolderUntilPeersConfirmThem(t *testing.T) {
	for name, test := range map[string]struct {
		// The first peer is the source.
		edits       []resultsEdit
		isConfirmed bool
	}{
		"source repeats itself": {[]resultsEdit{forgeEvents}, false},
		"second holder agrees":  {[]resultsEdit{keepEvents, keepEvents}, true},
		"second holder differs": {[]resultsEdit{forgeEvents, keepEvents}, false},
		"third holder decides":  {[]resultsEdit{forgeEvents, keepEvents, keepEvents}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newDamagedCopy(t, 0)
			node, syncer := c.repairFromOneHolder(c.source, test.edits...)
			require.Contains(t, syncer.GetProblem(), "blocks 11 to 20: events are withheld")
			node = c.restartNode(node)
			requireWithheldEvents(t, node)
			syncer, _ = connectEditingPeers(t, node, c.source, test.edits...)
			require.Equal(t, test.isConfirmed, syncer.confirmRange(t.Context(), 11, 20) == nil)
			require.Equal(t, test.isConfirmed, syncer.getEventProblem() == "")
			if node = c.restartNode(node); test.isConfirmed {
				c.waitForBlocks(node)
			} else {
				requireWithheldEvents(t, node)
			}
		})
	}
}

func TestUnconfirmedCopyIsNoHolderOfEvents(t *testing.T) {
	t.Parallel()
	first, second := newDamagedCopy(t, 0), newDamagedCopy(t, 0)
	relay, _ := first.repairFromOneHolder(first.source, forgeEvents)
	node, _ := second.repairFromOneHolder(relay, keepEvents)
	for holder, edits := range map[*executiontest.Node][]resultsEdit{
		relay: {keepEvents, keepEvents}, first.source: {forgeEvents},
	} {
		syncer, _ := connectEditingPeers(t, node, holder, edits...)
		require.ErrorIs(t, syncer.confirmRange(t.Context(), 11, 20), store.ErrUnconfirmedEvents)
		requireWithheldEvents(t, node)
	}
}

func TestConfirmEventsThatTheirSourceHasCorrected(t *testing.T) {
	t.Parallel()
	c := newDamagedCopy(t, 0)
	var isCorrected atomic.Bool
	forgeUntilCorrected := func(results *abci.ResponseFinalizeBlock) bool {
		return isCorrected.Load() || forgeEvents(results)
	}
	node, syncer := c.repairFromOneHolder(c.source, forgeUntilCorrected, keepEvents)
	requireWithheldEvents(t, node)
	isCorrected.Store(true)
	p2ptest.RunInBackground(t, syncer.Run)
	c.waitForBlocks(node)
	require.Eventually(t, func() bool { return syncer.getEventProblem() == "" }, p2ptest.Timeout, time.Millisecond)
}

func TestReplayReplacesUnconfirmedEvents(t *testing.T) {
	t.Parallel()
	c := newDamagedCopy(t, 0)
	node, _ := c.repairFromOneHolder(c.source, forgeEvents)
	require.NoError(t, node.Close())
	c.removePath("data/app")
	node = c.network.StartNode(t, c.options)
	require.Empty(t, node.Store.ListUnconfirmedEvents())
	c.waitForBlocks(node)
}
