package safety_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

// The nodes of fixedEvidence.
const (
	plainNode uint64 = iota + 1
	exemptNode
	lockedNode
)

type fixedEvidence struct{}

func (fixedEvidence) MayIgnoreLock(node uint64, _ chain.Position, _ int32, _ chain.Hash) bool {
	return node == exemptNode
}

func (fixedEvidence) HasAttachmentLocked(node uint64, _ int64, _ int32) bool {
	return node == lockedNode
}

var (
	lockedBlock, rivalBlock = chaintest.NewBlockID("locked"), chaintest.NewBlockID("rival")
	malformedBlock          = chain.BlockID{Hash: chain.Hash{1}}
)

func newLock(height int64, round int32) protocol.Lock {
	return protocol.Lock{Height: height, Round: round, Block: lockedBlock}
}

// newLockRule returns the rule of a key that has precommitted lockedBlock in round 1 of height 5.
func newLockRule() safety.LockRule {
	state := protocol.ProtectionState{Lock: newLock(5, 1)}
	return safety.LockRule{State: state, Peers: &safety.PeerLocks{}, Evidence: fixedEvidence{}}
}

func newPrevoteRequest(node uint64, height int64, round int32, block chain.BlockID) *protocol.AcceptRequest {
	request := &protocol.AcceptRequest{ProofOfLockRound: -1, StockNode: node}
	request.Message = newMessage(height, round, chain.StepPrevote, block)
	return request
}

func TestPeerLocksKeepOnlyValidLocks(t *testing.T) {
	var peers safety.PeerLocks
	malformed := protocol.Lock{Height: 5, Round: 3, Block: malformedBlock}
	for _, lock := range []protocol.Lock{newLock(5, 2), newLock(5, 1), newLock(6, 0), malformed} {
		peers.NoteShown(lock, atHeight(5))
	}
	require.Equal(t, newLock(5, 2), peers.Shown)
	for _, lock := range []protocol.Lock{newLock(5, 2), {}, malformed} {
		peers.NoteJoined(1, lock)
	}
	require.Equal(t, newLock(5, 2), peers.Joined[1])
}

func TestPeerLockCountsAtItsHeight(t *testing.T) {
	rule := newLockRule()
	rule.Peers.Joined, rule.Peers.Shown = [...]protocol.Lock{newLock(5, 2), newLock(5, 4), newLock(6, 0)}, newLock(5, 0)
	prevote := chain.Position{Height: 5, Round: 3, Step: chain.StepPrevote}
	require.Equal(t, newLock(5, 2), rule.GetEarlierLock(prevote))
	require.Equal(t, newLock(5, 4), rule.GetHighestLock(5))
	require.EqualValues(t, 2, rule.GetKnownLockRound(prevote))
	require.EqualValues(t, -1, rule.GetKnownLockRound(chain.Position{Height: 5, Round: 3, Step: chain.StepPrecommit}))
	require.EqualValues(t, -1, rule.GetKnownLockRound(chain.Position{Height: 7, Round: 3, Step: chain.StepPrevote}))
}

func TestLockReplacesOnlyLaterPrevoteOfBoundNode(t *testing.T) {
	precommit := newPrevoteRequest(plainNode, 5, 2, rivalBlock)
	precommit.Step = chain.StepPrecommit
	for name, request := range map[string]*protocol.AcceptRequest{
		"exempt node":  newPrevoteRequest(exemptNode, 5, 2, rivalBlock),
		"locked block": newPrevoteRequest(plainNode, 5, 2, lockedBlock),
		"lock's round": newPrevoteRequest(plainNode, 5, 1, rivalBlock),
		"next height":  newPrevoteRequest(plainNode, 6, 2, rivalBlock),
		"precommit":    precommit,
	} {
		require.Equal(t, request.Message, newLockRule().ApplyLock(request), name)
		require.False(t, newLockRule().HasMissedLock(request), name)
		require.False(t, newLockRule().LacksSubstitute(request, false, nil), name)
	}
	request := newPrevoteRequest(plainNode, 5, 2, rivalBlock)
	for burn, expected := range map[protocol.FencedRounds]chain.Hash{
		{Height: 5}: lockedBlock.Hash, {Height: 4, LockUnknown: true}: lockedBlock.Hash, {Height: 5, LockUnknown: true}: {},
	} {
		rule := newLockRule()
		rule.State.FencedRounds = burn
		require.Equal(t, expected, rule.ApplyLock(request).Block.Hash, "burn=%v", burn)
	}
}

func TestSubstituteNeedsBlockIDAndDelivery(t *testing.T) {
	fromNode, fromResume := &safety.Entry{}, &safety.Entry{}
	fromNode.StockNode = lockedNode
	for name, testCase := range map[string]struct {
		node                                  uint64
		precommit                             *safety.Entry
		reachesPeerPort, isPartial, isRefused bool
	}{
		"node without the lock":  {node: plainNode, precommit: fromNode},
		"reachable locked node":  {node: lockedNode, precommit: fromNode, reachesPeerPort: true},
		"locked node":            {node: lockedNode, precommit: fromNode, isRefused: true},
		"precommit of a resume":  {node: plainNode, precommit: fromResume, isRefused: true},
		"precommit that is gone": {node: plainNode, isRefused: true},
		"partial lock":           {node: plainNode, precommit: fromNode, isPartial: true, isRefused: true},
	} {
		rule := newLockRule()
		if testCase.isPartial {
			rule.State.Lock = protocol.NewPartialLock(lease.Polka{Position: chain.Position{Height: 5, Round: 1}})
		}
		findEntry := func(chain.Position) *safety.Entry { return testCase.precommit }
		request := newPrevoteRequest(testCase.node, 5, 2, rivalBlock)
		require.Equal(t, testCase.isRefused, rule.LacksSubstitute(request, testCase.reachesPeerPort, findEntry), name)
	}
}

func TestRecordedPrevoteNeedsConsideredLockOrExemptNode(t *testing.T) {
	rule, vote := newLockRule(), newPrevoteRequest(plainNode, 5, 2, rivalBlock)
	require.True(t, rule.HasMissedLock(vote))
	require.True(t, rule.LacksJustification(vote))
	vote.ProofOfLockRound = 1
	require.False(t, rule.HasMissedLock(vote))
	require.False(t, rule.LacksJustification(vote))
	vote.StockNode = 0
	require.True(t, rule.LacksJustification(vote))
	require.False(t, rule.HasMissedLock(newPrevoteRequest(0, 5, 2, rivalBlock)))
	require.False(t, rule.LacksJustification(newPrevoteRequest(0, 5, 0, rivalBlock)), "no lock precedes round 0")

	require.True(t, rule.IsJustifiedBy(vote, newPrevoteRequest(exemptNode, 5, 2, rivalBlock)))
	require.False(t, rule.IsJustifiedBy(vote, newPrevoteRequest(plainNode, 5, 2, rivalBlock)))
	require.False(t, rule.IsJustifiedBy(vote, newPrevoteRequest(exemptNode, 5, 3, rivalBlock)))
	require.False(t, rule.IsJustifiedBy(vote, newPrevoteRequest(exemptNode, 5, 2, lockedBlock)))
}

func TestExportCarriesUnissuedVoteOnlyIfNoLockConflicts(t *testing.T) {
	state := protocol.ProtectionState{Lock: newLock(5, 1)}
	state.HighWaterMark = chain.Position{Height: 5, Round: 3, Step: chain.StepPrevote}
	for message, isCarried := range map[chain.Message]bool{
		newMessage(5, 2, chain.StepPrevote, lockedBlock):   true,
		newMessage(5, 2, chain.StepPrevote, rivalBlock):    false,
		newMessage(5, 2, chain.StepPrecommit, lockedBlock): false,
	} {
		require.Equal(t, isCarried, safety.MayExportEarlierVote(lease.Vote{Message: message}, state), "%v", message)
		require.True(t, safety.MayExportEarlierVote(lease.Vote{Message: message, Ballot: lease.BallotIssued}, state))
	}
}
