package privval

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/protoio"
	"github.com/cometbft/cometbft/p2p/conn"
	privvalproto "github.com/cometbft/cometbft/proto/tendermint/privval"

	"github.com/haltsafe/haltsafe/internal/platform"
)

const (
	// redialInterval is well within the 3 s for which a starting node waits for its signer.
	redialInterval = 200 * time.Millisecond
	dialTimeout    = 2 * time.Second
	// idleTimeout is several of the node's ping intervals.
	idleTimeout = 15 * time.Second
	// maxRequestSize holds a vote with the largest extension, 1 MiB.
	maxRequestSize = 1<<20 + 4096
)

// ValidateAddress checks the form of a node's priv_validator_laddr.
func ValidateAddress(address string) error {
	scheme, target, _ := strings.Cut(address, "://")
	if _, _, err := net.SplitHostPort(target); scheme == "tcp" && err == nil || scheme == "unix" && strings.HasPrefix(target, "/") {
		return nil
	}
	return fmt.Errorf("privval address is %q, expected tcp://HOST:PORT or unix:///ABSOLUTE/PATH", address)
}

// link dials one node, again and again, and answers its requests.
type link struct {
	config     Config
	attachment Attachment
	logger     *slog.Logger
	observer   *observer
	stop       context.CancelFunc

	mutex       sync.Mutex
	isConnected bool
	problem     string
}

func startLink(ctx context.Context, tasks *sync.WaitGroup, config Config, attachment Attachment) *link {
	started := &link{config: config, attachment: attachment, logger: config.Logger.With("key", attachment.Key.PublicKey, "node", attachment.Address)}
	ctx, started.stop = context.WithCancel(ctx)
	started.observer = newObserver(config, attachment, started.logger)
	tasks.Go(func() { started.observer.run(ctx) })
	tasks.Go(func() { started.run(ctx) })
	return started
}

func (link *link) getStatus() (isConnected bool, problem string) {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	return link.isConnected, cmp.Or(link.problem, link.observer.getProblem())
}

// setStatus logs only changes, because a stopped node is dialed five times a second.
func (link *link) setStatus(isConnected bool, problem string) {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	switch {
	case isConnected && !link.isConnected:
		link.logger.Info("stock node connected")
	case problem != "" && problem != link.problem:
		link.logger.Warn("stock node is not connected", "error", problem)
	}
	link.isConnected, link.problem = isConnected, problem
}

func (link *link) run(ctx context.Context) {
	requester := newRequester(link.config, link.attachment, link.observer)
	for {
		startedAt := time.Now()
		err := link.serveConnection(ctx, requester)
		if ctx.Err() != nil {
			return
		}
		link.setStatus(false, err.Error())
		platform.Sleep(ctx, redialInterval-time.Since(startedAt))
	}
}

func (link *link) dial(ctx context.Context) (connection net.Conn, isEncrypted bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	if path, isUnix := strings.CutPrefix(link.attachment.Address, "unix://"); isUnix {
		connection, err = new(net.Dialer).DialContext(ctx, "unix", path)
		return connection, false, err
	}
	connection, err = link.config.Network.Dial(ctx, strings.TrimPrefix(link.attachment.Address, "tcp://"))
	return connection, true, err
}

// serveConnection returns the error that ended the connection. There is no
// deadline before the first request: a node uses one signer at a time, and the
// connection of a second replica waits in its accept queue as a ready spare.
func (link *link) serveConnection(ctx context.Context, requester *requester) error {
	socket, isEncrypted, err := link.dial(ctx)
	if err != nil {
		return err
	}
	link.setStatus(false, "")
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	connection := socket
	if isEncrypted {
		// The node accepts any identity, so a new one is as good as a stored one.
		if connection, err = conn.MakeSecretConnection(socket, ed25519.GenPrivKey()); err != nil {
			return fmt.Errorf("secret connection handshake: %w", err)
		}
	}
	// Reading continues while a request waits, so that the node's timeout cancels it.
	requests := make(chan *privvalproto.Message)
	go func() { cancel(readRequests(ctx, connection, requests)) }()
	defer requester.disconnect()
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case request := <-requests:
			link.setStatus(true, "")
			response := handleRequest(ctx, requester, link.logger, request)
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			if _, err := connection.Write(response); err != nil {
				return fmt.Errorf("write response: %w", err)
			}
		}
	}
}

func readRequests(ctx context.Context, connection net.Conn, requests chan<- *privvalproto.Message) error {
	reader := protoio.NewDelimitedReader(connection, maxRequestSize)
	for {
		request := new(privvalproto.Message)
		_, err := reader.ReadMsg(request)
		if err = errors.Join(err, connection.SetDeadline(time.Now().Add(idleTimeout))); err != nil {
			return fmt.Errorf("read request: %w", err)
		}
		select {
		case requests <- request:
		case <-ctx.Done():
			return nil
		}
	}
}
