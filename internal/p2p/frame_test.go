package p2p

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ppb"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/platform/batchconn"
)

func newTestChannels() *[channelCount]*registration {
	return &[channelCount]*registration{
		1: {channel: 1, Limits: Limits{Priority: PriorityHigh, MaxMessageBytes: 100, MaxQueueBytes: 300, ReusePayload: true}},
		2: {channel: 2, Limits: Limits{Priority: PriorityLow, MaxMessageBytes: 1 << 20, MaxQueueBytes: 1 << 20}},
	}
}

func TestInterleaveUrgentMessageWithLargeOne(t *testing.T) {
	channels, large := newTestChannels(), bytes.Repeat([]byte("abc"), maxFrameBytes)
	var queue sendQueue
	var stream bytes.Buffer
	require.True(t, queue.push(channels[2], large))
	queue.release(PriorityLow, countFrames(len(large)))
	for frameCount := 0; ; frameCount++ {
		message, found := queue.popFrame()
		if !found {
			break
		}
		_, err := writeFrame(&stream, message.entry.channel, message.remainder)
		require.NoError(t, err)
		if frameCount == 0 {
			require.True(t, queue.push(channels[1], []byte("vote")))
			queue.release(PriorityHigh, 1)
		}
	}
	require.Zero(t, queue.queuedBytes)

	var delivered [][]byte
	frames := frameReader{reader: &stream, channels: channels, deliver: func(_ *registration, payload []byte) error {
		delivered = append(delivered, bytes.Clone(payload))
		return nil
	}}
	for stream.Len() > 0 {
		require.NoError(t, frames.readFrame())
	}
	require.Equal(t, [][]byte{[]byte("vote"), large}, delivered)
}

func TestDropMessageAtFullQueue(t *testing.T) {
	channels := newTestChannels()
	var queue sendQueue
	require.True(t, queue.push(channels[1], make([]byte, 100)))
	require.False(t, queue.push(channels[1], make([]byte, 100)))
	require.True(t, queue.push(channels[2], make([]byte, 100)), "each channel has its own limit")
	queue.release(PriorityHigh, 1)
	queue.popFrame()
	require.True(t, queue.push(channels[1], make([]byte, 100)))
}

func FuzzReadFrames(f *testing.F) {
	f.Add([]byte{1, 0, 0, 0, 2, 'h', 'i', 2, 0xff, 0xff, 0xff, 0xff})
	f.Add([]byte{77, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, stream []byte) {
		frames := frameReader{reader: bytes.NewReader(stream), channels: newTestChannels(),
			deliver: func(entry *registration, payload []byte) error {
				require.LessOrEqual(t, len(payload), entry.MaxMessageBytes)
				return nil
			}}
		err := frames.readFrame()
		for ; err == nil; err = frames.readFrame() {
		}
		if err != io.EOF && err != io.ErrUnexpectedEOF { //nolint:errorlint // io.ReadFull returns these unwrapped.
			require.ErrorIs(t, err, errInvalidData)
		}
	})
}

func FuzzHelloAndControl(f *testing.F) {
	options := Options{
		Config: DefaultConfig(), Key: NewKeyFromSeed([32]byte{1}), ChainID: "fuzz", Environment: platform.NewProduction(),
	}
	options.Listen, options.Environment.Logger = "127.0.0.1:0", slog.New(slog.DiscardHandler)
	host, err := New(options)
	require.NoError(f, err)
	require.NoError(f, host.listener.Close())
	record := signRecord("fuzz", NewKeyFromSeed([32]byte{2}), "127.0.0.1:1", 1, nil)
	f.Add(chain.MustMarshal(host.hello))
	f.Add(chain.MustMarshal(&p2ppb.Control{RequestsReferrals: true}))
	f.Add(chain.MustMarshal(&p2ppb.Control{
		Referrals: &p2ppb.Referrals{Referrals: [][]byte{chain.MustMarshal(&p2ppb.Referral{Record: record})}},
	}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		socket, _ := net.Pipe()
		conn := &connection{
			listLimiter: rate.NewLimiter(rate.Inf, 0),
			Peer:        Peer{ID: host.id}, host: host, socket: &batchconn.Conn{Conn: socket}, closed: make(chan struct{}),
		}
		conn.exchangeRequested.Store(true)
		if conn.acceptHello(payload) == nil {
			require.LessOrEqual(t, len(conn.Moniker), maxMonikerBytes)
		}
		_ = conn.handleControl(payload)
		for _, encoded := range host.topology.selector.SampleStoredRecords(maxStoredAddresses) {
			var referral p2ppb.Referral
			require.NoError(t, referral.UnmarshalVT(encoded))
			require.Contains(t, []string{record.Address, host.hello.Record.Address}, referral.Record.Address,
				"an unsigned address was stored")
		}
	})
}
