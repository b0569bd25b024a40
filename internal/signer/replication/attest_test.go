package replication_test

import (
	"testing"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
	"github.com/haltsafe/haltsafe/internal/signer/proof/prooftest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

// attest returns the attestation of process to a new challenge with no request, or nil.
func attest(process *signertest.Process) *protocol.Attestation {
	return attestAfterObserving(process, nil)
}

func attestAfterObserving(process *signertest.Process, observed *chain.SignedMessage) *protocol.Attestation {
	world, node := process.Cluster.World, connectNode(process)
	request := newChallengeRequest(world, &proofpb.Challenge{Salt: uint64(node.connection)})
	request.Observed = observed
	result := node.sendControl(protocol.NodeControl{Challenge: request})
	world.Advance(100 * time.Millisecond)
	return result.getAttestation()
}

func inBothSets(state protocol.KeyState) [2]protocol.KeyState {
	return [2]protocol.KeyState{state, state}
}

func TestAttestationComesFromMajorityRead(t *testing.T) {
	world, _, a, b, w := startTrio(t, testKey)
	world.Isolate(a)
	require.Nil(t, attest(a))
	precommit := newPrecommit(1, 1, blockX)
	requireSigned(t, b, precommit)
	world.InFlight = nil

	world.Isolate(b)
	attestation := attest(a)
	require.True(
		t,
		testKey.PublicKey.Verify(
			attestation.SignBytes(testKey.ChainID, world.Chain.State.GenesisHash),
			attestation.Signature,
		),
	)
	require.Equal(t, inBothSets(protocol.StateContinuous), attestation.States)
	require.Equal(t, precommit.Position, attestation.HighMark)
	require.EqualValues(t, 1, attestation.LockRound)
	require.Zero(t, attestation.LowMark)
	require.Nil(t, attest(w))

	advanceChain(world, 2)
	require.EqualValues(t, -1, attest(a).LockRound)
}

func TestAttestationUsesBestMajority(t *testing.T) {
	world, cluster, a, b, _ := startTrio(t, testKey)
	world.Isolate(a)
	requireSigned(t, b, newPrevote(1, 0, blockX))
	world.InFlight = nil
	a = restartAll(cluster, "")[indexA]
	require.Equal(t, newPrevote(1, 0, blockX).Position, attest(a).LowMark)

	b = cluster.Restart(indexB, nil, "copied")
	heal(world)
	require.Equal(t, inBothSets(protocol.StateIntact), attest(b).States)
	world.Isolate(a)
	require.Equal(t, inBothSets(protocol.StateRestored), attest(b).States)
}

func TestAttestationAndReadWaitForDurability(t *testing.T) {
	_, cluster := startCluster(t, 1, testKey)
	replica := cluster.Replicas[0]
	node := connectNode(replica)
	replica.IsDiskStalled = true
	ask(replica, newPrevote(1, 0, blockX))
	result := node.sendControl(protocol.NodeControl{
		Read: &protocol.Read{ID: 1}, Challenge: newChallengeRequest(cluster.World, prooftest.NewChallenge()),
	})
	require.Zero(t, result.findControl(func(control *protocol.ReplicaControl) bool { return control.ReadID != 0 }))
	require.Nil(t, result.getAttestation())
	replica.IsDiskStalled = false
	replica.Step()
	require.Equal(t, findRead(t, result).Control.Status.HighWaterMark, result.getAttestation().HighMark)
}

func TestSupersededCloneDoesNotAttest(t *testing.T) {
	world, cluster, superseded, b, w := startTrio(t, testKey)
	clone := cluster.Start(indexA, superseded.Machine, superseded.Disk, "")
	world.Isolate(superseded)
	world.Advance(500 * time.Millisecond)
	world.Connect([2]*signertest.Process{clone, b})
	requireSigned(t, clone, newPrevote(1, 0, blockX))
	node := connectNode(superseded)
	world.InFlight = nil
	world.Connect([2]*signertest.Process{superseded, w})
	result := node.sendChallenge(prooftest.NewChallenge())
	world.Connect()
	world.Advance(100 * time.Millisecond)
	require.Equal(t, inBothSets(protocol.StateNone), result.getAttestation().States)

	world.Connect([2]*signertest.Process{superseded, w}, [2]*signertest.Process{clone, w})
	world.Advance(2 * time.Second)
	ask(superseded, newSkip(1, 0))
	require.False(t, isMember(superseded))
	require.Equal(t, inBothSets(protocol.StateNone), attest(superseded).States)
}

func TestLiveChainIsAttestedAsRestored(t *testing.T) {
	world, _, a, _, _ := startTrio(t, testKey)
	request := newChallengeRequest(world, prooftest.NewChallenge())
	request.Halted = false
	attestation := connectNode(a).sendControl(protocol.NodeControl{Challenge: request}).getAttestation()
	require.Equal(t, inBothSets(protocol.StateRestored), attestation.States)

	advanceChain(world, 2)
	require.Equal(t, inBothSets(protocol.StateRestored), attest(a).States, "the replica has just seen a block")
	world.Advance(2 * time.Second)
	require.Equal(t, inBothSets(protocol.StateContinuous), attest(a).States)
}

func TestCounterexample20ClaimCoversEveryHeight(t *testing.T) {
	world, cluster := startCluster(t, 1, testKey)
	replica := restartAll(cluster, "copied")[0]
	world.Chain.CommitBlock([]*chain.Claim{newClaim(cluster, testKey)})
	showHeight(replica)
	world.Advance(2 * time.Second)
	require.Equal(t, [2]protocol.KeyState{protocol.StateRestored, protocol.StateContinuous}, attest(replica).States)
}

func TestObservedSignatureRevealsRollback(t *testing.T) {
	world, cluster, a, b, _ := startTrio(t, testKey)
	backup := a.Disk
	world.Isolate(b)
	signed := ask(a, newPrevote(1, 0, blockX)).getReply().Signed
	world.InFlight = nil
	a.Disk = backup
	replicas := restartAll(cluster, "")
	a, b = replicas[indexA], replicas[indexB]
	require.Equal(t, inBothSets(protocol.StateIntact), attestAfterObserving(a, &signed).States, "the witness has it")

	world.Isolate(replicas[indexW])
	forged := signed
	forged.Round++
	require.Nil(t, attestAfterObserving(a, &forged))
	require.Equal(t, protocol.StateIntact, getStatus(a).State)
	require.Equal(t, inBothSets(protocol.StateRestored), attestAfterObserving(a, &signed).States)
	require.Equal(t, protocol.StateRestored, getStatus(b).State)
	a = cluster.Restart(indexA, nil, "")
	require.Equal(t, protocol.StateRestored, getStatus(a).State)

	heal(world)
	for _, process := range []*signertest.Process{b, cluster.Restart(indexA, nil, "")} {
		require.Equal(t, protocol.StateIntact, getStatus(process).State)
		require.Equal(t, signed.Position, getStatus(process).HighWaterMark)
	}
}

func TestUnknownValidatorsTakeNoAttesterState(t *testing.T) {
	other := signertest.NewKey("validator-2", false)
	world, cluster := startCluster(t, 1, testKey, other)
	replica := cluster.Replicas[0]
	writeCount := replica.WriteCount
	for batch := range 20 {
		requesters := make([]proof.Requester, 2100)
		for index := range requesters {
			requesters[index] = proof.Requester{Validator: chain.PublicKey{byte(batch), byte(index), byte(index >> 8)}, Nonce: 1}
		}
		control := &protocol.NodeControl{
			Hello:     newHello(world),
			Challenge: newChallengeRequest(world, prooftest.NewChallenge(requesters...)),
		}
		require.Empty(t, sendFrame(replica, other, protocol.NodeFrame{Control: control}).getError())
	}
	require.Equal(t, writeCount, replica.WriteCount)
	require.NotNil(t, connectNode(replica).sendChallenge(newChallenge(replica)).getAttestation())
}

func TestPeerThatLostChallengeAsksForIt(t *testing.T) {
	world, _, a, _, _ := startTrio(t, testKey)
	node, request := connectNode(a), newChallengeRequest(world, prooftest.NewChallenge())
	world.Connect()
	node.sendControl(protocol.NodeControl{Challenge: request})
	world.InFlight = nil
	world.IsHeld = nil
	request.Halted = false
	for range 2 {
		require.NotNil(t, node.sendControl(protocol.NodeControl{Challenge: request}).getAttestation())
	}
}

// attesterFixture is a cluster of another validator, which attests to requests about testKey.
type attesterFixture struct {
	world   *signertest.World
	cluster *signertest.Cluster
}

func newAttesterFixture(t *testing.T, world *signertest.World) attesterFixture {
	t.Helper()
	cluster := world.NewCluster("attester", 3, true, signertest.NewKey("validator-2", false))
	commitClaim(world, newClaim(cluster, cluster.Keys[0]))
	showHeight(cluster.Replicas...)
	heal(world)
	return attesterFixture{world, cluster}
}

// storeOn lets only the replicas at the two indexes store challenge, and returns the pending claims that they attest.
func (f attesterFixture) storeOn(holderIndex, peerIndex int, challenge *proofpb.Challenge) []protocol.PendingClaim {
	f.world.Connect([2]*signertest.Process{f.cluster.Replicas[holderIndex], f.cluster.Replicas[peerIndex]})
	challenge.Salt++
	attestation := connectNode(f.cluster.Replicas[holderIndex]).sendChallenge(challenge).getAttestation()
	f.world.InFlight = nil
	return attestation.Pending
}

func (f attesterFixture) wipeReplica(index int) {
	f.cluster.Restart(index, [][]byte{}, "empty")
	heal(f.world)
}

// newMigrationChallenge returns the request of a new cluster, to which the consensus key has moved testKey.
func newMigrationChallenge(world *signertest.World, name string) *proofpb.Challenge {
	claim := newClaim(world.NewCluster(name, 1, false, testKey), testKey)
	return prooftest.NewChallenge(
		proof.Requester{Validator: testKey.PublicKey, Handover: signWithConsensusKey(world, claim)},
	)
}

func signWithConsensusKey(world *signertest.World, claim *chain.Claim) *chain.Claim {
	signature := ed25519.Sign(testKey.PrivateKey, claim.SignBytes(testKey.ChainID, world.Chain.State.GenesisHash))
	claim.Signatures = []chain.ClaimSignature{{Signer: testKey.PublicKey, Signature: chain.Signature(signature)}}
	return claim
}

// A stored a request with one peer and then a claim with the other. After a wipe it must not report the claim as
// uncontested.
func TestPeerProofKeepsRequestBeforeClaim(t *testing.T) {
	for _, peers := range [][2]int{{indexB, indexW}, {indexW, indexB}} {
		world, source := startCluster(t, 1, testKey)
		attester, claim := newAttesterFixture(t, world), newMigrationChallenge(world, "target")
		attester.storeOn(indexA, peers[0], newChallenge(source.Replicas[0]))
		attester.storeOn(indexA, peers[1], claim)
		attester.wipeReplica(indexA)
		attester.cluster.Restart(indexA, nil, "")
		heal(world)
		require.EqualValues(t, 3, attester.storeOn(indexA, peers[1], claim)[0].AskedHeight)
	}
}

func TestPendingClaimCountsOnlyOnMajority(t *testing.T) {
	world, source := startCluster(t, 1, testKey)
	attester, request := newAttesterFixture(t, world), newChallenge(source.Replicas[0])
	require.Zero(t, attester.storeOn(indexA, indexW, newMigrationChallenge(world, "first"))[0].AskedHeight)
	require.Zero(t, attester.storeOn(indexA, indexW, request)[0].AskedHeight, "a later request contests nothing")
	require.EqualValues(t, protocol.NotStored, attester.storeOn(indexB, indexW, request)[0].AskedHeight)
	for _, name := range []string{"second", "third"} {
		require.Len(t, attester.storeOn(indexA, indexW, newMigrationChallenge(world, name)), 2)
	}
}

func TestRivalFirstClaimsNeverBothHaveMajority(t *testing.T) {
	for _, peers := range [][2]int{{indexB, indexW}, {indexW, indexB}} {
		world := newWorld(t)
		attester := newAttesterFixture(t, world)
		var rivals []*proofpb.Challenge
		for _, name := range []string{"first", "second"} {
			rivals = append(rivals, newChallenge(connectNode(world.NewCluster(name, 1, true, testKey).Replicas[0]).process))
		}
		require.Empty(t, attester.storeOn(indexA, peers[0], rivals[0]))
		require.NotEmpty(t, attester.storeOn(indexB, indexW, rivals[1]))
		attester.wipeReplica(indexA)
		require.NotEmpty(t, attester.storeOn(indexA, peers[1], rivals[1]))
	}
}

// runRolledBackHalt shows a restarted testKey attestations to height 1 by validators 1 to len(states), and reports
// whether they unfence it. The first two validators belong to one operator.
func runRolledBackHalt(t *testing.T, powers []int64, states ...protocol.KeyState) bool {
	t.Helper()
	world := newUnpinnedWorld(t)
	cluster := world.NewCluster("main", 1, true, testKey)
	genesis := chaintest.NewChain(powers...)
	validators := genesis.Genesis.Validators
	for index := range validators {
		claim := newClaim(cluster, testKey)
		claim.Validator = validators[index].PublicKey
		claim.ClusterID[0] += byte(index)
		claim.OperatorID = chain.Hash{byte(max(index, 1))}
		validators[index].Claim = claim
	}
	world.Chain = prooftest.NewChain(genesis)
	world.PinTrustRoot(world.Chain.State)
	node := connectNode(cluster.Restart(0, nil, ""))
	challenge := newChallenge(node.process)
	var entries []proof.Entry
	for number, state := range states {
		index, _ := world.Chain.State.Validators.IndexOf(validators[number].PublicKey.Address())
		entries = append(entries, world.Chain.Attest(challenge, prooftest.NewAttestation(state, chain.Position{}), index)...)
	}
	frame := newHaltFrame(world, challenge, node.status.Nonce, 0)
	frame.Evidence.Encoded = world.Chain.EncodeEvidence(entries, protocol.Certificate{})
	node.sendFrame(frame)
	return isMember(node.process)
}

func TestCounterexample18OperatorWithTwoClusters(t *testing.T) {
	powers, intact, continuous := []int64{20, 20, 30, 30}, protocol.StateIntact, protocol.StateContinuous
	require.False(t, runRolledBackHalt(t, powers, intact, intact, continuous))
	require.True(t, runRolledBackHalt(t, powers, intact, intact, continuous, intact))
}

func TestCounterexample19NineTenthsOnline(t *testing.T) {
	powers, intact, restored := []int64{30, 30, 30, 10}, protocol.StateIntact, protocol.StateRestored
	require.False(t, runRolledBackHalt(t, powers, intact, restored, protocol.StateContinuous))
	require.True(t, runRolledBackHalt(t, powers, intact, restored, protocol.StateContinuous, intact))
}
