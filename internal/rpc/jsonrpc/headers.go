package jsonrpc

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"

	"github.com/haltsafe/haltsafe/internal/platform/connlimit"
)

// maxHeaderLines is enforced below net/http, which bounds only the bytes. A short line takes 15 times its size once
// it is parsed.
const maxHeaderLines = 512

type halfClosableConn interface {
	net.Conn
	CloseWrite() error
}

// headerConn counts the lines that are read until a request reaches its handler.
type headerConn struct {
	halfClosableConn
	isInHandler atomic.Bool
	lineCount   atomic.Int64
}

// Read fails only when it is called again, since the last read of a header may include lines of the body.
func (c *headerConn) Read(buffer []byte) (int, error) {
	if c.isInHandler.Load() {
		return c.halfClosableConn.Read(buffer)
	}
	if c.lineCount.Load() > maxHeaderLines {
		return 0, fmt.Errorf("request has more than %d header lines", maxHeaderLines)
	}
	count, err := c.halfClosableConn.Read(buffer)
	c.lineCount.Add(int64(bytes.Count(buffer[:count], []byte("\n"))))
	return count, err
}

type headerListener struct{ *connlimit.Listener }

func (l headerListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &headerConn{halfClosableConn: connection.(halfClosableConn)}, nil
}

type connectionKey struct{}

func addConnectionToContext(ctx context.Context, connection net.Conn) context.Context {
	ctx = connlimit.AddToContext(ctx, connection.(*headerConn).halfClosableConn)
	return context.WithValue(ctx, connectionKey{}, connection)
}

func endHeaderCount(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.Context().Value(connectionKey{}).(*headerConn).isInHandler.Store(true)
		next.ServeHTTP(writer, request)
	})
}

func restartHeaderCount(connection net.Conn, state http.ConnState) {
	if counted := connection.(*headerConn); state == http.StateIdle {
		counted.lineCount.Store(0)
		counted.isInHandler.Store(false)
	}
}
