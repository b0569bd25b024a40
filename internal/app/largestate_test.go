package app

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// BenchmarkLargeState reports the slowest step of growing a state by 3,000 accounts a block, and then the slowest
// Commit and block around checkpoints, and a restart. Run it with -benchtime 3x.
func BenchmarkLargeState(b *testing.B) {
	for _, accountCount := range []int{1_000_000, 30_000_000} {
		b.Run(fmt.Sprint("accounts=", accountCount), func(b *testing.B) {
			options := Options{FS: vfs.Default, Directory: b.TempDir(), CheckpointInterval: 1}
			application, err := Open(options)
			require.NoError(b, err)
			defer application.Close()
			_, err = application.InitChain(b.Context(), newInitChainRequest(b, newTestGenesis()))
			require.NoError(b, err)
			state, slowest := application.state, map[string]time.Duration{}
			measureStep := func(name string, run func()) {
				startTime := time.Now()
				run()
				slowest[name] = max(slowest[name], time.Since(startTime))
			}
			creditAccounts := func(count int, getIndex func() int) {
				for range count {
					var address Address
					binary.BigEndian.PutUint64(address[:], uint64(getIndex()))
					state.credit(address, 1)
				}
				state.Height++
				application.appHash = state.computeHash()
			}
			for state.accounts.Len() < accountCount {
				measureStep("growth", func() { creditAccounts(3000, state.accounts.Len) })
			}
			for b.Loop() {
				measureStep("commit", func() { _, err = application.Commit(b.Context(), nil) })
				require.NoError(b, err)
				measureStep("next-block",
					func() { creditAccounts(6000, func() int { return rand.IntN(accountCount) }) })
				require.NoError(b, application.WaitForCheckpoint())
			}
			measureStep("supply", func() { state.newSupplyView() })
			measureStep("open", func() { _, err = Open(options) })
			require.NoError(b, err)
			for name, duration := range slowest {
				b.ReportMetric(duration.Seconds()*1000, "max-"+name+"-ms")
			}
		})
	}
}
