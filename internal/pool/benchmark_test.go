package pool

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	abcitypes "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/lane"
	"github.com/haltsafe/haltsafe/internal/stream"
)

const benchmarkChainID = "pool-1"

// openBuiltInNode returns a node of the built-in application, and one transfer for each of its accounts.
func openBuiltInNode(t testing.TB, accountCount int) (node *testNode, transfers [][]byte) {
	genesis := app.NewGenesisState()
	for index := range accountCount {
		publicKey, privateKey := chaintest.NewKey(fmt.Sprint(index))
		address := transaction.DeriveAddress(publicKey)
		genesis.Accounts = append(genesis.Accounts, app.GenesisAccount{Address: address, Balance: 1 << 30})
		transfer := transaction.Transaction{Kind: transaction.KindTransfer, Fee: 1000, Target: address, Amount: 1}
		transfers = append(transfers, transfer.Sign(transaction.NewDomain(benchmarkChainID), privateKey))
	}
	application, err := app.Open(app.Options{FS: vfs.NewMem(), Directory: "/app"})
	require.NoError(t, err)
	require.Empty(t, application.VerifyTransactions(transfers[:1], 1), "it would convict every lane")
	encoded, err := json.Marshal(genesis)
	require.NoError(t, err)
	_, err = application.InitChain(t.Context(), &abcitypes.RequestInitChain{
		ChainId: benchmarkChainID, InitialHeight: 1, AppStateBytes: encoded,
		Validators: []abcitypes.ValidatorUpdate{abcitypes.Ed25519ValidatorUpdate(make([]byte, ed25519.PublicKeySize), 10)},
	})
	require.NoError(t, err)
	return openNode(t, newOptions(application)), transfers
}

func sealTransfers(transfers [][]byte, height int64) (entries []lane.Entry) {
	for part := range slices.Chunk(transfers, 4) {
		entries = append(entries, toLaneEntries(stream.Entry{Height: height, Transactions: part})...)
	}
	return entries
}

func TestBuiltInApplicationVerifiesNoForgery(t *testing.T) {
	node, transfers := openBuiltInNode(t, 40)
	transfers[5][len(transfers[5])-10]++
	transfers[6][2]++ // The chain tag.
	node.deliverEntries(sealTransfers(transfers, 0)...)
	node.deliverEntries(sealTransfers(transfers, 0)...)
	expected := slices.Repeat([]bool{true}, len(transfers))
	expected[5], expected[6] = false, false
	require.Equal(t, expected, node.FindVerified(chain.HashEachTransaction(transfers)))
	require.Len(t, node.reapTexts(1<<20), len(transfers)-2)
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkBlock reports each step of a block's 10,000 transfers, in CPU nanoseconds per transfer.
func BenchmarkBlock(b *testing.B) {
	const transferCount = 10_000
	node, transfers := openBuiltInNode(b, transferCount)
	results := slices.Repeat([]*abcitypes.ExecTxResult{{}}, transferCount)
	block := Block{transfers, chain.HashEachTransaction(transfers), results}
	durations, height := map[string]time.Duration{}, int64(0)
	measureStep := func(name string, run func()) {
		startTime := readCPUTime(b)
		run()
		durations[name] += readCPUTime(b) - startTime
	}
	commitBlock := func() {
		height++
		node.Update(newState(height), block)
		node.takeEntries()
	}
	for b.Loop() {
		for _, isProposer := range []bool{false, true} {
			entries := sealTransfers(transfers, height)
			if isProposer {
				node.deliverEntries(entries...)
				node.runWork()
				measureStep("index", node.policy.(*noncePool).indexAllItems)
				measureStep("select", func() { node.Reap(4 << 20) })
				measureStep("remove-indexed", commitBlock)
				continue
			}
			measureStep("hash", func() { node.deliverEntries(entries...) })
			measureStep("insert", node.policy.receiveDeliveries)
			measureStep("verify", node.runWork)
			measureStep("look-up", func() { node.FindVerified(block.Hashes) })
			measureStep("remove", commitBlock)
		}
		measureStep("submit", func() { node.SubmitBatch(b.Context(), transfers) })
		measureStep("remove-local", commitBlock)
	}
	for name, duration := range durations {
		b.ReportMetric(float64(duration.Nanoseconds())/float64(b.N*transferCount), name+"-ns")
	}
}
