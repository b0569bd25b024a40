package rpc

import (
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
	"github.com/haltsafe/haltsafe/internal/chain"
)

// undecidedDeriver sees blocks of the first rules that distribute nothing.
type undecidedDeriver struct{ fastpath.EventDeriver }

func (undecidedDeriver) HasAllEvents(*cmttypes.Header, *abci.ResponseFinalizeBlock) bool {
	return false
}

func TestOwnResultsOfTheFirstRulesAreComplete(t *testing.T) {
	node := startTestNode(t, 4)
	node.commitEmptyBlocks(3)
	node.rewriteBlock(2, func(*chain.Block, *abci.ResponseFinalizeBlock) {})
	cache := &blockCache{store: node.store, resultReader: resultReader{deriver: undecidedDeriver{}}}
	for height, expected := range map[int64]bool{2: false, 3: true} {
		view, err := cache.readBlock(height)
		require.NoError(t, err)
		require.Equal(t, expected, view.eventsErr == nil, "height %d", height)
	}
}
