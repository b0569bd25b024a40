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

// A buffer is borrowed per batch, so that an idle connection holds none.
var bufferPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, bufferBytes) }}

// Conn buffers the writes between BeginBatch and EndBatch, and passes the others on.
type Conn struct {
	net.Conn
	// mutex is needed because both libraries also write control messages from Read.
	mutex sync.Mutex
	batch *bufio.Writer
}

func (c *Conn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.batch == nil {
		return c.Conn.Write(data)
	}
	return c.batch.Write(data)
}

// BeginBatch starts to buffer. Batches must not overlap.
func (c *Conn) BeginBatch() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.batch = bufferPool.Get().(*bufio.Writer)
	c.batch.Reset(c.Conn)
}

// EndBatch writes what is buffered.
func (c *Conn) EndBatch() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	err := c.batch.Flush()
	c.batch.Reset(nil)
	bufferPool.Put(c.batch)
	c.batch = nil
	return err
}
