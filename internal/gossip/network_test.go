package gossip

import (
	"crypto/sha256"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

// recorder is a Handler that keeps what it is given.
type recorder struct {
	mutex            sync.Mutex
	proposals        []chain.SignedMessage
	blocks           map[chain.BlockID][]byte
	signers          map[chain.Message]chain.Bitmap
	conflicts        []int
	recoveries       []string
	peerHeight       int64
	badBlocks        []chain.BlockID
	latestStatements map[chain.Address]Statement
	stored           map[chain.BlockID][]byte
}

func newRecorder() *recorder {
	return &recorder{
		blocks: map[chain.BlockID][]byte{}, signers: map[chain.Message]chain.Bitmap{}, stored: map[chain.BlockID][]byte{},
		latestStatements: map[chain.Address]Statement{},
	}
}

func (r *recorder) newOptions() Options {
	return Options{
		ChainID: chaintest.ChainID, Handler: r, OnRecoveryFrom: r.recordRecovery, OnStatements: r.recordStatements,
		OnBadBlock: r.recordBadBlock, Logger: slog.New(slog.DiscardHandler),
	}
}

func (r *recorder) recordBadBlock(_ int64, id chain.BlockID) {
	r.runLocked(func() { r.badBlocks = append(r.badBlocks, id) })
}

func (r *recorder) recordStatements(statements []Statement) {
	r.runLocked(func() {
		for _, statement := range statements {
			if statement.SignedAfter >= r.latestStatements[statement.Validator].SignedAfter {
				r.latestStatements[statement.Validator] = statement
			}
		}
	})
}

func (r *recorder) runLocked(action func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	action()
}

func (r *recorder) OnProposal(proposal chain.SignedMessage) {
	r.runLocked(func() { r.proposals = append(r.proposals, proposal) })
}

func (r *recorder) OnBlock(_ int64, id chain.BlockID, encoded []byte) {
	r.runLocked(func() { r.blocks[id] = encoded })
}

func (r *recorder) OnVotes(group *chain.VoteGroup) {
	r.runLocked(func() {
		signers := r.signers[group.Message]
		signers.Merge(group.Signers)
		r.signers[group.Message] = signers
	})
}

func (r *recorder) OnConflict(validatorIndex int, first, second chain.SignedMessage) {
	if first.Position == second.Position && first.Block != second.Block {
		r.runLocked(func() { r.conflicts = append(r.conflicts, validatorIndex) })
	}
}

func (r *recorder) recordRecovery(_ chain.Address, payload []byte) {
	r.runLocked(func() { r.recoveries = append(r.recoveries, string(payload)) })
}

func (r *recorder) OnPeerHeight(_ p2p.ID, height int64) {
	r.runLocked(func() { r.peerHeight = height })
}

func (r *recorder) OnReachability(int64, chain.Bitmap) {}

func (r *recorder) LoadBlock(_ int64, id chain.BlockID) (encoded []byte) {
	r.runLocked(func() { encoded = r.stored[id] })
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
	memory    p2ptest.MemoryNetwork
	partition p2ptest.Partition
}

func startNetwork(t *testing.T, nodeCount int) *testNetwork {
	network, hosts := newNetwork(t, nodeCount, func(int, *p2p.Options) {}, nil)
	p2ptest.Start(t, hosts...)
	return network
}

// runOnFakeClock runs test on a clock that advances only while all its goroutines wait. Every network
// needs it: on a busy machine, queued chunks expire and relays change, and a test without repair cannot recover.
func runOnFakeClock(t *testing.T, test func(*testing.T)) {
	// In Go 1.26 the timers of a bubble share one context of the race detector, which crashes if two fire in parallel.
	// GOMAXPROCS is global, so the caller must not use T.Parallel.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, test)
}

func readFakeBootClock() time.Duration { return time.Duration(time.Now().UnixNano()) }

func newOnFakeClock(host *p2p.Host, options Options) *Gossip {
	gossip := New(host, options)
	gossip.readBootClock = readFakeBootClock
	return gossip
}

// newNetwork returns hosts that are not running yet. Node IDs ascend with the validator index, so both rank alike.
func newNetwork(
	t *testing.T, nodeCount int, edit func(int, *p2p.Options), hooks map[int]Hooks,
) (*testNetwork, []*p2p.Host) {
	network := &testNetwork{Chain: chaintest.NewChain(slices.Repeat([]int64{1}, nodeCount)...), t: t}
	endorseHost := func(index int, options *p2p.Options) {
		p2ptest.Endorse(options, network.Keys[network.State.Validators.At(index).PublicKey])
	}
	hosts := p2ptest.NewHosts(t, nodeCount, network.memory.Install, network.partition.Install, edit, endorseHost)
	for index, host := range hosts {
		recorder := newRecorder()
		options := recorder.newOptions()
		options.Hooks = hooks[index]
		node := testNode{newOnFakeClock(host, options), recorder}
		node.SetState(network.State, nil)
		node.SetOwnStatement(Statement{PrecommitBound: int64(index) - 1, CanVote: true})
		p2ptest.RunInBackground(t, node.Run)
		network.nodes = append(network.nodes, node)
	}
	return network, hosts
}

func advanceState(t testing.TB, state *chain.State) *chain.State {
	next := *state
	following, err := state.NextValidators.Advance(nil)
	require.NoError(t, err)
	next.Height = state.Height + 1
	next.LastValidators = state.Validators
	next.Validators = state.NextValidators
	next.NextValidators = following
	return &next
}

func newTestBlock(size int) ([]byte, *Parts, chain.BlockID) {
	encoded := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(encoded)
	parts := SplitBlock(encoded)
	return encoded, parts, chain.BlockID{
		Hash: sha256.Sum256(encoded), PartsHash: parts.Hash, PartCount: parts.Count, Time: 1,
	}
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

func (n *testNetwork) publishVotes(message chain.Message, indexes ...int) {
	for _, index := range indexes {
		n.nodes[index].PublishVotes(n.SignGroup(n.State.Validators, message, index))
	}
}

// waitUntil waits until condition holds for each node of indexes, with its recorder locked.
func (n *testNetwork) waitUntil(indexes []int, description string, condition func(index int, node testNode) bool) {
	n.t.Helper()
	for _, index := range indexes {
		node := n.nodes[index]
		require.Eventually(n.t, func() (holds bool) {
			node.recorder.runLocked(func() { holds = condition(index, node) })
			return holds
		}, p2ptest.Timeout, 2*time.Millisecond, "node %d: %s", index, description)
	}
}

// waitForQuorum counts a node's own vote, which is not delivered to it.
func (n *testNetwork) waitForQuorum(message chain.Message, indexes []int, voters []int) {
	n.t.Helper()
	n.waitUntil(indexes, "quorum for "+message.String(), func(index int, node testNode) bool {
		signers := node.signers[message].Clone()
		if slices.Contains(voters, index) {
			signers.Set(index)
		}
		return n.State.Validators.HasQuorum(int64(signers.Count()))
	})
}
