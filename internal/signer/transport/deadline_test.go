package transport

import (
	"math"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/platform/overload"
)

func TestSilenceTimeoutFollowsLatestRoundTrip(t *testing.T) {
	for roundTrip, expected := range map[time.Duration]time.Duration{
		time.Millisecond: silenceTimeout, -time.Hour: silenceTimeout, time.Second: silenceTimeout + 2*time.Second,
		math.MaxInt64: silenceTimeout + maxSilenceExtension,
	} {
		synctest.Test(t, func(t *testing.T) {
			stream, _ := net.Pipe()
			start := time.Now()
			// An earlier, longer round trip has set the deadline.
			reader := &deadlineReader{
				stream: stream, roundTrip: new(atomic.Int64), deadline: start.Add(9 * time.Second),
				overload: &overload.Monitor{},
			}
			reader.roundTrip.Store(int64(roundTrip))
			_, err := reader.Read(make([]byte, 1))
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
			require.WithinRange(t, time.Now(), start.Add(expected), start.Add(expected+2*deadlineSlack), "round trip %v",
				roundTrip)
		})
	}
}

func TestWaitForSilentReplicaWhileOverloadLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream, remote := net.Pipe()
		reader := &deadlineReader{stream: stream, roundTrip: new(atomic.Int64), overload: &overload.Monitor{}}
		go func() {
			for range 5 * silenceTimeout / time.Second {
				time.Sleep(time.Second)
				reader.overload.RecordQueueDelay(time.Minute)
			}
			_, _ = remote.Write([]byte{1})
		}()
		_, err := reader.Read(make([]byte, 1))
		require.NoError(t, err)
		_, err = reader.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	})
}
