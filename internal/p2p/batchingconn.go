package p2p

import (
	"bufio"
	"net"
	"sync"
)

var ciphertextPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, maxFrameBytes+4096) }}

// batchingConn lies below TLS and turns the records of one batch into one system call, and so into
// one wake-up of the peer. crypto/tls alone writes each 16 KiB record separately. The buffer is
// borrowed per batch, because a relay has a connection to every node.
type batchingConn struct {
	net.Conn
	// mutex is needed because crypto/tls also writes alerts and key updates from Read.
	mutex sync.Mutex
	batch *bufio.Writer
}

func (conn *batchingConn) Write(data []byte) (int, error) {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	if conn.batch == nil {
		return conn.Conn.Write(data)
	}
	return conn.batch.Write(data)
}

func (conn *batchingConn) beginBatch() {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	conn.batch = ciphertextPool.Get().(*bufio.Writer)
	conn.batch.Reset(conn.Conn)
}

func (conn *batchingConn) endBatch() error {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	err := conn.batch.Flush()
	conn.batch.Reset(nil)
	ciphertextPool.Put(conn.batch)
	conn.batch = nil
	return err
}
