package ecosystem_test

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/client"
	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
)

func postRequest(ctx context.Context, url, body string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(body))
	if err != nil {
		return "", err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return string(content), err
}

// openStalledSubscriber subscribes, requests more data than a socket buffers, and never reads.
func openStalledSubscriber(t *testing.T, url string) {
	socket, response, err := websocket.DefaultDialer.Dial(strings.Replace(url, "http", "ws", 1)+"/websocket", nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	t.Cleanup(func() { _ = socket.Close() })
	require.NoError(t, socket.WriteJSON(map[string]any{
		"id": 1, "method": "subscribe", "params": []string{"tm.event='NewBlock'"},
	}))
	for range 4 {
		require.NoError(t, socket.WriteJSON(slices.Repeat([]any{map[string]any{"id": 2, "method": "genesis"}}, 100)))
	}
}

// measureBlocks waits for count more blocks and logs their intervals.
func (n *testNetwork) measureBlocks(t *testing.T, label string, count int64) {
	status, err := n.comet.Status(n.ctx)
	require.NoError(t, err)
	firstHeight := status.SyncInfo.LatestBlockHeight + 1
	n.waitForHeight(t, firstHeight+count+1)
	observer := rpcclient.New(n.urls[1])
	var intervals []time.Duration
	var previous time.Time
	for height := firstHeight; height <= firstHeight+count; height++ {
		block, err := observer.GetCompactBlock(n.ctx, height, true)
		require.NoError(t, err)
		require.Empty(t, block.Failures, "an invalid transaction reached block %d", height)
		intervals, previous = append(intervals, block.Time.Sub(previous).Round(time.Millisecond)), block.Time
	}
	t.Logf("block intervals %s: %v", label, intervals[1:])
}

// The overloaded node has 70% of the power, so every block needs its votes.
func TestChainCommitsWhileClientsOverloadNode(t *testing.T) {
	network := startNetwork(t, []int64{3, 10}, []int64{1, 70})
	url := network.urls[0]
	for body, expected := range map[string]string{
		`{"id":1,"method":"block","params":{"height":`:           "Parse error",
		`{"id":1,"method":"broadcast_tx_sync","params":["%%%"]}`: "illegal base64",
		"[" + strings.Repeat("{},", 100) + "{}]":                 "max_batch_requests 100",
		`{"id":1,"method":"` + strings.Repeat("x", 4<<20) + `"}`: "max_request_bytes 4194304",
	} {
		response, err := postRequest(network.ctx, url, body)
		require.NoError(t, err)
		require.Contains(t, response, expected)
	}
	network.measureBlocks(t, "without clients", 4)

	for range 5 {
		openStalledSubscriber(t, url)
	}
	// A wrong amount keeps the signature well-formed, so each costs a full verification.
	forged := make([][]byte, 500)
	transfer := network.signTransfer(t)
	for index := range forged {
		forged[index] = slices.Clone(transfer)
		offset := transaction.TransferSize - transaction.SignatureSize - 5
		forged[index][offset], forged[index][offset+1] = byte(1+index/256), byte(index)
	}
	ctx, stopFlood := context.WithCancel(network.ctx)
	var flood sync.WaitGroup
	defer flood.Wait()
	defer stopFlood()
	var rejectedCount, requestCount atomic.Int64
	for range 8 {
		flood.Go(func() {
			for sender := rpcclient.New(url); ctx.Err() == nil; {
				if codes, err := sender.BroadcastBatch(ctx, forged); err == nil {
					assert.NotContains(t, codes, transaction.CodeOK)
					rejectedCount.Add(int64(len(codes)))
				}
			}
		})
		flood.Go(func() {
			for poller := rpcclient.New(url); ctx.Err() == nil; requestCount.Add(1) {
				_, _ = poller.GetStatus(ctx)
			}
		})
	}
	start := time.Now()
	network.measureBlocks(t, "under overload", 8)
	seconds := time.Since(start).Seconds()
	t.Logf("%.0f forged transactions and %.0f status requests a second", float64(rejectedCount.Load())/seconds,
		float64(requestCount.Load())/seconds)
	require.Positive(t, rejectedCount.Load())

	committed, err := client.New(network.urls[1]).Commit(network.ctx, transfer)
	require.NoError(t, err)
	require.Positive(t, committed.Height)
}
