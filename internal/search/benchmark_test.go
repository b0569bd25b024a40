package search

import (
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/platform/indexdb"
)

const (
	benchmarkBlockCount, transactionsPerBlock = 10_000, 100
	accountCount, packetInterval              = 100_000, 10
)

func formatAccount(index uint64) string { return fmt.Sprintf("cosmos1%038d", index) }

// generateTransfers returns a block whose senders follow Zipf's law. Every tenth transaction sends an IBC packet.
func generateTransfers(random *rand.Rand, height int64) *Block {
	block := &Block{Height: height, Events: []abci.Event{newEvent("mint", "amount", fmt.Sprint(random.IntN(1000)))}}
	senders := rand.NewZipf(random, 1.1, 10, accountCount-1)
	for index := range uint32(transactionsPerBlock) {
		transaction, sender := make([]byte, 200), formatAccount(senders.Uint64())
		for offset := range transaction {
			transaction[offset] = byte(random.Uint32())
		}
		events := []abci.Event{newEvent("message", "sender", sender), newEvent("transfer",
			"recipient", formatAccount(random.Uint64N(accountCount)), "amount", fmt.Sprint(random.IntN(1_000_000)))}
		if index%packetInterval == 0 {
			sequence := ((height-1)*transactionsPerBlock + int64(index)) / packetInterval
			events = append(events,
				newEvent("send_packet", "channel", fmt.Sprint("channel-", sequence%4), "sequence", fmt.Sprint(sequence/4)))
		}
		block.Transactions = append(block.Transactions,
			abci.TxResult{Height: height, Index: index, Tx: transaction, Result: abci.ExecTxResult{Events: events}})
	}
	return block
}

func measureDirectory(b *testing.B, directory string) (size int64) {
	require.NoError(b, filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		// A compaction may delete the file.
		if info, infoErr := entry.Info(); infoErr == nil {
			size += info.Size()
		}
		return err
	}))
	return size
}

// BenchmarkMillionTransactions compares both indexes on disk, with CometBFT's default database. It alternates them for
// each block and query, and checks that their answers are equal. Run it with -benchtime 1x -v.
func BenchmarkMillionTransactions(b *testing.B) {
	directory, cometDirectory := b.TempDir(), b.TempDir()
	cometDatabase, err := dbm.NewGoLevelDB("tx_index", cometDirectory)
	require.NoError(b, err)
	defer cometDatabase.Close()
	comet, random := newCometIndex(cometDatabase), rand.New(rand.NewPCG(1, 2))
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	options := indexdb.Options{FS: vfs.Default, Directory: directory, Identity: "benchmark", Logger: slog.Default()}
	new(indexdb.Database).Run(ctx, options, func(_ context.Context, database *pebble.DB) error {
		defer cancel()
		var ownTime, cometTime time.Duration
		for height := range int64(benchmarkBlockCount) {
			block := generateTransfers(random, height+1)
			ownTime += measureCall(func() { require.NoError(b, AddBlock(database, block)) })
			cometTime += measureCall(func() { comet.addBlock(b, block) })
		}
		b.Logf("indexing: %v and %d MB; CometBFT %v and %d MB", ownTime, measureDirectory(b, directory)/1e6, cometTime,
			measureDirectory(b, cometDirectory)/1e6)
		compareQueries(b, database, comet, random)
		return nil
	})
}

func measureCall(call func()) time.Duration {
	startTime := time.Now()
	call()
	return time.Since(startTime)
}

func compareQueries(b *testing.B, database *pebble.DB, comet cometIndex, random *rand.Rand) {
	for _, workload := range []struct {
		kind          Kind
		format        string
		argumentLimit int
		queryCount    int
	}{
		{Transactions, "send_packet.sequence = '%d'", 25_000, 200},
		{Transactions, "send_packet.channel = 'channel-1' AND send_packet.sequence = '%d'", 25_000, 10},
		{Transactions, "transfer.recipient = 'cosmos1%038d'", accountCount, 200},
		{Transactions, "message.sender = 'cosmos1%038d'", 5, 2},
		{Transactions, "transfer.amount > 999%03d", 1000, 1},
		{Transactions, "tx.height > 999%d", 10, 1},
		{Blocks, "mint.amount = %d", 1000, 200},
	} {
		var ownTimes, cometTimes []time.Duration
		for range 3 {
			var ownTime, cometTime time.Duration
			for range workload.queryCount {
				text := fmt.Sprintf(workload.format, random.IntN(workload.argumentLimit))
				page := Page{Size: 30, IsDescending: random.IntN(2) == 0}
				var expected, actual []*abci.TxResult
				var expectedTotal, total int
				ownTime += measureCall(func() {
					actual, total = searchPage(b, database, Range{1, benchmarkBlockCount}, workload.kind, text, page)
				})
				cometTime += measureCall(func() { expected, expectedTotal = comet.searchPage(b, workload.kind, text, page) })
				require.Equal(b, expectedTotal, total, text)
				require.Equal(b, expected, actual, text)
			}
			count := time.Duration(workload.queryCount)
			ownTimes, cometTimes = append(ownTimes, ownTime/count), append(cometTimes, cometTime/count)
		}
		slices.Sort(ownTimes)
		slices.Sort(cometTimes)
		b.Logf("%s: %v; CometBFT %v", workload.format, ownTimes, cometTimes)
	}
}
