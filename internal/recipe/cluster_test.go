package recipe

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/chain/parts"
	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/feed"
	"github.com/haltsafe/haltsafe/internal/mesh/meshtest"
)

const (
	roundTrip  = 60 * time.Millisecond
	testHeight = 2
	chainID    = "meshtest"
)

// testNode implements Node. Only storedBlocks survives a restart.
type testNode struct {
	*meshtest.Node
	blocks       *Blocks
	commit       *chain.VoteGroup
	storedBlocks map[chain.BlockID][]byte

	proposals                []chain.SignedMessage
	delivered                map[chain.BlockID]*Block
	malformed                []chain.BlockID
	progressCount, loadCount int
}

func (n *testNode) HandleProposal(proposal chain.SignedMessage) {
	n.proposals = append(n.proposals, proposal)
}
func (n *testNode) HandleBlock(block *Block)         { n.delivered[block.ID] = block }
func (n *testNode) HandleProgress(int64, int32)      { n.progressCount++ }
func (n *testNode) GetCommit(int64) *chain.VoteGroup { return n.commit }

func (n *testNode) HandleMalformedRecipe(_ int64, id chain.BlockID) {
	n.malformed = append(n.malformed, id)
}

func (n *testNode) LoadBlock(_ int64, id chain.BlockID) []byte {
	n.loadCount++
	return n.storedBlocks[id]
}

// cluster has one validator key, which proposes in every round through node 0.
type cluster struct {
	*meshtest.Network
	t          testing.TB
	nodes      []*testNode
	state      *chain.State
	commit     *chain.VoteGroup
	publicKey  chain.PublicKey
	privateKey ed25519.PrivateKey
	// partCount counts the parts that all nodes have sent.
	partCount int
}

func newCluster(t testing.TB, seed uint64, nodeCount, dialCount int) *cluster {
	c := &cluster{Network: meshtest.NewNetwork(seed), t: t}
	keys := chaintest.NewChain(1)
	c.state, c.publicKey = keys.State, keys.State.Validators.At(0).PublicKey
	c.state.Height, c.privateKey = testHeight-1, keys.Keys[c.publicKey]
	c.commit = &chain.VoteGroup{Message: chain.Message{
		Position: chain.Position{Height: testHeight - 1, Step: chain.StepPrecommit}, Block: chaintest.NewBlockID("last"),
	}}
	for index := range 200 {
		c.commit.Add(index, chain.Signature(c.newBytes(len(chain.Signature{}))))
	}
	for range nodeCount {
		c.addNode(meshtest.NodeOptions{Power: 1})
	}
	c.ConnectRandomly(dialCount, getRoundTrip)
	c.Run(time.Second)
	return c
}

func getRoundTrip(_, _ *meshtest.Node) time.Duration { return roundTrip }

func (c *cluster) addNode(options meshtest.NodeOptions) *testNode {
	node := &testNode{commit: c.commit, storedBlocks: map[chain.BlockID][]byte{}}
	node.Node = c.AddNode(options, func(m *mesh.Mesh) {
		node.blocks, node.delivered, node.proposals = New(m, feed.New(m), node), map[chain.BlockID]*Block{}, nil
		node.blocks.Hooks.EditPart = func(part []byte) []byte {
			c.partCount++
			return part
		}
		node.blocks.SetState(c.state)
	})
	c.nodes = append(c.nodes, node)
	return node
}

func (c *cluster) newBytes(size int) []byte {
	data := make([]byte, 0, size+8)
	for len(data) < size {
		data = binary.BigEndian.AppendUint64(data, c.Random.Uint64())
	}
	return data[:size]
}

func (c *cluster) newTransactions(count int) (transactions [][]byte) {
	for range count {
		transactions = append(transactions, c.newBytes(200))
	}
	return transactions
}

// deliverBatches gives transactions to nodes in batches of 50.
func deliverBatches(transactions [][]byte, nodes ...*testNode) {
	for chunk := range slices.Chunk(transactions, 50) {
		source, hashes := batch.Reference{Hash: sha256.Sum256(chunk[0])}, chain.HashEachTransaction(chunk)
		for _, node := range nodes {
			node.Call(func() { node.blocks.AddBatch(source, chunk, hashes) })
		}
	}
}

func (c *cluster) signBytes(signBytes []byte) chain.Signature {
	return chain.Signature(ed25519.Sign(c.privateKey, signBytes))
}

func (c *cluster) endorseNode(node *testNode) *chain.Endorsement {
	return &chain.Endorsement{
		Validator: c.publicKey, Credential: c.publicKey,
		CredentialSignature: c.signBytes(chain.GetCredentialSignBytes(chainID, c.publicKey)),
		NodeSignature:       c.signBytes(chain.GetNodeSignBytes(chainID, chain.PublicKey(node.ID))),
	}
}

func (c *cluster) newProposal(rules chain.RulesVersion, transactions [][]byte) Proposal {
	block := &chain.Block{LastCommit: c.commit, Transactions: transactions}
	block.Header.Height, block.Header.ValidatorsHash, block.Header.Time = testHeight, c.newBytes(32), time.Unix(1, 0)
	encoded, err := block.Encode()
	require.NoError(c.t, err)
	id, manifest := parts.ComputeID(rules, block, encoded)
	return c.moveProposal(Proposal{
		SignedMessage: chain.SignedMessage{Message: chain.Message{Block: id}}, Endorsement: c.endorseNode(c.nodes[0]),
		Content: &Content{block, encoded, chain.HashEachTransaction(transactions), manifest},
	}, testHeight, 0)
}

// moveProposal signs the block of proposal for another position.
func (c *cluster) moveProposal(proposal Proposal, height int64, round int32) Proposal {
	proposal.Position, proposal.POLRound = newPosition(height, round), -1
	proposal.Signature = c.signBytes(proposal.SignBytes(chainID))
	return proposal
}

func (c *cluster) publishProposal(proposal Proposal) {
	c.nodes[0].Call(func() { c.nodes[0].blocks.PublishProposal(proposal) })
}

func (c *cluster) callNodes(call func(*Blocks)) {
	for _, node := range c.nodes {
		node.Call(func() { call(node.blocks) })
	}
}

// waitForBlock requires that nodes get the exact block of proposal within timeout, with the right transaction hashes.
func (c *cluster) waitForBlock(timeout time.Duration, proposal Proposal, nodes ...*testNode) {
	c.t.Helper()
	startedAt := c.Now()
	require.True(c.t, c.RunUntil(timeout, func() bool {
		return !slices.ContainsFunc(nodes, func(node *testNode) bool { return node.delivered[proposal.Block] == nil })
	}), "block is missing after %v; closures are %v", timeout, c.Closures)
	c.t.Logf("block arrived after %v and %d parts", c.Now()-startedAt, c.partCount)
	content := proposal.Content
	for _, node := range nodes {
		require.True(c.t, slices.Equal(content.Encoded, node.delivered[proposal.Block].Encoded), node)
	}
	hashes := nodes[0].delivered[proposal.Block].HashTransactions(content.Block.Transactions)
	require.True(c.t, slices.Equal(content.TransactionHashes, hashes))
}

func countParts(proposal Proposal) int { return parts.CountParts(len(proposal.Content.Encoded)) }
