package p2p

import (
	"bufio"
	"crypto/tls"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ppb"
	"github.com/haltsafe/haltsafe/internal/platform/batchconn"
)

const (
	tlsRecordBytes = 16 << 10
	// refusalTimeout bounds the attempt to tell a peer why it is disconnected.
	refusalTimeout  = time.Second
	maxRefusalBytes = 512
)

var plaintextPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, tlsRecordBytes) }}

// Peer describes a connected node.
type Peer struct {
	ID ID
	// Address is the advertised host:port, the socket's remote address for a private node, and empty if IsGuarded.
	Address string
	// Validator has endorsed the peer, or is zero.
	Validator chain.Address
	// Moniker is the peer's own unverified statement.
	Moniker string
	// Version is the protocol version of the connection.
	Version uint32
	// IsGuarded is set if this node is the peer's sentry.
	IsGuarded   bool
	Outbound    bool
	ConnectedAt time.Time
}

// connection is an authenticated link with one read goroutine and one write goroutine.
type connection struct {
	Peer
	host        *Host
	socket      *batchconn.Conn
	secure      *tls.Conn
	incarnation uint64
	// record is nil for a private node.
	record *verifiedRecord
	// appointment is that of p2ppb.Grant. It is set if IsGuarded.
	appointment []byte
	// credential is the peer's, and sentCredential the last that it was sent. Both require the host's admissionMutex.
	credential     *credential
	sentCredential []byte
	// displacedIncarnations are earlier processes with the peer's key whose connections were replaced.
	displacedIncarnations []uint64
	// cloneProof is the peer's last, unverified.
	cloneProof atomic.Pointer[p2ppb.CloneProof]

	queue     sendQueue
	queued    chan struct{}
	closed    chan struct{}
	closeOnce sync.Once
	// reason is set before closed is closed.
	reason error

	liveness
	meter linkMeter
	// roundTrip is the lowest measured round-trip time in nanoseconds, or zero.
	roundTrip         atomic.Int64
	exchangeRequested atomic.Bool
	// listLimiter bounds the peer's requests for addresses, whose answers are large and have the highest priority.
	listLimiter *rate.Limiter
}

func (c *connection) send(entry *registration, payload []byte) bool {
	if len(payload) > entry.MaxMessageBytes || !c.queue.push(entry, payload) {
		entry.dropped.Add(1)
		return false
	}
	entry.messagesSent.Add(1)
	entry.bytesSent.Add(uint64(len(payload)))
	c.host.pacer.schedule(c, entry.Priority, len(payload))
	return true
}

// releaseFrames lets the write goroutine send count more frames of priority.
func (c *connection) releaseFrames(priority Priority, count int) {
	c.queue.release(priority, count)
	select {
	case c.queued <- struct{}{}:
	default:
	}
}

func (c *connection) sendControl(control *p2ppb.Control) {
	c.send(c.host.channels[controlChannel], chain.MustMarshal(control))
}

// close ends the connection at once.
func (c *connection) close(reason error) {
	c.closeOnce.Do(func() {
		c.reason = reason
		close(c.closed)
	})
	_ = c.socket.Close() // The connection is being discarded.
}

// refuse ends the connection after the write goroutine has sent reason to the peer.
func (c *connection) refuse(reason error) {
	text := reason.Error()
	c.closeAfter(&p2ppb.Control{Refusal: text[:min(len(text), maxRefusalBytes)]}, reason)
}

// closeAfter ends the connection after the write goroutine has sent control.
func (c *connection) closeAfter(control *p2ppb.Control, reason error) {
	c.closeOnce.Do(func() {
		c.sendControl(control)
		c.reason = reason
		close(c.closed)
		time.AfterFunc(refusalTimeout, func() { c.close(reason) })
	})
}

func (c *connection) isClosed() bool {
	select {
	case <-c.closed:
		return true
	default:
		return false
	}
}

// readMessages returns when the connection has ended.
func (c *connection) readMessages() {
	frames := frameReader{reader: c.secure, channels: &c.host.channels, deliver: c.deliver}
	for !c.isClosed() {
		err := frames.readFrame()
		switch {
		case err == nil:
			c.silentTicks.Store(0)
			c.unansweredTicks.Store(0)
		case errors.Is(err, errInvalidData):
			c.host.refuseInvalidPeer(c, err)
		default:
			c.close(err)
		}
	}
}

func (c *connection) deliver(entry *registration, payload []byte) error {
	entry.messagesReceived.Add(1)
	if entry.channel == controlChannel {
		return c.handleControl(payload)
	}
	return entry.handler(&c.Peer, payload)
}

// writeMessages returns when the connection has ended and its last messages are written.
func (c *connection) writeMessages() {
	for isOpen := true; isOpen; {
		select {
		case <-c.queued:
		case <-c.closed:
			isOpen = false
		}
		if err := c.flushQueue(); err != nil {
			c.close(err)
			return
		}
	}
}

func (c *connection) flushQueue() error {
	plaintext := plaintextPool.Get().(*bufio.Writer)
	defer plaintextPool.Put(plaintext)
	plaintext.Reset(c.secure)
	defer plaintext.Reset(nil)
	c.socket.BeginBatch()
	for {
		message, found := c.queue.popFrame()
		if !found {
			break
		}
		if err := c.writeMeteredFrame(plaintext, message); err != nil {
			break // Flush returns the same error.
		}
	}
	return errors.Join(plaintext.Flush(), c.socket.EndBatch())
}

// writeMeteredFrame puts a report ahead of the frame, if one is due and cannot split a control message.
func (c *connection) writeMeteredFrame(plaintext *bufio.Writer, message queuedMessage) error {
	if message.entry.channel != controlChannel {
		if report := c.meter.takeReport(c.host.getUptime()); report != nil {
			// The next write returns the same error.
			_, _ = writeFrame(plaintext, controlChannel, chain.MustMarshal(&p2ppb.Control{LinkReport: report}))
		}
	}
	c.meter.writtenBytes += int64(min(len(message.remainder), maxFrameBytes))
	_, err := writeFrame(plaintext, message.entry.channel, message.remainder)
	return err
}

func (c *connection) recordRoundTrip(sample time.Duration) {
	if lowest := c.roundTrip.Load(); sample > 0 && (lowest == 0 || int64(sample) < lowest) {
		c.roundTrip.Store(int64(sample))
	}
}
