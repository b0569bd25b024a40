package replication

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cometbft/cometbft/libs/protoio"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// StockTakeoverDelay is how long the active stock node must be silent before another replaces it.
// Their votes differ in timestamp, so two active nodes would split slots.
const StockTakeoverDelay = 150 * time.Millisecond

// contestedMachine matches no identity. It marks a replica index that another machine has asked to take.
var contestedMachine = chain.Hash{0: 1}

// validateStockRequest sets the request's ExtensionHash. Extension bytes are signed as they are, so
// they must be nothing but the canonical extension of this very slot.
func validateStockRequest(request *request) error {
	if request.Step == chain.StepSkip {
		return fmt.Errorf("request %v is a skip, which a stock chain does not have", request.Position)
	}
	request.ExtensionHash, request.Needs = chain.Hash{}, protocol.Ranks{}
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
	request.ExtensionHash = sha256.Sum256(expected)
	return nil
}

// getTakeoverTime returns the time from which a stock request may be accepted.
func (request *request) getTakeoverTime() time.Duration {
	key := request.key
	if key.stockOwner == 0 || key.stockOwner == request.StockNode {
		return request.arrival
	}
	return max(request.arrival, key.stockOwnerTime) + StockTakeoverDelay
}

func (replica *Replica) deferRequest(request *request) {
	key := request.key
	if slices.ContainsFunc(key.deferred, request.isSameAs) {
		return
	}
	key.deferred = append(key.deferred[max(0, len(key.deferred)-maxWaiters+1):], request)
	if takeoverTime := request.getTakeoverTime(); replica.nextTakeover == 0 || takeoverTime < replica.nextTakeover {
		replica.nextTakeover = takeoverTime
	}
}

// retryDeferred answers the passive requests whose slot the active node has reached, accepts one whose
// time has come, and defers the rest again.
func (replica *Replica) retryDeferred(key *keyState) {
	deferred := key.deferred
	key.deferred = nil
	for _, request := range deferred {
		replica.processRequest(request)
	}
}

// admitMachine decides whether the sender of join may hold its index in the table. Where no claim lists
// machines the replicas keep the list. A completed peer proof changes it for a stock key, and nothing for a native one.
func (replica *Replica) admitMachine(key *keyState, group *group, peer *peer, identity chain.Hash, join *protocol.Join, isRegistered bool) bool {
	isListed := replica.isListedMachine(key, group, peer.index, identity)
	if !key.Stock && (!isListed || group.claim.IsBound() || !join.Member) {
		return isListed
	}
	machine := identity
	switch {
	case isListed || isRegistered && join.PeerProven:
	case join.Member:
		return false
	default:
		machine = contestedMachine
	}
	if key.machines[peer.index] != machine {
		key.machines[peer.index] = machine
		replica.saveKey(key)
	}
	return true
}

// HandleStockCommit reports a verified commit of the key's chain, which moves the far-future bound.
func (replica *Replica) HandleStockCommit(id protocol.KeyID, height int64) {
	if key := replica.findKey(id); key != nil && key.Stock {
		key.chain.raiseTop(height, 0)
	}
}

// HandleStockProof applies a proof, and passes it on to the peers, which may have no node of their own.
func (replica *Replica) HandleStockProof(now time.Duration, id protocol.KeyID, proof protocol.StockProof) {
	replica.now = now
	key := replica.findKey(id)
	if key == nil {
		return
	}
	for _, peer := range replica.peers {
		control := replica.getControl(peer)
		control.StockProofs = append(control.StockProofs, protocol.KeyStockProof{Key: id, StockProof: proof})
	}
	replica.applyStockProof(key, proof)
}

func (replica *Replica) applyStockProof(key *keyState, proof protocol.StockProof) {
	group := key.latest
	isRetiredElsewhere := slices.ContainsFunc(group.replies[:], func(reply *protocol.Join) bool { return reply != nil && reply.Retired })
	if !key.Stock || group.isMember || !slices.Contains(proof.Nonces, key.nonce) || !replica.isListed(key, group) || isRetiredElsewhere {
		return
	}
	if proof.CommitHeight > 0 {
		// The commit is newer than this process, so no earlier one has seen a request above its height.
		key.Merge(protocol.History{Mark: chain.Position{Height: proof.CommitHeight, Round: math.MaxInt32, Step: chain.StepPrecommit}})
		replica.enterGroup(key, group, true, fmt.Sprintf("new commit at height %d", proof.CommitHeight))
	} else if !replica.resumeHaltedStockKey(key, proof.Observed) {
		return
	}
	key.machines[replica.config.Index] = replica.config.Identity
	replica.sendJoins(key)
}

// resumeHaltedStockKey unfences the key from the records of all replicas. Any two of three hold every
// signature, so the merge survives one silent restore.
func (replica *Replica) resumeHaltedStockKey(key *keyState, observed chain.Position) bool {
	records := []*protocol.Join{{History: key.History, Restored: key.restored, StockJoin: protocol.StockJoin{Last: key.getLastVote()}}}
	for _, peer := range replica.peers {
		records = append(records, key.latest.replies[peer.index])
	}
	if slices.ContainsFunc(records, func(record *protocol.Join) bool { return record == nil || record.Restored }) {
		return false
	}
	var merged protocol.History
	for _, record := range records {
		merged = merged.Merge(record.History)
	}
	if observed.Compare(merged.Mark) > 0 {
		replica.markRestored(key, fmt.Sprintf("the node shows a signature at %v, above the mark %v", observed, merged.Mark))
		return false
	}
	// A stock node cannot skip, so the last slot stays open if all who reached it hold the same vote.
	if last := findUnanimousVote(records, merged.Mark); last != nil && key.Find(last.Position) == nil {
		replica.acceptVote(key, key.latest, &protocol.Proposition{Vote: *last})
	}
	key.Merge(merged)
	replica.enterGroup(key, key.latest, true, "all replicas are intact on a halted chain")
	return true
}

func findUnanimousVote(records []*protocol.Join, mark chain.Position) *protocol.Vote {
	var vote *protocol.Vote
	for _, record := range records {
		if record.History.Mark != mark {
			continue
		}
		if record.Last == nil || record.Last.Position != mark || record.Last.Validate() != nil || vote != nil && *vote != *record.Last {
			return nil
		}
		vote = record.Last
	}
	return vote
}
