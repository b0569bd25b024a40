package p2p

import (
	"bufio"
	"crypto/tls"
	"errors"
	"sync"
	"sync/atomic"
	"time"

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

// Peer describes a connected node. Validator and Moniker are the peer's own unverified statements.
type Peer struct {
	ID ID
	// Address is the advertised host:port, or the socket's remote address for a private node.
	Address     string
	Validator   chain.Address
	Moniker     string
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

	queue     sendQueue
	queued    chan struct{}
	closed    chan struct{}
	closeOnce sync.Once
	// reason is set before closed is closed.
	reason error

	liveness
	// roundTrip is the lowest measured round-trip time in nanoseconds, or zero.
	roundTrip         atomic.Int64
	exchangeRequested atomic.Bool
}

func (conn *connection) send(entry *registration, payload []byte) bool {
	if len(payload) > entry.MaxMessageBytes || !conn.queue.push(entry, payload) {
		entry.dropped.Add(1)
		return false
	}
	entry.messagesSent.Add(1)
	entry.bytesSent.Add(uint64(len(payload)))
	select {
	case conn.queued <- struct{}{}:
	default:
	}
	return true
}

func (conn *connection) sendControl(control *p2ppb.Control) {
	conn.send(conn.host.channels[controlChannel], chain.MustMarshal(control))
}

// close ends the connection at once.
func (conn *connection) close(reason error) {
	conn.closeOnce.Do(func() {
		conn.reason = reason
		close(conn.closed)
	})
	_ = conn.socket.Close() // The connection is being discarded.
}

// refuse ends the connection after the write goroutine has sent reason to the peer.
func (conn *connection) refuse(reason error) {
	conn.closeOnce.Do(func() {
		text := reason.Error()
		conn.sendControl(&p2ppb.Control{Refusal: text[:min(len(text), maxRefusalBytes)]})
		conn.reason = reason
		close(conn.closed)
		time.AfterFunc(refusalTimeout, func() { conn.close(reason) })
	})
}

func (conn *connection) isClosed() bool {
	select {
	case <-conn.closed:
		return true
	default:
		return false
	}
}

// readMessages returns when the connection has ended.
func (conn *connection) readMessages() {
	frames := frameReader{reader: conn.secure, channels: &conn.host.channels, deliver: conn.deliver}
	for !conn.isClosed() {
		err := frames.readFrame()
		switch {
		case err == nil:
			conn.silentTicks.Store(0)
		case errors.Is(err, errInvalidData):
			conn.host.refuseInvalidPeer(conn, err)
		default:
			conn.close(err)
		}
	}
}

func (conn *connection) deliver(entry *registration, payload []byte) error {
	entry.messagesReceived.Add(1)
	entry.bytesReceived.Add(uint64(len(payload)))
	if entry.channel == controlChannel {
		return conn.handleControl(payload)
	}
	return entry.handler(conn.ID, payload)
}

// writeMessages returns when the connection has ended and its last messages are written.
func (conn *connection) writeMessages() {
	for isOpen := true; isOpen; {
		select {
		case <-conn.queued:
		case <-conn.closed:
			isOpen = false
		}
		if err := conn.flushQueue(); err != nil {
			conn.close(err)
			return
		}
	}
}

func (conn *connection) flushQueue() error {
	plaintext := plaintextPool.Get().(*bufio.Writer)
	defer plaintextPool.Put(plaintext)
	plaintext.Reset(conn.secure)
	defer plaintext.Reset(nil)
	conn.socket.BeginBatch()
	for message, found := conn.queue.popFrame(); found; message, found = conn.queue.popFrame() {
		conn.idleTicks.Store(0)
		if _, err := writeFrame(plaintext, message.entry.channel, message.remainder); err != nil {
			break // Flush returns the same error.
		}
	}
	return errors.Join(plaintext.Flush(), conn.socket.EndBatch())
}
