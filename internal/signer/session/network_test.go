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
	// isRecoveryDropped and editRecovery, if set, filter and change recovery payloads.
	editRecovery      func(*recoverypb.Payload)
	isRecoveryDropped func(from, to *node) bool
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
}

type link struct {
	process    *signertest.Process
	connection replication.ConnectionID
}

// newNetwork starts validators of equal power at genesis. The first has replicaCount replicas, the others one.
func newNetwork(t testing.TB, validatorCount, replicaCount int) *network {
	testChain := chaintest.NewChain(slices.Repeat([]int64{1}, validatorCount)...)
	network := &network{
		World: signertest.NewWorld(t), t: t, chain: testChain, view: protocol.View{State: testChain.State, CaughtUp: true},
		claims: map[chain.PublicKey]*chain.Claim{}, delayed: map[time.Duration][]func(){},
	}
	for index := range validatorCount {
		publicKey := testChain.State.Validators.At(index).PublicKey
		key := signertest.Key{Key: protocol.Key{ChainID: chaintest.ChainID, PublicKey: publicKey}, PrivateKey: testChain.Keys[publicKey]}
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

func (network *network) addNode(cluster *signertest.Cluster, processes ...*signertest.Process) *node {
	added := &node{network: network, key: cluster.Keys[0], address: cluster.Keys[0].PublicKey.Address(), cluster: cluster}
	network.nodes = append(network.nodes, added)
	added.restart(processes...)
	return added
}

// restart replaces the session with one that is connected to processes.
func (node *node) restart(processes ...*signertest.Process) {
	network := node.network
	for _, link := range node.links {
		link.process.CloseConnection(link.connection)
	}
	node.Session = session.New(session.Config{
		PublicKey: node.key.PublicKey, ChainID: chaintest.ChainID, Random: uint64(network.Now), WallOrigin: network.chain.Genesis.Time,
	})
	node.links, node.isDown, node.record = nil, false, nil
	node.SetView(network.Now, network.view)
	node.connect(processes...)
}

func (node *node) connect(processes ...*signertest.Process) {
	network, current := node.network, node.Session
	for _, process := range processes {
		endpoint := len(node.links)
		node.links = append(node.links, link{process, process.Open(func(frame *protocol.ReplicaFrame) {
			node.enqueue(func() { current.HandleFrame(network.Now, endpoint, frame) })
		})})
		node.HandleConnected(network.Now, endpoint)
	}
	node.flush()
}

// sendControl delivers a frame on the node's connection to endpoint, after those that its session has sent.
func (node *node) sendControl(endpoint int, control protocol.NodeControl) {
	node.network.settle()
	link := node.links[endpoint]
	link.process.Send(link.connection, &protocol.NodeFrame{Key: node.key.ID(), Control: &control})
}

// restartWithSigner restarts the node and all its replicas, from disks if given.
func (node *node) restartWithSigner(restoreSign string, disks ...[][]byte) {
	disks = append(disks, nil, nil, nil)
	for index := range node.cluster.Replicas {
		node.cluster.Restart(index, disks[index], restoreSign)
	}
	node.restart(node.cluster.Replicas...)
}

func (node *node) backUpSigner() [][][]byte {
	var disks [][][]byte
	for _, process := range node.cluster.Replicas {
		disks = append(disks, process.Disk)
	}
	return disks
}

func (node *node) enqueue(handle func()) {
	node.network.queue = append(node.network.queue, func() {
		if !node.isDown {
			handle()
			node.flush()
		}
	})
}

func (node *node) flush() {
	network, output := node.network, node.Flush()
	node.deadline, node.results = output.Deadline, append(node.results, output.Results...)
	if output.Record != nil {
		node.record = output.Record
	}
	for _, frame := range output.Frames {
		link := node.links[frame.Endpoint]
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
			if (isBroadcast || receiver.address == message.To) && (network.isRecoveryDropped == nil || !network.isRecoveryDropped(node, receiver)) {
				network.deliverRecovery(node, receiver, message.Payload)
			}
		}
	}
}

func (network *network) deliverRecovery(sender, receiver *node, payload []byte) {
	deliver := func() { receiver.enqueue(func() { receiver.HandleRecovery(network.Now, sender.address, payload) }) }
	if network.getRecoveryDelay == nil {
		deliver()
		return
	}
	arrival := network.Now + network.getRecoveryDelay(sender).Truncate(tickInterval) + tickInterval
	network.delayed[arrival] = append(network.delayed[arrival], deliver)
}

func (network *network) settle() {
	for network.Settle(); len(network.queue) > 0; network.Settle() {
		queue := network.queue
		network.queue = nil
		for _, handle := range queue {
			handle()
		}
	}
}

func (network *network) run(duration time.Duration) {
	for end := network.Now + duration; network.Now < end; {
		network.Now += tickInterval
		for _, deliver := range network.delayed[network.Now] {
			deliver()
		}
		for _, node := range network.nodes {
			if node.deadline != 0 && node.deadline <= network.Now {
				node.enqueue(func() { node.HandleTick(network.Now) })
			}
		}
		network.settle()
	}
}

// runUntil returns the simulated time that condition took.
func (network *network) runUntil(condition func() bool) time.Duration {
	network.t.Helper()
	start := network.Now
	for !condition() {
		require.Less(network.t, network.Now-start, 30*time.Second, "the condition is still false")
		network.run(tickInterval)
	}
	return network.Now - start
}

func (network *network) runUntilReady(nodes ...*node) time.Duration {
	network.t.Helper()
	return network.runUntil(func() bool {
		return !slices.ContainsFunc(nodes, func(node *node) bool { return !node.GetStatus().Ready })
	})
}

func (node *node) getStatus() *protocol.KeyStatus { return node.cluster.GetStatuses(node.key)[0] }

func (network *network) getHeight() int64 { return network.view.State.Height + 1 }

func (network *network) newMessage(round int32, step chain.Step, block chain.BlockID) chain.Message {
	return chain.Message{Position: chain.Position{Height: network.getHeight(), Round: round, Step: step}, Block: block}
}

// openRound returns votes that open round at the current height, or nil for round 0.
func (network *network) openRound(round int32) chain.Certificate {
	if round == 0 {
		return nil
	}
	return chain.Certificate{network.signByAll(round-1, chain.StepSkip, chain.BlockID{})}
}

func (network *network) signByAll(round int32, step chain.Step, block chain.BlockID) *chain.VoteGroup {
	return network.chain.SignGroup(network.view.State.Validators, network.newMessage(round, step, block))
}

// sign returns the last result for request once all frames have been delivered, or the zero result. It adds the
// certificates that request lacks.
func (node *node) sign(request protocol.SignRequest) protocol.SignResult {
	message := request.Message
	if request.RoundCertificate == nil {
		request.RoundCertificate = node.network.openRound(message.Round)
	}
	if request.Polka == nil && message.Step == chain.StepPrecommit && !message.Block.IsNil() {
		request.Polka = node.network.signByAll(message.Round, chain.StepPrevote, message.Block)
	}
	node.results = nil
	node.enqueue(func() { node.Sign(node.network.Now, request) })
	node.network.settle()
	return node.findResult(request.Message)
}

func (node *node) vote(round int32, step chain.Step, block chain.BlockID) protocol.SignResult {
	return node.sign(protocol.SignRequest{Message: node.network.newMessage(round, step, block), ProofOfLockRound: -1})
}

func (node *node) findResult(message chain.Message) protocol.SignResult {
	for _, result := range slices.Backward(node.results) {
		if result.Requested == message {
			return result
		}
	}
	return protocol.SignResult{}
}

func (network *network) setView(view protocol.View) {
	network.view = view
	for _, node := range network.nodes {
		node.enqueue(func() { node.SetView(network.Now, view) })
	}
	network.settle()
}

func (network *network) enterRound(round int32) {
	view := network.view
	view.Round = round
	view.RoundCertificate = network.openRound(round)
	network.setView(view)
}

// commitBlocks has every running node precommit a block in round 5, which no test burns, and commits it
// with the pooled claims. It returns the number of blocks that the first validator's key has signed.
func (network *network) commitBlocks(count int) int {
	network.t.Helper()
	signedCount := 0
	for range count {
		state := network.view.State
		claims, blockTime := slices.Collect(maps.Values(network.claims)), network.chain.Genesis.Time.Add(network.Now)
		content, block := prooftest.NewBlock(state, network.view.LastCommit, claims, blockTime, nil)
		commit := &chain.VoteGroup{Message: network.newMessage(5, chain.StepPrecommit, block)}
		for _, node := range network.nodes {
			if result := node.vote(5, chain.StepPrecommit, block); result.Outcome == protocol.OutcomeSigned {
				index, _ := state.Validators.IndexOf(node.address)
				commit.Add(index, result.Signed.Signature)
			}
		}
		require.NoError(network.t, state.Validators.VerifyQuorum(state.ChainID, commit))
		if commit.Signers.Has(0) {
			signedCount++
		}
		next, err := state.Advance(content, block, &abci.ResponseFinalizeBlock{}, chain.Hash{})
		require.NoError(network.t, err)
		clear(network.claims)
		network.setView(protocol.View{
			State: next, PreviousState: state, LastBlock: content, LastCommit: commit,
			RecordedCommit: network.view.LastCommit, CaughtUp: true,
		})
		network.run(time.Second)
	}
	return signedCount
}

// addTarget starts a cluster that has imported the key of node.
func (network *network) addTarget(name string, replicaCount int, node *node) *signertest.Cluster {
	target := network.NewCluster(name, replicaCount, false, node.key)
	target.Initialize(protocol.Initialize{History: &node.getStatus().History})
	return target
}

// runMigrationStep plans once, and runs at most orderLimit orders.
func (network *network) runMigrationStep(source, target *signertest.Cluster, orderLimit int) migration.Step {
	network.t.Helper()
	step := migration.Plan(source.GetStatuses(source.Keys[0]), target.GetStatuses(target.Keys[0]))
	require.NoError(network.t, step.Err)
	orders := slices.Concat(step.Target, step.Source)
	for index, order := range orders[:min(len(orders), orderLimit)] {
		cluster := target
		if index >= len(step.Target) {
			cluster = source
		}
		require.NoError(network.t, cluster.Replicas[order.Index].RunCommand(order.Command))
	}
	network.settle()
	return step
}
