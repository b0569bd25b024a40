package session_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/migration"
	"github.com/haltsafe/haltsafe/internal/signer/proof/prooftest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
	"github.com/haltsafe/haltsafe/internal/signer/session"
	"github.com/haltsafe/haltsafe/internal/signer/session/recovery"
	"github.com/haltsafe/haltsafe/internal/signer/session/recovery/recoverypb"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

const tickInterval = 50 * time.Millisecond

// network runs sessions and signers with no consensus engine: the test decides when blocks commit.
type network struct {
	*signertest.World
	t     testing.TB
	chain *chaintest.Chain
	view  protocol.View
	// nodes begins with one node per validator, by validator index.
	nodes  []*node
	claims map[chain.PublicKey]*chain.Claim
	queue  []func()
	// finalization is the application's result for the next block.
	finalization abci.ResponseFinalizeBlock
	// isRecoveryDropped and editRecovery, if set, filter and change recovery payloads.
	editRecovery      func(*recoverypb.Payload)
	isRecoveryDropped func(from, to *node) bool
	isPayloadDropped  func(to *node, payload *recoverypb.Payload) bool
	// getRecoveryDelay, if set, delays each payload.
	getRecoveryDelay             func(from *node) time.Duration
	delayed                      map[time.Duration][]func()
	unicastCount, broadcastCount int
}

type node struct {
	*session.Session
	network  *network
	key      signertest.Key
	address  chain.Address
	cluster  *signertest.Cluster
	links    []link
	isDown   bool
	deadline time.Duration
	results  []protocol.SignResult
	record   *protocol.Record
	// isFrameDropped, if set, filters the frames for replicas.
	isFrameDropped func(*protocol.NodeFrame) bool
}

type link struct {
	process    *signertest.Process
	connection replication.ConnectionID
}

// newNetwork starts validators of equal power at genesis. The first has replicaCount replicas, the others one.
func newNetwork(t testing.TB, validatorCount, replicaCount int) *network {
	return newNetworkWithRules(t, signertest.RulesWithoutWindows, validatorCount, replicaCount)
}

func newNetworkWithRules(t testing.TB, rules chain.RulesVersion, validatorCount, replicaCount int) *network {
	testChain := chaintest.NewChainWithRules(rules, slices.Repeat([]int64{1}, validatorCount)...)
	network := &network{
		World: signertest.NewWorld(t), t: t, chain: testChain,
		view:   protocol.View{State: testChain.State, CaughtUp: true},
		claims: map[chain.PublicKey]*chain.Claim{}, delayed: map[time.Duration][]func(){},
	}
	network.PinTrustRoot(testChain.State)
	for index := range validatorCount {
		publicKey := testChain.State.Validators.At(index).PublicKey
		key := signertest.Key{
			Key: protocol.Key{ChainID: chaintest.ChainID, PublicKey: publicKey}, PrivateKey: testChain.Keys[publicKey],
		}
		cluster := network.NewCluster(fmt.Sprint("cluster", index), replicaCount, true, key)
		network.addNode(cluster, cluster.Replicas...)
		replicaCount = 1
	}
	return network
}

// startLiveNetwork returns a network of four in which every key is continuous, and the first one's node.
func startLiveNetwork(t *testing.T, replicaCount int) (*network, *node) {
	network := newNetwork(t, 4, replicaCount)
	network.runUntilReady(network.nodes...)
	network.commitBlocks(4)
	for _, node := range network.nodes {
		require.Equal(t, protocol.StateContinuous, node.getStatus().State)
	}
	return network, network.nodes[0]
}

func (n *network) addNode(cluster *signertest.Cluster, processes ...*signertest.Process) *node {
	added := &node{network: n, key: cluster.Keys[0], address: cluster.Keys[0].PublicKey.Address(), cluster: cluster}
	n.nodes = append(n.nodes, added)
	added.restart(processes...)
	return added
}

// restart replaces the session with one that is connected to processes.
func (n *node) restart(processes ...*signertest.Process) {
	network := n.network
	for _, link := range n.links {
		link.process.CloseConnection(link.connection)
	}
	n.Session = session.New(session.Config{
		PublicKey: n.key.PublicKey, ChainID: chaintest.ChainID, Random: uint64(network.Now),
		WallOrigin: network.chain.Genesis.Time,
	})
	n.links = nil
	n.isDown = false
	n.record = nil
	n.SetView(network.Now, network.view)
	n.connect(processes...)
}

func (n *node) connect(processes ...*signertest.Process) {
	network, current := n.network, n.Session
	for _, process := range processes {
		endpoint := len(n.links)
		n.links = append(n.links, link{process, process.Open(func(frame *protocol.ReplicaFrame) {
			n.enqueue(func() { current.HandleFrame(network.Now, endpoint, frame) })
		})})
		n.HandleConnected(network.Now, endpoint)
	}
	n.flush()
}

// sendControl delivers a frame on the node's connection to endpoint, after those that its session has sent.
func (n *node) sendControl(endpoint int, control protocol.NodeControl) {
	n.network.settle()
	link := n.links[endpoint]
	link.process.Send(link.connection, &protocol.NodeFrame{Key: n.key.ID(), Control: &control})
}

// restartWithSigner restarts the node and all its replicas, from disks if given.
func (n *node) restartWithSigner(restoreSign string, disks ...[][]byte) {
	disks = append(disks, nil, nil, nil)
	for index := range n.cluster.Replicas {
		n.cluster.Restart(index, disks[index], restoreSign)
	}
	n.restart(n.cluster.Replicas...)
}

func (n *node) backUpSigner() [][][]byte {
	var disks [][][]byte
	for _, process := range n.cluster.Replicas {
		disks = append(disks, process.Disk)
	}
	return disks
}

func (n *node) enqueue(handle func()) {
	n.network.queue = append(n.network.queue, func() {
		if !n.isDown {
			handle()
			n.flush()
		}
	})
}

func (n *node) flush() {
	network, output := n.network, n.Flush()
	n.deadline = output.Deadline
	n.results = append(n.results, output.Results...)
	if output.Record != nil {
		n.record = output.Record
	}
	for _, frame := range output.Frames {
		if n.isFrameDropped != nil && n.isFrameDropped(frame.Frame) {
			continue
		}
		link := n.links[frame.Endpoint]
		network.queue = append(network.queue, func() { link.process.Send(link.connection, frame.Frame) })
	}
	for _, claim := range output.Claims {
		require.NoError(network.t, network.view.State.CheckClaim(claim))
		if network.claims[claim.Validator] == nil {
			network.claims[claim.Validator] = claim
		}
	}
	for _, message := range output.Recovery {
		if network.editRecovery != nil {
			wire, err := recovery.DecodePayload(message.Payload)
			require.NoError(network.t, err)
			network.editRecovery(wire)
			message.Payload = chain.MustMarshal(wire)
		}
		isBroadcast := message.To == chain.Address{}
		if isBroadcast {
			network.broadcastCount++
		} else {
			network.unicastCount++
		}
		for _, receiver := range network.nodes {
			if (isBroadcast || receiver.address == message.To) &&
				(network.isRecoveryDropped == nil || !network.isRecoveryDropped(n, receiver)) {
				network.deliverRecovery(n, receiver, message.Payload)
			}
		}
	}
}

func (n *network) deliverRecovery(sender, receiver *node, payload []byte) {
	if n.isPayloadDropped != nil {
		if wire, err := recovery.DecodePayload(payload); err == nil && n.isPayloadDropped(receiver, wire) {
			return
		}
	}
	deliver := func() { receiver.enqueue(func() { receiver.HandleRecovery(n.Now, sender.address, payload) }) }
	if n.getRecoveryDelay == nil {
		deliver()
		return
	}
	arrival := n.Now + n.getRecoveryDelay(sender).Truncate(tickInterval) + tickInterval
	n.delayed[arrival] = append(n.delayed[arrival], deliver)
}

func (n *network) settle() {
	for n.Settle(); len(n.queue) > 0; n.Settle() {
		queue := n.queue
		n.queue = nil
		for _, handle := range queue {
			handle()
		}
	}
}

func (n *network) run(duration time.Duration) {
	for end := n.Now + duration; n.Now < end; {
		n.Now += tickInterval
		for _, deliver := range n.delayed[n.Now] {
			deliver()
		}
		for _, node := range n.nodes {
			if node.deadline != 0 && node.deadline <= n.Now {
				node.enqueue(func() { node.HandleTick(n.Now) })
			}
		}
		n.settle()
	}
}

// runUntil returns the simulated time that condition took.
func (n *network) runUntil(condition func() bool) time.Duration {
	n.t.Helper()
	start := n.Now
	for !condition() {
		require.Less(n.t, n.Now-start, 30*time.Second, "the condition is still false")
		n.run(tickInterval)
	}
	return n.Now - start
}

func (n *network) runUntilReady(nodes ...*node) time.Duration {
	n.t.Helper()
	return n.runUntil(func() bool {
		return !slices.ContainsFunc(nodes, func(node *node) bool { return !node.GetStatus().Ready })
	})
}

func (n *node) getStatus() *protocol.KeyStatus { return n.cluster.GetStatuses(n.key)[0] }

func (n *network) getHeight() int64 { return n.view.State.Height + 1 }

func (n *network) newMessage(round int32, step chain.Step, block chain.BlockID) chain.Message {
	return chain.Message{Position: chain.Position{Height: n.getHeight(), Round: round, Step: step}, Block: block}
}

// openRound returns votes that open round at the current height, or nil for round 0.
func (n *network) openRound(round int32) chain.Certificate {
	if round == 0 {
		return nil
	}
	return chain.Certificate{n.signByAll(round-1, chain.StepSkip, chain.BlockID{})}
}

func (n *network) signByAll(round int32, step chain.Step, block chain.BlockID) *chain.VoteGroup {
	return n.chain.SignGroup(n.view.State.Validators, n.newMessage(round, step, block))
}

// sign returns the last result for request once all frames have been delivered, or the zero result. It adds the
// certificates that request lacks.
func (n *node) sign(request protocol.SignRequest) protocol.SignResult {
	message := request.Message
	if request.RoundCertificate == nil {
		request.RoundCertificate = n.network.openRound(message.Round)
	}
	if request.Polka == nil && message.Step == chain.StepPrecommit && !message.Block.IsNil() {
		request.Polka = n.network.signByAll(message.Round, chain.StepPrevote, message.Block)
	}
	n.results = nil
	n.enqueue(func() { n.Sign(n.network.Now, request) })
	n.network.settle()
	return n.findResult(request.Message)
}

func (n *node) vote(round int32, step chain.Step, block chain.BlockID) protocol.SignResult {
	return n.sign(protocol.SignRequest{Message: n.network.newMessage(round, step, block), ProofOfLockRound: -1})
}

func (n *node) findResult(message chain.Message) protocol.SignResult {
	for _, result := range slices.Backward(n.results) {
		if result.Requested == message {
			return result
		}
	}
	return protocol.SignResult{}
}

func (n *network) setView(view protocol.View) {
	n.view = view
	for _, node := range n.nodes {
		node.enqueue(func() { node.SetView(n.Now, view) })
	}
	n.settle()
}

func (n *network) enterRound(round int32) {
	view := n.view
	view.Round = round
	view.RoundCertificate = n.openRound(round)
	n.setView(view)
}

// commitBlocks has every running node precommit a block in round 5, which no test burns, and commits it
// with the pooled claims. It returns the number of blocks that the first validator's key has signed.
func (n *network) commitBlocks(count int) int {
	n.t.Helper()
	signedCount := 0
	for range count {
		if n.commitBlock(); n.view.LastCommit.Signers.Has(0) {
			signedCount++
		}
		n.run(time.Second)
	}
	return signedCount
}

// commitBlock is one step of commitBlocks, after which no time passes.
func (n *network) commitBlock() {
	n.t.Helper()
	state := n.view.State
	claims, blockTime := slices.Collect(maps.Values(n.claims)), n.chain.Genesis.Time.Add(n.Now)
	content, block := prooftest.NewBlock(state, n.view.LastCommit, claims, blockTime, nil)
	commit := &chain.VoteGroup{Message: n.newMessage(5, chain.StepPrecommit, block)}
	for _, node := range n.nodes {
		if result := node.vote(5, chain.StepPrecommit, block); result.Outcome == protocol.OutcomeSigned {
			index, _ := state.Validators.IndexOf(node.address)
			commit.Add(index, result.Signed.Signature)
		}
	}
	require.NoError(n.t, state.Validators.VerifyQuorum(state.ChainID, commit))
	next, err := state.Advance(content, block, &n.finalization, chain.Hash{})
	require.NoError(n.t, err)
	clear(n.claims)
	n.finalization.Reset()
	n.setView(protocol.View{
		State: next, PreviousState: state, LastBlock: content, LastCommit: commit,
		RecordedCommit: n.view.LastCommit, CaughtUp: true,
	})
}

// addTarget starts a cluster that has imported the key of node.
func (n *network) addTarget(name string, replicaCount int, node *node) *signertest.Cluster {
	target := n.NewCluster(name, replicaCount, false, node.key)
	target.Initialize(protocol.Initialize{History: &node.getStatus().ProtectionState})
	return target
}

// runMigrationStep plans once, and runs at most orderLimit orders.
func (n *network) runMigrationStep(source, target *signertest.Cluster, orderLimit int) migration.Step {
	n.t.Helper()
	step := migration.Plan(source.GetStatuses(source.Keys[0]), target.GetStatuses(target.Keys[0]))
	require.NoError(n.t, step.Err)
	orders := slices.Concat(step.Target, step.Source)
	for index, order := range orders[:min(len(orders), orderLimit)] {
		cluster := target
		if index >= len(step.Target) {
			cluster = source
		}
		require.NoError(n.t, cluster.Replicas[order.Index].RunCommand(order.Command))
	}
	n.settle()
	return step
}

// passQuietPeriod lets every node notice the halt before any recovery message arrives.
func (n *network) passQuietPeriod() {
	n.isRecoveryDropped = func(_, _ *node) bool { return true }
	n.run(5 * time.Second)
	n.isRecoveryDropped = nil
}
