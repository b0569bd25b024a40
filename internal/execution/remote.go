package execution

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"strings"
	"sync"
	"syscall"
	"time"

	abciclient "github.com/cometbft/cometbft/abci/client"
	abci "github.com/cometbft/cometbft/abci/types"
)

const (
	// applicationDialTimeout lets the node start before its application does.
	applicationDialTimeout  = 60 * time.Second
	applicationDialInterval = 200 * time.Millisecond
	echoTimeout             = 5 * time.Second
)

// RemoteApplication is an application in another process, reached through the ABCI socket protocol
// with the four connections that the specification prescribes. A lost connection fails every later call.
type RemoteApplication struct {
	consensus, mempool, query, snapshot remoteConnection
	listenerID                          string
	hasStartedAfterNode                 bool
	// waitUntilReady, if set, precedes each CheckTx.
	waitUntilReady func() error
	// finalizeMutex is held during FinalizeBlock, and guards hasRefusedBlock.
	finalizeMutex   sync.Mutex
	hasRefusedBlock bool
}

// ErrBlockRefused means that an external application has answered FinalizeBlock with an error, and is still running. A
// Cosmos SDK application does so at an upgrade height. The node must start again once that process has ended.
var ErrBlockRefused = errors.New("the application has refused to execute a block")

var (
	_ abci.Application = (*RemoteApplication)(nil)
	_ Process          = (*RemoteApplication)(nil)
)

type remoteConnection struct {
	abciclient.Client
	address string
}

func openConnection(address string) (remoteConnection, error) {
	client := abciclient.NewSocketClient(address, true)
	if err := client.Start(); err != nil {
		// A new client's flush timer can fire, and then repeats every 20 ns until it is read or stopped.
		// Stop ignores a client that has not started.
		client.OnStop()
		return remoteConnection{}, err
	}
	return remoteConnection{client, address}, nil
}

// DialApplication connects to address, which starts with tcp:// or unix://.
func DialApplication(ctx context.Context, address string, logger *slog.Logger) (*RemoteApplication, error) {
	if !strings.HasPrefix(address, "tcp://") && !strings.HasPrefix(address, "unix://") {
		return nil, fmt.Errorf("proxy_app is %q, expected tcp://HOST:PORT or unix://PATH", address)
	}
	ctx, cancel := context.WithTimeout(ctx, applicationDialTimeout)
	defer cancel()
	application := &RemoteApplication{}
	for _, connection := range application.listConnections() {
		for attempt := 0; connection.Client == nil; attempt++ {
			var err error
			if *connection, err = openConnection(address); err == nil {
				continue
			}
			if errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, fs.ErrNotExist) {
				application.hasStartedAfterNode = true
			}
			if attempt == 0 {
				logger.Warn("waiting for the application", "proxy_app", address, "error", err)
			}
			select {
			case <-ctx.Done():
				_ = application.Close()
				return nil, fmt.Errorf("connect to the application at %s within %v: %w", address,
					applicationDialTimeout, err)
			case <-time.After(applicationDialInterval):
			}
		}
	}
	application.listenerID = identifyListener(address)
	return application, nil
}

// GetListenerID implements Process.
func (a *RemoteApplication) GetListenerID() string { return a.listenerID }

// HasStartedAfterNode implements Process.
func (a *RemoteApplication) HasStartedAfterNode() bool { return a.hasStartedAfterNode }

// HasExited implements Process. Only the peer's own close gives EOF; a network failure gives a timeout or a reset. A
// server closes a single connection after an error, so two must have ended.
func (a *RemoteApplication) HasExited(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, echoTimeout)
	defer cancel()
	if _, err := callRemote(ctx, a.query, abciclient.Client.Echo, ""); err == nil {
		return false
	}
	select {
	case <-ctx.Done():
		return false
	case <-a.snapshot.Quit():
		return errors.Is(a.snapshot.Error(), io.EOF)
	}
}

func (a *RemoteApplication) listConnections() []*remoteConnection {
	return []*remoteConnection{&a.consensus, &a.mempool, &a.query, &a.snapshot}
}

// WatchConnections returns an error once any connection has ended, or nil when ctx ends. A refused block ends the
// consensus connection, and the error, ErrBlockRefused, then waits for the end of the query connection.
func (a *RemoteApplication) WatchConnections(ctx context.Context) error {
	err := a.waitForConnectionEnd(ctx)
	if err == nil {
		return nil
	}
	if !a.consensus.IsRunning() && a.waitForRefusal() {
		select {
		case <-ctx.Done():
			return nil
		case <-a.query.Quit():
			return ErrBlockRefused
		}
	}
	return err
}

// waitForRefusal waits for the result of a running FinalizeBlock, and reports whether any has been refused.
func (a *RemoteApplication) waitForRefusal() bool {
	a.finalizeMutex.Lock()
	defer a.finalizeMutex.Unlock()
	return a.hasRefusedBlock
}

func (a *RemoteApplication) waitForConnectionEnd(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case <-a.consensus.Quit():
		return a.consensus.describeEnd()
	case <-a.mempool.Quit():
		return a.mempool.describeEnd()
	case <-a.query.Quit():
		return a.query.describeEnd()
	case <-a.snapshot.Quit():
		return a.snapshot.describeEnd()
	}
}

func (c remoteConnection) describeEnd() error {
	return fmt.Errorf("connection to the application at %s has ended (last error: %v)", c.address,
		c.Error()) //nolint:errorlint // It may be nil.
}

// DeferChecks makes CheckTx wait, or fail when ctx ends, until InitChain, a replay or a snapshot has given the
// application the state of executor. It must precede the first CheckTx.
func (a *RemoteApplication) DeferChecks(ctx context.Context, executor *Executor) {
	a.waitUntilReady = func() error { return executor.waitUntilReady(ctx) }
}

// Close ends all connections.
func (a *RemoteApplication) Close() error {
	for _, connection := range a.listConnections() {
		if connection.Client != nil {
			// Stop fails only if the connection has already ended.
			_ = connection.Stop()
		}
	}
	return nil
}

// callRemote adds what CometBFT's client lacks: it waits forever on a stopped connection, and ignores ctx while it
// waits.
func callRemote[Request, Response any](
	ctx context.Context, connection remoteConnection,
	method func(abciclient.Client, context.Context, Request) (*Response, error), request Request,
) (*Response, error) {
	var response *Response
	done := make(chan error, 1)
	go func() {
		var err error
		response, err = method(connection.Client, ctx, request)
		done <- err
	}()
	select {
	case err := <-done:
		if err == nil && response != nil {
			return response, nil
		}
		if err != nil {
			return nil, fmt.Errorf("application at %s: %w", connection.address, err)
		}
	case <-connection.Quit():
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	return nil, connection.describeEnd()
}

// Info uses the query connection.
func (a *RemoteApplication) Info(ctx context.Context, request *abci.RequestInfo) (*abci.ResponseInfo, error) {
	return callRemote(ctx, a.query, abciclient.Client.Info, request)
}

// Query uses the query connection.
func (a *RemoteApplication) Query(ctx context.Context, request *abci.RequestQuery) (*abci.ResponseQuery, error) {
	return callRemote(ctx, a.query, abciclient.Client.Query, request)
}

// CheckTx uses the mempool connection.
func (a *RemoteApplication) CheckTx(ctx context.Context, request *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	if a.waitUntilReady != nil {
		if err := a.waitUntilReady(); err != nil {
			return nil, err
		}
	}
	return callRemote(ctx, a.mempool, abciclient.Client.CheckTx, request)
}

// InitChain uses the consensus connection.
func (a *RemoteApplication) InitChain(
	ctx context.Context, request *abci.RequestInitChain,
) (*abci.ResponseInitChain, error) {
	return callRemote(ctx, a.consensus, abciclient.Client.InitChain, request)
}

// PrepareProposal uses the consensus connection.
func (a *RemoteApplication) PrepareProposal(
	ctx context.Context, request *abci.RequestPrepareProposal,
) (*abci.ResponsePrepareProposal, error) {
	return callRemote(ctx, a.consensus, abciclient.Client.PrepareProposal, request)
}

// ProcessProposal uses the consensus connection.
func (a *RemoteApplication) ProcessProposal(
	ctx context.Context, request *abci.RequestProcessProposal,
) (*abci.ResponseProcessProposal, error) {
	return callRemote(ctx, a.consensus, abciclient.Client.ProcessProposal, request)
}

// FinalizeBlock uses the consensus connection.
func (a *RemoteApplication) FinalizeBlock(
	ctx context.Context, request *abci.RequestFinalizeBlock,
) (*abci.ResponseFinalizeBlock, error) {
	a.finalizeMutex.Lock()
	defer a.finalizeMutex.Unlock()
	wasConnected, startTime := a.consensus.IsRunning(), time.Now()
	response, err := callRemote(ctx, a.consensus, abciclient.Client.FinalizeBlock, request)
	if err == nil || !wasConnected {
		return response, err
	}
	ctx, cancel := context.WithTimeout(ctx, echoTimeout+time.Since(startTime))
	defer cancel()
	if !a.confirmRefusal(ctx, request) {
		return nil, err
	}
	a.hasRefusedBlock = true
	return nil, fmt.Errorf("%w: %w", ErrBlockRefused, err)
}

// confirmRefusal reports whether the application still runs, and has itself ended the consensus connection at request.
// CometBFT's server often closes that connection without sending its exception, which looks like a network failure
// after the block has executed. In that case, request must also fail on a new connection.
func (a *RemoteApplication) confirmRefusal(ctx context.Context, request *abci.RequestFinalizeBlock) bool {
	answersEcho := func() bool {
		_, err := callRemote(ctx, a.query, abciclient.Client.Echo, "")
		return err == nil
	}
	// The client wraps the errors of its socket, and gives an exception as plain text.
	if isRunning := answersEcho(); !isRunning || errors.Unwrap(a.consensus.Error()) == nil {
		return isRunning
	}
	probe, err := openConnection(a.consensus.address)
	if err != nil {
		return false
	}
	defer func() { _ = probe.Stop() }() // Stop fails only if the connection has already ended.
	// A process that has replaced the application must not get request.
	if !answersEcho() {
		return false
	}
	_, err = callRemote(ctx, probe, abciclient.Client.FinalizeBlock, request)
	return err != nil && ctx.Err() == nil
}

// ExtendVote uses the consensus connection.
func (a *RemoteApplication) ExtendVote(
	ctx context.Context, request *abci.RequestExtendVote,
) (*abci.ResponseExtendVote, error) {
	return callRemote(ctx, a.consensus, abciclient.Client.ExtendVote, request)
}

// VerifyVoteExtension uses the consensus connection.
func (a *RemoteApplication) VerifyVoteExtension(
	ctx context.Context, request *abci.RequestVerifyVoteExtension,
) (*abci.ResponseVerifyVoteExtension, error) {
	return callRemote(ctx, a.consensus, abciclient.Client.VerifyVoteExtension, request)
}

// Commit uses the consensus connection.
func (a *RemoteApplication) Commit(ctx context.Context, request *abci.RequestCommit) (*abci.ResponseCommit, error) {
	return callRemote(ctx, a.consensus, abciclient.Client.Commit, request)
}

// ListSnapshots uses the snapshot connection.
func (a *RemoteApplication) ListSnapshots(
	ctx context.Context, request *abci.RequestListSnapshots,
) (*abci.ResponseListSnapshots, error) {
	return callRemote(ctx, a.snapshot, abciclient.Client.ListSnapshots, request)
}

// OfferSnapshot uses the snapshot connection.
func (a *RemoteApplication) OfferSnapshot(
	ctx context.Context, request *abci.RequestOfferSnapshot,
) (*abci.ResponseOfferSnapshot, error) {
	return callRemote(ctx, a.snapshot, abciclient.Client.OfferSnapshot, request)
}

// LoadSnapshotChunk uses the snapshot connection.
func (a *RemoteApplication) LoadSnapshotChunk(
	ctx context.Context, request *abci.RequestLoadSnapshotChunk,
) (*abci.ResponseLoadSnapshotChunk, error) {
	return callRemote(ctx, a.snapshot, abciclient.Client.LoadSnapshotChunk, request)
}

// ApplySnapshotChunk uses the snapshot connection.
func (a *RemoteApplication) ApplySnapshotChunk(
	ctx context.Context, request *abci.RequestApplySnapshotChunk,
) (*abci.ResponseApplySnapshotChunk, error) {
	return callRemote(ctx, a.snapshot, abciclient.Client.ApplySnapshotChunk, request)
}
