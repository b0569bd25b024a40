// Package dial opens the outbound connections of nodes, signer replicas and commands. A slow name server or a dead
// address delays a connection, and never prevents it.
package dial

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/haltsafe/haltsafe/internal/platform"
)

const (
	// lookupTimeout covers the resolver's default of two 5 s attempts at each of three name servers.
	lookupTimeout = 30 * time.Second
	// connectTimeout applies per address. It is short because a new attempt beats TCP's back-off after an outage.
	connectTimeout = 2 * time.Second
	// attemptDelay is the head start of each address over the next, as in RFC 8305.
	attemptDelay   = 250 * time.Millisecond
	maxCachedHosts = 4096
)

var defaultDialer = newDialer(net.DefaultResolver.LookupHost)

// Connect returns a connection to the first address of hostPort that accepts one. It applies its own timeouts, so
// ctx needs no deadline. The addresses of the last successful lookup are tried while a new lookup runs.
func Connect(ctx context.Context, network platform.Network, hostPort string) (net.Conn, error) {
	return defaultDialer.connect(ctx, network, hostPort)
}

type dialer struct {
	lookUpHost func(ctx context.Context, host string) ([]string, error)
	lookups    singleflight.Group
	cache      *lru.Cache[string, []string]
}

func newDialer(lookUpHost func(context.Context, string) ([]string, error)) *dialer {
	cache, _ := lru.New[string, []string](maxCachedHosts) // It fails only for a size below 1.
	return &dialer{lookUpHost: lookUpHost, cache: cache}
}

// startLookup outlives its caller, so that the result of a slow lookup serves the next call.
func (d *dialer) startLookup(host string) <-chan singleflight.Result {
	return d.lookups.DoChan(host, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
		defer cancel()
		addresses, err := d.lookUpHost(ctx, host)
		if err == nil {
			d.cache.Add(host, addresses)
		}
		return addresses, err
	})
}

func connectAddress(ctx context.Context, network platform.Network, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	return network.Dial(ctx, address)
}

type attemptResult struct {
	conn net.Conn
	err  error
}

// runAttempt closes its connection if another attempt has won.
func runAttempt(ctx context.Context, network platform.Network, address string, results chan<- attemptResult) {
	conn, err := connectAddress(ctx, network, address)
	select {
	case results <- attemptResult{conn, err}:
	case <-ctx.Done():
		if err == nil {
			_ = conn.Close()
		}
	}
}

func (d *dialer) connect(ctx context.Context, network platform.Network, hostPort string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(hostPort)
	if _, parseErr := netip.ParseAddr(host); err != nil || parseErr == nil || host == "" {
		return connectAddress(ctx, network, hostPort)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	addresses, _ := d.cache.Get(host)
	addresses = slices.Clone(addresses)
	lookup := d.startLookup(host)
	results := make(chan attemptResult)
	var failures []error
	// headStart is nil once the next attempt may begin.
	var headStart <-chan time.Time
	for startedCount, failedCount := 0, 0; lookup != nil || failedCount < len(addresses); {
		if headStart == nil && startedCount < len(addresses) {
			go runAttempt(ctx, network, net.JoinHostPort(addresses[startedCount], port), results)
			startedCount++
			headStart = time.After(attemptDelay)
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("dial %s: %w", hostPort, ctx.Err())
		case <-headStart:
			headStart = nil
		case answer := <-lookup:
			lookup = nil
			failures = append(failures, answer.Err)
			for _, address := range answer.Val.([]string) {
				if !slices.Contains(addresses, address) {
					addresses = append(addresses, address)
				}
			}
		case result := <-results:
			if result.err == nil {
				return result.conn, nil
			}
			failures = append(failures, result.err)
			failedCount++
			headStart = nil
		}
	}
	return nil, fmt.Errorf("dial %s: %w", hostPort, errors.Join(failures...))
}
