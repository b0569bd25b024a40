package replication_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

// newStockVote returns a vote for X with the timestamp of node.
func newStockVote(height int64, step chain.Step, node uint64) protocol.VoteRequest {
	request := newVote(height, 0, step, blockX)
	request.Block.Time = int64(node) * int64(time.Second)
	request.StockNode = lease.NewAttachmentID(node << 32)
	return request
}

func withExtension(request protocol.VoteRequest, extension string) protocol.VoteRequest {
	request.ExtensionSignBytes = cmttypes.VoteExtensionSignBytes(stockKey.ChainID, &cmtproto.Vote{
		Height: request.Height, Extension: []byte(extension),
	})
	return request
}

// requireTagged allows the timestamp to be up to one millisecond later than requested.
func requireTagged(t *testing.T, request protocol.VoteRequest, result *exchange) chain.Message {
	t.Helper()
	requireOutcome(t, protocol.OutcomeSigned, result)
	signed := result.getReply().Signed
	require.True(t, signed.Verify(stockKey.ChainID, stockKey.PublicKey))
	untagged := signed.Message
	untagged.Block.Time -= untagged.Block.Time % int64(time.Millisecond)
	require.Equal(t, request.Message, untagged)
	return signed.Message
}

func requireStockSigned(t *testing.T, process *signertest.Process, request protocol.VoteRequest) chain.Message {
	t.Helper()
	return requireTagged(t, request, ask(process, request))
}

func TestPassiveStockNodeFollowsThenTakesOver(t *testing.T) {
	world, _, a, b, w := startTrio(t, stockKey)
	w.Stop()
	requireStockSigned(t, a, newStockVote(1, chain.StepPrevote, 1))

	early := ask(b, newStockVote(2, chain.StepPrevote, 2))
	requireUnsigned(t, early)
	requireStockSigned(t, a, newStockVote(2, chain.StepPrevote, 1))
	requireTagged(t, newStockVote(2, chain.StepPrevote, 1), early)

	takeover := ask(b, newStockVote(2, chain.StepPrecommit, 2))
	world.Advance(lease.VoteTakeoverDelay - 50*time.Millisecond)
	requireUnsigned(t, takeover)
	world.Advance(50 * time.Millisecond)
	requireTagged(t, newStockVote(2, chain.StepPrecommit, 2), takeover)
	requireStockSigned(t, b, newStockVote(3, chain.StepPrevote, 2))
}

func TestRacingStockNodesAgreeOnActiveNode(t *testing.T) {
	world, _, a, b, w := startTrio(t, stockKey)
	w.Stop()
	for height := int64(1); height <= 2; height++ {
		world.Connect()
		ask(a, newStockVote(height, chain.StepPrevote, 1))
		second := ask(b, newStockVote(height, chain.StepPrevote, 2))
		heal(world)
		require.Equal(t, height == 2, second.getReply().Outcome == protocol.OutcomeSigned)
	}
	requireOutcome(t, protocol.OutcomeClosed, ask(b, newStockVote(1, chain.StepPrevote, 2)))
}

func TestPeersEnforceStopHeightThatKeyHolderLacks(t *testing.T) {
	world, _, a, b, w := startTrio(t, stockKey)
	setStopHeight := func(height int64, processes ...*signertest.Process) {
		for _, process := range processes {
			process.SetStopHeights(map[protocol.KeyID]protocol.StopHeight{stockKey.ID(): {Height: height}})
		}
	}
	setStopHeight(1, b, w)
	requireStockSigned(t, a, newStockVote(1, chain.StepPrevote, 1))
	request := newStockVote(2, chain.StepPrevote, 1)
	result := ask(a, request)
	world.Advance(time.Second)
	requireUnsigned(t, result)
	setStopHeight(1, a)
	requireOutcome(t, protocol.OutcomeRefused, ask(a, request))

	setStopHeight(0, a, b, w)
	requireStockSigned(t, a, request)
}

func newNilPrevote(height int64, node uint64) protocol.VoteRequest {
	request := newStockVote(height, chain.StepPrevote, node)
	request.Block = chain.BlockID{Time: request.Block.Time}
	return request
}

func TestStockNodeWithoutProposalsLosesToOneWithThem(t *testing.T) {
	world, _, a, b, _ := startTrio(t, stockKey)
	requireStockSigned(t, b, newNilPrevote(1, 2))
	ask(a, newStockVote(1, chain.StepPrevote, 1))
	world.Advance(time.Second)
	for height := int64(2); height <= 4; height++ {
		timedOut := ask(b, newNilPrevote(height, 2))
		world.Advance(lease.NilTakeoverDelay / 2)
		requireStockSigned(t, a, newStockVote(height, chain.StepPrevote, 1))
		requireTagged(t, newStockVote(height, chain.StepPrevote, 1), timedOut)
		// At height 3 the first node is late. The second then takes that precommit, but does not become active.
		delay, precommitNode := lease.VoteTakeoverDelay/2, uint64(1)
		if height == 3 {
			delay, precommitNode = 2*lease.VoteTakeoverDelay, 2
		}
		ask(b, newStockVote(height, chain.StepPrecommit, 2))
		world.Advance(delay)
		requireTagged(t, newStockVote(height, chain.StepPrecommit, precommitNode),
			ask(a, newStockVote(height, chain.StepPrecommit, 1)))
	}
	alone := ask(b, newNilPrevote(5, 2))
	world.Advance(lease.NilTakeoverDelay)
	requireTagged(t, newNilPrevote(5, 2), alone)
}

func TestRepeatedPrecommitHasItsOwnExtensionSigned(t *testing.T) {
	_, _, a, b, _ := startTrio(t, stockKey)
	precommit := newStockVote(1, chain.StepPrecommit, 1)
	for _, attempt := range []struct {
		process *signertest.Process
		request protocol.VoteRequest
	}{{a, withExtension(precommit, "first")}, {b, withExtension(newStockVote(1, chain.StepPrecommit, 2), "second")}} {
		result := ask(attempt.process, attempt.request)
		requireTagged(t, precommit, result)
		require.NotNil(t, result.getReply().ExtensionSignature)
		require.True(t, stockKey.PublicKey.Verify(attempt.request.ExtensionSignBytes, *result.getReply().ExtensionSignature))
	}
	require.Nil(t, ask(b, withExtension(newPrecommit(1, 0, blockY), "other block")).getReply().ExtensionSignature)

	disguised := newStockVote(2, chain.StepPrecommit, 1)
	disguised.ExtensionSignBytes = newPrecommit(1, 0, blockY).SignBytes(stockKey.ChainID)
	requireOutcome(t, protocol.OutcomeRefused, ask(a, disguised))
	requireOutcome(t, protocol.OutcomeRefused, ask(a, withExtension(newStockVote(2, chain.StepPrevote, 1), "")))
}

func TestFencedClonesOutbidEachOtherOncePerHeartbeat(t *testing.T) {
	world, cluster, a, b, _ := startTrio(t, testKey)
	a.Stop()
	b.Stop()
	for range 2 {
		cluster.Start(indexA, a.Machine, a.Disk, "")
	}
	frameCount := 0
	world.IsHeld = func(_, _ *signertest.Process) bool {
		frameCount++
		require.Less(t, frameCount, 1000)
		return false
	}
	world.Advance(time.Second)
}

func TestRestoredReplicaOutbidsItsPredecessorAtOnce(t *testing.T) {
	world, cluster, a, _, _ := startTrio(t, testKey)
	backup := a.Disk
	for range 3 {
		cluster.Restart(indexA, nil, "")
		world.Settle()
	}
	restored := cluster.Restart(indexA, backup, "")
	world.Settle()
	require.True(t, isMember(restored))
}

func TestManyStockKeysAgreeOnTagsOverSlowLinks(t *testing.T) {
	const keyCount, leaseMessagesPerStep = 1024, 250
	keys := make([]signertest.Key, keyCount)
	for index := range keys {
		keys[index] = signertest.NewKey(fmt.Sprint("stock-", index), true)
	}
	world := signertest.NewWorld(t)
	cluster := world.NewCluster("main", 3, true, keys...)
	world.IsHeld = func(_, _ *signertest.Process) bool { return true }
	isFenced := func(status *protocol.KeyStatus) bool { return !status.Lease.IsEpochDurable }
	isOtherEvent := func(event replication.Event) bool { return event.Kind != replication.EventFenced }
	// The replicas share a budget for lease messages, as they would a processor.
	for budget := 0; slices.ContainsFunc(cluster.Replicas[indexA].GetStatus(world.Now).Keys, isFenced); {
		require.Less(t, world.Now, time.Minute)
		for range 20 {
			world.Advance(50 * time.Millisecond)
			for budget = min(budget, 0) + leaseMessagesPerStep; budget > 0 && len(world.InFlight) > 0; {
				if control := world.InFlight[0].Frame.Control; control != nil {
					budget -= len(control.Leases)
				}
				world.Deliver(0)
			}
		}
	}
	leaveEvents := slices.DeleteFunc(cluster.Replicas[indexA].Events, isOtherEvent)
	require.Less(t, len(leaveEvents), keyCount, "epochs that were given up")
}
