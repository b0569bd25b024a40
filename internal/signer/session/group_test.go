package session_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session"
	"github.com/haltsafe/haltsafe/internal/signer/session/recovery"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

// groupNetwork runs nodes with many keys at genesis, where every key needs a halt proof. Frames travel in batches.
type groupNetwork struct {
	*signertest.World
	t     testing.TB
	chain *chaintest.Chain
	nodes []*groupNode
}

type groupNode struct {
	*session.Group
	cluster   *signertest.Cluster
	addresses []chain.Address
	links     []link
	// replies has the frames that have arrived from each endpoint.
	replies                  [protocol.MaxReplicas][]*protocol.ReplicaFrame
	results                  []session.KeyResult
	payloads                 []session.GroupRecovery
	batchCount, uploadedSize int
}

// newGroupNetwork starts a node, with a cluster of three, for each element of keyCounts.
func newGroupNetwork(t testing.TB, keyCounts ...int) *groupNetwork {
	var powers []int64
	for _, count := range keyCounts {
		powers = append(powers, slices.Repeat([]int64{1}, count)...)
	}
	testChain := chaintest.NewChainWithRules(signertest.RulesWithoutWindows, powers...)
	n := &groupNetwork{World: signertest.NewWorld(t), t: t, chain: testChain}
	n.PinTrustRoot(n.chain.State)
	next := 0
	for index, count := range keyCounts {
		keys := make([]signertest.Key, count)
		for offset := range keys {
			publicKey := n.chain.State.Validators.At(next + offset).PublicKey
			keys[offset] = signertest.Key{
				Key: protocol.Key{ChainID: chaintest.ChainID, PublicKey: publicKey}, PrivateKey: n.chain.Keys[publicKey],
			}
		}
		next += count
		cluster := n.NewCluster(fmt.Sprint("cluster", index), protocol.MaxReplicas, true, keys...)
		n.addNode(cluster, cluster.Replicas...)
	}
	return n
}

func (n *groupNetwork) addNode(cluster *signertest.Cluster, processes ...*signertest.Process) *groupNode {
	node := &groupNode{cluster: cluster, Group: session.NewGroup(session.Config{
		ChainID: chaintest.ChainID, Random: uint64(len(n.nodes)), WallOrigin: n.chain.Genesis.Time,
	})}
	for _, key := range cluster.Keys {
		node.AddKey(n.Now, key.PublicKey)
		node.addresses = append(node.addresses, key.PublicKey.Address())
	}
	node.SetView(n.Now, protocol.View{State: n.chain.State, CaughtUp: true})
	for endpoint, process := range processes {
		node.links = append(node.links, link{process, process.Open(func(frame *protocol.ReplicaFrame) {
			node.replies[endpoint] = append(node.replies[endpoint], frame)
		})})
		node.HandleConnected(n.Now, endpoint, node.ListKeys())
	}
	n.nodes = append(n.nodes, node)
	return node
}

// flushNode reports whether node has received or sent anything.
func (n *groupNetwork) flushNode(node *groupNode) (isActive bool) {
	for endpoint, frames := range node.replies {
		isActive, node.replies[endpoint] = isActive || len(frames) > 0, nil
		for _, frame := range frames {
			node.HandleFrame(n.Now, endpoint, frame)
		}
	}
	output := node.Flush()
	node.results, node.payloads = append(node.results, output.Results...), append(node.payloads, output.Recovery...)
	var frames [protocol.MaxReplicas][]*protocol.NodeFrame
	for _, frame := range output.Frames {
		frames[frame.Endpoint] = append(frames[frame.Endpoint], frame.Frame)
	}
	for endpoint, link := range node.links {
		if len(frames[endpoint]) > 0 {
			n.sendBatches(node, link, frames[endpoint])
		}
	}
	for _, payload := range output.Recovery {
		// The order of the origins must not matter.
		origins := slices.Clone(node.addresses)
		slices.Reverse(origins)
		for _, receiver := range n.nodes {
			if payload.To == (chain.Address{}) || slices.Contains(receiver.addresses, payload.To) {
				receiver.HandleRecovery(n.Now, origins, payload.Payload)
			}
		}
	}
	return isActive || len(output.Frames)+len(output.Recovery) > 0
}

func (n *groupNetwork) sendBatches(node *groupNode, link link, frames []*protocol.NodeFrame) {
	for _, batch := range protocol.EncodeBatches(frames) {
		node.batchCount++
		node.uploadedSize += len(batch)
		decoded, err := protocol.DecodeNodeBatch(batch)
		require.NoError(n.t, err)
		for _, frame := range decoded {
			link.process.HandleNodeFrame(n.Now, link.connection, frame)
		}
		link.process.Step()
	}
}

func (n *groupNetwork) settle() {
	for isActive := true; isActive; {
		isActive = false
		n.Settle()
		for _, node := range n.nodes {
			isActive = n.flushNode(node) || isActive
		}
	}
}

func (n *groupNetwork) runUntil(condition func() bool) {
	n.t.Helper()
	for start := n.Now; !condition(); n.settle() {
		require.Less(n.t, n.Now-start, 30*time.Second, "the condition is still false")
		n.Now += tickInterval
		for _, node := range n.nodes {
			node.HandleTick(n.Now)
		}
	}
}

func (n *groupNode) countReadyKeys() (count int) {
	for _, key := range n.ListKeys() {
		if n.FindSession(key).GetStatus().Ready {
			count++
		}
	}
	return count
}

func (n *groupNetwork) runUntilReady() {
	n.t.Helper()
	n.runUntil(func() bool {
		isFenced := func(node *groupNode) bool { return node.countReadyKeys() < len(node.addresses) }
		return !slices.ContainsFunc(n.nodes, isFenced)
	})
}

func TestHaltProofsOfManyKeysSharePayloadsAndUploads(t *testing.T) {
	t.Parallel()
	network := newGroupNetwork(t, 1, 30, 4)
	network.runUntilReady()
	one, many := network.nodes[0], network.nodes[1]
	// The node with many keys may also be the collector.
	require.Less(t, len(slices.DeleteFunc(many.payloads, isBroadcast)), 3*len(one.payloads))
	require.Less(t, many.uploadedSize, 5*one.uploadedSize)
}

func isBroadcast(payload session.GroupRecovery) bool { return payload.To == chain.Address{} }

func TestNodeWithAllKeysProvesHaltWithoutNetwork(t *testing.T) {
	t.Parallel()
	network := newGroupNetwork(t, 7)
	network.nodes[0].addresses = slices.Repeat([]chain.Address{{1}}, 7)
	network.runUntilReady()
}

func TestVotesOfManyKeysShareBatchesAndFencedKeyDelaysNone(t *testing.T) {
	t.Parallel()
	network := newGroupNetwork(t, 12)
	network.runUntilReady()
	node := network.nodes[0]
	// The replicas lack this key, and the node's first frames are for it.
	unknownKey := chain.PublicKey{}
	node.AddKey(network.Now, unknownKey)
	for endpoint := range node.links {
		node.HandleConnected(network.Now, endpoint, node.ListKeys())
	}
	network.settle()

	vote := chain.Message{Position: chain.Position{Height: 1, Round: 5, Step: chain.StepPrevote}}
	skip := chain.Message{Position: chain.Position{Height: 1, Round: 4, Step: chain.StepSkip}}
	request := protocol.SignRequest{
		Message: vote, ProofOfLockRound: -1,
		RoundCertificate: chain.Certificate{network.chain.SignGroup(network.chain.State.Validators, skip)},
	}
	node.batchCount = 0
	for _, key := range node.ListKeys() {
		node.Sign(network.Now, key, request)
	}
	network.settle()
	require.Equal(t, 2, node.batchCount, "one batch for each key holder")
	require.Len(t, node.results, 12)
	for _, result := range node.results {
		require.True(t, result.Signed.Verify(chaintest.ChainID, result.Key))
	}
}

func TestClonesOfManyKeysAreVetoedInOnePayload(t *testing.T) {
	t.Parallel()
	network := newGroupNetwork(t, 6, 14)
	network.runUntilReady()
	// A clone may veto a replica whose own request is still open.
	quietTime := network.Now + 2*time.Second
	network.runUntil(func() bool { return network.Now >= quietTime })
	original := network.nodes[0]
	original.payloads = nil
	clone, end := network.startClone(original), network.Now+4*time.Second
	network.runUntil(func() bool {
		require.Zero(t, clone.countReadyKeys())
		return network.Now >= end
	})
	require.Equal(t, 6, original.countReadyKeys())
	vetoPayloadCount := 0
	for _, payload := range original.payloads {
		vetoed := map[chain.Address]bool{}
		for _, message := range recovery.DecodeMessages(original.addresses, payload.Payload) {
			if message.GetVeto() != nil {
				vetoed[message.Author] = true
			}
		}
		require.Contains(t, []int{0, 6}, len(vetoed))
		vetoPayloadCount += len(vetoed) / 6
	}
	require.Positive(t, vetoPayloadCount)
}

// BenchmarkGenesisWithManyKeys is BenchmarkGenesis with 600 and 400 keys on two nodes.
func BenchmarkGenesisWithManyKeys(b *testing.B) {
	for b.Loop() {
		network := newGroupNetwork(b, 600, 400)
		network.runUntilReady()
		b.ReportMetric(float64(len(network.nodes[0].payloads)), "payloads")
		b.ReportMetric(float64(network.nodes[0].uploadedSize)/1024, "uploaded-KiB")
	}
}

func TestOnlyNewProofOfNodeCloneVetoesReplicas(t *testing.T) {
	t.Parallel()
	for _, isCloneRunning := range []bool{false, true} {
		network := newGroupNetwork(t, 1, 3)
		node, end := network.nodes[0], network.Now+6*time.Second
		node.SetNodeCloneTime(network.Now - time.Millisecond)
		network.runUntil(func() bool {
			if isCloneRunning {
				node.SetNodeCloneTime(network.Now)
			}
			return network.Now >= end
		})
		require.Zero(t, node.countReadyKeys())
		fence := node.cluster.GetStatuses(node.cluster.Keys[0])[0].Fence
		require.Equal(t, isCloneRunning, strings.Contains(fence.Missing, "vetoed"))
		if !isCloneRunning {
			require.Contains(t, fence.Remedy, "node key")
			node.SetNodeCloneTime(0)
			network.runUntilReady()
		}
	}
}

// The original's node holds one of the six keys, so no other key gets a veto of its own.
func TestOneVetoFencesAllKeysOfClone(t *testing.T) {
	t.Parallel()
	network := newGroupNetwork(t, 6, 14)
	network.runUntilReady()
	original := network.nodes[0]
	for _, key := range original.ListKeys()[1:] {
		original.RemoveKey(key)
	}
	clone, end := network.startClone(original), network.Now+6*time.Second
	network.runUntil(func() bool { return network.Now >= end })
	require.Zero(t, clone.countReadyKeys())
	require.Equal(t, 1, original.countReadyKeys())
}

// startClone runs a copy of the cluster of original, with its identities, beside a node of its own.
func (n *groupNetwork) startClone(original *groupNode) *groupNode {
	var clones []*signertest.Process
	for index, process := range original.cluster.Replicas {
		clones = append(clones, original.cluster.Start(index, process.Machine, process.Disk, ""))
	}
	isClone := func(process *signertest.Process) bool { return slices.Contains(clones, process) }
	n.IsHeld = func(from, to *signertest.Process) bool { return isClone(from) != isClone(to) }
	return n.addNode(original.cluster, clones...)
}
