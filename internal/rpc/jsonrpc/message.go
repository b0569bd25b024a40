// Package jsonrpc is the transport of the node's RPC: JSON-RPC 2.0 over HTTP and WebSocket, and
// CometBFT's URI form. It bounds the CPU and memory that clients can take from the node.
package jsonrpc

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"runtime/debug"
	"sync"
	"time"

	cmtjson "github.com/cometbft/cometbft/libs/json"
)

// Error is a JSON-RPC error. Codes and messages are CometBFT's; Data has the cause.
type Error struct {
	Code    int    `json:"code"`
	Message string `json:"message"`
	Data    string `json:"data,omitempty"`
	// httpStatus applies when the error is the answer to a whole HTTP request.
	httpStatus int
}

func (e *Error) Error() string {
	return fmt.Sprintf("RPC error %d - %s: %s", e.Code, e.Message, e.Data)
}

func newParseError(cause error) *Error {
	return &Error{-32700, "Parse error. Invalid JSON", cause.Error(), http.StatusInternalServerError}
}

func newInvalidRequestError(httpStatus int, format string, arguments ...any) *Error {
	return &Error{-32600, "Invalid Request", fmt.Sprintf(format, arguments...), httpStatus}
}

func newMethodNotFoundError(name string) *Error {
	return &Error{-32601, "Method not found", fmt.Sprintf("%.100q", name), http.StatusNotFound}
}

func newInvalidParamsError(cause error) *Error {
	return &Error{-32602, "Invalid params", cause.Error(), http.StatusInternalServerError}
}

// NewServerError reports a temporary refusal, such as a reached limit.
func NewServerError(format string, arguments ...any) *Error {
	return &Error{-32000, "Server error", fmt.Sprintf(format, arguments...), http.StatusServiceUnavailable}
}

func convertError(err error) *Error {
	if rpcError, found := errors.AsType[*Error](err); found {
		return rpcError
	}
	return &Error{-32603, "Internal error", err.Error(), http.StatusInternalServerError}
}

type request struct {
	ID     json.RawMessage `json:"id"`
	Method string          `json:"method"`
	Params json.RawMessage `json:"params"`
}

var nullID = json.RawMessage("null")

// Call is one invocation of a method.
type Call struct {
	context.Context
	ID json.RawMessage
	// Connection is nil over HTTP.
	Connection *Connection
	// AfterReply, if the handler sets it, runs once the reply is written to Connection.
	AfterReply func()
	// AnswerDeadline is zero unless the method has a Timeout. No wait for a worker exceeds it.
	AnswerDeadline time.Time
	// ReceivedAt is the start of that Timeout.
	ReceivedAt time.Time

	server    *Server
	hasWorker bool
	memory    *reservation
	// reservedBytes is the part of memory that Reserve has taken.
	reservedBytes int
	// startNextMessage, if set, lets the connection's next message run, or the next request of a batch.
	startNextMessage func()
}

// Reserve charges size bytes to MaxBufferedBytes until the method returns. A method must reserve whatever it holds
// without a worker, since only the workers bound other memory. It may be called within Wait.
func (c *Call) Reserve(size int) error {
	err := c.memory.grow(size)
	if err == nil {
		c.reservedBytes += size
	}
	return err
}

// Wait runs the blocking function wait without occupying a worker or delaying the connection's
// later messages, and returns its error.
func (c *Call) Wait(wait func() error) error {
	if c.startNextMessage != nil {
		c.startNextMessage()
	}
	return c.WaitInOrder(wait)
}

// WaitInOrder is Wait for a step that the connection's later messages must not overtake.
func (c *Call) WaitInOrder(wait func() error) error {
	c.releaseWorker()
	waitErr := wait()
	// The request is already admitted and may have had effects, so it is not refused. At its deadline, it finishes
	// without a worker.
	if c.hasWorker = c.acquireWorker(c) == nil; c.hasWorker {
		return waitErr
	}
	return cmp.Or(waitErr, c.Err())
}

func (c *Call) acquireWorker(ctx context.Context) error {
	if !c.AnswerDeadline.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, c.AnswerDeadline)
		defer cancel()
	}
	return c.server.acquireWorker(ctx)
}

func (c *Call) releaseWorker() {
	if c.hasWorker {
		c.hasWorker = false
		c.server.releaseWorker()
	}
}

// parseMessage splits a message into its requests.
func (s *Server) parseMessage(ctx context.Context, message []byte) (requests []request, isBatch bool, err error) {
	if len(message) > smallMessageBytes {
		ctx, cancel := context.WithTimeout(ctx, maxParseQueueTime)
		defer cancel()
		if err := admitRequest(ctx, s.acquireWorker); err != nil {
			return nil, false, err
		}
		defer s.releaseWorker()
	}
	decoder := json.NewDecoder(bytes.NewReader(message))
	if isBatch = bytes.HasPrefix(bytes.TrimSpace(message), []byte("[")); !isBatch {
		requests = make([]request, 1)
		err = json.Unmarshal(message, &requests[0])
	} else if _, err = decoder.Token(); err == nil {
		// Decoding one at a time stops an oversized batch before it is allocated.
		for err == nil && decoder.More() {
			if len(requests) == s.limits.MaxBatchRequests {
				return nil, false, newInvalidRequestError(http.StatusBadRequest, "batch exceeds max_batch_requests %d",
					len(requests))
			}
			requests = append(requests, request{})
			err = decoder.Decode(&requests[len(requests)-1])
		}
		if err == nil {
			_, err = decoder.Token()
		}
	}
	if err != nil {
		return nil, false, newParseError(err)
	}
	if len(requests) == 0 {
		return nil, false, newInvalidRequestError(http.StatusBadRequest, "batch is empty")
	}
	for _, current := range requests {
		if len(current.ID) > maxIDBytes {
			return nil, false, newInvalidRequestError(http.StatusBadRequest, "id has %d bytes, limit is %d",
				len(current.ID), maxIDBytes)
		}
	}
	return requests, isBatch, nil
}

// reply is the answer to one message, in parts so that a cached result is not copied.
type reply struct {
	parts      [][]byte
	afterReply []func()
}

// handleMessage executes a request or a batch. Like CometBFT, it ignores requests without an ID.
// Each request's Call is a copy of template.
func (s *Server) handleMessage(template Call, memory *reservation, message []byte) (reply, error) {
	var answer reply
	requests, isBatch, err := s.parseMessage(template.Context, message)
	if err != nil {
		return answer, err
	}
	separator := "["
	for _, response := range s.executeRequests(template, memory, requests) {
		if response.parts == nil {
			continue
		}
		if isBatch {
			answer.parts, separator = append(answer.parts, []byte(separator)), ","
		}
		answer.parts = append(answer.parts, response.parts...)
		answer.afterReply = append(answer.afterReply, response.afterReply...)
	}
	if isBatch && len(answer.parts) > 0 {
		answer.parts = append(answer.parts, []byte("]"))
	}
	return answer, nil
}

// executeRequests starts requests in order, each after the end of all earlier ones. Consecutive requests with a Timeout
// share their ReceivedAt instead, so each of those starts once its predecessor calls Wait.
func (s *Server) executeRequests(template Call, memory *reservation, requests []request) []reply {
	responses := make([]reply, len(requests))
	var pipelined sync.WaitGroup
	defer pipelined.Wait()
	sharesDeadline := func(index int) bool {
		return index > 0 && index < len(requests) &&
			s.methods[requests[index-1].Method].Timeout > 0 && s.methods[requests[index].Method].Timeout > 0
	}
	// A batch is a reply in transit: once another message lacks memory, it has a limited time left.
	releaseDeadline, refusalCount := template.ReceivedAt.Add(transferTimeout), s.memoryRefusalCount.Load()
	for index, current := range requests {
		if index > 0 && !sharesDeadline(index) {
			pipelined.Wait()
			template.ReceivedAt = time.Now()
		}
		if len(current.ID) == 0 || bytes.Equal(current.ID, nullID) {
			continue
		}
		if index > 0 && memory.size.Load() > smallMessageBytes && s.memoryRefusalCount.Load() != refusalCount &&
			time.Now().After(releaseDeadline) {
			responses[index].parts = encodeResponse(current.ID,
				NewServerError("server is overloaded, and this batch has held its memory for over %v", transferTimeout))
			continue
		}
		call := new(template)
		if !sharesDeadline(index + 1) {
			responses[index] = s.executeRequest(call, memory, current, index == 0)
			continue
		}
		mayContinue := make(chan struct{})
		call.startNextMessage = sync.OnceFunc(func() { close(mayContinue) })
		pipelined.Go(func() {
			defer call.startNextMessage()
			responses[index] = s.executeRequest(call, memory, current, index == 0)
		})
		<-mayContinue
	}
	return responses
}

// executeRequest applies the rate limit, unless the transport has counted the request as the first of its message.
func (s *Server) executeRequest(call *Call, memory *reservation, current request, isFirst bool) (response reply) {
	var result []byte
	var err error
	if call.ID = current.ID; !isFirst {
		ctx := call.Context
		if timeout := s.methods[current.Method].Timeout; timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithDeadline(ctx, call.ReceivedAt.Add(timeout))
			defer cancel()
		}
		if err = s.waitForRateLimit(ctx); errors.Is(ctx.Err(), context.DeadlineExceeded) {
			err = NewServerError("the earlier requests of this batch have used its time; send this one again")
		}
	}
	if err == nil {
		result, err = s.execute(call, memory, current.Method, func(target any) error {
			return decodeJSONParams(current.Params, target)
		})
	}
	if response.parts = encodeResponse(current.ID, err, result); call.AfterReply != nil {
		response.afterReply = []func(){call.AfterReply}
	}
	return response
}

// execute decodes the parameters, runs the method and encodes its result, all on one worker.
func (s *Server) execute(
	call *Call,
	memory *reservation,
	name string,
	decodeParams func(target any) error,
) (result []byte, err error) {
	method, found := s.methods[name]
	if !found || (method.NeedsWebSocket && call.Connection == nil) {
		return nil, newMethodNotFoundError(name)
	}
	if method.Timeout > 0 {
		call.AnswerDeadline = call.ReceivedAt.Add(method.Timeout)
	}
	switch {
	case method.HasReservedWorker:
		err := admitRequest(call, func(ctx context.Context) error { return s.reservedWorker.Acquire(ctx, 1) })
		if err != nil {
			return nil, err
		}
		defer s.reservedWorker.Release(1)
	case !method.IsCheap:
		if err := admitRequest(call, call.acquireWorker); err != nil {
			return nil, err
		}
		call.hasWorker = true
	}
	defer call.releaseWorker()
	defer s.recoverPanic(name, &err)
	call.memory = memory
	defer func() { memory.shrink(call.reservedBytes) }()
	value, err := method.invoke(call, decodeParams)
	if err != nil {
		return nil, err
	}
	if encoded, isEncoded := value.(json.RawMessage); isEncoded {
		result = encoded
	} else if result, err = cmtjson.Marshal(value); err != nil {
		return nil, fmt.Errorf("encode result of %s: %w", name, err)
	}
	if err := memory.addResult(len(result), call.reservedBytes); err != nil {
		return nil, err
	}
	call.reservedBytes = 0
	return result, nil
}

// recoverPanic turns a panic into *err: a fault in serving one client must not stop a validator.
func (s *Server) recoverPanic(name string, err *error) {
	if cause := recover(); cause != nil {
		s.logger.Error("RPC method panicked", "method", name, "cause", cause, "stack", string(debug.Stack()))
		*err = fmt.Errorf("method %s failed; see the node's log", name)
	}
}

func encodeResponse(id json.RawMessage, err error, result ...[]byte) [][]byte {
	member := "result"
	if err != nil {
		converted := *convertError(err)
		converted.Data = fmt.Sprintf("%.*s", maxErrorRunes, converted.Data)
		encoded, _ := json.Marshal(converted) // Integers and strings always encode.
		member, result = "error", [][]byte{encoded}
	}
	parts := [][]byte{fmt.Appendf(nil, `{"jsonrpc":"2.0","id":%s,%q:`, id, member)}
	return append(append(parts, result...), []byte("}"))
}
