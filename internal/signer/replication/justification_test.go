package replication_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofenc"
	"github.com/haltsafe/haltsafe/internal/signer/proof/prooftest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

// These tests play a node that holds a key's credential and lies.

// newForgedChain returns a chain with the ID and the genesis hash of the world's, but with a validator of its own.
func newForgedChain(world *signertest.World, height int64) *prooftest.Chain {
	genesis := chaintest.NewChainWithRules(world.Chain.State.Rules, 1)
	publicKey, privateKey := chaintest.NewKey("forger")
	genesis.Keys[publicKey] = privateKey
	genesis.Genesis.Validators[0].PublicKey = publicKey
	forged := prooftest.NewChain(genesis)
	forged.State.GenesisHash = world.Chain.State.GenesisHash
	forged.State.Claims = world.Chain.State.Claims
	for forged.GetHeight() < height {
		forged.CommitBlock(nil)
	}
	return forged
}

func TestForgedValidatorSetRaisesNoMark(t *testing.T) {
	world, cluster, a, b, _ := startTrio(t, testKey)
	request := newPrevote(50, 0, blockX)
	request.Sequence = 1
	frame := protocol.NodeFrame{
		HeightProofs: [][]byte{newForgedChain(world, 50).EncodeHeight(50)},
		Requests:     []protocol.VoteRequest{request},
	}
	restarted := cluster.Restart(indexA, a.Disk, "")
	require.Contains(t, sendFrame(restarted, testKey, frame).getError(), "trust root", "the log has the root")
	heal(world)
	wiped := cluster.Restart(indexA, [][]byte{}, "empty")
	heal(world)
	for _, process := range []*signertest.Process{b, wiped} {
		result := sendFrame(process, testKey, frame)
		require.Contains(t, result.getError(), "trust root")
		require.Zero(t, getStatus(process).HighWaterMark)
	}
	requireSigned(t, b, newPrevote(2, 0, blockX))
}

func TestCounterexample22PrecommitWithoutPolka(t *testing.T) {
	world, _, a, _, _ := startTrio(t, testKey)
	requireSigned(t, a, newPrecommit(1, 0, blockX))
	tooSmall := proofenc.EncodeQuorum(world.Chain.SignVotes(1, chain.StepPrevote, blockY, 0, 1))
	for _, polka := range []protocol.Certificate{
		tooSmall, world.Chain.NewPolka(1, blockX), world.Chain.NewPolka(3, blockY),
	} {
		requireUnsigned(t, askUnjustified(a, newPrecommit(1, 1, blockY), world.Chain.OpenRound(2), polka))
	}
	prevote := newPrevote(1, 2, blockY)
	requireOutcome(t, protocol.OutcomeLocked, askUnjustified(a, prevote))
	for prevote.ProofOfLockRound = range int32(3) {
		requireUnsigned(t, askUnjustified(a, prevote))
	}
	require.Equal(t, blockX, getStatus(a).Lock.Block)

	prevote = newPrevote(1, 4, blockY)
	prevote.ProofOfLockRound = 3
	requireSigned(t, a, prevote)
}

func TestCounterexample23ClaimVerifiedOnce(t *testing.T) {
	world, _, a, _, _ := startTrio(t, testKey)
	requireSigned(t, a, newPrevote(1, 0, blockX))
	target := world.NewCluster("target", 1, false, testKey)
	commitClaim(world, newClaim(target, testKey))
	requireSigned(t, target.Replicas[0], newPrevote(3, 0, blockX))

	withheld := askUnjustified(a, newPrevote(3, 0, blockY))
	require.EqualValues(t, 3, withheld.getNeededHeight())
	showHeight(a)
	requireOutcome(t, protocol.OutcomeFenced, withheld)
}

func TestCounterexample24UnprovenStepAhead(t *testing.T) {
	world, _, a, _, _ := startTrio(t, testKey)
	var waiting []*exchange
	for _, request := range []protocol.VoteRequest{newSkip(1, 1), newPrevote(2, 0, blockX), newPrevote(2, 1, blockX)} {
		waiting = append(waiting, askUnjustified(a, request))
	}
	require.Zero(t, getStatus(a).HighWaterMark)

	advanceChain(world, 2)
	showHeight(a)
	requireOutcome(t, protocol.OutcomeSigned, waiting[1])
	requireUnsigned(t, waiting[2])
	connectNode(a).sendFrame(protocol.NodeFrame{Certificates: []protocol.Certificate{world.Chain.OpenRound(1)}})
	requireOutcome(t, protocol.OutcomeSigned, waiting[2])
	requireUnsigned(t, waiting[0])
}

func TestCounterexample25UnverifiedCertificates(t *testing.T) {
	other := signertest.NewKey("validator-2", false)
	world, cluster := startCluster(t, 3, testKey, other)
	a := cluster.Replicas[indexA]
	polka := world.Chain.NewPolka(0, blockX)
	for kind := range protocol.CertificateKindCount {
		garbage := protocol.Certificate{Kind: kind, Rank: polka.Rank, Encoded: []byte("garbage")}
		require.NotEmpty(t, sendFrame(a, other, protocol.NodeFrame{Certificates: []protocol.Certificate{garbage}}).getError())
	}
	requireSigned(t, a, newPrecommit(2, 0, blockX))
	for _, process := range cluster.Replicas {
		result := connectNode(process).sendControl(protocol.NodeControl{Read: &protocol.Read{ID: 1, Votes: true}})
		require.Equal(
			t,
			[]protocol.Certificate{proofenc.EncodeQuorum(world.Chain.GetView().LastCommit), polka},
			findRead(t, result).Certificates,
		)
	}
}

func TestCommitJustifiesLatePrecommit(t *testing.T) {
	world, _, a, _, _ := startTrio(t, testKey)
	commit := proofenc.EncodeQuorum(world.Chain.SignVotes(2, chain.StepPrecommit, blockX))
	requireOutcome(t, protocol.OutcomeSigned, askUnjustified(a, newPrecommit(1, 2, blockX), commit))

	advanceChain(world, 5)
	showHeight(a)
	requireOutcome(t, protocol.OutcomeClosed, askUnjustified(a, newPrevote(3, 0, blockX)))
	requireUnsigned(t, askUnjustified(a, newPrecommit(4, 2, blockX)))
	requireOutcome(t, protocol.OutcomeSigned, askUnjustified(a, newPrecommit(4, 0, world.Chain.State.LastBlockID)))
}

func TestProofsOfPreviousHeightRemain(t *testing.T) {
	world, _, a, _, _ := startTrio(t, testKey)
	requireSigned(t, a, newVote(1, 1, chain.StepProposal, blockX))
	advanceChain(world, 2)
	showHeight(a)
	requireOutcome(t, protocol.OutcomeSigned, askUnjustified(a, newPrecommit(1, 1, noBlock)))
}

func TestShortHeightProofAsksForFullOne(t *testing.T) {
	world, cluster := startCluster(t, 1, testKey)
	advanceChain(world, 3)
	short := protocol.NodeFrame{HeightProofs: [][]byte{proofenc.EncodeHeight(world.Chain.GetView(), false)}}
	require.Zero(t, sendFrame(cluster.Replicas[0], testKey, short).getNeededHeight())
	result := sendFrame(cluster.Restart(0, nil, ""), testKey, short)
	require.EqualValues(
		t,
		3,
		result.findControl(func(control *protocol.ReplicaControl) bool { return control.NeedsFullProof }).NeedsHeight,
	)
}

func TestNodeCannotReportClaimsOrHeights(t *testing.T) {
	world, cluster := startCluster(t, 1, testKey)
	restarted := cluster.Restart(0, nil, "")
	claims := chain.ClaimEntry{
		Previous:        world.Chain.Genesis.Validators[0].Claim,
		Latest:          newClaim(cluster, testKey),
		EffectiveHeight: 1,
	}
	report := &protocol.Report{Height: 99, Claims: claims}
	result := connectNode(restarted).sendControl(protocol.NodeControl{
		Report:  report,
		Command: &protocol.Command{Report: report, TakeOver: true, Handover: &protocol.Handover{Claims: claims}},
	})
	require.EqualValues(t, 99, result.getNeededHeight())
	require.False(t, isMember(restarted) || getStatus(restarted).TakeOver)
	require.EqualValues(t, 1, getStatus(restarted).Height)
}

func TestProofsAreVerifiedConcurrently(t *testing.T) {
	keys := newKeys(16)
	world, cluster := startCluster(t, 1, keys...)
	replica := cluster.Replicas[0]
	justified := justifyRequest(world, keys[0], newPrecommit(3, 1, blockX))
	var mutex sync.Mutex
	var group sync.WaitGroup
	for index, key := range keys {
		frame := justified
		frame.Key = key.ID()
		frame.Control = &protocol.NodeControl{Hello: newHello(world)}
		if index%2 == 0 {
			frame.Certificates = []protocol.Certificate{{Kind: protocol.KindPolka, Rank: protocol.Rank{Height: 3, Round: 1}}}
		}
		group.Go(func() {
			verified := replica.VerifyNodeFrame(world.Now, &frame)
			mutex.Lock()
			defer mutex.Unlock()
			replica.HandleVerifiedFrame(world.Now, replica.Open(nil), verified)
			replica.Step()
		})
	}
	group.Wait()
	for _, key := range keys {
		_, isSigned := world.GetSigned(key.PublicKey, justified.Requests[0].Position)
		require.True(t, isSigned)
	}
}
