package safety_test

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/prooftest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

// These tests drive one KeyState, at index 0 of three. Those of package replication cover whole clusters.

var (
	publicKey, privateKey    = chaintest.NewKey("validator-1")
	ownCluster, otherCluster = chain.Hash{1}, chain.Hash{2}
	// runningMembers are the processes of the own cluster, and otherMembers those of the other.
	runningMembers = []chain.ClaimMember{newMember("a"), newMember("b"), newMember("w")}
	otherMembers   = []chain.ClaimMember{newMember("x"), newMember("y"), newMember("z")}
	// Under a claim with one of these lists, the own replica has restarted, has moved, or was absent.
	restartedMembers = replaceOwnMember(
		chain.ClaimMember{ReplicaKey: runningMembers[0].ReplicaKey, Identity: runningMembers[0].Identity},
	)
	movedMembers    = replaceOwnMember(newMember("old"))
	omittingMembers = replaceOwnMember(chain.ClaimMember{})
)

func newMember(name string) chain.ClaimMember {
	replicaKey, _ := chaintest.NewKey(name)
	return chain.ClaimMember{
		ReplicaKey:  replicaKey,
		Identity:    sha256.Sum256([]byte(name)),
		Incarnation: chain.Incarnation{Counter: 1, Random: uint64(name[0])},
	}
}

func replaceOwnMember(own chain.ClaimMember) []chain.ClaimMember {
	return append([]chain.ClaimMember{own}, runningMembers[1:]...)
}

func signAs(name string, signBytes []byte) chain.Signature {
	_, key := chaintest.NewKey(name)
	return chain.Signature(ed25519.Sign(key, signBytes))
}

func atHeight(height int64) chain.Position {
	return chain.Position{Height: height, Step: chain.StepPrevote}
}

type fixture struct {
	*safety.KeyState
	t              *testing.T
	key            protocol.Key
	shared         *safety.Chain
	testChain      *prooftest.Chain
	height         *proof.Height
	isWitness      bool
	hasNoNode      bool
	formerIdentity chain.Hash
}

// newFixture returns a fenced key with a complete log, on a chain at height 1.
func newFixture(t *testing.T) *fixture {
	f := &fixture{
		t:         t,
		key:       protocol.Key{ChainID: chaintest.ChainID, PublicKey: publicKey},
		testChain: prooftest.NewChain(chaintest.NewChain(1)),
	}
	f.startProcess(runningMembers[0], &signerpb.LogKey{Initialized: true})
	return f
}

// newClaimedFixture is newFixture at height 3, from which claim 1 names cluster and members.
func newClaimedFixture(t *testing.T, cluster chain.Hash, members []chain.ClaimMember) *fixture {
	f := newFixture(t)
	f.commitClaim(f.newClaim(1, cluster, members))
	return f
}

func (f *fixture) startProcess(member chain.ClaimMember, stored *signerpb.LogKey) {
	f.KeyState = safety.NewKeyState(&safety.Process{
		ClusterID:      ownCluster,
		Count:          3,
		FormerIdentity: f.formerIdentity,
		IsWitness:      f.isWitness,
		Member:         member,
		SignAsReplica:  func(signBytes []byte) chain.Signature { return signAs("a", signBytes) },
	}, f.key.ID())
	require.NoError(f.t, f.ReplayState(stored))
	f.FinishReplay(false)
	f.shared = &safety.Chain{}
	f.Activate(f.key, f.shared)
	f.applyEvent(safety.Started{})
	if !f.key.Stock && !f.hasNoNode {
		f.proveHeight()
	}
}

// restartProcess starts the next process from the log, after change has edited that.
func (f *fixture) restartProcess(change func(*signerpb.LogKey)) {
	member, stored := runningMembers[0], f.ToProto()
	member.Incarnation = chain.Incarnation{Counter: 2, Random: f.GetLatestGroup().GetIncarnations()[0].Random + 1000}
	if change != nil {
		change(stored)
	}
	f.startProcess(member, stored)
}

func (f *fixture) applyEvent(event safety.Event) safety.Effects {
	f.t.Helper()
	effects, err := f.Apply(event)
	require.NoError(f.t, err)
	return effects
}

func (f *fixture) requireRefused(event safety.Event, reason string) {
	f.t.Helper()
	_, err := f.Apply(event)
	require.ErrorContains(f.t, err, reason)
}

func (f *fixture) proveHeight() safety.Effects {
	var err error
	f.height, err = proof.VerifyHeight(
		f.key.ChainID,
		proof.NewTrustRoot(f.testChain.State),
		nil,
		f.testChain.EncodeHeight(f.testChain.GetHeight()),
		time.Time{},
	)
	require.NoError(f.t, err)
	f.shared.AddHeight(f.height)
	return f.applyEvent(safety.HeightProven{Height: f.height})
}

func (f *fixture) commitBlock(claims ...*chain.Claim) safety.Effects {
	f.testChain.CommitBlock(claims)
	return f.proveHeight()
}

// commitClaim advances to the height at which claim takes effect.
func (f *fixture) commitClaim(claim *chain.Claim) safety.Effects {
	f.commitBlock(claim)
	return f.commitBlock()
}

// newClaim returns a claim that the consensus key has signed.
func (f *fixture) newClaim(sequence uint64, cluster chain.Hash, members []chain.ClaimMember) *chain.Claim {
	claim := &chain.Claim{Validator: publicKey, Sequence: sequence, ClusterID: cluster, Members: members}
	signature := ed25519.Sign(privateKey, claim.SignBytes(f.key.ChainID, f.testChain.State.GenesisHash))
	claim.Signatures = []chain.ClaimSignature{{Signer: publicKey, Signature: chain.Signature(signature)}}
	return claim
}

// newJoin returns the request of a member of the latest group, which has registered all running processes.
func (f *fixture) newJoin(index int) safety.JoinReceived {
	group := f.GetLatestGroup()
	join := protocol.Join{
		Sequence: group.GetSequence(),
		Member:   true,
		Incarnations: protocol.IncarnationVector{
			group.GetIncarnations()[0],
			runningMembers[1].Incarnation,
			runningMembers[2].Incarnation,
		},
	}
	return safety.JoinReceived{Index: index, Identity: runningMembers[index].Identity, Join: join}
}

func (f *fixture) newReply(index int) safety.JoinReceived {
	reply := f.newJoin(index)
	reply.ReplyTo = reply.Incarnations[0]
	return reply
}

func (f *fixture) noteMissing(position chain.Position) {
	join := f.newJoin(1)
	join.Missing = position
	f.applyEvent(join)
}

func (f *fixture) newRequest(height int64, round int32, step chain.Step, block chain.BlockID) *protocol.AcceptRequest {
	return &protocol.AcceptRequest{
		SignPayload: protocol.SignPayload{
			Message: newMessage(height, round, step, block),
		},
		Sequence:         f.GetGroupAt(height).GetSequence(),
		ProofOfLockRound: -1,
	}
}

func (f *fixture) acceptPrevote(height int64) (*safety.Entry, safety.Effects) {
	return f.AcceptForwarded(f.newRequest(height, 0, chain.StepPrevote, blockX))
}

var senderB = safety.Sender{Index: 1, Incarnation: runningMembers[1].Incarnation}

func newAcknowledgement(request *protocol.AcceptRequest) *protocol.PeerVote {
	return &protocol.PeerVote{AcceptRequest: *request, To: runningMembers[0].Incarnation, Durable: true}
}

func (f *fixture) issuePrevote(height int64) {
	entry, _ := f.acceptPrevote(height)
	f.NoteDurable(entry)
	f.NoteAcknowledged(senderB, newAcknowledgement(&entry.AcceptRequest), entry)
	require.True(f.t, f.TryIssue(entry))
}

func (f *fixture) describeLatest() protocol.GroupStatus { return f.DescribeGroup(f.GetLatestGroup()) }

// newEvidence returns the attestations of all validators, which hold pending, to the key's request.
func (f *fixture) newEvidence(pending ...protocol.PendingClaim) []byte {
	content := prooftest.NewAttestation(protocol.StateContinuous, chain.Position{})
	content.Pending = pending
	return f.testChain.EncodeEvidence(
		f.testChain.Attest(prooftest.NewChallenge(f.GetRequester()), content),
		protocol.Certificate{},
	)
}

func (f *fixture) newHaltProof() safety.HaltProven {
	halt, err := proof.VerifyHalt(f.height, f.GetRequester(), f.newEvidence())
	require.NoError(f.t, err)
	return safety.HaltProven{Requester: f.GetRequester(), Halt: halt}
}
