package rpc

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkQuery times whole HTTP requests on a chain of 200 validators, with an empty block cache.
func BenchmarkQuery(b *testing.B) {
	for _, transactionCount := range []int{10, 3000} {
		node := startTestNode(b, 200, func(config *Config) { config.MaxRequestsPerSecond = 1e6 })
		node.commitEmptyBlocks(100)
		transfers := node.signTransfers(transactionCount)
		node.commitBlock(transfers)
		node.commitEmptyBlocks(1)
		for _, query := range [][2]string{
			{"status", ""}, {"block", "height=101"}, {"block_results", "height=101"}, {"compact_block", "height=101"},
			{"commit", "height=101"}, {"validators", "height=101&per_page=100"}, {"blockchain", ""},
			{"signing_history", "all=true"}, {"consensus_state", ""},
			{"tx", fmt.Sprintf("hash=0x%x", sha256.Sum256(transfers[5]))}, {"tx_search", "query=tx.height%3D101&prove=true"},
		} {
			b.Run(fmt.Sprintf("%s/transactions=%d", query[0], transactionCount), func(b *testing.B) {
				for b.Loop() {
					node.server.blocks.blocks.Purge()
					httpStatus, body := node.sendRequest("/"+query[0]+"?"+query[1], "")
					require.Equal(b, http.StatusOK, httpStatus, body)
				}
			})
		}
		b.Run(fmt.Sprintf("cometbft_encoding_of_block_and_results/transactions=%d", transactionCount), func(b *testing.B) {
			for b.Loop() {
				encodeReference(b, node, 101)
			}
		})
	}
}

// BenchmarkSubscription times the delivery of one block of 3,000 transactions to every subscriber.
func BenchmarkSubscription(b *testing.B) {
	for eventType, eventCount := range map[string]int{"NewBlock": 1, "Tx": 3000} {
		for _, subscriberCount := range []int{1, 10} {
			b.Run(fmt.Sprintf("%s/subscribers=%d", eventType, subscriberCount), func(b *testing.B) {
				node := startTestNode(b, 200)
				sockets := make([]testSocket, subscriberCount)
				for index := range sockets {
					sockets[index] = node.subscribe(fmt.Sprintf("tm.event='%s'", eventType))
				}
				for b.Loop() {
					b.StopTimer()
					node.commitBlock(node.signTransfers(3000))
					b.StartTimer()
					for _, socket := range sockets {
						for range eventCount {
							if _, _, err := socket.ReadMessage(); err != nil {
								b.Fatal(err)
							}
						}
					}
				}
			})
		}
	}
}
