package jsonrpc

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gorilla/websocket"

	"github.com/haltsafe/haltsafe/internal/platform/batchconn"
	"github.com/haltsafe/haltsafe/internal/platform/connlimit"
)

const (
	pingInterval = 27 * time.Second
	// silenceTimeout closes a connection that sends neither a request nor a pong.
	silenceTimeout = 2*pingInterval + transferTimeout
	// maxConcurrentCalls bounds the requests of one connection that wait for their turn or a commit. Further
	// requests stay in the socket.
	maxConcurrentCalls = 16
)

// Connection is a client's WebSocket. Writes wait for the socket: there is no queue for a
// slow client to fill, and a write that takes longer than transferTimeout closes the connection.
type Connection struct {
	// WasRefused is for a method that refuses each client only once.
	WasRefused atomic.Bool

	ctx        context.Context
	cancel     context.CancelFunc
	socket     *websocket.Conn
	batcher    *batchconn.Conn
	writeMutex sync.Mutex
	tasks      sync.WaitGroup
}

// Go runs task until the connection closes, which cancels its context and waits for it.
func (c *Connection) Go(task func(context.Context)) {
	c.tasks.Go(func() { task(c.ctx) })
}

// SendResults sends one response to request id per suffix, whose result is prefix and that suffix.
func (c *Connection) SendResults(ctx context.Context, id json.RawMessage, prefix []byte, suffixes [][]byte) error {
	if len(suffixes) == 0 {
		return nil
	}
	parts := encodeResponse(id, nil, prefix, nil)
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	// Checked under the lock, so that no event follows the reply to an unsubscribe.
	if err := ctx.Err(); err != nil {
		return err
	}
	// One deadline for all, so that a client cannot keep them in memory by reading slowly.
	_ = c.socket.SetWriteDeadline(time.Now().Add(transferTimeout))
	c.batcher.BeginBatch()
	var err error
	for index := 0; err == nil && index < len(suffixes); index++ {
		parts[len(parts)-2] = suffixes[index]
		err = c.writeMessage(parts)
	}
	return c.closeOnError(errors.Join(err, c.batcher.EndBatch()))
}

// Close closes the connection without waiting for a write in progress.
func (c *Connection) Close() { c.cancel() }

// CloseWithError sends err as a response to request id and closes the connection.
func (c *Connection) CloseWithError(id json.RawMessage, err error) {
	_ = c.sendMessage(encodeResponse(id, err))
	c.cancel()
}

func (c *Connection) sendMessage(parts [][]byte) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	_ = c.socket.SetWriteDeadline(time.Now().Add(transferTimeout))
	return c.closeOnError(c.writeMessage(parts))
}

func (c *Connection) writeMessage(parts [][]byte) error {
	writer, err := c.socket.NextWriter(websocket.TextMessage)
	for index := 0; err == nil && index < len(parts); index++ {
		_, err = writer.Write(parts[index])
	}
	if err == nil {
		err = writer.Close()
	}
	return err
}

func (c *Connection) closeOnError(err error) error {
	if err != nil {
		c.cancel()
	}
	return err
}

func (c *Connection) sendPings(ctx context.Context) {
	defer c.cancel()
	ticker := time.NewTicker(pingInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			if c.socket.WriteControl(websocket.PingMessage, nil, time.Now().Add(transferTimeout)) != nil {
				return
			}
		}
	}
}

// batchingHijacker makes the WebSocket upgrade write through batcher.
type batchingHijacker struct {
	http.ResponseWriter
	batcher *batchconn.Conn
}

func (h batchingHijacker) Hijack() (_ net.Conn, buffers *bufio.ReadWriter, err error) {
	h.batcher.Conn, buffers, err = http.NewResponseController(h.ResponseWriter).Hijack()
	return h.batcher, buffers, err
}

func (s *Server) handleWebSocket(writer http.ResponseWriter, request *http.Request) {
	batcher := &batchconn.Conn{}
	socket, err := s.upgrader.Upgrade(batchingHijacker{writer, batcher}, request, nil)
	if err != nil {
		return // Upgrade has sent the error.
	}
	connection := &Connection{socket: socket, batcher: batcher}
	connection.ctx, connection.cancel = context.WithCancel(request.Context())
	context.AfterFunc(connection.ctx, func() { _ = socket.Close() })
	defer connection.tasks.Wait()
	defer connection.cancel()
	connection.Go(connection.sendPings)
	extendDeadline := func(string) error { return socket.SetReadDeadline(time.Now().Add(silenceTimeout)) }
	socket.SetPongHandler(extendDeadline)
	// The library's handler sets a write deadline of 1 s, which would also apply to a blocked flush of SendResults.
	socket.SetPingHandler(func(data string) error {
		connection.writeMutex.Lock()
		defer connection.writeMutex.Unlock()
		return socket.WriteControl(websocket.PongMessage, []byte(data), time.Now().Add(transferTimeout))
	})

	callSlots := make(chan struct{}, maxConcurrentCalls)
	// Messages run in order, because clients send unsubscribe and subscribe without waiting for the reply. They are read
	// ahead, so that a method's Timeout includes that wait.
	waitForPrevious := func() {}
	for {
		// No pong is read while all slots are taken, so the timeout starts afterwards.
		callSlots <- struct{}{}
		_ = extendDeadline("") // NextReader reports a closed socket.
		_, reader, err := socket.NextReader()
		if err != nil {
			waitForPrevious()
			return
		}
		memory := &reservation{server: s}
		message, err := s.readWebSocketMessage(connection, reader, memory)
		if err != nil {
			memory.release()
			waitForPrevious()
			connection.CloseWithError(nullID, err)
			return
		}
		receivedAt, waitForTurn, mayContinue := time.Now(), waitForPrevious, make(chan struct{})
		waitForPrevious = func() { <-mayContinue }
		startNextMessage := sync.OnceFunc(func() { close(mayContinue) })
		connection.Go(func(ctx context.Context) {
			defer startNextMessage()
			defer func() { <-callSlots }()
			defer memory.release()
			defer connlimit.MarkBusy(ctx)()
			waitForTurn()
			answer, err := s.handleMessage(Call{
				Context: ctx, Connection: connection, ReceivedAt: receivedAt, server: s, startNextMessage: startNextMessage,
			}, memory, message)
			if err != nil {
				answer.parts = encodeResponse(nullID, err)
			}
			if len(answer.parts) > 0 {
				_ = connection.sendMessage(answer.parts)
			}
			for _, action := range answer.afterReply {
				action()
			}
		})
	}
}

func (s *Server) readWebSocketMessage(connection *Connection, reader io.Reader, memory *reservation) ([]byte, error) {
	_ = connection.socket.SetReadDeadline(time.Now().Add(transferTimeout))
	message, err := s.readMessage(reader, memory)
	return message, errors.Join(err, s.waitForRateLimit(connection.ctx))
}
