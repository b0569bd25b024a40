package replication

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/cometbft/cometbft/libs/protoio"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/lease"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

// validateStockRequest checks the extension. Its bytes are signed as they are, so
// they must be nothing but the canonical extension of this very slot.
func validateStockRequest(request *request) error {
	if request.Step == chain.StepSkip {
		return fmt.Errorf("request %v is a skip, which a stock chain does not have", request.Position)
	}
	request.Needs = protocol.Ranks{}
	if len(request.ExtensionSignBytes) == 0 {
		return nil
	}
	var extension cmtproto.CanonicalVoteExtension
	if err := protoio.UnmarshalDelimited(request.ExtensionSignBytes, &extension); err != nil {
		return fmt.Errorf("decode the extension of %v: %w", request.Position, err)
	}
	expected := cmttypes.VoteExtensionSignBytes(request.key.ChainID,
		&cmtproto.Vote{Height: request.Height, Round: request.Round, Extension: extension.Extension})
	if request.Step != chain.StepPrecommit || request.Block.IsNil() || !bytes.Equal(expected, request.ExtensionSignBytes) {
		return fmt.Errorf("extension sign bytes do not belong to %v", request.Message)
	}
	return nil
}

// admitStockRequest applies the lease, and the choice of the active node, to a request that a member could accept.
// With false it has answered or deferred the request.
func (r *Replica) admitStockRequest(request *request) bool {
	switch decision := r.refreshHolder(request.key).DecideRequest(request.Message); {
	case decision.Verdict == lease.VerdictHold:
		r.refuseRequest(request, protocol.VoteReply{Outcome: protocol.OutcomeFenced, Reason: decision.Reason})
	case decision.Verdict != lease.VerdictSign:
		r.refuseRequest(request, protocol.VoteReply{Outcome: protocol.OutcomeRefused, Reason: decision.Reason})
	case r.now < request.getTakeoverTime():
		r.deferRequest(request)
	default:
		request.Message = decision.Message
		return true
	}
	return false
}

// holdUntilResume keeps a stock node asking for a slot at the mark's height, which a resume can open again.
func (r *Replica) holdUntilResume(request *request) bool {
	if !request.key.Stock || request.Height != request.key.GetHighWaterMark().Height {
		return false
	}
	decision := r.refreshHolder(request.key).DecideRequest(request.Message)
	if decision.Verdict == lease.VerdictHold {
		r.refuseRequest(request, protocol.VoteReply{Outcome: protocol.OutcomeFenced, Reason: decision.Reason})
	}
	return decision.Verdict == lease.VerdictHold
}

// getTakeoverTime returns the time from which a stock request may be accepted.
func (q *request) getTakeoverTime() time.Duration {
	return q.key.holder.GetTakeoverTime(q.StockNode, q.Message, q.arrival)
}

// noteStockVote runs when a node's or a peer's vote has been accepted.
func (r *Replica) noteStockVote(key *keyState, proposition *protocol.AcceptRequest) {
	key.holder.NoteAccepted(r.now, proposition.StockNode)
}

// noteStockRace runs when a peer holds another vote for a slot.
func (k *keyState) noteStockRace(own, other *protocol.AcceptRequest) {
	if k.Stock {
		k.holder.NoteSplit(own.StockNode, other.StockNode)
	}
}

// noteStockRepeat runs when a request finds its slot taken.
func (k *keyState) noteStockRepeat(request *request, entry *safety.Entry) {
	if k.Stock {
		k.holder.NoteRepeat(request.StockNode, request.Message, entry.Message)
	}
}

func (r *Replica) deferRequest(request *request) {
	key := request.key
	if slices.ContainsFunc(key.deferred, request.isSameAs) {
		return
	}
	key.deferred = append(key.deferred[max(0, len(key.deferred)-maxWaiters+1):], request)
	if takeoverTime := request.getTakeoverTime(); r.nextTakeover == 0 || takeoverTime < r.nextTakeover {
		r.nextTakeover = takeoverTime
	}
}

// retryDeferred answers the passive requests whose slot the active node has reached, accepts one whose
// time has come, and defers the rest again.
func (r *Replica) retryDeferred(key *keyState) {
	deferred := key.deferred
	key.deferred = nil
	for _, request := range deferred {
		r.processRequest(request)
	}
}

type writeState uint8

const (
	writeNotStarted writeState = iota
	writeInFlight
	writeDurable
)

// ensureIssueLogged reports whether the key holders' logs show, without the witness's, that the issued entry has won
// its slot. Otherwise it logs that, and the signature is released after the write. See lease.Logs.ChooseVote.
func (r *Replica) ensureIssueLogged(key *keyState, entry *safety.Entry) bool {
	slot, firstKeyHolder := getSlot(entry), slices.Index(r.config.Witnesses[:], false)
	isOwnVote := entry.IsHeldBy(r.config.Index) && !entry.GetBallot().IsReplicated()
	if !isOwnVote || entry.IsHeldBy(firstKeyHolder) || slot.issueWrite == writeDurable {
		return true
	}
	if slot.issueWrite == writeNotStarted {
		slot.issueWrite = writeInFlight
		r.pending.isRequired = true
		r.runWhenDurable(func() {
			slot.issueWrite = writeDurable
			r.releaseSignature(key, entry)
		})
	}
	return false
}
