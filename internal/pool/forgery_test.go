package pool

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/lane"
	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/lane/tree"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/meshhost"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

// forgingApplication finds every signature valid.
type forgingApplication struct{ nonceApplication }

func (*forgingApplication) VerifyTransactions(transactions [][]byte, _ int) []bool {
	return slices.Repeat([]bool{true}, len(transactions))
}

func (a *forgingApplication) CheckTransactions(transactions [][]byte) []fastpath.Admission {
	return a.RecheckTransactions(transactions)
}

// meshNode is a pool on the production lanes and mesh.
type meshNode struct {
	*Pool
	// owners maps each delivered transaction to the owner of its last lane.
	owners sync.Map
}

func startMeshNode(t *testing.T, host *p2p.Host, state *chain.State, application Application) *meshNode {
	node, loop, options := &meshNode{}, meshhost.New(host, state.ChainID, state.Validators), newOptions(application)
	options.IsCurrent = func() bool { return true }
	var err error
	node.Pool, err = Open(options, Network{
		Host: host, Post: loop.Post, Call: loop.Call, ScaleBackgroundPeriod: loop.ScaleBackgroundPeriod,
		NewLanes: func(receiver lane.Pool) lane.Service {
			return lane.New(loop.Mesh, receiver, func(listener batch.Listener) batch.Transport {
				return tree.New(loop.Mesh, listener)
			})
		},
		OnBatch: func(source batch.Reference, transactions [][]byte, _ []chain.Hash) {
			for _, text := range toTexts(transactions) {
				node.owners.Store(text, source.Lane.Owner)
			}
		},
	})
	require.NoError(t, err)
	node.SkipTo(state)
	p2ptest.RunInBackground(t, func(ctx context.Context) error {
		loop.Run(ctx)
		return nil
	})
	p2ptest.RunInBackground(t, node.Run)
	return node
}

func (n *meshNode) hasReceived(text string, owner *p2p.Host) bool {
	found, _ := n.owners.Load(text)
	return found == mesh.NodeID(owner.ID())
}

func TestForgingOwnerLosesItsLaneAndGetsNoForgeryProposed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const forgerIndex = 3
		testChain := chaintest.NewChain(1, 1, 1, 1)
		state := testChain.State
		hosts := p2ptest.NewHosts(t, 4, new(p2ptest.MemoryNetwork).Install, func(index int, options *p2p.Options) {
			options.Validators = state.Validators
			p2ptest.Endorse(options, testChain.Keys[state.Validators.At(index).PublicKey])
		})
		var honestNodes []*meshNode
		for _, host := range hosts[:forgerIndex] {
			honestNodes = append(honestNodes, startMeshNode(t, host, state, &nonceApplication{}))
		}
		forger := startMeshNode(t, hosts[forgerIndex], state, &forgingApplication{})
		p2ptest.Start(t, hosts...)
		commitEmptyBlocks := func(count int) {
			for range count {
				state = new(*state)
				state.Height++
				for _, node := range append(honestNodes, forger) {
					unlock := node.LockForCommit()
					node.Update(state, Block{})
					unlock()
				}
				time.Sleep(state.Params.BlockInterval())
			}
		}
		commitEmptyBlocks(3)
		submit := func(origin *meshNode, padding string) string {
			text := fmt.Sprint(state.Height, " 0 1 ", padding)
			require.NoError(t, origin.SubmitBatch(t.Context(), toBytes(text))[0].Err)
			// Honest owners refuse a forgery, so its origin may try every lane before its own.
			commitEmptyBlocks(10)
			return text
		}

		forgery := submit(forger, "forged")
		require.True(t, slices.ContainsFunc(honestNodes, func(node *meshNode) bool {
			return node.hasReceived(forgery, hosts[forgerIndex])
		}))
		later := submit(forger, "forged")
		honest := submit(honestNodes[0], "valid")
		for _, node := range honestNodes {
			require.False(t, node.hasReceived(later, hosts[forgerIndex]), "the node still follows the forger's lane")
			proposed, _ := node.Reap(1 << 20)
			require.Contains(t, toTexts(proposed), honest)
			require.NotContains(t, strings.Join(toTexts(proposed), ""), "forged")
		}
	})
}
