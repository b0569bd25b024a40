package rawsocket

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// maxTransferBytes bounds the time for which one system call keeps the scheduler from its thread.
const maxTransferBytes = 256 << 10

type conn struct {
	*net.TCPConn
	raw            syscall.RawConn
	reader, writer transfer
}

// transfer is the state of the Read or Write in progress. It outlives the call, so that a call
// allocates no closure.
type transfer struct {
	mutex   sync.Mutex
	data    []byte
	count   int
	errno   syscall.Errno
	attempt func(descriptor uintptr) (isDone bool)
}

// Wrap returns a connection with the behavior of inner, deadlines included. Anything but a
// *net.TCPConn is returned unchanged.
func Wrap(inner net.Conn) net.Conn {
	tcp, isTCP := inner.(*net.TCPConn)
	if !isTCP {
		return inner
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return inner
	}
	wrapped := &conn{TCPConn: tcp, raw: raw}
	wrapped.reader.attempt, wrapped.writer.attempt = wrapped.reader.attemptRead, wrapped.writer.attemptWrite
	return wrapped
}

// call issues recvfrom or sendto. Unlike read and write, they bypass the file layer, and can
// suppress SIGPIPE.
func call(number, descriptor uintptr, data []byte) (int, syscall.Errno) {
	for {
		count, _, errno := syscall.RawSyscall6(number, descriptor,
			uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(min(len(data), maxTransferBytes)),
			syscall.MSG_NOSIGNAL, 0, 0)
		switch errno {
		case 0:
			return int(count), 0
		case syscall.EINTR:
		default:
			return 0, errno
		}
	}
}

// Send writes as much of data as the non-blocking socket accepts. A full socket gives EAGAIN.
func Send(descriptor uintptr, data []byte) (count int, errno syscall.Errno) {
	for count < len(data) && errno == 0 {
		var sent int
		sent, errno = call(syscall.SYS_SENDTO, descriptor, data[count:])
		count += sent
	}
	return count, errno
}

func (t *transfer) attemptRead(descriptor uintptr) bool {
	t.count, t.errno = call(syscall.SYS_RECVFROM, descriptor, t.data)
	return t.errno != syscall.EAGAIN
}

func (t *transfer) attemptWrite(descriptor uintptr) bool {
	sent, errno := Send(descriptor, t.data[t.count:])
	t.count, t.errno = t.count+sent, errno
	return errno != syscall.EAGAIN
}

// run repeats the attempt through wait, which blocks until the socket is ready.
func (t *transfer) run(operation string, wait func(func(uintptr) bool) error, data []byte) (int, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.data, t.count, t.errno = data, 0, 0
	err := wait(t.attempt)
	t.data = nil
	if err == nil && t.errno != 0 {
		err = &net.OpError{Op: operation, Net: "tcp", Err: os.NewSyscallError(operation, t.errno)}
	}
	return t.count, err
}

func (c *conn) Read(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	count, err := c.reader.run("read", c.raw.Read, data)
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

func (c *conn) Write(data []byte) (int, error) {
	return c.writer.run("write", c.raw.Write, data)
}
