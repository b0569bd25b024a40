package replication_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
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
	commit := protocol.Certificate{Kind: protocol.KindCommit, Rank: protocol.Rank{Height: 1}, Encoded: []byte("commit")}
	request := newPrevote(2, 0, blockX)
	request.Needs[protocol.KindCommit] = commit.Rank
	var results []*exchange
	for index, key := range keys {
		frame := protocol.NodeFrame{Requests: []protocol.VoteRequest{request}}
		if index == 10 {
			requireOutcome(t, protocol.OutcomeNeedsCertificates, results[0])
			require.Empty(t, world.InFlight, "nothing is accepted without its certificate")
			frame.Certificates = []protocol.Certificate{commit}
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
	require.Equal(t, []protocol.Certificate{commit}, findRead(t, sendFrame(witness, keys[0], protocol.NodeFrame{Control: read})).Certificates)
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
	commit := protocol.Certificate{Kind: protocol.KindCommit, Rank: protocol.Rank{Height: 1}, Encoded: []byte("commit")}
	prevote, precommit := newPrevote(2, 0, blockX), newPrecommit(2, 0, blockX)
	prevote.Needs[protocol.KindCommit], precommit.Needs[protocol.KindCommit] = commit.Rank, commit.Rank
	sendFrame(a, testKey, protocol.NodeFrame{Certificates: []protocol.Certificate{commit}, Requests: []protocol.VoteRequest{prevote}})
	world.InFlight = nil
	requireSigned(t, a, precommit)
}

// Only the witness loses the certificate, and its request for it always arrives after A and B have issued the vote.
func TestLostCertificateIsSentAgainAfterRelease(t *testing.T) {
	world, _, a, _, w := startTrio(t, testKey)
	commit := protocol.Certificate{Kind: protocol.KindCommit, Rank: protocol.Rank{Height: 1}, Encoded: []byte("commit")}
	var request protocol.VoteRequest
	for round := range int32(3) {
		request = newPrevote(2, round, blockX)
		request.Needs[protocol.KindCommit] = commit.Rank
		world.Isolate(w)
		sendFrame(a, testKey, protocol.NodeFrame{Certificates: []protocol.Certificate{commit}})
		requireSigned(t, a, request)
		if round == 0 {
			world.InFlight = nil
		}
		world.IsHeld = nil
		world.Settle()
	}
	require.Equal(t, request.Position, getStatus(w).Mark)
}

func TestFencedReplicaReturnsOnlyIssuedVotes(t *testing.T) {
	for _, compacts := range []bool{false, true} {
		world, cluster, a, _, _ := startTrio(t, testKey)
		requireSigned(t, a, newPrevote(1, 0, blockX))
		world.Connect()
		a.MustCompact = compacts
		ask(a, newPrecommit(1, 0, blockX))

		a = cluster.Restart(indexA, nil, "")
		require.Equal(t, protocol.History{Mark: newPrecommit(1, 0, blockX).Position, Lock: protocol.Lock{Height: 1, Block: blockX}}, getStatus(a).History)
		result := sendFrame(a, testKey, protocol.NodeFrame{Control: &protocol.NodeControl{Hello: &protocol.Hello{}, Read: &protocol.Read{ID: 1, Votes: true}}})
		require.Equal(t, newPrevote(1, 0, blockX).Message, result.getReply().Signed.Message)
		requireOutcome(t, protocol.OutcomeFenced, ask(a, newPrecommit(1, 0, blockX)))
	}
}

func TestFarFutureNeedsVerifiedProof(t *testing.T) {
	_, cluster := startCluster(t, 1, testKey)
	replica, testChain := cluster.Replicas[0], chaintest.NewChain(1, 1, 1, 1)
	validators := testChain.State.Validators
	request := newPrevote(1_000_000_000, 0, blockX)
	requireOutcome(t, protocol.OutcomeNeedsProgressProof, ask(replica, request))
	requireOutcome(t, protocol.OutcomeNeedsProgressProof, ask(replica, newPrevote(1, replication.MaxRoundJump+1, blockX)))
	requireSigned(t, replica, newPrevote(1, 0, blockX))

	commit := testChain.SignGroup(validators, newPrecommit(request.Height-1, 0, blockX).Message)
	forged := commit.Clone()
	forged.Signatures[1][0] ^= 1
	sendWithProof := func(votes *chain.VoteGroup) *exchange {
		proof := protocol.ProgressProof{Validators: validators, Votes: chain.Certificate{votes}}
		return sendFrame(replica, testKey, protocol.NodeFrame{Progress: []protocol.ProgressProof{proof}, Requests: []protocol.VoteRequest{request}})
	}
	for expected, votes := range map[string]*chain.VoteGroup{"is invalid": forged, "more than a third": commit.Select(chain.Bitmap{1})} {
		result := sendWithProof(votes)
		requireOutcome(t, protocol.OutcomeNeedsProgressProof, result)
		require.Contains(t, result.getError(), expected)
	}
	requireOutcome(t, protocol.OutcomeSigned, sendWithProof(commit))
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	_, cluster := startCluster(t, 1, testKey)
	replica := cluster.Replicas[0]
	withExtension, withFutureProof, withOtherClaim := newPrecommit(1, 0, blockX), newPrevote(1, 0, blockX), newPrevote(1, 0, blockX)
	withExtension.ExtensionSignBytes, withFutureProof.ProofOfLockRound, withOtherClaim.Sequence = []byte("raw"), 1, 1
	for _, request := range []protocol.VoteRequest{withExtension, withFutureProof, newPrevote(1, 0, chain.BlockID{Time: 1})} {
		requireOutcome(t, protocol.OutcomeRefused, ask(replica, request))
	}
	requireOutcome(t, protocol.OutcomeFenced, ask(replica, withOtherClaim))
	require.Contains(t, sendFrame(replica, stockKey, protocol.NodeFrame{}).getError(), "unknown key")
	require.Contains(t, sendFrame(replica, testKey, protocol.NodeFrame{Control: &protocol.NodeControl{}}).getError(), "no hello")

	greet := func(genesisHash chain.Hash) string {
		return sendFrame(replica, testKey, protocol.NodeFrame{Control: &protocol.NodeControl{Hello: &protocol.Hello{GenesisHash: genesisHash}}}).getError()
	}
	require.Empty(t, greet(chain.Hash{1}))
	require.Empty(t, greet(chain.Hash{2}), "a key that has not signed may change its genesis")
	requireSigned(t, replica, newPrevote(1, 0, blockX))
	require.Contains(t, greet(chain.Hash{1}), "genesis hash")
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
	require.EqualValues(t, 5, getStatus(cluster.Restart(indexA, nil, "")).Mark.Height)
}

func TestKeyWithoutHistoryIsNeverNew(t *testing.T) {
	for _, key := range []signertest.Key{testKey, stockKey} {
		world := signertest.NewWorld(t)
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
	history := protocol.History{Burn: protocol.Burn{Height: 3, Round: 1, LockUnknown: true}}
	members := protocol.ListMembers(cluster.GetStatuses(testKey), nil)
	require.NoError(t, b.RunCommand(protocol.Command{Key: testKey.ID(), Initialize: &protocol.Initialize{Members: members, History: &history}}))
	a = cluster.Restart(a.Index, [][]byte{}, "empty")
	require.NotNil(t, getStatus(a).Fence)
	world.Advance(50 * time.Millisecond)
	status := getStatus(a)
	require.Nil(t, status.Fence)
	require.Equal(t, history, status.History)
	require.Equal(t, protocol.StateContinuous, status.State)
	require.Equal(t, 3, status.LiveMembers)
}

func sendControl(process *signertest.Process, control protocol.NodeControl) {
	control.Hello = &protocol.Hello{GenesisHash: chain.Hash{1}}
	sendFrame(process, testKey, protocol.NodeFrame{Control: &control})
}

func TestHaltProofOfEarlierProcessIsIgnored(t *testing.T) {
	_, cluster := startCluster(t, 1, testKey)
	earlierNonce := getStatus(cluster.Replicas[0]).Nonce
	replica := cluster.Restart(0, nil, "")
	sendControl(replica, protocol.NodeControl{HaltProof: &protocol.HaltProof{Nonce: earlierNonce, Height: 1}})
	require.False(t, isMember(replica))
	sendControl(replica, protocol.NodeControl{HaltProof: &protocol.HaltProof{Nonce: getStatus(replica).Nonce, Height: 1}})
	require.True(t, isMember(replica))
}

func TestHaltProofWhoseBurnWouldOverflowIsRefused(t *testing.T) {
	_, cluster := startCluster(t, 1, testKey)
	requireOutcome(t, protocol.OutcomeSigned, ask(cluster.Replicas[0], newPrevote(2, 0, blockX)))
	replica := cluster.Restart(0, nil, "")
	for _, round := range []int32{math.MaxInt32, math.MaxInt32 - 1} {
		sendControl(replica, protocol.NodeControl{HaltProof: &protocol.HaltProof{Nonce: getStatus(replica).Nonce, Height: 1, Round: round}})
		require.Equal(t, round < math.MaxInt32, isMember(replica))
	}
}

func TestClaimCoversOnlyItsOwnHeights(t *testing.T) {
	cluster := signertest.NewWorld(t).NewCluster("main", 1, false, testKey)
	replica := cluster.Replicas[0]
	identity := getStatus(replica).Replica
	newClaim := func(sequence uint64) *chain.Claim {
		return &chain.Claim{Validator: testKey.PublicKey, Sequence: sequence, ClusterID: identity.ClusterID, Members: []chain.ClaimMember{identity.Member}}
	}
	sendControl(replica, protocol.NodeControl{Report: &protocol.Report{Claims: chain.ClaimEntry{Previous: newClaim(4), Latest: newClaim(5), EffectiveHeight: 20}}})
	for _, testCase := range []struct {
		height   int64
		sequence uint64
		expected protocol.Outcome
	}{
		{17, 4, protocol.OutcomeFenced}, {19, 5, protocol.OutcomeFenced}, {20, 4, protocol.OutcomeFenced},
		{18, 4, protocol.OutcomeSigned}, {20, 5, protocol.OutcomeSigned},
	} {
		request := newPrevote(testCase.height, 0, blockX)
		request.Sequence = testCase.sequence
		requireOutcome(t, testCase.expected, ask(replica, request))
	}
}
