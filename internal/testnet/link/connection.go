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
	// pollInterval is how often a connection checks whether a cut has ended, or a full socket has space.
	pollInterval = 100 * time.Millisecond
	// minBackoff is the first wait for space in a full socket.
	minBackoff = 500 * time.Microsecond
)

var errRedirected = errors.New("address now belongs to another process")

// connection holds what its process writes, and passes it to the loopback socket when its stream has delivered it.
type connection struct {
	net.Conn
	raw     syscall.RawConn
	network *Network
	// dialedIndex is the process whose address was dialed, or -1 for an accepted connection.
	dialedIndex int
	stream      *stream
	// deliveredOffset is that of stream, for use outside the scheduler's mutex.
	deliveredOffset atomic.Int64

	readDeadline, writeDeadline atomic.Pointer[time.Time]
	isClosed                    atomic.Bool
	// writeMutex orders Write calls, including those that block. writable wakes the one that does.
	writeMutex sync.Mutex
	writable   chan struct{}

	// mutex is taken before the scheduler's.
	mutex  sync.Mutex
	buffer sendBuffer
	// flushedOffset is the stream offset of the start of buffer.
	flushedOffset int64
	// A full socket is tried again at retryTime.
	backoff, retryTime time.Duration
	writeErr           error
}

// Write blocks while the send buffer is full.
func (c *connection) Write(data []byte) (total int, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.dialedIndex >= 0 && c.network.config.resolveClone(c.dialedIndex) != c.stream.peer {
		return 0, errRedirected
	}
	if c.canBypassModel() {
		return c.Conn.Write(data)
	}
	for {
		timeout, err := c.getPollTimeout(&c.writeDeadline)
		if err != nil {
			return total, err
		}
		count, err := c.enqueueBytes(data[total:])
		total += count
		if err != nil || total == len(data) {
			return total, err
		}
		select {
		case <-c.writable:
		case <-time.After(timeout):
		}
	}
}

func (c *connection) canBypassModel() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.buffer.size == 0 && c.network.config.isUnimpaired(c.stream.peer)
}

// enqueueBytes takes as much of data as the send buffer holds.
func (c *connection) enqueueBytes(data []byte) (count int, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.writeErr != nil {
		return 0, c.writeErr
	}
	c.network.scheduler.updateModel(func(now time.Duration) {
		// The buffer exceeds the unacknowledged bytes if the peer does not read.
		usedBytes := max(int(c.stream.writtenOffset-c.stream.acknowledgedOffset), c.buffer.size)
		count = min(len(data), c.stream.sendBufferBytes-usedBytes)
		if count == 0 {
			return
		}
		c.writeErr = c.buffer.write(data[:count])
		if c.writeErr == nil {
			c.stream.addBytes(now, count)
		}
	})
	return count, c.writeErr
}

// handleProgress runs under the scheduler's mutex.
func (c *connection) handleProgress() {
	if c.deliveredOffset.Swap(c.stream.deliveredOffset) == c.stream.deliveredOffset {
		c.wakeWriter()
		return
	}
	c.requestFlush(0)
}

func (c *connection) requestFlush(time.Duration) {
	c.network.scheduler.flushable = append(c.network.scheduler.flushable, c)
}

func (c *connection) wakeWriter() {
	select {
	case c.writable <- struct{}{}:
	default:
	}
}

// flush writes the delivered bytes to the socket. It never blocks, because all connections share its goroutine.
func (c *connection) flush() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	scheduler, deliveredOffset := c.network.scheduler, c.deliveredOffset.Load()
	dueSize := min(int(deliveredOffset-c.flushedOffset), c.buffer.size)
	writtenSize, err := c.buffer.drain(dueSize, c.writeWithoutBlocking)
	if err != nil {
		c.writeErr = err
		writtenSize += c.buffer.size
		c.buffer.discard()
	}
	c.flushedOffset += int64(writtenSize)
	if writtenSize > 0 {
		c.backoff = 0
		c.wakeWriter()
	}
	switch {
	case writtenSize < dueSize:
		scheduler.updateModel(c.scheduleRetry)
	case deliveredOffset > c.flushedOffset: // Only the end of the stream has an offset but no byte.
		scheduler.updateModel(func(time.Duration) { delete(scheduler.closing, c) })
		_ = c.Conn.Close() // Close has already returned, so there is no caller to report to.
	}
}

func (c *connection) scheduleRetry(now time.Duration) {
	if now >= c.retryTime {
		c.backoff = min(max(2*c.backoff, minBackoff), pollInterval)
		c.retryTime = now + c.backoff
		c.stream.model.timers.addEvent(c.retryTime, c.requestFlush)
	}
}

func (c *connection) writeWithoutBlocking(data []byte) (size int, err error) {
	var errno syscall.Errno
	// Control, unlike Write, ignores the write deadline, which applied when the data was queued.
	err = c.raw.Control(func(descriptor uintptr) { size, errno = rawsocket.Send(descriptor, data) })
	if errno != 0 && errno != syscall.EAGAIN {
		return size, os.NewSyscallError("send", errno)
	}
	return size, err
}

// Read hides the end of the stream while the link is cut: the kernel reports a killed peer at once,
// but neither a FIN nor a RST crosses a cut or leaves a machine without power.
func (c *connection) Read(data []byte) (int, error) {
	if c.isClosed.Load() {
		return 0, net.ErrClosed
	}
	size, err := c.Conn.Read(data)
	for config := &c.network.config; err != nil; {
		timeout, waitErr := c.getPollTimeout(&c.readDeadline)
		if waitErr != nil {
			return size, waitErr
		}
		if errors.Is(err, os.ErrDeadlineExceeded) || !config.isCut(c.stream.peer, config.Self) {
			break
		}
		time.Sleep(timeout)
	}
	return size, err
}

// getPollTimeout returns how long a blocked call may sleep, or the error that ends it.
func (c *connection) getPollTimeout(deadline *atomic.Pointer[time.Time]) (time.Duration, error) {
	if c.isClosed.Load() {
		return 0, net.ErrClosed
	}
	limit := deadline.Load()
	if limit == nil || limit.IsZero() {
		return pollInterval, nil
	}
	if remaining := time.Until(*limit); remaining > 0 {
		return min(remaining, pollInterval), nil
	}
	return 0, os.ErrDeadlineExceeded
}

// Close fails local reads and writes at once; the peer sees the end of the stream after the queued data.
func (c *connection) Close() error {
	if c.isClosed.Swap(true) {
		return net.ErrClosed
	}
	c.wakeWriter()
	if c.canBypassModel() {
		return c.Conn.Close()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writeErr = net.ErrClosed
	c.network.scheduler.updateModel(func(now time.Duration) {
		c.network.scheduler.closing[c] = true
		c.stream.addBytes(now, 1)
	})
	return c.Conn.SetDeadline(time.Unix(1, 0))
}

// SetDeadline sets the read and the write deadline.
func (c *connection) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

// SetReadDeadline implements net.Conn.
func (c *connection) SetReadDeadline(deadline time.Time) error {
	if c.isClosed.Load() {
		return net.ErrClosed
	}
	c.readDeadline.Store(&deadline)
	return c.Conn.SetReadDeadline(deadline)
}

// SetWriteDeadline implements net.Conn.
func (c *connection) SetWriteDeadline(deadline time.Time) error {
	if c.isClosed.Load() {
		return net.ErrClosed
	}
	c.writeDeadline.Store(&deadline)
	c.wakeWriter()
	return c.Conn.SetWriteDeadline(deadline)
}
