package extension_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/extension"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/feed"
	"github.com/haltsafe/haltsafe/internal/mesh/meshtest"
)

const roundTrip = 20 * time.Millisecond

type testNode struct {
	*meshtest.Node
	*extension.Extensions
}

// line is a network of nodes at height 1, of which each is connected to the next.
type line struct {
	*meshtest.Network
	*chaintest.Chain
	nodes []*testNode
}

func newLine(t *testing.T, nodeCount int, enableHeight int64) *line {
	return newLineWithValidators(t, nodeCount, enableHeight, 4)
}

func newLineWithValidators(t *testing.T, nodeCount int, enableHeight int64, validatorCount int) *line {
	l := &line{Network: meshtest.NewNetwork(1), Chain: chaintest.NewChain(slices.Repeat([]int64{1}, validatorCount)...)}
	params := cmttypes.DefaultConsensusParams()
	params.ABCI.VoteExtensionsEnableHeight = enableHeight
	require.NoError(t, l.Genesis.SetConsensusParams(*params))
	state, err := l.Genesis.NewState()
	require.NoError(t, err)
	for index := range nodeCount {
		node := &testNode{}
		node.Node = l.AddNode(meshtest.NodeOptions{Power: 1}, func(m *mesh.Mesh) {
			m.Self.ChainID = chaintest.ChainID
			node.Extensions = extension.New(m, feed.New(m), func() {})
			node.SetState(state, nil)
		})
		if l.nodes = append(l.nodes, node); index > 0 {
			l.Connect(l.nodes[index-1].Node, node.Node, roundTrip)
		}
	}
	l.Run(time.Second)
	return l
}

func (l *line) signGroup(round int32, data []byte, indexes ...int) chain.ExtensionGroup {
	group := chain.ExtensionGroup{Height: 1, Round: round, Extensions: map[int]chain.Extension{}}
	for _, index := range indexes {
		key := l.Keys[l.State.Validators.At(index).PublicKey]
		signature := ed25519.Sign(key, chain.GetExtensionSignBytes(chaintest.ChainID, 1, round, data))
		group.Extensions[index] = chain.Extension{Data: data, Signature: chain.Signature(signature)}
	}
	return group
}

func (n *testNode) publishGroup(group chain.ExtensionGroup) { n.Call(func() { n.Publish(group) }) }

func (n *testNode) listExtensions(round int32) map[int]chain.Extension {
	group, _ := n.GetGroup(1, round)
	return group.Extensions
}

func TestFloodDeliversLargestExtensionsAndOneOfEachKey(t *testing.T) {
	l := newLine(t, 5, 1)
	largest := l.signGroup(0, bytes.Repeat([]byte{1}, chain.MaxExtensionBytes), 0, 1, 2)
	l.nodes[0].publishGroup(largest)
	l.nodes[0].publishGroup(l.signGroup(0, []byte("primary"), 3))
	l.nodes[4].publishGroup(l.signGroup(0, []byte("standby"), 3))
	l.Run(time.Second)
	for _, node := range l.nodes {
		require.Len(t, node.listExtensions(0), 4)
		require.Equal(t, largest.Extensions[2], node.listExtensions(0)[2])
	}
	require.EqualValues(t, "primary", l.nodes[1].listExtensions(0)[3].Data)
	require.EqualValues(t, "standby", l.nodes[3].listExtensions(0)[3].Data)
	require.Empty(t, l.Closures)
}

func TestFloodDeliversLargestExtensionOfManyKeysWithoutRepair(t *testing.T) {
	const keyCount = 100
	l := newLineWithValidators(t, 3, 1, keyCount)
	data := bytes.Repeat([]byte{1}, chain.MaxExtensionBytes)
	for index := range keyCount {
		l.nodes[0].publishGroup(l.signGroup(0, data, index))
	}
	l.Run(time.Second)
	require.Len(t, l.nodes[2].listExtensions(0), keyCount)
	require.Equal(t, l.signGroup(0, data, keyCount-1).Extensions[keyCount-1], l.nodes[2].listExtensions(0)[keyCount-1])
}

func TestRepairDeliversDecidedRoundThatNodeHadIgnored(t *testing.T) {
	const round = 9
	l := newLine(t, 3, 1)
	l.nodes[0].Call(func() { l.nodes[0].SetRound(round) })
	l.nodes[0].publishGroup(l.signGroup(round, nil, 0, 1, 2))
	l.Run(time.Second)
	require.Empty(t, l.nodes[1].listExtensions(round))
	for _, node := range l.nodes {
		node.Call(func() { node.SetDecision(1, round) })
	}
	require.True(t, l.RunUntil(2*time.Second, func() bool { return len(l.nodes[2].listExtensions(round)) == 3 }))
}

func TestInvalidMessageDisconnectsItsSender(t *testing.T) {
	for expectedError, editExtensions := range map[string]func(map[int]chain.Extension){
		"invalid signature": func(all map[int]chain.Extension) { all[1] = all[0] },
		"validator index 4": func(all map[int]chain.Extension) { all[4] = all[0] },
		"limit is": func(all map[int]chain.Extension) {
			all[0] = chain.Extension{Data: make([]byte, chain.MaxExtensionBytes+1)}
		},
	} {
		l := newLine(t, 2, 1)
		group := l.signGroup(0, nil, 0)
		editExtensions(group.Extensions)
		l.nodes[0].publishGroup(group)
		l.Run(time.Second)
		require.Len(t, l.Closures, 1)
		require.ErrorContains(t, l.Closures[0].Reason, expectedError)
		require.Empty(t, l.nodes[1].listExtensions(0))
	}
}

func TestHeightWithoutExtensionsHasNone(t *testing.T) {
	l := newLine(t, 2, 100_000)
	l.nodes[0].publishGroup(l.signGroup(0, nil, 0))
	_, isTracked := l.nodes[0].GetGroup(1, 0)
	require.False(t, isTracked)
	require.Empty(t, l.nodes[0].listExtensions(0))
}
