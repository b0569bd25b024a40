package session_test

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
	"github.com/haltsafe/haltsafe/internal/signer/session/recovery"
	"github.com/haltsafe/haltsafe/internal/signer/session/recovery/recoverypb"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

var (
	blockX  = chaintest.NewBlockID("X")
	blockY  = chaintest.NewBlockID("Y")
	noBlock chain.BlockID
)

func requireOutcome(t *testing.T, expected protocol.Outcome, result protocol.SignResult) {
	t.Helper()
	require.Equal(t, expected.String(), result.Outcome.String(), result.Reason)
}

func requireStaysFenced(t *testing.T, node *node) {
	t.Helper()
	node.network.run(20 * time.Second)
	require.False(t, node.GetStatus().Ready)
}

func TestGenesisBurnsThenRecoversLock(t *testing.T) {
	network := newNetwork(t, 4, 3)
	first := network.nodes[0]
	first.vote(0, chain.StepPrevote, blockX)
	require.Less(t, network.runUntilReady(network.nodes...), 4*time.Second)
	requireOutcome(t, protocol.OutcomeFencedRound, first.findResult(network.newMessage(0, chain.StepPrevote, blockX)))
	require.Equal(t, protocol.FencedRounds{Height: 1, Round: 1, LockUnknown: true}, first.record.FencedRounds)

	first.vote(2, chain.StepPrevote, blockX)
	for _, node := range network.nodes {
		requireOutcome(t, protocol.OutcomeSigned, node.vote(0, chain.StepSkip, noBlock))
	}
	require.Zero(t, first.findResult(network.newMessage(2, chain.StepPrevote, blockX)).Outcome,
		"the prevote waits for the lock proof")
	network.run(time.Second)
	requireOutcome(t, protocol.OutcomeSigned, first.findResult(network.newMessage(2, chain.StepPrevote, blockX)))
	require.False(t, first.record.FencedRounds.LockUnknown)

	network.commitBlocks(1)
	requireOutcome(t, protocol.OutcomeFencedRound, first.vote(0, chain.StepPrevote, blockX))
}

func TestRecoveryTrafficIsLinear(t *testing.T) {
	const validatorCount = 100
	network := newNetwork(t, validatorCount, 1)
	elapsed := network.runUntilReady(network.nodes...)
	t.Logf("%d validators: %v, %d unicasts, %d broadcasts", validatorCount, elapsed, network.unicastCount,
		network.broadcastCount)
	require.Less(t, elapsed, 5*time.Second)
	require.Less(t, network.unicastCount, 30*validatorCount)
	require.Less(t, network.broadcastCount, 30)
}

// Requesters that disagree on who is reachable, on a slow and lossy network, must not multiply the attempts.
func TestRecoveryConvergesOnCongestedNetwork(t *testing.T) {
	network, random := newNetwork(t, 40, 1), rand.New(rand.NewPCG(1, 2))
	network.getRecoveryDelay = func(*node) time.Duration { return time.Duration(random.Int64N(int64(time.Second))) }
	network.isRecoveryDropped = func(_, _ *node) bool { return random.IntN(4) == 0 }
	for _, node := range network.nodes {
		view := network.view
		view.Reachable = binary.BigEndian.AppendUint64(nil, random.Uint64())
		node.SetView(network.Now, view)
	}
	elapsed := network.runUntilReady(network.nodes...)
	for _, node := range network.nodes {
		node.vote(0, chain.StepSkip, noBlock)
	}
	elapsed += network.runUntil(func() bool {
		return !slices.ContainsFunc(network.nodes, func(node *node) bool { return node.record.FencedRounds.LockUnknown })
	})
	t.Logf("%v, %d unicasts, %d broadcasts", elapsed, network.unicastCount, network.broadcastCount)
	require.Less(t, float64(network.broadcastCount)/elapsed.Seconds(), 2/(300*time.Millisecond).Seconds(),
		"no more than one collector's rate")
}

func TestRestoredSignerAdoptsLockOfOthers(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	backup := first.backUpSigner()
	polka := network.chain.SignGroup(network.view.State.Validators, network.newMessage(0, chain.StepPrevote, blockX))
	for _, node := range network.nodes {
		requireOutcome(t, protocol.OutcomeSigned, node.sign(protocol.SignRequest{
			Message: network.newMessage(0, chain.StepPrecommit, blockX), Polka: polka,
		}))
	}
	first.restartWithSigner("", backup...)
	network.runUntil(func() bool {
		return first.record != nil && first.record.FencedRounds.Height == network.getHeight() &&
			!first.record.FencedRounds.LockUnknown
	})

	require.Equal(t, polka.Message, first.record.Polka.Message)
	requireOutcome(t, protocol.OutcomeFencedRound, first.vote(0, chain.StepPrecommit, noBlock))
	result := first.vote(2, chain.StepPrevote, blockY)
	requireOutcome(t, protocol.OutcomeLocked, result)
	require.Equal(t, protocol.Lock{Height: network.getHeight(), Block: blockX}, result.Lock)
}

// No bundle arrives, so the challenges of a collector without the polka go on.
func TestCollectorGetsPolkaFromFewOfItsHolders(t *testing.T) {
	const validatorCount = 48
	for _, holderCount := range []int{1, validatorCount - 2} {
		network := newNetwork(t, validatorCount, 1)
		network.runUntilReady(network.nodes...)
		network.commitBlocks(2)
		var collector chain.Address
		copyCount, isPublished := 0, false
		network.isPayloadDropped = func(_ *node, payload *recoverypb.Payload) bool {
			if challenge := payload.GetChallenge(); challenge != nil {
				collector = chain.Address(challenge.Collector)
			} else if payload.GetAnswer().GetPolka() != nil {
				copyCount++
			}
			isPublished = isPublished || payload.GetBundle().GetPolka() != nil
			return payload.GetBundle() != nil
		}
		network.nodes[0].restartWithSigner("")
		network.runUntil(func() bool { return collector != chain.Address{} })
		others := slices.DeleteFunc(slices.Clone(network.nodes[1:]), func(node *node) bool {
			return node.address == collector
		})
		view := network.view
		view.Polka = network.signByAll(0, chain.StepPrevote, blockX)
		for _, holder := range others[:holderCount] {
			holder.SetView(network.Now, view)
			requireOutcome(t, protocol.OutcomeSigned, holder.vote(0, chain.StepPrecommit, blockX))
		}
		network.run(time.Second)
		require.True(t, isPublished, "holderCount=%d", holderCount)
		require.Less(t, copyCount, validatorCount*2/3, "holderCount=%d", holderCount)
	}
}

// One replica's skip does not stop the other two from signing a precommit in that round later.
func TestLockProofNeedsMajorityPastPrecommit(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	second := network.nodes[1]
	network.nodes[3].isDown = true
	first.cluster.Replicas[2].Stop()
	first.restart(first.cluster.Replicas[0])
	network.Isolate(first.cluster.Replicas[0])
	first.vote(0, chain.StepSkip, noBlock)
	network.InFlight = nil
	network.IsHeld = nil
	first.restart(first.cluster.Restart(0, nil, ""), first.cluster.Replicas[1])

	second.restartWithSigner("")
	network.runUntilReady(second)
	second.vote(0, chain.StepSkip, noBlock)
	network.nodes[2].vote(0, chain.StepSkip, noBlock)
	network.run(10 * time.Second)
	require.True(t, second.record.FencedRounds.LockUnknown)

	first.vote(0, chain.StepSkip, noBlock)
	network.runUntil(func() bool { return !second.record.FencedRounds.LockUnknown })
}

func TestHaltProofThresholds(t *testing.T) {
	const continuous, intact, restored, down = "continuous", "", "copied", "down"
	cases := []struct {
		name   string
		states []string
		// remedy is part of the status of a key that must not resume.
		remedy string
	}{
		{"half continuous", []string{restored, restored, continuous, continuous}, ""},
		{"power loss everywhere, one stays down", []string{intact, intact, intact, down}, ""},
		{"one restored beside an intact quorum", []string{restored, intact, intact, continuous}, ""},
		{"no quorum", []string{intact, continuous, down, down}, "25.0% more must return"},
		{"half restored", []string{intact, restored, restored, continuous}, ""},
		{"one restored, one stays down", []string{restored, intact, continuous, down}, "25.0% more must return"},
		{
			"three quarters restored", []string{restored, restored, restored, continuous},
			"no return of other validators",
		},
	}
	for _, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			network, first := startLiveNetwork(t, 1)
			for index, state := range testCase.states {
				if node := network.nodes[index]; state == down {
					node.isDown = true
				} else if state != continuous {
					node.restartWithSigner(state)
				}
			}
			if testCase.remedy == "" {
				network.runUntilReady(slices.DeleteFunc(slices.Clone(network.nodes), func(node *node) bool {
					return node.isDown
				})...)
				return
			}
			requireStaysFenced(t, first)
			require.Contains(t, first.getStatus().Fence.Missing, "halt proof at height 5")
			require.Contains(t, first.getStatus().Fence.Remedy, testCase.remedy)
		})
	}
}

func TestRestartedQuorumWaitsForGracePeriod(t *testing.T) {
	network, first := startLiveNetwork(t, 1)
	network.nodes[3].isDown = true
	for _, node := range network.nodes[:3] {
		node.restartWithSigner("")
	}
	network.passQuietPeriod()
	network.runUntil(func() bool {
		return first.GetStatus().Ready || strings.Contains(first.getStatus().Fence.Remedy, "grace period")
	})
	require.Greater(t, network.runUntilReady(first), 2*time.Second)
}

func TestHaltProofWaitsUntilNodeReachesAttestedRound(t *testing.T) {
	network, first := startLiveNetwork(t, 1)
	for _, node := range network.nodes[1:] {
		node.vote(3, chain.StepPrevote, noBlock)
	}
	first.restartWithSigner("")
	requireStaysFenced(t, first)
	network.enterRound(3)
	network.runUntilReady(first)
	require.EqualValues(t, 4, first.record.FencedRounds.Round)
}

// startLaggingNode has the other validators reach round 1 while the first node, restored with its signer,
// is still at genesis.
func startLaggingNode(t *testing.T, editRecovery func(*recoverypb.Payload)) (*network, *node) {
	network := newNetwork(t, 4, 3)
	network.runUntilReady(network.nodes...)
	first := network.nodes[0]
	staleView, backup := network.view, first.backUpSigner()
	network.commitBlocks(4)
	network.run(4 * time.Second)
	haltedView := network.view
	network.view = staleView
	first.restartWithSigner("", backup...)
	network.view = haltedView
	network.editRecovery = editRecovery
	network.nodes[1].restartWithSigner("")
	network.run(3 * time.Second)
	for _, node := range network.nodes[2:] {
		requireOutcome(t, protocol.OutcomeSigned, node.vote(1, chain.StepSkip, noBlock))
	}
	network.run(3 * time.Second)
	require.NotNil(t, first.getStatus().Fence)
	return network, first
}

func TestLaggingNodeProvesHaltOfHeightThatItPasses(t *testing.T) {
	for _, isForged := range []bool{false, true} {
		network, first := startLaggingNode(t, func(wire *recoverypb.Payload) {
			for _, entry := range wire.GetBundle().GetEntries() {
				if isForged {
					entry.Attestation.Signature[0] ^= 1
				}
			}
		})
		first.isDown = true
		network.editRecovery = nil
		network.enterRound(1)
		network.runUntilReady(network.nodes[1])
		haltedView := network.view
		network.commitBlocks(1)
		first.isDown = false
		first.ObservePassedView(haltedView)
		network.setView(network.view)
		require.Equal(t, !isForged, first.GetStatus().Ready)
		if !isForged {
			requireOutcome(t, protocol.OutcomeFencedRound, first.vote(0, chain.StepPrevote, blockX))
			require.Equal(t, 4, network.commitBlocks(4))
		}
	}
}

func TestLaggingNodeBurnsOnlyRoundsAttestedBeforeCatchUp(t *testing.T) {
	network, first := startLaggingNode(t, nil)
	network.enterRound(1)
	network.runUntilReady(first)
	require.Equal(t, network.getHeight(), first.record.FencedRounds.Height)
	require.EqualValues(t, 1, first.record.FencedRounds.Round)
}

// Nodes that have just started cannot know that the chain is halted, so their attestations complete no proof.
func TestAttestersWaitForQuietPeriod(t *testing.T) {
	network, first := startLiveNetwork(t, 1)
	for _, node := range network.nodes[1:] {
		node.restart(node.cluster.Replicas...)
	}
	first.restartWithSigner("")
	require.GreaterOrEqual(t, network.runUntilReady(first), 3*network.view.State.Params.BlockInterval())
}

func TestOwnSignatureRevealsSilentRestore(t *testing.T) {
	network, first := startLiveNetwork(t, 1)
	backup := first.backUpSigner()
	network.commitBlocks(1)
	first.restartWithSigner("", backup...)
	require.Equal(t, protocol.StateIntact, first.getStatus().State)
	network.runUntilReady(first)
	require.Equal(t, protocol.StateRestored, first.getStatus().State)
}

func TestCloneOnOtherMachineGetsNoHaltProof(t *testing.T) {
	network, first := startLiveNetwork(t, 1)
	clone := network.addNode(first.cluster, first.cluster.Start(0, "elsewhere", first.cluster.Replicas[0].Disk, ""))
	requireStaysFenced(t, clone)
	require.Equal(t, 10, network.commitBlocks(10))
	require.False(t, clone.GetStatus().Ready, "the original keeps the key while it signs")

	first.isDown = true
	network.commitBlocks(10)
	require.True(t, clone.GetStatus().Ready)
}

func TestOnlyOneCopyProvesHaltBeforeFirstClaim(t *testing.T) {
	network := newNetwork(t, 4, 1)
	first := network.nodes[0]
	neverStarted := [][]byte{replication.EncodeNewKeys([]protocol.Key{first.key.Key})}
	network.run(time.Second)
	var clones []*node
	for _, process := range []*signertest.Process{
		first.cluster.Start(0, "image", first.cluster.Replicas[0].Disk, ""),
		first.cluster.Start(0, "copy", neverStarted, "copied"),
		first.cluster.Start(0, "empty", nil, "empty"),
	} {
		clones = append(clones, network.addNode(first.cluster, process))
	}
	first.restartWithSigner("copied")
	network.runUntilReady(network.nodes[:4]...)
	for _, clone := range clones {
		requireStaysFenced(t, clone)
	}
}

// If a peer proof admitted another machine, the original could later pair with a replica that has a halt
// proof, while the clone signs with the third.
func TestMovedReplicaNeedsClaim(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	cluster := first.cluster
	original := cluster.Replicas[0]
	moved := cluster.Start(0, "elsewhere", original.Disk, "")
	first.restart(moved, cluster.Replicas[1], cluster.Replicas[2])
	getMovedStatus := func() *protocol.KeyStatus { return moved.GetKeyStatus(network.Now, first.key.ID()) }
	require.Equal(t, 5, network.commitBlocks(5))
	require.Contains(t, getMovedStatus().Fence.Missing, "a custody claim")

	original.Stop()
	require.Equal(t, 6, network.commitBlocks(6))
	require.Nil(t, getMovedStatus().Fence)
}

func TestRestartedReplicaPairsWithContinuousOneDuringHalt(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	cluster := first.cluster
	cluster.Replicas[2].Stop()
	first.restart([]*signertest.Process{cluster.Restart(0, nil, ""), cluster.Replicas[1]}...)
	network.runUntilReady(first)
	requireOutcome(t, protocol.OutcomeSigned, first.vote(0, chain.StepSkip, noBlock))

	first.connect(cluster.Restart(2, nil, ""))
	network.run(time.Second)
	require.Equal(t, first.record.FencedRounds, cluster.GetStatuses(first.key)[2].FencedRounds)
	require.Nil(t, cluster.GetStatuses(first.key)[2].Fence)
}

func TestSilentCollectorIsReplaced(t *testing.T) {
	for silentIndex := 1; silentIndex < 4; silentIndex++ {
		network, first := startLiveNetwork(t, 1)
		network.isRecoveryDropped = func(from, _ *node) bool { return from == network.nodes[silentIndex] }
		first.restartWithSigner("")
		network.runUntilReady(first)
	}
}

// Three answers complete each attempt, but a lock proof or a handover may need the slow fourth.
func TestCollectorPublishesSlowAnswerAfterEarlyNextAttempt(t *testing.T) {
	network, collector := startLiveNetwork(t, 1)
	network.run(4 * time.Second)
	network.getRecoveryDelay = func(from *node) time.Duration {
		if from == network.nodes[3] {
			return 2 * tickInterval
		}
		return 0
	}
	challengeCount, maxEntryCount := 0, 0
	network.editRecovery = func(wire *recoverypb.Payload) {
		if maxEntryCount = max(maxEntryCount, len(wire.GetBundle().GetEntries())); wire.GetChallenge() != nil {
			challengeCount++
		}
	}
	request := chain.MustMarshal(recovery.NewPayload(network.getHeight(),
		&proofpb.AttestationRequest{Validator: collector.address[:]}))
	startAttempt := func(number int) time.Duration {
		collector.enqueue(func() { collector.HandleRecovery(network.Now, collector.address, request) })
		return network.runUntil(func() bool { return challengeCount == number })
	}
	startAttempt(1)
	require.Less(t, startAttempt(2), 300*time.Millisecond)
	network.run(time.Second)
	require.Equal(t, 4, maxEntryCount)
}

func TestCollectorCannotForgeProof(t *testing.T) {
	var oldBundle *proofpb.Bundle
	edits := map[string]func(*proofpb.Bundle){
		"raised states": func(bundle *proofpb.Bundle) {
			for _, entry := range bundle.Entries {
				entry.Attestation.State = uint32(protocol.StateContinuous)
				entry.Attestation.NextState = uint32(protocol.StateContinuous)
			}
		},
		"repeated entries": func(bundle *proofpb.Bundle) {
			bundle.Entries = slices.Repeat(bundle.Entries, 4)
		},
		"attestations to an old nonce": func(bundle *proofpb.Bundle) { bundle.Entries = oldBundle.Entries },
		"old bundle": func(bundle *proofpb.Bundle) {
			bundle.Challenge = oldBundle.Challenge
			bundle.Entries = oldBundle.Entries
		},
	}
	for name, edit := range edits {
		t.Run(name, func(t *testing.T) {
			network, first := startLiveNetwork(t, 1)
			network.editRecovery = func(wire *recoverypb.Payload) { oldBundle = cmp.Or(wire.GetBundle(), oldBundle) }
			network.run(4 * time.Second)
			first.restartWithSigner("")
			network.runUntilReady(first)
			for _, node := range network.nodes[:3] {
				node.restartWithSigner("copied")
			}
			network.editRecovery = func(wire *recoverypb.Payload) {
				if bundle := wire.GetBundle(); bundle != nil {
					edit(bundle)
				}
			}
			requireStaysFenced(t, first)
		})
	}
}

func TestRequestsThatKeepArrivingShareFirstChallenge(t *testing.T) {
	network := newNetwork(t, 6, 1)
	network.getRecoveryDelay = func(from *node) time.Duration {
		return time.Duration(slices.Index(network.nodes, from)) * tickInterval
	}
	var first *proofpb.Challenge
	network.editRecovery = func(payload *recoverypb.Payload) { first = cmp.Or(first, payload.GetChallenge()) }
	network.runUntilReady(network.nodes...)
	require.Len(t, first.Requests, len(network.nodes))
}

// BenchmarkGenesis runs 1,000 nodes and signers from their start until all are unfenced.
func BenchmarkGenesis(b *testing.B) {
	const validatorCount = 1000
	for b.Loop() {
		network := newNetwork(b, validatorCount, 1)
		b.ReportMetric(network.runUntilReady(network.nodes...).Seconds(), "simulated-s")
		b.ReportMetric(float64(network.unicastCount)/validatorCount, "unicasts/validator")
		b.ReportMetric(float64(network.broadcastCount), "broadcasts")
	}
}

// A and B are the only continuous majority of the halted height, but the claim of the next height replaces A.
func TestAttestationUsesSeparateMajorityForEachHeight(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	cluster := first.cluster
	network.Isolate(cluster.Replicas[0])
	moved := cluster.Start(0, "elsewhere", cluster.Replicas[0].Disk, "")
	first.restart(moved, cluster.Replicas[1], cluster.Replicas[2])
	network.runUntil(func() bool { network.commitBlocks(1); return len(network.claims) > 0 })
	moved.Stop()
	network.IsHeld = nil
	first.restart(cluster.Replicas...)
	network.commitBlocks(1)
	cluster.Restart(2, nil, "")
	first.restart(cluster.Replicas...)

	network.nodes[3].isDown = true
	network.nodes[1].restartWithSigner("")
	network.runUntilReady(network.nodes[1])
}

// A and B are unfenced but partitioned. W reaches only A, so it gets no peer proof.
func TestThirdReplicaProvesHaltWhenMembersCannotSignTogether(t *testing.T) {
	network, first := startLiveNetwork(t, 3)
	cluster := first.cluster
	network.Connect([2]*signertest.Process{cluster.Replicas[0], cluster.Restart(2, nil, "")})
	first.restart(cluster.Replicas...)
	network.runUntil(func() bool { return cluster.GetStatuses(first.key)[2].Fence == nil })
	requireOutcome(t, protocol.OutcomeSigned, first.vote(0, chain.StepSkip, noBlock))
}

func TestSlowChainResumesInTimeIfOnlySignersRestart(t *testing.T) {
	network, first := startLiveNetwork(t, 1)
	network.view.State.Params.BlockIntervalMs = 10_000
	network.commitBlocks(2)
	network.nodes[3].isDown = true
	for _, node := range network.nodes[:3] {
		node.HandleDisconnected(network.Now, 0)
		node.cluster.Restart(0, nil, "")
		node.connect(node.cluster.Replicas...)
	}
	require.Less(t, network.runUntilReady(first), 26*time.Second)
}
