package session_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofenc"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session"
)

// startLocalNode returns a node whose last signature came from endpoint 0, at roundTrip.
func startLocalNode(t *testing.T, roundTrip time.Duration) (*network, *node) {
	network, first := startLiveNetwork(t, 3)
	first.HandleRoundTrip(0, roundTrip)
	first.HandleRoundTrip(1, 10*time.Millisecond)
	holder := first.cluster.Replicas[1]
	holder.IsDiskStalled = true
	requireOutcome(t, protocol.OutcomeSigned, first.vote(0, chain.StepPrevote, blockX))
	holder.IsDiskStalled = false
	holder.Step()
	network.settle()
	return network, first
}

// flushRequests returns the endpoints to which the session sends a request, and drops its frames.
func (n *node) flushRequests() (endpoints []int) {
	for _, frame := range n.Flush().Frames {
		if len(frame.Frame.Requests) > 0 {
			endpoints = append(endpoints, frame.Endpoint)
		}
	}
	return endpoints
}

func (n *node) requestPrecommit(round int32) (endpoints []int) {
	n.Sign(n.network.Now, protocol.SignRequest{Message: n.network.newMessage(round, chain.StepPrecommit, noBlock)})
	return n.flushRequests()
}

func TestOnlyLocalHolderIsAskedUntilHedgeDelay(t *testing.T) {
	network, first := startLocalNode(t, session.MaxLocalRoundTrip)
	require.Equal(t, []int{0}, first.requestPrecommit(0))
	first.HandleTick(network.Now + session.MinHedgeDelay - 1)
	require.Empty(t, first.flushRequests())
	first.HandleTick(network.Now + session.MinHedgeDelay)
	require.Equal(t, []int{1}, first.flushRequests())
	require.Empty(t, first.flushRequests())
}

func TestHedgeDelayFollowsLatencyWithinBounds(t *testing.T) {
	var policy session.HedgePolicy[string]
	policy.RecordSignature("a", time.Millisecond, 15*time.Millisecond)
	require.Equal(t, 30*time.Millisecond, policy.GetDelay())
	policy.RecordSignature("a", time.Millisecond, time.Minute)
	require.Equal(t, session.MaxHedgeDelay, policy.GetDelay())
	for range 11 {
		policy.RecordSignature("a", time.Millisecond, time.Millisecond)
	}
	require.Equal(t, session.MinHedgeDelay, policy.GetDelay())
	require.Equal(t, "a", policy.Preferred)
	policy.RecordSignature("b", 10*time.Millisecond, time.Millisecond)
	require.Empty(t, policy.Preferred)
}

func TestAllHoldersAreAskedIfNoneIsLocal(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, session.MaxLocalRoundTrip + 1} {
		_, first := startLocalNode(t, roundTrip)
		require.Equal(t, []int{0, 1}, first.requestPrecommit(0), "round trip %v", roundTrip)
	}
}

func TestUploaderAsksAllHolders(t *testing.T) {
	network, first := startLocalNode(t, time.Millisecond)
	for range 4 {
		network.addNode(first.cluster, first.cluster.Replicas...)
	}
	network.settle()
	require.Equal(t, []int{0, 1}, first.requestPrecommit(0))
}

func TestDisconnectionEndsHedgeDelay(t *testing.T) {
	network, first := startLocalNode(t, time.Millisecond)
	require.Equal(t, []int{0}, first.requestPrecommit(0))
	first.HandleDisconnected(network.Now, 0)
	require.Equal(t, []int{1}, first.flushRequests())
	require.Equal(t, []int{1}, first.requestPrecommit(1))
}

func TestRefusalEndsHedgeDelay(t *testing.T) {
	network, first := startLocalNode(t, time.Millisecond)
	first.Sign(network.Now, protocol.SignRequest{Message: network.newMessage(0, chain.StepPrecommit, noBlock)})
	request := first.Flush().Frames[0].Frame
	first.HandleFrame(network.Now, 0, &protocol.ReplicaFrame{
		Key: request.Key, Vote: &protocol.VoteReply{ID: request.Requests[0].ID, Outcome: protocol.OutcomeFenced},
	})
	require.Equal(t, []int{1}, first.flushRequests())
}

func TestStalledHolderDelaysOnlyOneRequest(t *testing.T) {
	network, first := startLocalNode(t, time.Millisecond)
	first.cluster.Replicas[0].IsDiskStalled = true
	require.Zero(t, first.vote(0, chain.StepPrecommit, noBlock).Outcome)
	network.run(tickInterval)
	requireOutcome(t, protocol.OutcomeSigned, first.findResult(network.newMessage(0, chain.StepPrecommit, noBlock)))
	requireOutcome(t, protocol.OutcomeSigned, first.vote(1, chain.StepPrevote, noBlock))
}

func TestOtherHolderLearnsWhetherPrimaryIsSilent(t *testing.T) {
	network, primary := startLocalNode(t, time.Millisecond)
	network.commitBlocks(3)
	// The node's own request would count as a primary's, so a connection that is no node asks.
	holder, key := primary.cluster.Replicas[1], primary.key.ID()
	isPrimarySilentAt := func(height int64) bool {
		var reply *protocol.VoteReply
		connection := holder.Open(func(frame *protocol.ReplicaFrame) {
			if frame.Vote != nil {
				reply = frame.Vote
			}
		})
		holder.Send(connection, &protocol.NodeFrame{Key: key, Control: &protocol.NodeControl{Hello: &protocol.Hello{}},
			Requests: []protocol.VoteRequest{{
				ID: 1, AcceptRequest: protocol.AcceptRequest{
					SignPayload: protocol.SignPayload{
						Message: chain.Message{Position: chain.Position{Height: height, Step: chain.StepPrevote}},
					},
					Sequence: network.view.State.Claims.Get(primary.key.PublicKey).Latest.GetSequence(),
				},
			}}, HeightProofs: [][]byte{proofenc.EncodeHeight(network.view, true)}})
		network.settle()
		require.Equal(t, protocol.OutcomeSigned, reply.Outcome)
		return reply.PrimarySilent
	}
	require.False(t, isPrimarySilentAt(network.getHeight()))
	primary.isDown = true
	network.commitBlocks(1)
	require.True(t, isPrimarySilentAt(network.getHeight()))
}

func TestRepeatedRequestCarriesCertificatesOnlyOnDemand(t *testing.T) {
	network, last := startLiveNetwork(t, 3)
	for range 4 {
		last = network.addNode(last.cluster, last.cluster.Replicas...)
	}
	network.settle()
	last.Sign(network.Now, protocol.SignRequest{
		Message: network.newMessage(1, chain.StepPrevote, blockX), RoundCertificate: network.openRound(1),
	})
	// Every frame is lost, the uploads too.
	for range 3 {
		request := last.Flush().Frames[0]
		require.Empty(t, request.Frame.Certificates)
		last.HandleFrame(network.Now, request.Endpoint, &protocol.ReplicaFrame{
			Key: request.Frame.Key, Vote: &protocol.VoteReply{
				ID: request.Frame.Requests[0].ID, Outcome: protocol.OutcomeNeedsCertificates,
			},
		})
		require.Len(t, last.Flush().Frames[0].Frame.Certificates, 1)
		network.Now += 250 * time.Millisecond
		last.HandleTick(network.Now)
	}
}

func TestMigrationTargetGetsNoRequestBeforeItsClaim(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	first.connect(network.addTarget("target", 3, first).Replicas...)
	network.settle()
	require.Len(t, first.GetStatus().Endpoints, 6)
	require.Equal(t, []int{0, 1}, first.requestPrecommit(0))
}
