package jsonrpc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gorilla/websocket"
	"github.com/rs/cors"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/haltsafe/haltsafe/internal/platform/connlimit"
)

const (
	// maxHeaderBytes leaves room for a hex-encoded 64 KiB transaction in a URI.
	maxHeaderBytes = 192 << 10
	idleTimeout    = 2 * time.Minute
)

// uriRequestID is the ID in CometBFT's replies to URI requests.
var uriRequestID = json.RawMessage("-1")

// Server dispatches requests to methods.
type Server struct {
	methods  map[string]Method
	limits   Limits
	logger   *slog.Logger
	origins  *cors.Cors
	upgrader websocket.Upgrader

	workers, requestSlots *semaphore.Weighted
	// reservedWorker runs the methods with HasReservedWorker.
	reservedWorker  *semaphore.Weighted
	backgroundSlots chan struct{}
	// backgroundHandoffs passes a slot, its worker and the end of its time slice to a waiting task.
	backgroundHandoffs chan time.Time
	requestRate        *rate.Limiter
	bufferedBytes      atomic.Int64
	// memoryRefusalCount counts the messages that MaxBufferedBytes had no room for.
	memoryRefusalCount atomic.Int64
	// handlersMutex is held shared by every running handler, so that Serve can wait for them.
	handlersMutex sync.RWMutex
}

// NewServer returns a server for methods. Web pages may call it from its own origin and from allowedOrigins.
func NewServer(methods map[string]Method, limits Limits, allowedOrigins []string, logger *slog.Logger) *Server {
	server := &Server{
		methods: methods, limits: limits, logger: logger,
		workers:      semaphore.NewWeighted(int64(limits.WorkerCount)),
		requestSlots: semaphore.NewWeighted(int64(limits.WorkerCount)), reservedWorker: semaphore.NewWeighted(1),
		backgroundSlots: make(chan struct{}, limits.WorkerCount), backgroundHandoffs: make(chan time.Time),
		requestRate: rate.NewLimiter(rate.Limit(limits.MaxRequestsPerSecond), max(1, limits.MaxRequestsPerSecond/10)),
	}
	if len(allowedOrigins) > 0 {
		server.origins = cors.New(cors.Options{AllowedOrigins: allowedOrigins})
	}
	server.upgrader.CheckOrigin = func(request *http.Request) bool {
		origin, err := url.Parse(request.Header.Get("Origin"))
		isSameOrigin := err == nil && (origin.String() == "" || strings.EqualFold(origin.Host, request.Host))
		return isSameOrigin || (server.origins != nil && server.origins.OriginAllowed(request))
	}
	return server
}

// Serve answers on listener until ctx ends, and returns once no handler is running. It adds its
// routes to mux, whose other handlers share the connection and rate limits.
func (s *Server) Serve(ctx context.Context, listener net.Listener, mux *http.ServeMux) error {
	mux.HandleFunc("/", s.handleHTTP)
	mux.HandleFunc("/websocket", s.handleWebSocket)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var handler http.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		s.handlersMutex.RLock()
		defer s.handlersMutex.RUnlock()
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		if err := s.waitForRateLimit(request.Context()); err != nil || ctx.Err() != nil {
			writeError(writer, nullID, errors.Join(err, ctx.Err()))
			return
		}
		mux.ServeHTTP(writer, request)
	})
	if s.origins != nil {
		handler = s.origins.Handler(handler)
	}
	httpServer := &http.Server{
		Handler: endHeaderCount(handler), MaxHeaderBytes: maxHeaderBytes,
		ReadHeaderTimeout: transferTimeout, WriteTimeout: transferTimeout + maxQueueTime, IdleTimeout: idleTimeout,
		BaseContext: func(net.Listener) context.Context { return ctx },
		ConnContext: addConnectionToContext, ConnState: restartHeaderCount,
		ErrorLog: slog.NewLogLogger(s.logger.Handler(), slog.LevelWarn),
	}
	context.AfterFunc(ctx, func() { _ = httpServer.Close() })
	err := httpServer.Serve(headerListener{connlimit.NewListener(listener, s.limits.MaxConnections, refuseConnection)})
	if ctx.Err() != nil {
		err = nil
	}
	cancel()
	s.handlersMutex.Lock()
	defer s.handlersMutex.Unlock()
	return err
}

func (s *Server) handleHTTP(writer http.ResponseWriter, request *http.Request) {
	memory := &reservation{server: s}
	defer memory.release()
	controller := http.NewResponseController(writer)
	_ = controller.SetReadDeadline(time.Now().Add(transferTimeout))
	body, err := s.readMessage(request.Body, memory)
	if err != nil {
		writeError(writer, nullID, err)
		return
	}
	defer connlimit.MarkBusy(request.Context())()
	// An expired read deadline would cancel a request that waits for a commit.
	_ = controller.SetReadDeadline(time.Time{})
	switch name := strings.Trim(request.URL.Path, "/"); {
	case name != "":
		s.handleURIRequest(writer, request, memory, name, body)
	case len(body) == 0:
		s.writeMethodList(writer)
	default:
		answer, err := s.handleMessage(Call{Context: request.Context(), ReceivedAt: time.Now(), server: s}, memory, body)
		if err != nil {
			writeError(writer, nullID, err)
			return
		}
		s.writeReply(writer, answer.parts)
	}
}

// handleURIRequest takes the parameters from the query string and from a form in the body.
func (s *Server) handleURIRequest(
	writer http.ResponseWriter,
	request *http.Request,
	memory *reservation,
	name string,
	form []byte,
) {
	call := &Call{Context: request.Context(), ID: uriRequestID, server: s, ReceivedAt: time.Now()}
	result, err := s.execute(call, memory, name, func(target any) error {
		if json.Valid(form) {
			return errors.New("post a JSON-RPC request to the path /")
		}
		values, err := url.ParseQuery(request.URL.RawQuery + "&" + string(form))
		if err != nil {
			return err
		}
		return decodeURIParams(values, target)
	})
	if err != nil {
		writeError(writer, uriRequestID, err)
		return
	}
	s.writeReply(writer, encodeResponse(uriRequestID, nil, result))
}

func (s *Server) writeMethodList(writer http.ResponseWriter) {
	writer.Header().Set("Content-Type", "text/plain; charset=utf-8")
	fmt.Fprint(writer, "Haltsafe RPC. The dashboard is at /dashboard/.\n\nMethods:\n")
	for _, name := range slices.Sorted(maps.Keys(s.methods)) {
		fmt.Fprintf(writer, "  %s(%s)\n", name, strings.Join(s.methods[name].parameterNames, ", "))
	}
}

func writeError(writer http.ResponseWriter, id json.RawMessage, err error) {
	WriteJSON(writer, convertError(err).httpStatus, encodeResponse(id, err)...)
}

// writeReply is WriteJSON for a reply that holds a reservation. Once another message lacks memory, a slow client gets
// no further time.
func (s *Server) writeReply(writer http.ResponseWriter, parts [][]byte) {
	refusalCount := s.memoryRefusalCount.Load()
	writeParts(writer, http.StatusOK, parts, func() bool { return s.memoryRefusalCount.Load() == refusalCount })
}

// WriteJSON sends the concatenation of parts. The timeout applies to each megabyte, so a large
// document reaches a slow client and a stalled client is dropped.
func WriteJSON(writer http.ResponseWriter, httpStatus int, parts ...[]byte) {
	writeParts(writer, httpStatus, parts, func() bool { return true })
}

func writeParts(writer http.ResponseWriter, httpStatus int, parts [][]byte, mayExtendDeadline func() bool) {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Content-Length", strconv.Itoa(size))
	writer.WriteHeader(httpStatus)
	controller := http.NewResponseController(writer)
	_ = controller.SetWriteDeadline(time.Now().Add(transferTimeout))
	for _, part := range parts {
		for chunk := range slices.Chunk(part, 1<<20) {
			if mayExtendDeadline() {
				_ = controller.SetWriteDeadline(time.Now().Add(transferTimeout))
			}
			if _, err := writer.Write(chunk); err != nil {
				return
			}
		}
	}
}
