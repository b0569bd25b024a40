package rpc

import (
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/store"
)

// storePeerEvents gives the block of height, and its first transaction, one event of eventType.
func (n *testNode) storePeerEvents(height int64, eventType string, status store.EventStatus) {
	before, entry := n.loadEntry(height)
	events := []abci.Event{{Type: eventType}}
	entry.Results.Events, entry.Results.TxResults[0].Events, entry.EventStatus = events, events, status
	n.storeEntry(before, entry)
}

func TestUnconfirmedEventsAreWithheldUntilTheyAreConfirmed(t *testing.T) {
	const eventType, notice = "from_one_peer", "events are withheld"
	for _, isBuiltIn := range []bool{true, false} {
		node := startTestNode(t, 4)
		if !isBuiltIn {
			node.server.blocks.deriver = nil
		}
		transfers := node.signTransfers(1)
		node.commitBlock(transfers)
		for _, isUnconfirmed := range []bool{true, false} {
			node.storePeerEvents(1, eventType, store.EventStatus{IsUnconfirmed: isUnconfirmed})
			expected, unexpected := eventType, notice
			if isUnconfirmed {
				expected, unexpected = notice, eventType
			}
			for _, path := range []string{
				"/block_results?height=1", "/block_results?height=1&page=1", "/block_results?height=1&page=2",
				"/tx?hash=0x" + chain.HashEachTransaction(transfers)[0].String(), `/tx_search?query="tx.height=1"`,
			} {
				_, reply := node.sendRequest(path, "")
				require.Contains(t, reply, expected, path)
				require.NotContains(t, reply, unexpected, path)
			}
			_, err := node.comet.TxSearch(t.Context(), "tx.height=1 AND reward.amount > 0", false, nil, nil, "")
			require.Equal(t, isUnconfirmed, err != nil, "error: %v", err)
		}
	}
}

func TestSubscriptionEndsAtUnconfirmedEvents(t *testing.T) {
	node := startTestNode(t, 4)
	node.commitBlock(node.signTransfers(1))
	node.storePeerEvents(1, "from_one_peer", store.EventStatus{IsUnconfirmed: true})
	for _, query := range []string{
		"reward.amount > 0", "tm.event='Tx'", "tm.event='NewBlock'", "tm.event='NewBlockEvents'",
	} {
		filter, err := node.server.parseFilter(query)
		require.NoError(t, err)
		err = node.server.streamEvents(t.Context(), &subscription{filter: filter}, 1)
		require.ErrorIs(t, err, store.ErrUnconfirmedEvents, query)
	}
}
