package replication_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofenc"
	"github.com/haltsafe/haltsafe/internal/signer/proof/prooftest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

// The replica indexes: A and B hold the key, W is the witness.
const (
	indexA = iota
	indexB
	indexW
)

var (
	testKey  = signertest.NewKey("validator-1", false)
	stockKey = signertest.NewKey("stock", true)
	blockX   = chaintest.NewBlockID("X")
	noBlock  = chain.BlockID{}
	blockY   = chaintest.NewBlockID("Y")
)

// newUnpinnedWorld returns a world with a chain of four equal validators, of which testKey is one. None has a claim.
func newUnpinnedWorld(t require.TestingT) *signertest.World {
	world := signertest.NewWorld(t)
	world.Chain = prooftest.NewChain(chaintest.NewChainWithRules(signertest.RulesWithoutWindows, 1, 1, 1, 1))
	return world
}

func newWorld(t require.TestingT) *signertest.World {
	world := newUnpinnedWorld(t)
	world.PinTrustRoot(world.Chain.State)
	return world
}

// startCluster returns an unfenced cluster whose keys have signed nothing. testKey has a claim from height 1, and any
// other key of the Haltsafe chain from height 3.
func startCluster(t require.TestingT, count int, keys ...signertest.Key) (*signertest.World, *signertest.Cluster) {
	world := newUnpinnedWorld(t)
	cluster := world.NewCluster("main", count, false, keys...)
	world.Settle()
	cluster.Initialize(protocol.Initialize{Generated: true})
	var claims []*chain.Claim
	for _, key := range keys {
		switch {
		case key.Key == testKey.Key:
			world.Chain.Genesis.Validators[0].Claim = newClaim(cluster, key)
			world.Chain = prooftest.NewChain(world.Chain.Chain)
		case !key.Stock:
			claims = append(claims, newClaim(cluster, key))
		}
	}
	world.PinTrustRoot(world.Chain.State)
	if len(claims) > 0 {
		world.Chain.CommitBlock(claims)
	}
	showHeight(cluster.Replicas...)
	return world, cluster
}

// newClaim returns the key's next claim, for the running replicas of cluster.
func newClaim(cluster *signertest.Cluster, key signertest.Key) *chain.Claim {
	statuses, predecessor := cluster.GetStatuses(key), cluster.World.Chain.State.Claims.Get(key.PublicKey).Latest
	return &chain.Claim{
		Validator: key.PublicKey, Sequence: predecessor.GetSequence() + 1, ClusterID: statuses[0].Replica.ClusterID,
		Members:    protocol.ListMembers(statuses, predecessor),
		OperatorID: chain.ChooseOperatorID(chain.NewestRules, predecessor, statuses[0].Replica.ClusterID, chain.Hash{}),
	}
}

// commitClaim advances the chain to the height at which claim takes effect.
func commitClaim(world *signertest.World, claim *chain.Claim) {
	world.Chain.CommitBlock([]*chain.Claim{claim})
	world.Chain.CommitBlock(nil)
}

func advanceChain(world *signertest.World, height int64) {
	for world.Chain.GetHeight() < height {
		world.Chain.CommitBlock(nil)
	}
}

func newHeightFrame(world *signertest.World) protocol.NodeFrame {
	return protocol.NodeFrame{HeightProofs: [][]byte{world.Chain.EncodeHeight(world.Chain.GetHeight())}}
}

// showHeight proves the chain's height to processes, and settles.
func showHeight(processes ...*signertest.Process) {
	world := processes[0].Cluster.World
	for _, process := range processes {
		require.Empty(world.T, sendFrame(process, process.Cluster.Keys[0], newHeightFrame(world)).getError())
	}
	world.Settle()
}

// justifyRequest advances the chain to the height of request, and returns its frame with all proofs that it needs.
func justifyRequest(world *signertest.World, key signertest.Key, request protocol.VoteRequest) protocol.NodeFrame {
	if key.Stock {
		return protocol.NodeFrame{Requests: []protocol.VoteRequest{request}}
	}
	advanceChain(world, request.Height)
	state := world.Chain.Views[request.Height-1].State
	request.Sequence = state.Claims.Get(key.PublicKey).GetInForce(request.Height).GetSequence()
	frame := protocol.NodeFrame{
		HeightProofs: [][]byte{world.Chain.EncodeHeight(request.Height)},
		Requests:     []protocol.VoteRequest{request},
	}
	if request.Round > 0 {
		skips := world.Chain.SignGroup(state.Validators, newSkip(request.Height, request.Round-1).Message)
		frame.Certificates = append(frame.Certificates, proofenc.EncodeRoundOpening(request.Round, chain.Certificate{skips}))
	}
	polkaRound := request.ProofOfLockRound
	if request.Step == chain.StepPrecommit {
		polkaRound = request.Round
	}
	if polkaRound >= 0 && !request.Block.IsNil() {
		polka := world.Chain.SignGroup(state.Validators, newPrevote(request.Height, polkaRound, request.Block).Message)
		frame.Certificates = append(frame.Certificates, proofenc.EncodeQuorum(polka))
	}
	return frame
}

func startTrio(
	t *testing.T,
	key signertest.Key,
) (world *signertest.World, cluster *signertest.Cluster, a, b, w *signertest.Process) {
	t.Helper()
	world, cluster = startCluster(t, 3, key)
	return world, cluster, cluster.Replicas[indexA], cluster.Replicas[indexB], cluster.Replicas[indexW]
}

func newVote(height int64, round int32, step chain.Step, block chain.BlockID) protocol.VoteRequest {
	message := chain.Message{Position: chain.Position{Height: height, Round: round, Step: step}, Block: block}
	return protocol.VoteRequest{
		ID:            1,
		AcceptRequest: protocol.AcceptRequest{SignPayload: protocol.SignPayload{Message: message}, ProofOfLockRound: -1},
	}
}

func newPrevote(height int64, round int32, block chain.BlockID) protocol.VoteRequest {
	return newVote(height, round, chain.StepPrevote, block)
}

func newPrecommit(height int64, round int32, block chain.BlockID) protocol.VoteRequest {
	return newVote(height, round, chain.StepPrecommit, block)
}

func newSkip(height int64, round int32) protocol.VoteRequest {
	return newVote(height, round, chain.StepSkip, noBlock)
}

// exchange collects the replies to one frame.
type exchange struct{ frames []*protocol.ReplicaFrame }

// sendFrame sends frame on a connection of its own. It delivers no peer frame.
func sendFrame(process *signertest.Process, key signertest.Key, frame protocol.NodeFrame) *exchange {
	result := &exchange{}
	connection := process.Open(func(frame *protocol.ReplicaFrame) { result.frames = append(result.frames, frame) })
	if frame.Control == nil {
		frame.Control = &protocol.NodeControl{Hello: &protocol.Hello{}}
	}
	frame.Key = key.ID()
	process.Send(connection, &frame)
	process.CloseConnection(connection)
	return result
}

// ask sends a request for the cluster's first key, and settles.
func ask(process *signertest.Process, request protocol.VoteRequest) *exchange {
	world, key := process.Cluster.World, process.Cluster.Keys[0]
	result := sendFrame(process, key, justifyRequest(world, key, request))
	world.Settle()
	return result
}

// askUnjustified sends a request of testKey under its first claim with only certificates, and settles.
func askUnjustified(
	process *signertest.Process,
	request protocol.VoteRequest,
	certificates ...protocol.Certificate,
) *exchange {
	request.Sequence = 1
	result := sendFrame(
		process,
		testKey,
		protocol.NodeFrame{Certificates: certificates, Requests: []protocol.VoteRequest{request}},
	)
	process.Cluster.World.Settle()
	return result
}

// getReply returns the last vote reply so far, or the zero reply.
func (e *exchange) getReply() protocol.VoteReply {
	var reply protocol.VoteReply
	for _, frame := range e.frames {
		if frame.Vote != nil {
			reply = *frame.Vote
		}
	}
	return reply
}

func (e *exchange) getError() string {
	for _, frame := range e.frames {
		if frame.Control != nil && frame.Control.Error != "" {
			return frame.Control.Error
		}
	}
	return ""
}

// findControl returns the last control message that matches, or the zero one.
func (e *exchange) findControl(matches func(*protocol.ReplicaControl) bool) protocol.ReplicaControl {
	for _, frame := range slices.Backward(e.frames) {
		if frame.Control != nil && matches(frame.Control) {
			return *frame.Control
		}
	}
	return protocol.ReplicaControl{}
}

func (e *exchange) getNeededHeight() int64 {
	return e.findControl(func(control *protocol.ReplicaControl) bool { return control.NeedsHeight != 0 }).NeedsHeight
}

func requireOutcome(t *testing.T, expected protocol.Outcome, result *exchange) {
	t.Helper()
	require.Equal(t, expected.String(), result.getReply().Outcome.String(), result.getReply().Reason)
}

func requireSigned(t *testing.T, process *signertest.Process, request protocol.VoteRequest) {
	t.Helper()
	result := ask(process, request)
	requireOutcome(t, protocol.OutcomeSigned, result)
	key := process.Cluster.Keys[0]
	require.Equal(t, request.Message, result.getReply().Signed.Message)
	require.True(t, result.getReply().Signed.Verify(key.ChainID, key.PublicKey))
}

func requireUnsigned(t *testing.T, result *exchange) {
	t.Helper()
	require.NotEqual(t, protocol.OutcomeSigned, result.getReply().Outcome)
}

func getStatus(process *signertest.Process) *protocol.KeyStatus {
	return process.GetKeyStatus(process.Cluster.World.Now, process.Cluster.Keys[0].ID())
}

// getLatestGroup returns the group of the latest claim that process knows.
func getLatestGroup(process *signertest.Process) protocol.GroupStatus {
	groups := getStatus(process).Groups
	return groups[len(groups)-1]
}

func isMember(process *signertest.Process) bool { return getLatestGroup(process).Member }

// restartAll restarts every replica from its own disk, and shows it the chain's height.
func restartAll(cluster *signertest.Cluster, restoreEvidence string) []*signertest.Process {
	for index := range cluster.Replicas {
		cluster.Restart(index, nil, restoreEvidence)
	}
	showHeight(cluster.Replicas...)
	return slices.Clone(cluster.Replicas)
}

// heal ends all holds, and leaves time for retries.
func heal(world *signertest.World) {
	world.IsHeld = nil
	world.Advance(2 * time.Second)
}
