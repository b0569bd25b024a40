package rpc

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	cmtclient "github.com/cometbft/cometbft/rpc/client"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
)

func TestTransactionBeforeItsPredecessorHasNoResultYet(t *testing.T) {
	node := startTestNode(t, 1, func(config *Config) { config.CommitTimeoutMs = 120_000 })
	first := node.signTransfers(1)[0]
	outcome := startCommitRequest(t, node)
	second := cmttypes.Tx(node.mempool.List(1)[0])
	events := node.subscribe(fmt.Sprintf("tx.hash='%X'", second.Hash()))
	node.commitBlock([][]byte{second, first})
	_, lookupErr := node.comet.Tx(t.Context(), second.Hash(), false)
	node.commitBlock([][]byte{second, second})

	committed := <-outcome
	require.NoError(t, committed.err)
	require.Equal(t, []int64{2, 0}, []int64{committed.result.Height, int64(committed.result.TxResult.Code)})
	require.ErrorContains(t, lookupErr, "not found in heights 1 to 1: it is in this node's mempool")
	require.EqualValues(t, 2, events.readEvent().Data.(cmttypes.EventDataTx).Height)
}

func TestReplayOfPrunedTransactionIsNoFailure(t *testing.T) {
	node, ctx := startTestNode(t, 1), t.Context()
	transfers := node.signTransfers(1)
	hash := cmttypes.Tx(transfers[0]).Hash()
	node.commitBlock(transfers)
	node.commitEmptyBlocks(3)
	require.NoError(t, node.store.Prune(3))
	_, err := node.comet.Tx(ctx, hash, false)
	require.ErrorContains(t, err, "not found in heights 3 to 4")

	node.commitBlock(transfers)
	_, err = node.comet.Tx(ctx, hash, false)
	require.ErrorContains(t, err, "not found in heights 3 to 5")
	_, body := node.sendRequest(fmt.Sprintf("/tx_search?query=%%22tx.hash='%X'%%22", hash), "")
	require.Contains(t, body, `{"txs":[],"total_count":"0","first_height":"3","last_height":"5"}`)
	_, err = node.comet.BroadcastTxCommit(ctx, transfers[0])
	require.ErrorContains(t, err, "is unknown: its nonce is used and it is not in heights 3 to 5")
}

func TestRepeatedBroadcastNamesTheCommit(t *testing.T) {
	node := startTestNode(t, 1)
	transfers := node.signTransfers(1)
	node.commitBlock(transfers)
	node.commitEmptyBlocks(1)
	repeated, err := node.comet.BroadcastTxCommit(t.Context(), transfers[0])
	require.NoError(t, err)
	require.Equal(t, "already committed at height 1 with code 0", repeated.CheckTx.Log)
	require.True(t, repeated.CheckTx.IsOK() && repeated.TxResult.IsOK() && repeated.Height == 1)
	_, err = node.comet.BroadcastTxSync(t.Context(), transfers[0])
	require.ErrorContains(t, err, "tx already exists in cache: already committed at height 1")
}

func TestSubscriptionIsRefusedWhileCatchingUp(t *testing.T) {
	node := startTestNode(t, 1)
	node.editStatus(func(status *Status) { status.IsCatchingUp = true })
	socket := node.dialSocket()
	require.Contains(t, socket.callMethod("subscribe", "tm.event='Tx'"), "catching up at height 0")
	time.AfterFunc(200*time.Millisecond, func() { node.editStatus(func(status *Status) { status.IsCatchingUp = false }) })
	require.Empty(t, socket.callMethod("subscribe", "tm.event='Tx'"), "a repetition waits for the node")
}

func TestUnsubscribeCancelsDelayedSubscription(t *testing.T) {
	for _, removal := range []string{"unsubscribe", "unsubscribe_all"} {
		node := startTestNode(t, 1)
		node.editStatus(func(status *Status) { status.IsCatchingUp = true })
		socket, parameters := node.dialSocket(), map[string]string{"query": "tm.event='Tx'"}
		require.Contains(t, socket.callMethod("subscribe", parameters["query"]), "catching up at height 0")
		for id, method := range []string{"subscribe", removal} {
			require.NoError(t, socket.WriteJSON(map[string]any{"id": id, "method": method, "params": parameters}))
		}
		for range 2 {
			require.Nil(t, socket.readResponse().Error)
		}
		node.editStatus(func(status *Status) { status.IsCatchingUp = false })
		require.Equal(t, "subscription not found", socket.callMethod("unsubscribe", parameters["query"]))
	}
}

// CometBFT's client ignores only this error. It answers any other by repeating all its subscriptions.
func TestRepeatedSubscriptionAtLimitIsAlreadySubscribed(t *testing.T) {
	socket := startTestNode(t, 1, func(config *Config) { config.MaxSubscriptionsPerClient = 1 }).dialSocket()
	require.Empty(t, socket.callMethod("subscribe", "tm.event='Tx'"))
	require.Equal(t, "already subscribed", socket.callMethod("subscribe", "tm.event='Tx'"))
	require.Equal(t, "max_subscriptions_per_client 1 reached", socket.callMethod("subscribe", "tm.event='NewBlock'"))
}

func TestUnsubscribeBeforeFirstSubscription(t *testing.T) {
	socket := startTestNode(t, 1).dialSocket()
	require.Equal(t, "subscription not found", socket.callMethod("unsubscribe", "tm.event='Tx'"))
}

func TestDisconnectRemovesDelayedSubscription(t *testing.T) {
	node := startTestNode(t, 1, func(config *Config) { config.MaxSubscriptionClients = 1 })
	node.editStatus(func(status *Status) { status.IsCatchingUp = true })
	first, second, query := node.dialSocket(), node.dialSocket(), "tm.event='Tx'"
	require.Contains(t, first.callMethod("subscribe", query), "catching up at height 0")
	require.NoError(t, first.WriteJSON(map[string]any{"id": 2, "method": "subscribe", "params": []string{query}}))
	require.Equal(t, "already subscribed", first.callMethod("subscribe", query))
	require.NoError(t, first.Close())
	require.Eventually(t, func() bool {
		node.server.subscriptions.mutex.Lock()
		defer node.server.subscriptions.mutex.Unlock()
		return len(node.server.subscriptions.clients) == 0
	}, time.Minute, time.Millisecond)
	node.editStatus(func(status *Status) { status.IsCatchingUp = false })
	require.Empty(t, second.callMethod("subscribe", query))
}

func TestQueryWithoutProofHasItsValue(t *testing.T) {
	node := startTestNode(t, 1)
	result, err := node.comet.ABCIQueryWithOptions(t.Context(), "/supply", nil, cmtclient.ABCIQueryOptions{Prove: true})
	require.NoError(t, err)
	require.NotEmpty(t, result.Response.Value)
	require.Nil(t, result.Response.ProofOps)
}

func TestEventConditionMatchesOrIsRefused(t *testing.T) {
	node := startTestNode(t, 1)
	socket := node.subscribe(fmt.Sprintf("transfer.recipient='%v'", transaction.Address{1}))
	require.Contains(t, socket.callMethod("subscribe", "message.sender='A'"),
		`no event has the attribute "message.sender"`)
	require.Contains(t, socket.callMethod("subscribe", "fee.sender='"+strings.Repeat("a", 40)+"'"), "uppercase")
	transfers := node.signTransfers(1)
	node.commitBlock(transfers)
	require.Equal(t, transfers[0], socket.readEvent().Data.(cmttypes.EventDataTx).Tx)
}

func TestSearchByEventNamesTheAlternative(t *testing.T) {
	node := startTestNode(t, 1)
	_, blockErr := node.comet.BlockSearch(t.Context(), "slash.burned > 0", nil, nil, "")
	_, transactionErr := node.comet.TxSearch(t.Context(), "transfer.amount > 0", false, nil, nil, "")
	for _, err := range []error{blockErr, transactionErr} {
		require.ErrorContains(t, err, "events are not indexed; set rpc.index_events")
	}
}

func TestIdleClientsDisplaceNeitherHealthCheckNorSubscriber(t *testing.T) {
	node := startTestNode(t, 1, func(config *Config) { config.MaxConnections = 8 })
	subscriber := node.subscribe("tm.event='NewBlockHeader'")
	node.commitEmptyBlocks(1)
	subscriber.readEvent()
	for range 7 {
		node.dialSocket()
	}
	for _, sent := range []string{
		"", "GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n", "POST / HTTP/1.1\r\nHost: node\r\nContent-Length: 9\r\n\r\n",
	} {
		for range 20 {
			idle, err := net.Dial("tcp", strings.TrimPrefix(node.url, "http://"))
			require.NoError(t, err)
			defer idle.Close()
			_, _ = idle.Write([]byte(sent))
		}
		http.DefaultClient.CloseIdleConnections()
		httpStatus, _ := node.sendRequest("/healthz", "")
		require.Equal(t, http.StatusOK, httpStatus)
	}
	node.commitEmptyBlocks(1)
	subscriber.readEvent()
}

func TestSearchByHashOmitsMatchThatIsPrunedMeanwhile(t *testing.T) {
	for condition, expectedReply := range map[string]string{
		"":                    `"total_count":"1","first_height":"3","last_height":"3"`,
		"+AND+tx.height>%3D2": "height 2 is not available, lowest height is 3",
	} {
		node := startTestNode(t, 1)
		transfers := node.signTransfers(1)
		node.commitEmptyBlocks(1)
		node.commitBlock(transfers)
		node.commitBlock(transfers)
		blocks := node.server.blocks
		blocks.interpreter = nil
		// The first match stays in the cache, and the loading of the second prunes it.
		blocks.blocks.Add(3, func() (*blockView, error) {
			view, err := blocks.readBlock(3)
			return view, errors.Join(err, node.store.Prune(3))
		})
		_, body := node.sendRequest(
			fmt.Sprintf("/tx_search?query=%%22tx.hash='%X'%s%%22", cmttypes.Tx(transfers[0]).Hash(), condition), "")
		require.Contains(t, body, expectedReply)
	}
}
