package replication_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

// signClaim returns the claim with the signatures of process, or nil and the error.
func signClaim(process *signertest.Process, claim *chain.Claim) (*chain.Claim, string) {
	result := connectNode(process).sendControl(protocol.NodeControl{SignClaim: claim})
	return result.findControl(
		func(control *protocol.ReplicaControl) bool { return control.Claim != nil },
	).Claim, result.getError()
}

// requireValidClaim checks that the chain would commit signed, with those of its signatures that count.
func requireValidClaim(t *testing.T, world *signertest.World, signed *chain.Claim) {
	t.Helper()
	unsigned, state := *signed, world.Chain.State
	unsigned.Signatures = nil
	require.NoError(
		t,
		state.CheckClaim(unsigned.WithSignatures(signed.Signatures, state.Claims.Get(signed.Validator).Latest)),
	)
}

func TestClaimCoversOnlyItsOwnHeights(t *testing.T) {
	world := newWorld(t)
	cluster := world.NewCluster("main", 3, false, testKey)
	a, b := cluster.Replicas[indexA], cluster.Replicas[indexB]
	commitClaim(world, newClaim(cluster, testKey))
	commitClaim(world, newClaim(cluster, testKey))
	// A learns the claims from its peer, so that heights from before them can still be proven to it.
	showHeight(b)
	heal(world)
	for _, testCase := range []struct {
		height   int64
		sequence uint64
		expected protocol.Outcome
	}{
		{2, 1, protocol.OutcomeFenced}, {3, 1, protocol.OutcomeSigned}, {4, 2, protocol.OutcomeFenced},
		{5, 1, protocol.OutcomeFenced}, {5, 2, protocol.OutcomeSigned},
	} {
		frame := justifyRequest(world, testKey, newPrevote(testCase.height, 0, blockX))
		frame.Requests[0].Sequence = testCase.sequence
		result := sendFrame(a, testKey, frame)
		world.Settle()
		requireOutcome(t, testCase.expected, result)
	}
}

func TestClaimOfAnotherClusterOrSizeAdmitsNoProcess(t *testing.T) {
	for _, change := range []func(*chain.Claim){
		func(claim *chain.Claim) { claim.ClusterID[0]++ },
		func(claim *chain.Claim) { claim.Members = claim.Members[:1] },
	} {
		world, cluster, a, _, _ := startTrio(t, testKey)
		claim := newClaim(cluster, testKey)
		change(claim)
		commitClaim(world, claim)
		showHeight(a)
		require.False(t, isMember(a))
	}
}

func TestReplicaRefusesClaimThatNodeHasAltered(t *testing.T) {
	world, cluster, a, b, _ := startTrio(t, testKey)
	clone := cluster.Start(indexB, "elsewhere", b.Disk, "")
	heal(world)
	for _, testCase := range []struct {
		expected string
		change   func(*chain.Claim)
	}{
		{"sequence 3", func(claim *chain.Claim) { claim.Sequence++ }},
		{"is for key", func(claim *chain.Claim) { claim.Validator[0]++ }},
		{"not list this process", func(claim *chain.Claim) { claim.ClusterID[0]++ }},
		{"not list this process", func(claim *chain.Claim) { claim.Members[indexA].Incarnation.Counter++ }},
		{"operator ID", func(claim *chain.Claim) { claim.OperatorID[0]++ }},
		{"a replica 2 that", func(claim *chain.Claim) { claim.Members[indexW].ReplicaKey[0]++ }},
		{"a replica 2 that", func(claim *chain.Claim) { claim.Members[indexW].Identity[0]++ }},
		{"still signing", func(claim *chain.Claim) { claim.Members[indexB] = getStatus(clone).Replica.Member }},
		{"expected a majority", func(claim *chain.Claim) {
			claim.Members[indexB].Incarnation = chain.Incarnation{}
			claim.Members[indexW].Incarnation = chain.Incarnation{}
		}},
	} {
		claim := newClaim(cluster, testKey)
		testCase.change(claim)
		_, refusal := signClaim(a, claim)
		require.Contains(t, refusal, testCase.expected)
	}
	signed, _ := signClaim(a, newClaim(cluster, testKey))
	require.Len(t, signed.Signatures, 1)
}

func TestTwoReplacedReplicasClaimWithConsensusKey(t *testing.T) {
	world, cluster, _, _, _ := startTrio(t, testKey)
	cluster.Configure = func(config *replication.Config) {
		signertest.SetReplicaKey(config, fmt.Sprint("new", config.Index))
	}
	for _, process := range cluster.Replicas[:indexW] {
		process.Disk = nil
		moveReplica(process)
	}
	heal(world)
	signed, _ := signClaim(cluster.Replicas[indexB], newClaim(cluster, testKey))
	signed, _ = signClaim(cluster.Replicas[indexA], signed)
	requireValidClaim(t, world, signed)
	commitClaim(world, signed)
	requireSigned(t, cluster.Replicas[indexA], newPrevote(3, 0, blockX))
}

func TestAnotherClustersKeyIsClaimedOnlyAfterTakeOver(t *testing.T) {
	world, source := startCluster(t, 1, testKey)
	target := world.NewCluster("target", 1, false, testKey)
	target.Configure = func(config *replication.Config) { signertest.SetReplicaKey(config, "main0") }
	replica := target.Restart(0, nil, "")
	_, refusal := signClaim(replica, newClaim(target, testKey))
	require.Contains(t, refusal, "belongs to cluster")
	require.Contains(t, getStatus(replica).Fence.Remedy, "signer recover")
	require.Equal(t, inBothSets(protocol.StateNone), attest(replica).States)

	target.OrderTakeOver(source)
	signed, _ := signClaim(replica, newClaim(target, testKey))
	require.Equal(t, testKey.PublicKey, signed.Signatures[1].Signer)
	commitClaim(world, signed)
	requireSigned(t, replica, newPrevote(3, 0, blockX))
	require.False(t, getStatus(replica).TakeOver)
	target.OrderTakeOver(source)
	require.False(t, getStatus(replica).TakeOver, "an order that is not needed must not undo a later migration")
}

func TestClaimCarriesConfiguredOperatorID(t *testing.T) {
	_, cluster := startCluster(t, 1, testKey)
	node := connectNode(cluster.Replicas[0])
	node.process.SetOperatorID(chain.Hash{7})
	node.process.Step()
	claim := newClaim(cluster, testKey)
	claim.OperatorID = node.status.OperatorID
	signed, _ := signClaim(node.process, claim)
	require.Equal(t, chain.Hash{7}, signed.OperatorID)
}

func TestFirstClaimMayOmitAbsentReplica(t *testing.T) {
	world := newWorld(t)
	cluster := world.NewCluster("main", 3, true, testKey)
	cluster.Replicas[indexW].Stop()
	heal(world)
	signed, _ := signClaim(cluster.Replicas[indexB], newClaim(cluster, testKey))
	signed, _ = signClaim(cluster.Replicas[indexA], signed)
	requireValidClaim(t, world, signed)
	commitClaim(world, signed)
	prevote := newPrevote(3, 0, blockX)
	requireSigned(t, cluster.Replicas[indexA], prevote)

	w := cluster.Restart(indexW, nil, "")
	heal(world)
	require.False(t, isMember(w))
	world.Isolate(cluster.Replicas[indexB])
	attestation := attest(cluster.Replicas[indexA])
	require.Equal(t, inBothSets(protocol.StateIntact), attestation.States)
	require.Equal(t, prevote.Position, attestation.LowMark, "the omitted replica accepts nothing")
}

func TestRestoredLogBecomesCompleteUnderItsOwnClaim(t *testing.T) {
	world, cluster := startCluster(t, 1, testKey)
	replica := restartAll(cluster, "copied")[0]
	proveHalt(0, replica)
	requireSigned(t, replica, newSkip(1, 0))
	require.Equal(t, protocol.StateRestored, getStatus(replica).State, "a halt proof restores no record")
	commitClaim(world, newClaim(cluster, testKey))
	unused := replica.Disk
	requireSigned(t, replica, newPrevote(3, 0, blockX))
	require.Equal(t, protocol.StateIntact, getStatus(cluster.Restart(0, nil, "")).State)

	for evidence, expected := range map[string]protocol.KeyState{
		"": protocol.StateIntact, "copied": protocol.StateRestored,
	} {
		require.Equal(t, expected, connectNode(cluster.Restart(0, unused, evidence)).status.State)
	}
}

// The log has seen two claims and no vote. A stale node then asks it about a height that an earlier process signed.
func TestCompletedLogAttestsNoMarkBelowItsClaims(t *testing.T) {
	world, cluster := startCluster(t, 1, testKey)
	replica := restartAll(cluster, "copied")[0]
	commitClaim(world, newClaim(cluster, testKey))
	commitClaim(world, newClaim(cluster, testKey))
	showHeight(replica)
	status := getStatus(cluster.Restart(0, nil, ""))
	require.Equal(t, protocol.StateIntact, status.State)
	require.EqualValues(t, 3, status.HighWaterMark.Height)
}

func TestPeerProofInheritsWorseProvenanceOfPeers(t *testing.T) {
	for evidence, expected := range map[string]protocol.KeyState{
		"": protocol.StateIntact, "copied": protocol.StateRestored,
	} {
		for _, index := range []int{indexB, indexW} {
			world, cluster, a, _, _ := startTrio(t, testKey)
			a.Stop()
			proveHalt(0, cluster.Restart(index, nil, evidence))
			a = cluster.Restart(indexA, [][]byte{}, "empty")
			heal(world)
			require.True(t, isMember(a))
			require.Equal(t, expected, getLatestGroup(a).State)
		}
	}
}

func TestImportIsValidatedAndNeverLowersMark(t *testing.T) {
	_, cluster := startCluster(t, 1, testKey)
	replica, members := cluster.Replicas[0], protocol.ListMembers(cluster.GetStatuses(testKey), nil)
	last := newPrevote(2, 0, blockX).SignPayload
	for expected, command := range map[string]protocol.Initialize{
		"0 members":       {},
		"imported mark: ": {Members: members, History: &protocol.ProtectionState{HighWaterMark: chain.Position{Height: -1}}},
		"imported lock": {
			Members: members, History: &protocol.ProtectionState{Lock: protocol.Lock{Block: chain.BlockID{Hash: blockX.Hash}}},
		},
		"is not at": {Members: members, LastIssued: &last},
	} {
		require.ErrorContains(t, replica.RunCommand(protocol.Command{Key: testKey.ID(), Initialize: &command}), expected)
	}
	for _, block := range []chain.BlockID{blockX, blockY} {
		last.Block = block
		cluster.Initialize(
			protocol.Initialize{History: &protocol.ProtectionState{HighWaterMark: last.Position}, LastIssued: &last},
		)
	}
	require.Equal(t, blockX, ask(cluster.Restart(0, nil, ""), newPrevote(2, 0, blockY)).getReply().Signed.Block)
}

func TestKeyHasOneRecordPerChain(t *testing.T) {
	consumerKey := stockKey
	consumerKey.ChainID = "consumer"
	world, cluster := startCluster(t, 3, stockKey, consumerKey)
	a := cluster.Replicas[indexA]
	requireOutcome(t, protocol.OutcomeSigned, ask(a, newPrevote(5, 0, blockX)))
	result := sendFrame(a, consumerKey, justifyRequest(world, consumerKey, newPrevote(1, 0, blockY)))
	world.Settle()
	require.True(t, result.getReply().Signed.Verify("consumer", stockKey.PublicKey))
	requireOutcome(t, protocol.OutcomeClosed, ask(a, newPrevote(1, 0, blockY)))
}

// Simulator seed 107608: the claim of a replica that was down during the first claim undid a reported migration.
func TestOmittedReplicaSignsNoValidClaimAlone(t *testing.T) {
	world := newWorld(t)
	cluster := world.NewCluster("main", 3, true, testKey)
	cluster.Replicas[indexB].Stop()
	first := newClaim(cluster, testKey)
	commitClaim(world, first)
	omitted := cluster.Restart(indexB, nil, "")
	signed, _ := signClaim(omitted, newClaim(cluster, testKey))
	require.False(t, signed.IsFullySigned(first))
}
