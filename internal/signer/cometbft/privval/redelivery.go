package privval

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	privvalproto "github.com/cometbft/cometbft/proto/tendermint/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/platform/dial"
	"github.com/haltsafe/haltsafe/internal/signer/cometbft/chainwatch"
)

const (
	// redeliveryInterval is also the time after a refusal in which a live chain leaves the height.
	redeliveryInterval = 2 * time.Second
	redeliveryTimeout  = 10 * time.Second
	relayInterval      = 5 * time.Second
	// maxRefusedVotes covers two rounds.
	maxRefusedVotes = 4
)

// redeliverVotes gives the node, as its peer, the votes that it was refused at a height that the chain is still
// deciding. Privval cannot: a node does not ask again, and takes no vote for another block than it has asked for.
func (l *link) redeliverVotes(ctx context.Context, nodeID uint64, refusals <-chan *privvalproto.SignVoteRequest) {
	defer l.redeliveryHeight.Store(0)
	var refused []*privvalproto.SignVoteRequest
	delay := redeliveryInterval
	for {
		select {
		case <-ctx.Done():
			return
		case request := <-refusals:
			refused = slices.DeleteFunc(refused, func(earlier *privvalproto.SignVoteRequest) bool {
				return earlier.GetVote().GetHeight() != request.GetVote().GetHeight()
			})
			refused = append(refused[max(0, len(refused)-maxRefusedVotes+1):], request)
			// The lock may have replaced this prevote with one that no node has, and that a key file could not repeat.
			if isLockablePrevote(request) {
				delay = 0
			}
		case <-time.After(delay):
			delay = redeliveryInterval
			if len(refused) > 0 && l.requester.isDecidingHeight(refused[0].GetVote().GetHeight()) {
				refused = l.repeatRequests(ctx, nodeID, refused)
				l.redeliveryHeight.Store(0)
			}
		}
	}
}

func isLockablePrevote(request *privvalproto.SignVoteRequest) bool {
	return request.GetVote().GetType() == cmtproto.PrevoteType && request.Vote.Round > 0
}

// canDialPeerPort waits until the node has closed the connection, because it may allow only one for each IP address.
func (l *link) canDialPeerPort(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, redeliveryInterval)
	defer cancel()
	socket, err := l.dialPeerPort(ctx, l.attachment.RPCAddress)
	if err != nil {
		return false
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	// No handshake message has this length prefix.
	_, _ = socket.Write(binary.AppendUvarint(nil, math.MaxInt32))
	_, _ = io.Copy(io.Discard, socket)
	return true
}

// repeatRequests returns the requests whose slots still have no signature.
func (l *link) repeatRequests(
	ctx context.Context, nodeID uint64, requests []*privvalproto.SignVoteRequest,
) (unsigned []*privvalproto.SignVoteRequest) {
	ctx, cancel := context.WithTimeout(ctx, redeliveryTimeout)
	defer cancel()
	repeater := newRequester(l.config, l.attachment, l.requester.watcher)
	repeater.nodeID = nodeID
	if slices.ContainsFunc(requests, isLockablePrevote) {
		repeater.reachesPeerPort = l.canDialPeerPort(ctx)
	}
	defer repeater.disconnect()
	lastAnswer := l.requester.lastAnswer.Load()
	var votes []cmtproto.Vote
	for _, request := range requests {
		if vote, err := signVote(ctx, repeater, request); err == nil {
			votes = append(votes, convertForPeer(vote, request.Vote.Extension)...)
		} else if other, found := errors.AsType[*otherVoteError](err); found {
			votes = append(votes, other.vote)
		} else {
			unsigned = append(unsigned, request)
		}
	}
	if replaced := repeater.replacedPrevote.Load(); replaced != nil {
		l.requester.replacedPrevote.Store(replaced)
	}
	if len(votes) == 0 {
		return unsigned
	}
	if err := l.sendVotes(ctx, l.attachment.RPCAddress, votes); err != nil {
		// The status then asks for a restart of the node, which also makes it ask again.
		l.logger.Warn("cannot send votes to a stock node's peer port", "height", votes[0].Height, "error", err)
		return unsigned
	}
	for _, vote := range votes {
		l.noteDelivery(&vote)
	}
	if lastAnswer != nil {
		l.requester.lastAnswer.CompareAndSwap(lastAnswer, &answer{time: time.Now()})
	}
	return unsigned
}

// convertForPeer may return two forms: a request does not say whether extensions are enabled, and a peer's vote must
// have the matching one.
func convertForPeer(vote cmtproto.Vote, extension []byte) []cmtproto.Vote {
	vote.Extension = extension
	votes := []cmtproto.Vote{vote}
	if len(extension) == 0 && vote.ExtensionSignature != nil {
		vote.ExtensionSignature = nil
		votes = append(votes, vote)
	}
	return votes
}

// relayPrecommits sends the node's last precommit for a block to the key's nodes, while the chain is halted there. The
// node may have failed before it sent the vote, and no other request has its extension.
func (l *link) relayPrecommits(ctx context.Context) {
	for platform.Sleep(ctx, relayInterval) {
		request := l.lastPrecommit.Load()
		if request == nil {
			continue
		}
		position := chain.Position{Height: request.Vote.Height, Round: request.Vote.Round, Step: chain.StepPrecommit}
		status := l.config.Backend.GetKeyStatus(l.attachment.Key.ID())
		if status != nil && status.Lease.View.IsHalted && status.HighWaterMark.Compare(position) >= 0 &&
			l.requester.isDecidingHeight(position.Height) {
			l.relayVote(ctx, request)
		}
	}
}

func (l *link) relayVote(ctx context.Context, request *privvalproto.SignVoteRequest) {
	ctx, cancel := context.WithTimeout(ctx, redeliveryTimeout)
	defer cancel()
	repeater := newRequester(l.config, l.attachment, l.requester.watcher)
	vote, err := signVote(ctx, repeater, request)
	repeater.disconnect()
	if err != nil {
		return
	}
	var sends sync.WaitGroup
	for _, address := range l.config.Backend.ListRPCAddresses(l.attachment.Key.ID()) {
		sends.Go(func() {
			if err := l.sendVotes(ctx, address, convertForPeer(vote, request.Vote.Extension)); err != nil {
				l.logger.Debug("cannot relay a precommit to a stock node's peer port", "height", vote.Height, "error", err)
			}
		})
	}
	sends.Wait()
}

func (l *link) dialPeerPort(ctx context.Context, rpcAddress string) (net.Conn, error) {
	address, err := chainwatch.FetchPeerAddress(ctx, rpcAddress)
	if err != nil {
		return nil, err
	}
	return dial.Connect(ctx, l.config.Network, address)
}

func (l *link) sendVotes(ctx context.Context, rpcAddress string, votes []cmtproto.Vote) error {
	socket, err := l.dialPeerPort(ctx, rpcAddress)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	return gossipVotes(socket, votes)
}
