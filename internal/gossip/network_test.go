package gossip

import (
	"crypto/sha256"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

// recorder is a Handler that keeps what it is given.
type recorder struct {
	mutex      sync.Mutex
	proposals  []chain.SignedMessage
	blocks     map[chain.BlockID][]byte
	signers    map[chain.Message]chain.Bitmap
	conflicts  []int
	recoveries []string
	peerHeight int64
	stored     map[chain.BlockID][]byte
}

func newRecorder() *recorder {
	return &recorder{blocks: map[chain.BlockID][]byte{}, signers: map[chain.Message]chain.Bitmap{}, stored: map[chain.BlockID][]byte{}}
}

func (recorder *recorder) runLocked(action func()) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	action()
}

func (recorder *recorder) OnProposal(proposal chain.SignedMessage) {
	recorder.runLocked(func() { recorder.proposals = append(recorder.proposals, proposal) })
}

func (recorder *recorder) OnBlock(_ int64, id chain.BlockID, encoded []byte) {
	recorder.runLocked(func() { recorder.blocks[id] = encoded })
}

func (recorder *recorder) OnVotes(group *chain.VoteGroup) {
	recorder.runLocked(func() {
		signers := recorder.signers[group.Message]
		signers.Merge(group.Signers)
		recorder.signers[group.Message] = signers
	})
}

func (recorder *recorder) OnConflict(validatorIndex int, first, second chain.SignedMessage) {
	if first.Position == second.Position && first.Block != second.Block {
		recorder.runLocked(func() { recorder.conflicts = append(recorder.conflicts, validatorIndex) })
	}
}

func (recorder *recorder) OnRecovery(payload []byte) {
	recorder.runLocked(func() { recorder.recoveries = append(recorder.recoveries, string(payload)) })
}

func (recorder *recorder) OnPeerHeight(_ p2p.ID, height int64) {
	recorder.runLocked(func() { recorder.peerHeight = height })
}

func (recorder *recorder) OnReachability(int64, chain.Bitmap) {}

func (recorder *recorder) LoadBlock(_ int64, id chain.BlockID) (encoded []byte) {
	recorder.runLocked(func() { encoded = recorder.stored[id] })
	return encoded
}

type testNode struct {
	*Gossip
	*recorder
}

// testNetwork has one node per validator of equal power. Node i votes as validator i, and the
// first 16 nodes are the relays.
type testNetwork struct {
	*chaintest.Chain
	t         *testing.T
	nodes     []testNode
	partition p2ptest.Partition
}

func startNetwork(t *testing.T, nodeCount int) *testNetwork {
	t.Parallel()
	network := &testNetwork{Chain: chaintest.NewChain(slices.Repeat([]int64{1}, nodeCount)...), t: t}
	hosts := p2ptest.NewHosts(t, nodeCount, network.partition.Install, func(index int, options *p2p.Options) {
		options.Validator = network.State.Validators.At(index).Address
	})
	for index, host := range hosts {
		recorder := newRecorder()
		node := testNode{New(host, Options{
			ChainID: chaintest.ChainID, Validator: network.State.Validators.At(index).Address, Handler: recorder, Logger: slog.New(slog.DiscardHandler),
		}), recorder}
		node.SetState(network.State, nil)
		p2ptest.RunInBackground(t, node.Run)
		network.nodes = append(network.nodes, node)
	}
	p2ptest.Start(t, hosts...)
	return network
}

func advanceState(t testing.TB, state *chain.State) *chain.State {
	next := *state
	following, err := state.NextValidators.Advance(nil)
	require.NoError(t, err)
	next.Height, next.LastValidators, next.Validators, next.NextValidators = state.Height+1, state.Validators, state.NextValidators, following
	return &next
}

func newTestBlock(size int) ([]byte, *Parts, chain.BlockID) {
	encoded := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(encoded)
	parts := SplitBlock(encoded)
	return encoded, parts, chain.BlockID{Hash: sha256.Sum256(encoded), PartsHash: parts.Hash, PartCount: parts.Count, Time: 1}
}

func newVote(height int64, round int32, step chain.Step, block chain.BlockID) chain.Message {
	return chain.Message{Position: chain.Position{Height: height, Round: round, Step: step}, Block: block}
}

func signProposal(testChain *chaintest.Chain, state *chain.State, id chain.BlockID) chain.SignedMessage {
	message := newVote(state.Height+1, 0, chain.StepProposal, id)
	message.POLRound = -1
	return testChain.Sign(state.Validators, state.Validators.ProposerAt(0), message)
}

func listRange(start, end int) (indexes []int) {
	for index := start; index < end; index++ {
		indexes = append(indexes, index)
	}
	return indexes
}

func (network *testNetwork) publishVotes(message chain.Message, indexes ...int) {
	for _, index := range indexes {
		network.nodes[index].PublishVotes(network.SignGroup(network.State.Validators, message, index))
	}
}

// waitUntil waits until condition holds for each node of indexes, with its recorder locked.
func (network *testNetwork) waitUntil(indexes []int, description string, condition func(index int, node testNode) bool) {
	network.t.Helper()
	for _, index := range indexes {
		node := network.nodes[index]
		require.Eventually(network.t, func() (holds bool) {
			node.recorder.runLocked(func() { holds = condition(index, node) })
			return holds
		}, p2ptest.Timeout, 2*time.Millisecond, "node %d: %s", index, description)
	}
}

// waitForQuorum counts a node's own vote, which is not delivered to it.
func (network *testNetwork) waitForQuorum(message chain.Message, indexes []int, voters []int) {
	network.t.Helper()
	network.waitUntil(indexes, "quorum for "+message.String(), func(index int, node testNode) bool {
		signers := node.signers[message].Clone()
		if slices.Contains(voters, index) {
			signers.Set(index)
		}
		return network.State.Validators.HasQuorum(int64(signers.Count()))
	})
}
