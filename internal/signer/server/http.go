package server

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/haltsafe/haltsafe/internal/platform/connlimit"
	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

const (
	maxHTTPConnectionCount = 64
	httpTimeout            = 10 * time.Second
)

// serveHTTP serves metrics and health checks. They need no credential, and change nothing.
func (s *server) serveHTTP(ctx context.Context, address string) error {
	listener, err := s.Network.Listen(address)
	if err != nil {
		return fmt.Errorf("metrics server: %w", err)
	}
	listener = connlimit.NewListener(listener, maxHTTPConnectionCount, nil)
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", promhttp.HandlerFor(s.metrics.registry, promhttp.HandlerOpts{}))
	routes.Handle("GET /healthz", newCheckHandler(s.checkHealth))
	routes.Handle("GET /readyz", newCheckHandler(s.checkReadiness))
	httpServer := &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			defer connlimit.MarkBusy(request.Context())()
			routes.ServeHTTP(writer, request)
		}),
		ConnContext:  connlimit.AddToContext,
		ReadTimeout:  httpTimeout,
		WriteTimeout: httpTimeout,
		IdleTimeout:  time.Minute,
	}
	defer context.AfterFunc(ctx, func() { _ = httpServer.Close() })()
	if err := httpServer.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("metrics server: %w", err)
	}
	return nil
}

func newCheckHandler(check func() error) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		if err := check(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ok")
	}
}

func (s *server) checkHealth() error {
	if pending := s.log.getPendingWrite(); pending > control.StalledWriteThreshold {
		return fmt.Errorf("a log write has been in progress for %v", pending.Round(time.Millisecond))
	}
	return nil
}

func (s *server) checkReadiness() error {
	status, signedHeights := s.getStatus(nil), protocol.SignedHeights{}
	if err := status.CheckDisk(); err != nil {
		return fmt.Errorf("the replica %w", err)
	}
	signedHeights.AddStatuses(status.Keys)
	// One key's fence may lie with its chain or its nodes, so only that of all keys counts against the replica.
	var fenced *protocol.KeyStatus
	for _, key := range status.Keys {
		switch {
		case !key.IsInService(signedHeights):
		case key.Fence == nil:
			return nil
		default:
			fenced = key
		}
	}
	if fenced != nil {
		return fmt.Errorf("no key can sign; key %v is fenced: %s", fenced.Key.PublicKey.Address(), fenced.Fence.Missing)
	}
	return nil
}
