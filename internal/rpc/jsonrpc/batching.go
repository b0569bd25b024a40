package jsonrpc

import (
	"bufio"
	"net"
	"net/http"
	"sync"
)

const batchBufferBytes = 64 << 10

// batchingSocket joins the thousands of small frames of one block's events into a few system calls.
// The WebSocket library writes each message separately.
type batchingSocket struct {
	net.Conn
	mutex  sync.Mutex
	buffer *bufio.Writer // nil outside writeBatch
}

func (socket *batchingSocket) Write(data []byte) (int, error) {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	if socket.buffer != nil {
		return socket.buffer.Write(data)
	}
	return socket.Conn.Write(data)
}

// writeBatch buffers what write sends. Calls must not overlap.
func (socket *batchingSocket) writeBatch(write func() error) error {
	socket.mutex.Lock()
	socket.buffer = bufio.NewWriterSize(socket.Conn, batchBufferBytes)
	socket.mutex.Unlock()
	err := write()
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	if err == nil {
		err = socket.buffer.Flush()
	}
	socket.buffer = nil
	return err
}

// batchingHijacker makes the WebSocket upgrade use socket.
type batchingHijacker struct {
	http.ResponseWriter
	socket *batchingSocket
}

func (hijacker batchingHijacker) Hijack() (_ net.Conn, buffers *bufio.ReadWriter, err error) {
	hijacker.socket.Conn, buffers, err = http.NewResponseController(hijacker.ResponseWriter).Hijack()
	return hijacker.socket, buffers, err
}
