package privval

import (
	"context"
	"errors"
	"slices"
	"time"

	privvalproto "github.com/cometbft/cometbft/proto/tendermint/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/haltsafe/haltsafe/internal/platform/dial"
)

const (
	// redeliveryInterval is also the time after a refusal in which a live chain leaves the height.
	redeliveryInterval = 2 * time.Second
	redeliveryTimeout  = 10 * time.Second
	// maxRefusedVotes covers two rounds.
	maxRefusedVotes = 4
)

// redeliverVotes gives the node, as its peer, the votes that it was refused at a height that the chain is still
// deciding. Privval cannot: a node does not ask again, and takes no vote for another block than it has asked for.
func (l *link) redeliverVotes(ctx context.Context, refusals <-chan *privvalproto.SignVoteRequest) {
	defer l.redeliveryHeight.Store(0)
	var refused []*privvalproto.SignVoteRequest
	for {
		select {
		case <-ctx.Done():
			return
		case request := <-refusals:
			refused = slices.DeleteFunc(refused, func(earlier *privvalproto.SignVoteRequest) bool {
				return earlier.GetVote().GetHeight() != request.GetVote().GetHeight()
			})
			refused = append(refused[max(0, len(refused)-maxRefusedVotes+1):], request)
		case <-time.After(redeliveryInterval):
			if len(refused) > 0 && l.requester.isDecidingHeight(refused[0].GetVote().GetHeight()) {
				refused = l.repeatRequests(ctx, refused)
				l.redeliveryHeight.Store(0)
			}
		}
	}
}

// repeatRequests returns the requests whose slots still have no signature.
func (l *link) repeatRequests(
	ctx context.Context, requests []*privvalproto.SignVoteRequest,
) (unsigned []*privvalproto.SignVoteRequest) {
	ctx, cancel := context.WithTimeout(ctx, redeliveryTimeout)
	defer cancel()
	repeater := newRequester(l.config, l.attachment, l.requester.watcher)
	defer repeater.disconnect()
	lastAnswer := l.requester.lastAnswer.Load()
	var votes []cmtproto.Vote
	for _, request := range requests {
		if vote, err := signVote(ctx, repeater, request); err == nil {
			vote.Extension = request.Vote.Extension
			votes = append(votes, vote)
			// The request does not say whether extensions are enabled, and a peer's vote must have the matching form.
			if len(vote.Extension) == 0 && vote.ExtensionSignature != nil {
				vote.ExtensionSignature = nil
				votes = append(votes, vote)
			}
		} else if other, found := errors.AsType[*otherVoteError](err); found {
			votes = append(votes, other.vote)
		} else {
			unsigned = append(unsigned, request)
		}
	}
	if len(votes) == 0 {
		return unsigned
	}
	if err := l.sendVotes(ctx, votes); err != nil {
		// The status then asks for a restart of the node, which also makes it ask again.
		l.logger.Warn("cannot send votes to a stock node's peer port", "height", votes[0].Height, "error", err)
	} else if lastAnswer != nil {
		l.requester.lastAnswer.CompareAndSwap(lastAnswer, &answer{time: time.Now()})
	}
	return unsigned
}

func (l *link) sendVotes(ctx context.Context, votes []cmtproto.Vote) error {
	address, err := l.requester.watcher.FetchPeerAddress(ctx, l.attachment.RPCAddress)
	if err != nil {
		return err
	}
	socket, err := dial.Connect(ctx, l.config.Network, address)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	return gossipVotes(socket, votes)
}
