package link

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/haltsafe/haltsafe/internal/platform/rawsocket"
)

const (
	// maxQueuedBytes is Linux's default limit of a socket's send buffer. Write blocks above it.
	maxQueuedBytes = 4 << 20
	// maxCutQueuedBytes replaces it during a cut. Linux grows a send buffer only on acknowledgements,
	// and here the buffers of a relay's hundreds of connections count toward its process's memory.
	maxCutQueuedBytes = 64 << 10
	// retryInterval is how often traffic that a cut holds is retried, like a TCP retransmission.
	retryInterval = 100 * time.Millisecond
	// minBackoff is the first wait for space in a full socket buffer.
	minBackoff = 500 * time.Microsecond
)

var errRedirected = errors.New("address now belongs to another process")

// connection delays and holds what its process writes. TCP retransmits whatever a cut
// drops, so on a stream, dropped traffic is traffic that arrives after the cut ends.
type connection struct {
	net.Conn
	raw     syscall.RawConn
	network *Network
	peer    int
	// dialedIndex is the process whose address was dialed, or -1 for an accepted connection.
	dialedIndex int

	readDeadline, writeDeadline atomic.Pointer[time.Time]
	isClosed                    atomic.Bool
	// writeMutex orders Write calls, including those that block.
	writeMutex sync.Mutex

	mutex    sync.Mutex
	buffer   sendBuffer
	segments []segment // partitions buffer; the connection is scheduled exactly when this is not empty
	backoff  time.Duration
	writeErr error
}

type segment struct {
	due  time.Duration
	size int
}

// Write queues data for delivery after the link's delay.
func (connection *connection) Write(data []byte) (int, error) {
	connection.writeMutex.Lock()
	defer connection.writeMutex.Unlock()
	network := connection.network
	if connection.dialedIndex >= 0 && network.resolveClone(connection.dialedIndex) != connection.peer {
		return 0, errRedirected
	}
	if err := connection.waitUntil(&connection.writeDeadline, time.Millisecond, connection.hasBufferSpace); err != nil {
		return 0, err
	}
	if isQueued, err := connection.enqueue(data); err != nil {
		return 0, err
	} else if isQueued {
		return len(data), nil
	}
	return connection.Conn.Write(data)
}

func (connection *connection) hasBufferSpace() bool {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if connection.network.isCut(connection.network.self, connection.peer) {
		return connection.buffer.size < maxCutQueuedBytes
	}
	return connection.buffer.size < maxQueuedBytes
}

// enqueue returns false if nothing delays data, so that the caller can use the socket directly.
func (connection *connection) enqueue(data []byte) (isQueued bool, err error) {
	network := connection.network
	now := network.scheduler.getTime()
	due, isCut := network.drawDeliveryTime(now, connection.peer, len(data))
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	last := len(connection.segments) - 1
	switch {
	case connection.writeErr != nil:
		return false, connection.writeErr
	case last < 0 && due <= now && !isCut:
		return false, nil
	}
	if connection.writeErr = connection.buffer.write(data); connection.writeErr != nil {
		return false, connection.writeErr
	}
	if last >= 0 && due <= connection.segments[last].due {
		connection.segments[last].size += len(data)
	} else {
		connection.segments = append(connection.segments, segment{due, len(data)})
	}
	if last < 0 {
		network.scheduler.schedule(due, connection)
	}
	return true, nil
}

// flush writes the segments that are due. It never blocks, because all connections share its goroutine.
func (connection *connection) flush() {
	network := connection.network
	now := network.scheduler.getTime()
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if network.isCut(network.self, connection.peer) {
		network.scheduler.schedule((now + retryInterval).Truncate(retryInterval), connection)
		return
	}
	dueCount, dueSize := 0, 0
	for ; dueCount < len(connection.segments) && connection.segments[dueCount].due <= now; dueCount++ {
		dueSize += connection.segments[dueCount].size
	}
	writtenSize, err := connection.buffer.drain(dueSize, connection.writeWithoutBlocking)
	switch {
	case err != nil:
		connection.writeErr, dueCount = err, len(connection.segments)
		connection.buffer.discard()
	case writtenSize < dueSize:
		if writtenSize > 0 {
			connection.backoff = 0
		}
		connection.backoff = min(max(2*connection.backoff, minBackoff), retryInterval)
		dueCount--
		connection.segments[dueCount] = segment{now + connection.backoff, dueSize - writtenSize}
	}
	connection.segments = append(connection.segments[:0], connection.segments[dueCount:]...)
	if len(connection.segments) > 0 {
		network.scheduler.schedule(connection.segments[0].due, connection)
		return
	}
	if connection.isClosed.Load() {
		_ = connection.Conn.Close() // Close has already returned, so there is no caller to report to.
	}
}

func (connection *connection) writeWithoutBlocking(data []byte) (size int, err error) {
	var errno syscall.Errno
	// Control, unlike Write, ignores the write deadline, which applied when the data was queued.
	err = connection.raw.Control(func(descriptor uintptr) { size, errno = rawsocket.Send(descriptor, data) })
	if errno != 0 && errno != syscall.EAGAIN {
		return size, os.NewSyscallError("send", errno)
	}
	return size, err
}

// Read hides the end of the stream while the link is cut: the kernel reports a killed peer at once,
// but neither a FIN nor a RST crosses a cut or leaves a machine without power.
func (connection *connection) Read(data []byte) (int, error) {
	if connection.isClosed.Load() {
		return 0, net.ErrClosed
	}
	size, err := connection.Conn.Read(data)
	if err == nil {
		return size, nil
	}
	network := connection.network
	if waitErr := connection.waitUntil(&connection.readDeadline, retryInterval, func() bool {
		return errors.Is(err, os.ErrDeadlineExceeded) || !network.isCut(connection.peer, network.self)
	}); waitErr != nil {
		return size, waitErr
	}
	return size, err
}

// waitUntil polls isDone until it holds, the deadline passes or the connection is closed.
func (connection *connection) waitUntil(deadline *atomic.Pointer[time.Time], interval time.Duration, isDone func() bool) error {
	for !connection.isClosed.Load() {
		if isDone() {
			return nil
		}
		if limit := deadline.Load(); limit != nil && !limit.IsZero() && time.Now().After(*limit) {
			return os.ErrDeadlineExceeded
		}
		time.Sleep(interval)
		interval = min(2*interval, retryInterval)
	}
	return net.ErrClosed
}

// Close fails local reads and writes at once; the peer sees the end of the stream after the queued data.
func (connection *connection) Close() error {
	if connection.isClosed.Swap(true) {
		return net.ErrClosed
	}
	if isQueued, _ := connection.enqueue(nil); !isQueued {
		return connection.Conn.Close()
	}
	_ = connection.Conn.SetDeadline(time.Unix(1, 0)) // Fails only if flush has already closed the socket.
	return nil
}

// SetDeadline sets the read and the write deadline.
func (connection *connection) SetDeadline(deadline time.Time) error {
	return errors.Join(connection.SetReadDeadline(deadline), connection.SetWriteDeadline(deadline))
}

// SetReadDeadline implements net.Conn.
func (connection *connection) SetReadDeadline(deadline time.Time) error {
	if connection.isClosed.Load() {
		return net.ErrClosed
	}
	connection.readDeadline.Store(&deadline)
	return connection.Conn.SetReadDeadline(deadline)
}

// SetWriteDeadline implements net.Conn.
func (connection *connection) SetWriteDeadline(deadline time.Time) error {
	if connection.isClosed.Load() {
		return net.ErrClosed
	}
	connection.writeDeadline.Store(&deadline)
	return connection.Conn.SetWriteDeadline(deadline)
}
