package privval

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/protoio"
	"github.com/cometbft/cometbft/p2p/conn"
	privvalproto "github.com/cometbft/cometbft/proto/tendermint/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/platform/dial"
	"github.com/haltsafe/haltsafe/internal/signer/cometbft/chainwatch"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

const (
	// redialInterval is well within the 3 s for which a starting node waits for its signer.
	redialInterval = 200 * time.Millisecond
	// idleTimeout is several of the node's ping intervals.
	idleTimeout = 15 * time.Second
	// yieldInterval spaces the disconnections of a key that must not sign. Each blocks the node for seconds.
	yieldInterval = 15 * time.Second
	// maxRequestSize holds a vote with the largest extension, 1 MiB.
	maxRequestSize = 1<<20 + 4096
)

// link dials one node, again and again, and answers its requests.
type link struct {
	config     Config
	attachment Attachment
	logger     *slog.Logger
	requester  *requester
	stop       context.CancelFunc
	// redeliveryHeight is that of the last refused vote, until the first attempt to send it.
	redeliveryHeight atomic.Int64
	// lastPrecommit is the node's last request to precommit a block.
	lastPrecommit atomic.Pointer[privvalproto.SignVoteRequest]
	yieldTime     time.Time

	mutex            sync.Mutex
	isConnected      bool
	problem          string
	deliveredPrevote chain.Position
}

func startLink(
	ctx context.Context, tasks *sync.WaitGroup, config Config, attachment Attachment, watcher *chainwatch.Watcher,
) *link {
	started := &link{
		config: config, attachment: attachment, requester: newRequester(config, attachment, watcher),
		logger: config.Logger.With("key", attachment.Key.PublicKey, "node", attachment.Address),
	}
	ctx, started.stop = context.WithCancel(ctx)
	tasks.Go(func() { started.run(ctx) })
	tasks.Go(func() { started.relayPrecommits(ctx) })
	return started
}

func (l *link) getStatus() AttachmentStatus {
	l.mutex.Lock()
	status := AttachmentStatus{Attachment: l.attachment, Connected: l.isConnected, Problem: l.problem}
	status.DeliveredPrevote = l.deliveredPrevote
	l.mutex.Unlock()
	watcher := l.requester.watcher
	rpcProblem := cmp.Or(watcher.GetProblem(status.RPCAddress), watcher.GetProblem(status.ReferenceRPCAddress))
	redeliveryHeight := l.redeliveryHeight.Load()
	var view lease.View
	var lacksReplica, isRefusedByPartialLock bool
	if key := l.config.Backend.GetKeyStatus(status.Key.ID()); key != nil {
		view, lacksReplica = key.Lease.View, key.LiveMembers < key.Replica.Count
		isRefusedByPartialLock = key.Fence != nil && key.Lock.IsPartial()
	}
	progress := watcher.GetNodeProgress(status.RPCAddress)
	status.NodeState = getNodeState(progress, view)
	status.IsRPCUp, status.IsReferenceRPCUp = progress != nil, watcher.GetNodeProgress(status.ReferenceRPCAddress) != nil
	hasLostVote := status.Connected && !view.IsStale && l.requester.hasLostVote()
	// A node that is behind a live chain also stays at one height.
	mayBeHalted := view.IsHalted || status.NodeState == protocol.NodeCurrent
	switch {
	case status.Problem != "":
		status.Remedy = "Check that the node runs, and listens on that priv_validator_laddr."
	case hasLostVote && l.requester.isDecidingHeight(redeliveryHeight):
		status.IsRedeliveryPending = true
		status.Problem = "it was refused a vote that the chain may be waiting for"
		status.Remedy = "Wait while the replica sends the vote to the node's peer port."
	case hasLostVote && isRefusedByPartialLock:
		status.IsVoteOverdue = true
		status.Problem = "the key's lock has refused its prevote"
		status.Remedy = "Follow the remedy for the key."
	case hasLostVote:
		status.NeedsRestart = true
		status.Problem = "it lacks a vote that the chain may be waiting for, and does not ask for it again"
		status.Remedy = "Restart the node. If that repeats, let this replica connect to the node's peer port."
		if last := l.requester.lastAnswer.Load(); last != nil && last.isClosed && lacksReplica {
			status.Remedy = "Start or reconnect the absent replica: the others have not agreed on the node's last vote. " +
				"In most cases they do so themselves within 25 s of a halt."
		} else if last != nil && last.isClosed {
			status.Remedy += " Its last vote was for a slot whose message too few replicas know. If that repeats, " +
				"the chain needs the votes of other validators."
		}
	case rpcProblem != "":
		status.Problem = rpcProblem
		status.Remedy = "Check that RPC server, or repeat `haltsafe signer attach` with the right address."
	case l.requester.isOverruledByLock():
		status.IsVoteOverdue = watcher.IsVoteOverdue(status.Key.PublicKey)
		status.Problem = "the chain is halted, and the key prevotes its locked block in place of this node's request"
		status.Remedy = "Connect the node to a peer that has that block, or restart the node that has precommitted it. " +
			"If no node has the block, confirm that none has committed it, and move the key to a key file with " +
			"`haltsafe key export`."
	case mayBeHalted && watcher.IsVoteOverdue(status.Key.PublicKey):
		status.IsVoteOverdue = true
		status.Problem = "the chain is halted without a vote of the key"
		status.Remedy = "Unless the key is fenced, wait until the node has caught up and asks for it."
	case status.NodeState == protocol.NodeBehind:
		status.Problem = fmt.Sprintf("it is behind: its latest block is %d, and the chain has at least %d",
			progress.Height, view.GetStatedHeight())
		status.Remedy = "Check its peers, and let it catch up. Until then it cannot vote."
	case progress == nil && status.RPCAddress != "" && view.IsKnown:
		status.Problem = "its RPC server is slow, so its height is unknown"
		status.Remedy = "Check the load of that server, and the route to it."
	}
	return status
}

func getNodeState(progress *chainwatch.NodeProgress, view lease.View) protocol.NodeState {
	switch {
	case progress == nil:
		return protocol.NodeUnknown
	case progress.IsSyncing || progress.Height+protocol.MaxNodeLag < view.GetStatedHeight():
		return protocol.NodeBehind
	case !view.IsKnown || view.IsStale:
		return protocol.NodeUnknown
	}
	return protocol.NodeCurrent
}

// setStatus logs only changes, because a stopped node is dialed five times a second.
func (l *link) setStatus(isConnected bool, problem string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case isConnected && !l.isConnected:
		l.logger.Info("stock node connected")
	case problem != "" && problem != l.problem:
		l.logger.Warn("stock node is not connected", "error", problem)
	}
	l.isConnected, l.problem = isConnected, problem
}

func (l *link) noteDelivery(vote *cmtproto.Vote) {
	if vote.GetType() != cmtproto.PrevoteType || vote.Round == 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	position := chain.Position{Height: vote.Height, Round: vote.Round, Step: chain.StepPrevote}
	if position.Compare(l.deliveredPrevote) > 0 {
		l.deliveredPrevote = position
	}
}

func (l *link) run(ctx context.Context) {
	for {
		startedAt := time.Now()
		err := l.serveConnection(ctx)
		if ctx.Err() != nil {
			return
		}
		l.setStatus(false, err.Error())
		platform.Sleep(ctx, redialInterval-time.Since(startedAt))
	}
}

func (l *link) dial(ctx context.Context) (connection net.Conn, isEncrypted bool, err error) {
	if path, isUnix := strings.CutPrefix(l.attachment.Address, "unix://"); isUnix {
		connection, err = new(net.Dialer).DialContext(ctx, "unix", path)
		return connection, false, err
	}
	connection, err = dial.Connect(ctx, l.config.Network, strings.TrimPrefix(l.attachment.Address, "tcp://"))
	return connection, true, err
}

// serveConnection returns the error that ended the connection. There is no
// deadline before the first request: a node uses one signer at a time, and the
// connection of a second replica waits in its accept queue as a ready spare.
func (l *link) serveConnection(ctx context.Context) error {
	socket, isEncrypted, err := l.dial(ctx)
	if err != nil {
		return err
	}
	l.setStatus(false, "")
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
	refusals := make(chan *privvalproto.SignVoteRequest, maxRefusedVotes)
	l.requester.nodeID = lease.NewConnectionID(l.requester.nodeID, rand.Uint32())
	go l.redeliverVotes(ctx, l.requester.nodeID, refusals)
	defer l.requester.disconnect()
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case request := <-requests:
			l.setStatus(true, "")
			l.requester.connect()
			if vote := request.GetSignVoteRequest().GetVote(); vote.GetType() == cmtproto.PrecommitType &&
				len(vote.BlockID.Hash) > 0 {
				l.lastPrecommit.Store(request.GetSignVoteRequest())
			}
			response, isVoteRefused := handleRequest(ctx, l.requester, l.logger, request)
			if isVoteRefused && len(refusals) < cap(refusals) {
				l.redeliveryHeight.Store(request.GetSignVoteRequest().GetVote().GetHeight())
				refusals <- request.GetSignVoteRequest()
			}
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			if _, err := connection.Write(response); err != nil {
				return fmt.Errorf("write response: %w", err)
			}
			if !isVoteRefused {
				l.noteDelivery(request.GetSignVoteRequest().GetVote())
			} else if time.Since(l.yieldTime) >= yieldInterval && l.hasOtherSigner() {
				l.yieldTime = time.Now()
				return errors.New("the connection was closed, so that the signer that has the key can take it")
			}
		}
	}
}

func (l *link) hasOtherSigner() bool {
	status := l.config.Backend.GetKeyStatus(l.attachment.Key.ID())
	return status != nil && (status.Retired || status.Lease.Stop.IsActive())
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
