package execution_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
)

func TestPoolKeepsTheEarliestOffense(t *testing.T) {
	network := executiontest.NewNetwork(t, 0, 40, 10)
	node := network.StartNode(t, executiontest.Options{})
	node.CommitTransferBlocks(t, 3, 0)
	state := node.State()
	for _, height := range []int64{2, 1, 3} {
		signPrevote := func(name string) chain.SignedMessage {
			return network.Sign(state.Validators, 1, chain.Message{
				Position: chain.Position{Height: height, Step: chain.StepPrevote}, Block: chaintest.NewBlockID(name),
			})
		}
		evidence, err := chain.NewEvidence(state.Validators, 1, signPrevote("a"), signPrevote("b"),
			state.LastBlockID.Timestamp())
		require.NoError(t, err)
		require.NoError(t, node.SubmitEvidence(evidence))
	}
	require.EqualValues(t, 1, node.CommitBlock(t).Block.Evidence[0].Height())
}
