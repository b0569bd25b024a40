// Package batchconn joins the writes of a library that lies above a socket into few system calls, and so into few
// wake-ups of the peer. crypto/tls alone writes each 16 KiB record separately, and a WebSocket each message.
package batchconn

import (
	"bufio"
	"net"
	"sync"
)

// bufferBytes holds the largest peer frame with its TLS overhead.
const bufferBytes = 132 << 10

// A buffer is borrowed per batch, because a relay has a connection to every node.
var bufferPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, bufferBytes) }}

// Conn buffers the writes between BeginBatch and EndBatch, and passes the others on.
type Conn struct {
	net.Conn
	// mutex is needed because both libraries also write control messages from Read.
	mutex sync.Mutex
	batch *bufio.Writer
}

func (conn *Conn) Write(data []byte) (int, error) {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	if conn.batch == nil {
		return conn.Conn.Write(data)
	}
	return conn.batch.Write(data)
}

// BeginBatch starts to buffer. Batches must not overlap.
func (conn *Conn) BeginBatch() {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	conn.batch = bufferPool.Get().(*bufio.Writer)
	conn.batch.Reset(conn.Conn)
}

// EndBatch writes what is buffered.
func (conn *Conn) EndBatch() error {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	err := conn.batch.Flush()
	conn.batch.Reset(nil)
	bufferPool.Put(conn.batch)
	conn.batch = nil
	return err
}
