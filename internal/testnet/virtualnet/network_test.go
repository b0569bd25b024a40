//go:build virtualtime

package virtualnet

import (
	"context"
	"errors"
	"io"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// testHardware charges 1 ms for virtual.Signing, and nothing else.
var testHardware = Hardware{CoreCount: 2, SpeedSpread: 1, Costs: virtual.Costs{virtual.Signing: time.Millisecond}}

func runNetwork(t *testing.T, run func(*Network)) {
	definition, err := scenario.Read("../../../scenarios/jisoo-internet.json")
	require.NoError(t, err)
	definition.Network.LossPercent = 0
	require.NoError(t, Run(definition, testHardware, run))
}

func TestTransferIsLimitedByLinkAndCounted(t *testing.T) {
	runNetwork(t, func(network *Network) {
		const byteCount = 50_000_000 // 4 s at 100 Mbit/s
		from, to := network.Layout.Processes[3], network.Layout.Processes[0]
		receiver := network.StartProcess(to, func(_ context.Context, environment platform.Environment) error {
			listener, err := environment.Network.Listen(to.Address)
			if err != nil {
				return err
			}
			conn, err := listener.Accept()
			if err == nil {
				_, err = io.CopyN(io.Discard, conn, byteCount)
			}
			return err
		})
		startTime := time.Now()
		sender := network.StartProcess(from, func(ctx context.Context, environment platform.Environment) error {
			conn, err := environment.Network.Dial(ctx, to.Address)
			if err == nil {
				_, err = conn.Write(make([]byte, byteCount))
				<-ctx.Done() // An exit would drop what is in flight.
			}
			return err
		})
		require.NoError(t, receiver.Wait())
		require.InDelta(t, 4.3, time.Since(startTime).Seconds(), 0.2)
		sender.Kill()
		require.NoError(t, sender.Wait())
		require.EqualValues(t, byteCount, virtual.SumUsage(sender).SentBytes)
		require.EqualValues(t, byteCount, virtual.SumUsage(receiver).ReceivedBytes)
		require.InEpsilon(t, 1.5*byteCount/1448, virtual.SumUsage(receiver).PacketCount, 0.1)
	})
}

func TestGoroutinesAndTimersShareTheCoresOfTheirProcess(t *testing.T) {
	runNetwork(t, func(network *Network) {
		startTime := time.Now()
		process := network.StartProcess(network.Layout.Processes[0], func(context.Context, platform.Environment) error {
			var tasks sync.WaitGroup
			for range 3 {
				tasks.Go(func() { virtual.Charge(virtual.Signing, 1000) })
				tasks.Add(1)
				time.AfterFunc(time.Millisecond, func() {
					defer tasks.Done()
					virtual.Charge(virtual.Signing, 1000)
				})
			}
			tasks.Wait()
			return nil
		})
		require.NoError(t, process.Wait())
		require.Equal(t, 6*time.Second, virtual.SumUsage(process).CPU)
		require.InDelta(t, 3, time.Since(startTime).Seconds(), 0.02)
	})
}

func TestClockAdvancesWhileGoroutinesWaitForAMutex(t *testing.T) {
	runNetwork(t, func(*Network) {
		var mutex sync.Mutex
		mutex.Lock()
		startTime := time.Now()
		time.AfterFunc(time.Hour+time.Nanosecond, mutex.Unlock)
		mutex.Lock()
		require.Equal(t, time.Hour+virtual.DefaultQuantum, time.Since(startTime))
	})
}

func TestPausedProcessDoesNoWorkAndKilledProcessNoIO(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	runNetwork(t, func(network *Network) {
		self := network.Layout.Processes[0]
		process := network.StartProcess(self, func(ctx context.Context, environment platform.Environment) error {
			for ctx.Err() == nil {
				virtual.Charge(virtual.Signing, 1)
			}
			file, err := environment.FS.Create(path, vfs.WriteCategoryUnspecified)
			if err == nil {
				err = errors.Join(errors.New("created a file"), file.Close())
			}
			return err
		})
		for _, isPaused := range []bool{false, true, false} {
			process.SetPaused(isPaused)
			time.Sleep(time.Second)
		}
		require.InDelta(t, 2, virtual.SumUsage(process).CPU.Seconds(), 0.02)
		process.Kill()
		require.ErrorIs(t, process.Wait(), virtual.ErrKilled)
		require.NoFileExists(t, path)
	})
}
