package rpc

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

type testSocket struct {
	*websocket.Conn
	t testing.TB
}

func (n *testNode) dialSocket() testSocket {
	connection, response, err := websocket.DefaultDialer.Dial(strings.Replace(n.url, "http", "ws", 1)+"/websocket", nil)
	require.NoError(n.t, err)
	require.NoError(n.t, response.Body.Close())
	n.t.Cleanup(func() { _ = connection.Close() })
	return testSocket{connection, n.t}
}

func (n *testNode) subscribe(query string) testSocket {
	socket := n.dialSocket()
	require.Empty(n.t, socket.callMethod("subscribe", query))
	return socket
}

func (s testSocket) readResponse() (response rpctypes.RPCResponse) {
	require.NoError(s.t, s.SetReadDeadline(time.Now().Add(p2ptest.Timeout)))
	require.NoError(s.t, s.ReadJSON(&response))
	return response
}

// callMethod returns the text of the error, if any.
func (s testSocket) callMethod(method, query string) string {
	require.NoError(s.t, s.WriteJSON(map[string]any{
		"id": 1, "method": method, "params": map[string]string{"query": query},
	}))
	if response := s.readResponse(); response.Error != nil {
		return response.Error.Data
	}
	return ""
}

func (s testSocket) readEvent() (event coretypes.ResultEvent) {
	response := s.readResponse()
	require.Nil(s.t, response.Error)
	require.NoError(s.t, cmtjson.Unmarshal(response.Result, &event))
	return event
}

func TestSubscriptionsDeliverMatchingEventsInOrder(t *testing.T) {
	node := startTestNode(t, 4)
	transfers := node.signTransfers(300)
	blocks, headers := node.subscribe("tm.event = 'NewBlock'"), node.subscribe("tm.event='NewBlockHeader'")
	transactions := node.subscribe("tm.event='Tx' AND tx.height > 1")
	single := node.subscribe(fmt.Sprintf("tx.hash='%x'", cmttypes.Tx(transfers[150]).Hash()))
	node.commitBlock(transfers[:100])
	node.commitBlock(transfers[100:])
	node.commitEmptyBlocks(1)

	for index, transactionCount := range []int{100, 200, 0} {
		event := blocks.readEvent()
		require.Equal(t, "tm.event = 'NewBlock'", event.Query)
		data := event.Data.(cmttypes.EventDataNewBlock)
		require.NoError(t, data.Block.ValidateBasic())
		require.EqualValues(t, index+1, data.Block.Height)
		require.Len(t, data.ResultFinalizeBlock.TxResults, transactionCount)
		require.Equal(t, data.Block.Header, headers.readEvent().Data.(cmttypes.EventDataNewBlockHeader).Header)
	}
	for index, transfer := range transfers[100:] {
		event := transactions.readEvent()
		require.Equal(t, transfer, event.Data.(cmttypes.EventDataTx).Tx)
		require.EqualValues(t, index, event.Data.(cmttypes.EventDataTx).Index)
		require.Equal(t, []string{fmt.Sprintf("%X", cmttypes.Tx(transfer).Hash())}, event.Events[cmttypes.TxHashKey])
	}
	require.Equal(t, transfers[150], single.readEvent().Data.(cmttypes.EventDataTx).Tx)
}

func TestTransactionEventEqualsCometBFTEncoding(t *testing.T) {
	node := startTestNode(t, 1)
	socket := node.subscribe("tx.height = 1")
	block := node.commitBlock(append(node.signTransfers(1), node.signOverdraft()))
	results := node.loadResultsWithEvents(block)
	for index, transaction := range block.Transactions {
		attributes := map[string][]string{
			"tm.event": {"Tx"}, "tx.height": {"1"}, "tx.hash": {fmt.Sprintf("%X", cmttypes.Tx(transaction).Hash())},
		}
		for _, event := range results.TxResults[index].Events {
			for _, attribute := range event.Attributes {
				attributes[event.Type+"."+attribute.Key] = []string{attribute.Value}
			}
		}
		expected, err := cmtjson.Marshal(&coretypes.ResultEvent{
			Query: "tx.height = 1",
			Data: cmttypes.EventDataTx{
				TxResult: abci.TxResult{Height: 1, Index: uint32(index), Tx: transaction, Result: *results.TxResults[index]},
			},
			Events: attributes,
		})
		require.NoError(t, err)
		require.JSONEq(t, string(expected), string(socket.readResponse().Result))
	}
}

func TestSubscriptionLimitsAndRemoval(t *testing.T) {
	node := startTestNode(t, 1, func(config *Config) {
		config.MaxSubscriptionClients, config.MaxSubscriptionsPerClient = 1, 2
	})
	first, second := node.subscribe("tm.event='NewBlock'"), node.dialSocket()
	require.Equal(t, "already subscribed", first.callMethod("subscribe", "tm.event='NewBlock'"))
	require.Contains(t, first.callMethod("subscribe", "tm.event='Polka'"), "is not published")
	require.Contains(t, first.callMethod("subscribe", "tm.event=="), "failed to parse query")
	require.Contains(t, first.callMethod("subscribe", strings.Repeat(" ", maxQueryLength+1)),
		"maximum query length exceeded")
	require.Empty(t, first.callMethod("subscribe", "tm.event='NewBlockHeader'"))
	require.Equal(t, "max_subscriptions_per_client 2 reached", first.callMethod("subscribe", "tm.event='Tx'"))
	require.Equal(t, "max_subscription_clients 1 reached", second.callMethod("subscribe", "tm.event='Tx'"))

	require.Empty(t, first.callMethod("unsubscribe", "tm.event='NewBlock'"))
	require.Equal(t, "subscription not found", first.callMethod("unsubscribe", "tm.event='NewBlock'"))
	node.commitEmptyBlocks(2)
	for range 2 {
		require.IsType(t, cmttypes.EventDataNewBlockHeader{}, first.readEvent().Data)
	}
	require.Empty(t, first.callMethod("unsubscribe_all", ""))
	require.Empty(t, second.callMethod("subscribe", "tm.event='Tx'"))
	require.NoError(t, second.Close())
	require.Eventually(t, func() bool { return first.callMethod("subscribe", "tm.event='Tx'") == "" }, p2ptest.Timeout,
		time.Millisecond)
}

type noWriteTimeoutListener struct{ net.Listener }

func (l noWriteTimeoutListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return noWriteTimeoutConn{conn}, err
}

type noWriteTimeoutConn struct{ net.Conn }

func (noWriteTimeoutConn) SetWriteDeadline(time.Time) error { return nil }

// serveWithoutWriteTimeout moves n.url to a second listener, whose connections ignore write deadlines.
func (n *testNode) serveWithoutWriteTimeout() {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(n.t, err)
	p2ptest.RunInBackground(n.t, func(ctx context.Context) error {
		return n.server.Serve(ctx, noWriteTimeoutListener{listener})
	})
	n.url = "http://" + listener.Addr().String()
}

// The subscriber reads nothing while 80 MB of events commit, which no socket buffer holds. On a busy machine that
// outlasts the write timeout, which would close the connection before the lag reaches its limit.
func TestSlowSubscriberGetsGaplessPrefixThenError(t *testing.T) {
	node := startTestNode(t, 1)
	node.serveWithoutWriteTimeout()
	socket := node.subscribe("tm.event='NewBlock'")
	for range 40 {
		node.commitBlock([][]byte{make([]byte, 1_500_000)})
	}
	node.commitEmptyBlocks(maxSubscriptionLag + 1)
	for height := 1; ; height++ {
		response := socket.readResponse()
		if response.Error != nil {
			require.Contains(t, response.Error.Data, fmt.Sprintf("slow client: next height %d ", height))
			return
		}
		require.Contains(t, string(response.Result[:300]), fmt.Sprintf(`"height":"%d"`, height))
	}
}

func TestCommitLoadsNothingWithoutClients(t *testing.T) {
	node := startTestNode(t, 1)
	node.commitBlock(node.signTransfers(10))
	require.Zero(t, node.server.blocks.blocks.Len()+node.server.blocks.metas.Len())
}

// FuzzMethods sends arbitrary parameters to every method. The reply must be JSON and no method may panic.
func FuzzMethods(f *testing.F) {
	node := startTestNode(f, 4, func(config *Config) { config.CommitTimeoutMs, config.MaxRequestsPerSecond = 1, 1e6 })
	node.commitBlock(node.signTransfers(2))
	node.commitEmptyBlocks(2)
	for name := range node.server.listMethods() {
		f.Add(name,
			`{"height":"2","page":1,"per_page":"1","tx":"AA==","txs":["AA=="],`+
				`"query":"tx.height=1","prove":true,"path":"/account","data":"00"}`)
	}
	f.Add("broadcast_evidence",
		`[{"type":"tendermint/DuplicateVoteEvidence","value":{"vote_a":{"type":1},"vote_b":null}}]`)
	f.Fuzz(func(t *testing.T, method, params string) {
		if strings.Contains(strings.ToLower(params), "wait") ||
			method == "compact_block" && strings.HasPrefix(strings.TrimSpace(params), "[") {
			return // A long poll takes seconds.
		}
		node.t = t
		_, body := node.sendRequest("/", fmt.Sprintf(`{"id":1,"method":%q,"params":%s}`, method, params))
		require.True(t, body == "" || json.Valid([]byte(body)), body)
		require.NotContains(t, body, "see the node's log")
	})
}
