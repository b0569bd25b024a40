package jsonrpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

const (
	// maxQueueTime is how long a request may wait for the rate limit or a worker before it is refused.
	maxQueueTime = 3 * time.Second
	// maxParseQueueTime is that of a message whose method is not known yet. It is below every Method.Timeout.
	maxParseQueueTime = 2 * time.Second
	// transferTimeout bounds reading one request and writing one reply or event.
	transferTimeout = 10 * time.Second
	// smallMessageBytes is the size up to which a message is parsed without a worker and is not
	// charged to MaxBufferedBytes, so that large requests cannot crowd out status checks.
	smallMessageBytes = 16 << 10
	// maxIDBytes bounds the ID of a request, which a subscription keeps and repeats in each event.
	maxIDBytes = 256
	// maxErrorRunes bounds the text of an error, which may quote the request.
	maxErrorRunes = 1024
)

// Limits bounds what clients can take from the process.
type Limits struct {
	MaxConnections       int
	MaxRequestBytes      int
	MaxBatchRequests     int
	MaxRequestsPerSecond int
	// MaxBufferedBytes bounds the requests and replies in memory, over all connections.
	MaxBufferedBytes int
	// WorkerCount is the number of methods that may use a CPU at the same time.
	WorkerCount int
}

// waitForRateLimit delays before it refuses: a refusal costs as much CPU as a cheap answer, and a
// flooding client would repeat it at once.
func (s *Server) waitForRateLimit(ctx context.Context) error {
	if s.requestRate.Allow() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxQueueTime)
	defer cancel()
	if s.requestRate.Wait(ctx) != nil {
		return NewServerError("max_requests_per_second %d reached", s.limits.MaxRequestsPerSecond)
	}
	return nil
}

// reservation is one message's share of MaxBufferedBytes. The requests of a batch can use it concurrently.
type reservation struct {
	server            *Server
	size, resultBytes atomic.Int64
}

// grow charges nothing if it fails.
func (r *reservation) grow(size int) error {
	limit, total := r.server.limits.MaxBufferedBytes, r.size.Load()+int64(size)
	if r.server.bufferedBytes.Add(int64(size)) > int64(limit) && total > smallMessageBytes {
		r.server.bufferedBytes.Add(-int64(size))
		r.server.memoryRefusalCount.Add(1)
		return NewServerError("server is overloaded: requests and replies in transit exceed %d bytes", limit)
	}
	r.size.Add(int64(size))
	return nil
}

// addResult leaves half of MaxBufferedBytes to other clients, unless a single result needs more. On success, the
// result replaces reservedBytes.
func (r *reservation) addResult(size, reservedBytes int) error {
	limit, resultBytes := r.server.limits.MaxBufferedBytes/2, int(r.resultBytes.Load())
	if resultBytes > 0 && resultBytes+size > limit {
		return NewServerError("the results of this batch exceed %d bytes; send fewer requests in one batch", limit)
	}
	if size < reservedBytes {
		r.shrink(reservedBytes - size)
	} else if err := r.grow(size - reservedBytes); err != nil {
		return err
	}
	r.resultBytes.Add(int64(size))
	return nil
}

func (r *reservation) shrink(size int) {
	r.server.bufferedBytes.Add(-int64(size))
	r.size.Add(-int64(size))
}

func (r *reservation) release() { r.shrink(int(r.size.Load())) }

// readMessage charges memory as the bytes arrive, so a declared length alone reserves nothing.
func (s *Server) readMessage(reader io.Reader, memory *reservation) ([]byte, error) {
	limit := s.limits.MaxRequestBytes
	message := make([]byte, 0, 1024)
	for {
		if len(message) == cap(message) {
			growth := min(cap(message), limit+1-cap(message))
			if err := memory.grow(growth); err != nil {
				return nil, err
			}
			message = append(make([]byte, 0, cap(message)+growth), message...)
		}
		count, err := reader.Read(message[len(message):cap(message)])
		message = message[:len(message)+count]
		switch {
		case len(message) > limit:
			return nil, newInvalidRequestError(http.StatusRequestEntityTooLarge, "request exceeds max_request_bytes %d", limit)
		case errors.Is(err, io.EOF):
			return message, nil
		case err != nil:
			return nil, newInvalidRequestError(http.StatusBadRequest, "read request: %v", err)
		}
	}
}

// refuseConnection does not block, because the reply fits in the socket buffer.
func refuseConnection(connection net.Conn, limit int) {
	body := bytes.Join(encodeResponse(nullID, NewServerError("max_connections %d reached", limit)), nil)
	_, _ = fmt.Fprintf(connection, "HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\n"+
		"Content-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
}
