package jsonrpc

import (
	"context"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// pipeListener accepts connections that have no buffer, so that a write blocks until the client reads.
type pipeListener struct {
	net.Listener
	clientEnds chan net.Conn
}

func (l pipeListener) Accept() (net.Conn, error) {
	trigger, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	serverEnd, clientEnd := net.Pipe()
	l.clientEnds <- clientEnd
	return serverEnd, trigger.Close()
}

func TestPingDoesNotShortenBlockedWrite(t *testing.T) {
	server, isSending := newTestServer(testLimits), make(chan struct{})
	server.methods["subscribe"] = NewMethod(func(call *Call, _ struct{}) (struct{}, error) {
		call.AfterReply = func() {
			call.Connection.Go(func(ctx context.Context) {
				close(isSending)
				assert.NoError(t, call.Connection.SendResults(ctx, call.ID, nil, [][]byte{[]byte("7")}))
			})
		}
		return struct{}{}, nil
	})
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener := pipeListener{inner, make(chan net.Conn, 1)}
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(t, server.Serve(t.Context(), listener, http.NewServeMux())) })
	t.Cleanup(running.Wait)
	dialer := websocket.Dialer{NetDial: func(network, address string) (net.Conn, error) {
		trigger, err := net.Dial(network, address)
		if err != nil {
			return nil, err
		}
		return <-listener.clientEnds, trigger.Close()
	}}
	socket, response, err := dialer.Dial("ws://"+inner.Addr().String()+"/websocket", nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	defer socket.Close()

	require.NoError(t, socket.WriteMessage(websocket.TextMessage, []byte(`{"id":1,"method":"subscribe"}`)))
	_, _, err = socket.ReadMessage()
	require.NoError(t, err)
	<-isSending
	require.NoError(t, socket.WriteMessage(websocket.PingMessage, nil))
	time.Sleep(1200 * time.Millisecond) // The library's own deadline for a pong is 1 s.
	_, event, err := socket.ReadMessage()
	require.NoError(t, err)
	require.Contains(t, string(event), `"result":7`)
}

func TestDeadlineOfWebSocketMessageIncludesWaitForEarlierOne(t *testing.T) {
	server, released, arrivals := newTestServer(testLimits), make(chan struct{}), make(chan time.Time, 2)
	server.methods["submit"] = NewMethod(func(call *Call, _ struct{}) (struct{}, error) {
		arrivals <- call.ReceivedAt
		return struct{}{}, call.WaitInOrder(func() error { <-released; return nil })
	})
	socket, response, err := websocket.DefaultDialer.Dial("ws://"+startListening(t, server)+"/websocket", nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	defer socket.Close()
	release := sync.OnceFunc(func() { close(released) })
	defer release()

	// The pong shows that the server has read both messages. The first is still waiting then.
	var pongTime time.Time
	socket.SetPongHandler(func(string) error {
		assert.LessOrEqual(t, len(arrivals), 1, "messages run in order")
		pongTime = time.Now()
		release()
		return nil
	})
	for range cap(arrivals) {
		require.NoError(t, socket.WriteMessage(websocket.TextMessage, []byte(`{"id":1,"method":"submit"}`)))
	}
	require.NoError(t, socket.WriteMessage(websocket.PingMessage, nil))
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(transferTimeout)))
	for range cap(arrivals) {
		_, _, err = socket.ReadMessage()
		require.NoError(t, err)
		require.False(t, (<-arrivals).After(pongTime))
	}
}
