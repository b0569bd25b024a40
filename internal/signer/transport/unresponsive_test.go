package transport

import (
	"bufio"
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/platform/overload"
)

func TestConnectionIsUnresponsiveFromOverduePingUntilNextFrame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 100 * time.Millisecond
		// isWriting keeps the pings in the queue.
		connection := &Connection{opened: time.Now(), maxFrameSize: MaxNodeFrameSize, isWriting: true}
		connection.SetOverloadMonitor(&overload.Monitor{})
		connection.roundTrip.Store(int64(roundTrip))
		time.Sleep(time.Minute)
		require.False(t, connection.IsUnresponsive())
		connection.sendPing(0)
		time.Sleep(pingTimeout + 2*roundTrip)
		require.False(t, connection.IsUnresponsive())
		connection.sendPing(0)
		time.Sleep(time.Millisecond)
		require.True(t, connection.IsUnresponsive())
		_, err := connection.readBatch(bufio.NewReader(bytes.NewReader(appendFrame(nil, KindMessage, nil))), nil)
		require.NoError(t, err)
		require.False(t, connection.IsUnresponsive())
	})
}
