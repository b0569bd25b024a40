package replication_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofenc"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

func TestLoserGetsWinnersSignature(t *testing.T) {
	_, _, a, b, _ := startTrio(t, testKey)
	requireSigned(t, a, newPrevote(1, 0, blockX))
	reply := ask(b, newPrevote(1, 0, chain.BlockID{})).getReply()
	require.Equal(t, protocol.OutcomeSigned, reply.Outcome)
	require.Equal(t, blockX, reply.Signed.Block)
}

func TestSplitSlotIsContestedAndPrecommitFollows(t *testing.T) {
	world, _, a, b, w := startTrio(t, testKey)
	w.Stop()
	world.Connect()
	first, second := ask(a, newPrevote(1, 0, blockX)), ask(b, newPrevote(1, 0, chain.BlockID{}))
	heal(world)
	requireOutcome(t, protocol.OutcomeContested, first)
	requireOutcome(t, protocol.OutcomeContested, second)
	requireSigned(t, b, newPrecommit(1, 0, blockX))
}

func TestBurstNeedsTwoFlushesAndOneCopyOfEachCertificate(t *testing.T) {
	keys := newKeys(60)
	world, cluster := startCluster(t, 3, keys...)
	a := cluster.Replicas[indexA]
	a.IsDiskStalled = true
	writeCount := a.WriteCount
	justified := justifyRequest(world, keys[0], newPrevote(3, 0, blockX))
	commit := proofenc.EncodeQuorum(world.Chain.GetView().LastCommit)
	var results []*exchange
	for index, key := range keys {
		frame := protocol.NodeFrame{Requests: justified.Requests}
		if index == 10 {
			require.EqualValues(t, 3, results[0].getNeededHeight())
			require.Empty(t, world.InFlight, "nothing is accepted without its certificate")
			frame = justified
		}
		results = append(results, sendFrame(a, key, frame))
	}
	certificateCount := 0
	for _, envelope := range world.InFlight {
		certificateCount += len(envelope.Frame.Certificates)
	}
	require.Equal(t, 2, certificateCount, "one for each peer")

	a.IsDiskStalled = false
	a.Step()
	world.Settle()
	require.Equal(t, 2, a.WriteCount-writeCount)
	for _, result := range results {
		requireOutcome(t, protocol.OutcomeSigned, result)
	}
	read := &protocol.NodeControl{Hello: &protocol.Hello{}, Read: &protocol.Read{ID: 1, Votes: true}}
	witness := cluster.Restart(indexW, nil, "")
	require.Equal(
		t,
		[]protocol.Certificate{commit},
		findRead(t, sendFrame(witness, keys[0], protocol.NodeFrame{Control: read})).Certificates,
	)
}

func findRead(t *testing.T, result *exchange) *protocol.ReplicaFrame {
	t.Helper()
	for _, frame := range result.frames {
		if frame.Control != nil && frame.Control.ReadID != 0 {
			return frame
		}
	}
	require.Fail(t, "no reply to the read")
	return nil
}

func TestLostCertificateIsSentAgain(t *testing.T) {
	world, _, a, _, _ := startTrio(t, testKey)
	prevote, precommit := newPrevote(2, 0, blockX), newPrecommit(2, 0, blockX)
	sendFrame(a, testKey, justifyRequest(world, testKey, prevote))
	world.InFlight = nil
	requireSigned(t, a, precommit)
}

// Only the witness loses the certificate, and its request for it always arrives after A and B have issued the vote.
func TestLostCertificateIsSentAgainAfterRelease(t *testing.T) {
	world, _, a, _, w := startTrio(t, testKey)
	var request protocol.VoteRequest
	for round := range int32(3) {
		request = newPrevote(2, round, blockX)
		world.Isolate(w)
		requireSigned(t, a, request)
		if round == 0 {
			world.InFlight = nil
		}
		world.IsHeld = nil
		world.Settle()
	}
	require.Equal(t, request.Position, getStatus(w).HighWaterMark)
}

func TestFencedReplicaReturnsOnlyIssuedVotes(t *testing.T) {
	for _, compacts := range []bool{false, true} {
		world, cluster, a, _, _ := startTrio(t, testKey)
		requireSigned(t, a, newPrevote(1, 0, blockX))
		world.Connect()
		a.MustCompact = compacts
		ask(a, newPrecommit(1, 0, blockX))

		a = cluster.Restart(indexA, nil, "")
		require.Equal(
			t,
			protocol.ProtectionState{
				HighWaterMark: newPrecommit(1, 0, blockX).Position,
				Lock:          protocol.Lock{Height: 1, Block: blockX},
			},
			getStatus(a).ProtectionState,
		)
		result := sendFrame(
			a,
			testKey,
			protocol.NodeFrame{
				Control: &protocol.NodeControl{Hello: &protocol.Hello{}, Read: &protocol.Read{ID: 1, Votes: true}},
			},
		)
		require.Equal(t, newPrevote(1, 0, blockX).Message, result.getReply().Signed.Message)
		requireOutcome(t, protocol.OutcomeFenced, ask(a, newPrecommit(1, 0, blockX)))
	}
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	_, cluster := startCluster(t, 1, testKey)
	replica := cluster.Replicas[0]
	withExtension, withFutureProof, withOtherClaim := newPrecommit(
		1,
		0,
		blockX,
	), newPrevote(
		1,
		0,
		blockX,
	), newPrevote(
		1,
		0,
		blockX,
	)
	withExtension.ExtensionSignBytes, withFutureProof.ProofOfLockRound, withOtherClaim.Sequence = []byte("raw"), 1, 2
	for _, request := range []protocol.VoteRequest{
		withExtension, withFutureProof, newPrevote(1, 0, chain.BlockID{Time: 1}),
	} {
		requireOutcome(t, protocol.OutcomeRefused, ask(replica, request))
	}
	requireOutcome(
		t,
		protocol.OutcomeFenced,
		sendFrame(replica, testKey, protocol.NodeFrame{Requests: []protocol.VoteRequest{withOtherClaim}}),
	)
	require.Contains(t, sendFrame(replica, stockKey, protocol.NodeFrame{}).getError(), "unknown key")
	require.Contains(
		t,
		sendFrame(replica, testKey, protocol.NodeFrame{Control: &protocol.NodeControl{}}).getError(),
		"no hello",
	)
}

func TestRemovedKeyKeepsItsMark(t *testing.T) {
	world, cluster, a, _, _ := startTrio(t, testKey)
	requireSigned(t, a, newPrevote(5, 0, blockX))
	a.RemoveKey(testKey.ID())
	require.Contains(t, ask(a, newPrevote(6, 0, blockX)).getError(), "unknown key")
	a.MustCompact = true
	require.NoError(t, a.AddKey(world.Now, stockKey.Key, nil))
	require.NoError(t, a.RunCommand(protocol.Command{Key: stockKey.ID(), Retire: &protocol.Retire{}}))
	require.Len(t, a.Disk, 1)
	require.EqualValues(t, 5, getStatus(cluster.Restart(indexA, nil, "")).HighWaterMark.Height)
}

func TestKeyWithoutHistoryIsNeverNew(t *testing.T) {
	for _, key := range []signertest.Key{testKey, stockKey} {
		world := newWorld(t)
		cluster := world.NewCluster("main", 1, false, key)
		require.Equal(t, protocol.StateRestored, getStatus(cluster.Replicas[0]).State)
		replayed := &protocol.Initialize{Generated: true, Members: protocol.ListMembers(cluster.GetStatuses(key), nil)}

		wiped := cluster.Restart(0, [][]byte{}, "empty")
		require.NoError(t, wiped.RunCommand(protocol.Command{Key: key.ID(), Initialize: replayed}))
		cluster.Initialize(protocol.Initialize{})
		cluster.Initialize(protocol.Initialize{Generated: true})
		require.Equal(t, protocol.StateRestored, getStatus(wiped).State)
		requireOutcome(t, protocol.OutcomeFenced, ask(wiped, newPrevote(1, 0, blockX)))
	}
}

func TestWipedReplicaRejoinsWithBurnsAndState(t *testing.T) {
	world, cluster, a, b, _ := startTrio(t, testKey)
	history := protocol.ProtectionState{FencedRounds: protocol.FencedRounds{Height: 3, Round: 1, LockUnknown: true}}
	members := protocol.ListMembers(cluster.GetStatuses(testKey), nil)
	require.NoError(
		t,
		b.RunCommand(
			protocol.Command{Key: testKey.ID(), Initialize: &protocol.Initialize{Members: members, History: &history}},
		),
	)
	a = cluster.Restart(a.Index, [][]byte{}, "empty")
	require.NotNil(t, getStatus(a).Fence)
	world.Advance(50 * time.Millisecond)
	status := getStatus(a)
	require.Nil(t, status.Fence)
	require.Equal(t, history, status.ProtectionState)
	require.Equal(t, protocol.StateContinuous, status.State)
	require.Equal(t, 3, status.LiveMembers)
}
