package transport

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/platform/overload"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
)

const (
	// MaxNodeFrameSize limits a payload to or from a node. A view of 1,000 validators is under 1 MiB.
	MaxNodeFrameSize = 8 << 20
	// MaxControlFrameSize limits a payload between replicas, or to or from an administrator.
	MaxControlFrameSize = 64 << 20
	// queueSizePerKey covers the statuses and commands of a handover, which list the pending claims of all keys.
	queueSizePerKey = 512 << 10

	// The interval doubles from firstPingInterval, since handshakes slow down the first measurements.
	firstPingInterval = pingInterval / 16
	pingInterval      = time.Second
	// In an overload it grows by up to maxPingExtension: heartbeats took half the CPU time of a starved replica.
	maxPingExtension = 3 * time.Second
	// silenceTimeout closes a connection that has delivered no byte, not even a heartbeat.
	silenceTimeout      = 3500 * time.Millisecond
	maxSilenceExtension = 2 * silenceTimeout
	// pingTimeout is how long, beyond two round trips, a heartbeat may be unanswered before IsUnresponsive reports it.
	pingTimeout = 500 * time.Millisecond
	// deadlineSlack spares a busy connection a timer update per read.
	deadlineSlack = 100 * time.Millisecond
	// refusalTimeout is how long the remote end has to read a refusal.
	refusalTimeout = time.Second
	// pingSize holds the sender's clock and its last round trip, both in nanoseconds.
	pingSize = 16
	// These keep a large frame from pinning a send buffer. A replica has few peers, but thousands of nodes.
	maxRetainedControlBufferSize = 256 << 10
	maxRetainedNodeBufferSize    = 4 << 10
	// readBufferSize is small because a replica of 600 keys has 1,200 connections.
	readBufferSize = 4 << 10
	// maxBatchFrameCount bounds how long one connection occupies its handler.
	maxBatchFrameCount = 1024
)

// RefusalError is the reason that the remote end gave for closing the connection.
type RefusalError struct{ Reason string }

func (e *RefusalError) Error() string {
	return fmt.Sprintf("refused by the remote end: %q", e.Reason)
}

// Connection is an authenticated stream of frames. One goroutine calls Serve; every other method
// is safe for concurrent use.
type Connection struct {
	// Remote is the subject of the remote end's certificate.
	Remote pki.Subject
	// ServiceName and Version are the result of the negotiation. A sender encodes its payloads for Version.
	ServiceName string
	Version     int
	// IsOutbound is set at the end that has dialed.
	IsOutbound bool

	socket                              net.Conn
	stream                              *tls.Conn
	maxFrameSize, maxRetainedBufferSize int
	extraQueueSize                      int
	opened                              time.Time
	roundTrip, minRoundTrip             atomic.Int64
	// queueDelay is the shorter of the last two round trips, less the distance.
	queueDelay atomic.Int64
	// pendingPingTime is the time since opened of the first ping after the last received frame, or zero.
	pendingPingTime atomic.Int64
	// lastPingTime and answerTime, which GetAnswerAge describes, are times since opened.
	lastPingTime, answerTime atomic.Int64
	// connectDuration is the round trip of the TCP handshake at the end that dialed.
	connectDuration time.Duration
	overload        atomic.Pointer[overload.Monitor]
	// lifetime ends when the connection closes, and its cause is the reason.
	lifetime context.Context
	cancel   context.CancelCauseFunc

	mutex sync.Mutex
	// queue is swapped with spareQueue for each write. isWriting means that writeQueue runs, or has failed.
	queue, spareQueue []byte
	isWriting         bool
	refusal           error
}

func newConnection(socket net.Conn, stream *tls.Conn, local pki.Subject, isOutbound bool) (*Connection, error) {
	remote, err := pki.ParseSubject(stream.ConnectionState().PeerCertificates[0])
	if err != nil {
		return nil, err
	}
	serviceName, version, err := parseProtocolName(stream.ConnectionState().NegotiatedProtocol)
	if err != nil {
		return nil, err
	}
	connection := &Connection{
		Remote: remote, ServiceName: serviceName, Version: version, socket: socket, stream: stream, opened: time.Now(),
		maxFrameSize: MaxControlFrameSize, maxRetainedBufferSize: maxRetainedControlBufferSize, IsOutbound: isOutbound,
	}
	if local.Role == pki.RoleNode || remote.Role == pki.RoleNode {
		connection.maxFrameSize, connection.maxRetainedBufferSize = MaxNodeFrameSize, maxRetainedNodeBufferSize
	}
	connection.extraQueueSize = queueSizePerKey * max(len(local.Keys)+len(remote.Keys)-1, 0)
	connection.overload.Store(&overload.Monitor{})
	connection.lifetime, connection.cancel = context.WithCancelCause(context.Background())
	if isOutbound {
		connection.sendPings(firstPingInterval)
	}
	return connection, nil
}

// SetOverloadMonitor makes the heartbeats and the silence timeout follow monitor. It must precede Serve.
func (c *Connection) SetOverloadMonitor(monitor *overload.Monitor) { c.overload.Store(monitor) }

// RemoteAddress returns the remote end of the socket.
func (c *Connection) RemoteAddress() string { return c.socket.RemoteAddr().String() }

// RoundTrip returns the latest heartbeat's round trip, or zero before the first.
func (c *Connection) RoundTrip() time.Duration {
	return time.Duration(c.roundTrip.Load())
}

// MinRoundTrip returns the shortest round trip so far, which shows the distance and not the load. It is
// zero before the first heartbeat, and at the end that accepted the connection.
func (c *Connection) MinRoundTrip() time.Duration {
	return time.Duration(c.minRoundTrip.Load())
}

// GetQueueDelay returns how long the latest heartbeats have waited in queues. It is zero at the end that accepted.
func (c *Connection) GetQueueDelay() time.Duration { return time.Duration(c.queueDelay.Load()) }

// IsUnresponsive reports whether a heartbeat is overdue, which shows a lost remote end before silenceTimeout does.
func (c *Connection) IsUnresponsive() bool {
	pingTime := time.Duration(c.pendingPingTime.Load())
	return pingTime != 0 && time.Since(c.opened)-pingTime > pingTimeout+2*c.RoundTrip()+c.overload.Load().GetDelay()
}

// Send queues a copy of payload. Frames that are queued together share one write. If the remote end
// falls behind by two frames of the maximum size, and queueSizePerKey for each further key, the connection closes.
func (c *Connection) Send(kind Kind, payload []byte) {
	c.mutex.Lock()
	queuedSize, limit := len(c.queue)+len(payload), 2*c.maxFrameSize+c.extraQueueSize
	if c.refusal == nil && queuedSize <= limit {
		c.queueFrame(kind, payload)
	}
	c.mutex.Unlock()
	if queuedSize > limit {
		c.Close(fmt.Errorf("send queue has %d bytes, limit is %d", queuedSize, limit))
	}
}

// queueFrame needs the mutex. A writer that exists only while there is data starts on a stack that is
// still in the cache, and leaves the garbage collector half as many stacks to scan.
func (c *Connection) queueFrame(kind Kind, payload []byte) {
	c.queue = appendFrame(c.queue, kind, payload)
	if !c.isWriting {
		c.isWriting = true
		go c.writeQueue()
	}
}

// Refuse tells the remote end the reason, delivers no further frame and closes the connection.
func (c *Connection) Refuse(reason error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.refusal != nil {
		return
	}
	c.refusal = reason
	c.queueFrame(kindRefusal, []byte(reason.Error()))
	time.AfterFunc(refusalTimeout, func() { c.Close(reason) })
}

// GetRefusal returns the reason that this end has given to Refuse, or nil.
func (c *Connection) GetRefusal() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.refusal
}

// Close ends the connection at once. Serve returns the first reason given.
func (c *Connection) Close(reason error) {
	c.cancel(reason)
	// Closing the TLS stream could block on its closing alert, and frames delimit themselves.
	_ = c.socket.Close()
}

func (c *Connection) writeQueue() {
	for batch := c.takeQueue(); batch != nil; batch = c.takeQueue() {
		if _, err := c.stream.Write(batch); err != nil {
			// The reader reports the failure, after any refusal that has already arrived.
			time.AfterFunc(refusalTimeout, func() { c.Close(err) })
			return
		}
	}
}

// takeQueue returns the queued bytes, which are valid until its next call, or nil if the writer must end.
func (c *Connection) takeQueue() []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cap(c.spareQueue) > c.maxRetainedBufferSize {
		c.spareQueue = nil
	}
	if c.isWriting = len(c.queue) > 0; !c.isWriting {
		return nil
	}
	c.queue, c.spareQueue = c.spareQueue[:0], c.queue
	return c.spareQueue
}

// sendPing reports a round trip of at least extension, so that the remote end waits that much longer for the next ping.
func (c *Connection) sendPing(extension time.Duration) {
	now := time.Since(c.opened)
	c.pendingPingTime.CompareAndSwap(0, int64(now))
	c.lastPingTime.Store(int64(now))
	payload := binary.BigEndian.AppendUint64(make([]byte, 0, pingSize), uint64(now))
	c.Send(kindPing, binary.BigEndian.AppendUint64(payload, uint64(max(c.RoundTrip(), extension))))
}

// KeepAlive sends heartbeats until stop is called. A handler that may be slow needs it, since it holds up the answers
// to the remote end's heartbeats.
func (c *Connection) KeepAlive() (stop func()) {
	ctx, cancel := context.WithCancel(c.lifetime)
	go func() {
		for platform.Sleep(ctx, pingInterval) {
			c.sendPing(0)
		}
	}()
	return cancel
}

// sendPings sends one ping now, the next after interval, and so on until the connection closes.
func (c *Connection) sendPings(interval time.Duration) {
	if c.lifetime.Err() != nil {
		return
	}
	extension := c.getPingExtension()
	c.sendPing(extension)
	time.AfterFunc(interval+extension, func() { c.sendPings(min(2*interval, pingInterval)) })
}

// Serve passes frames to handle, in order and in batches of those that arrived together, until the
// connection or ctx ends. An error from handle is sent to the remote end as a refusal. Serve closes
// the connection and returns the reason, which is never nil. handle must not keep the slice.
func (c *Connection) Serve(ctx context.Context, handle func([]Frame) error) error {
	defer context.AfterFunc(ctx, func() { c.Close(ctx.Err()) })()
	reader := bufio.NewReaderSize(&deadlineReader{stream: c.stream, roundTrip: &c.roundTrip, overload: c.overload.Load()},
		readBufferSize)
	var frames []Frame
	var err error
	for err == nil && c.GetRefusal() == nil {
		frames, err = c.readBatch(reader, frames[:0])
		if len(frames) > 0 && c.GetRefusal() == nil {
			if refusal := handle(frames); refusal != nil {
				c.Refuse(refusal)
			}
			clear(frames)
		}
	}
	if errors.Is(err, ErrFrameSize) {
		c.Refuse(err)
	}
	if refusal := c.GetRefusal(); refusal != nil {
		// Closing a socket with unread input resets it, which could discard the refusal.
		_, _ = io.Copy(io.Discard, reader)
		err = refusal
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = fmt.Errorf("no data received for %v", silenceTimeout)
	}
	c.Close(err)
	return context.Cause(c.lifetime)
}

// readBatch blocks for one frame, and then takes those that are already buffered in full.
func (c *Connection) readBatch(reader *bufio.Reader, frames []Frame) ([]Frame, error) {
	for len(frames) == 0 || len(frames) < maxBatchFrameCount && hasBufferedFrame(reader) {
		frame, err := readFrame(reader, c.maxFrameSize)
		if err != nil {
			return frames, err
		}
		c.pendingPingTime.Store(0)
		switch {
		case frame.Kind == kindRefusal:
			return frames, &RefusalError{Reason: string(frame.Payload)}
		case frame.Kind == kindPing && len(frame.Payload) == pingSize:
			c.roundTrip.Store(int64(binary.BigEndian.Uint64(frame.Payload[8:])))
			c.Send(kindPong, frame.Payload)
		case frame.Kind == kindPong && len(frame.Payload) == pingSize:
			pingTime := int64(binary.BigEndian.Uint64(frame.Payload))
			roundTrip := int64(time.Since(c.opened)) - pingTime
			previous := c.roundTrip.Swap(roundTrip)
			c.minRoundTrip.Store(min(roundTrip, cmp.Or(c.minRoundTrip.Load(), roundTrip)))
			c.answerTime.Store(pingTime + c.minRoundTrip.Load())
			c.queueDelay.Store(min(roundTrip, previous) - min(c.minRoundTrip.Load(), int64(c.connectDuration)))
		default:
			frames = append(frames, frame)
		}
	}
	return frames, nil
}

func hasBufferedFrame(reader *bufio.Reader) bool {
	buffered, _ := reader.Peek(reader.Buffered())
	return len(buffered) >= headerSize && int64(len(buffered)-headerSize) >= int64(binary.BigEndian.Uint32(buffered))
}

// deadlineReader fails a read that has waited for silenceTimeout, or up to twice deadlineSlack longer. It adds two
// heartbeat round trips, up to maxSilenceExtension: redialing an overloaded replica only adds to its load.
type deadlineReader struct {
	stream    net.Conn
	roundTrip *atomic.Int64
	overload  *overload.Monitor
	deadline  time.Time
}

func (r *deadlineReader) Read(buffer []byte) (int, error) {
	timeout := silenceTimeout + 2*min(max(time.Duration(r.roundTrip.Load()), 0), maxSilenceExtension/2)
	for waited := timeout; ; waited += timeout {
		count, err := r.readWithTimeout(buffer, timeout)
		// An overload may have begun during the wait.
		if count > 0 || !errors.Is(err, os.ErrDeadlineExceeded) || waited+timeout > r.overload.ExtendTimeout(timeout) {
			return count, err
		}
	}
}

func (r *deadlineReader) readWithTimeout(buffer []byte, timeout time.Duration) (int, error) {
	if remaining := time.Until(r.deadline); remaining < timeout || remaining > timeout+2*deadlineSlack {
		r.deadline = time.Now().Add(timeout + deadlineSlack)
		if err := r.stream.SetReadDeadline(r.deadline); err != nil {
			return 0, err
		}
	}
	return r.stream.Read(buffer)
}
