package mempool

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mempool/mempoolpb"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/store"
)

// testBlocks holds the blocks from height 1 on. A nil block is damaged.
type testBlocks struct {
	mutex  sync.Mutex
	blocks []*chain.Block
}

func (b *testBlocks) addBlock(height int, texts ...string) [][]byte {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.blocks = append(b.blocks, make([]*chain.Block, max(0, height-len(b.blocks)))...)
	b.blocks[height-1] = &chain.Block{Transactions: toBytes(texts...)}
	return toBytes(texts...)
}

func (*testBlocks) Base() int64 { return 1 }

func (b *testBlocks) getHeight() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return int64(len(b.blocks))
}

func (b *testBlocks) LoadBlock(height int64) (*chain.Block, chain.BlockID, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if height > int64(len(b.blocks)) || b.blocks[height-1] == nil {
		return nil, chain.BlockID{}, store.Damage{FirstHeight: height, LastHeight: height}
	}
	return b.blocks[height-1], chain.BlockID{}, nil
}

func (b *testBlocks) FindTransactionsFrom(hash chain.Hash, firstHeight int64) (locations []store.Location, err error) {
	for height := max(1, firstHeight); height <= b.getHeight(); height++ {
		if block, _, loadErr := b.LoadBlock(height); loadErr != nil {
			err = loadErr
		} else if slices.Contains(chain.HashEachTransaction(block.Transactions), hash) {
			locations = append(locations, store.Location{Height: height})
		}
	}
	return locations, err
}

func forwardToProposer(t *testing.T, proposer *Mempool, nextHeight int64, texts ...string) {
	require.NoError(t, proposer.handleBatch(p2p.ID{1}, chain.MustMarshal(&mempoolpb.Batch{
		Destinations: encodeDestinations([]chain.Address{proposer.host.GetValidator()}),
		Transactions: toBytes(texts...), NextHeight: nextHeight,
	})))
}

func startPlainMempool(t *testing.T, blocks *testBlocks) *Mempool {
	options := newOptions(&plainApplication{})
	options.Blocks = blocks
	return startMempool(t, options)
}

func TestCommitFromBeforeTheStartIsNotAcceptedAgain(t *testing.T) {
	blocks := &testBlocks{}
	blocks.addBlock(2, "stored")
	mempool := startPlainMempool(t, blocks)
	results := mempool.SubmitBatch(t.Context(), toBytes("stored", "skipped"))
	require.ErrorIs(t, results[0].Err, ErrCommitted)
	require.ErrorIs(t, results[1].Err, ErrMissingBlocks)
	blocks.addBlock(1, "skipped")
	require.ErrorIs(t, mempool.SubmitBatch(t.Context(), toBytes("skipped"))[0].Err, ErrCommitted)
	submitAll(t, mempool, "new")
}

func TestLaggingPeerCannotRepeatACommit(t *testing.T) {
	mempool := startPlainMempool(t, &testBlocks{})
	mempool.Update(newState(1), toBytes("committed"))
	require.True(t, mempool.storeBackups(p2p.ID{1}, toBytes("committed"), 1))
	var filler [][]byte
	for index := range maxRememberedCommits {
		filler = append(filler, fmt.Append(nil, index))
	}
	mempool.Update(newState(2), filler)
	require.False(t, mempool.storeBackups(p2p.ID{1}, toBytes("committed"), 1))
	require.Zero(t, mempool.countBackups())
	forwardToProposer(t, mempool, 1, "committed")
	forwardToProposer(t, mempool, 2, "new")
	waitForReap(t, mempool, "new")
}

func TestPendingTransactionsWaitForSkippedBlocks(t *testing.T) {
	blocks := &testBlocks{}
	mempool := startPlainMempool(t, blocks)
	submitAll(t, mempool, "committed", "pending")
	mempool.SkipTo(newState(1))
	waitForDrop(t, mempool, "pending")
	require.Empty(t, mempool.Reap(1000))
	blocks.addBlock(1, "committed")
	mempool.Update(newState(2), nil)
	waitForReap(t, mempool, "pending")
}

func TestBlockTakesOnlyRecheckedTransactions(t *testing.T) {
	application := &sequenceApplication{}
	proposer := startMempool(t, newOptions(application))
	forwardToProposer(t, proposer, 1, "0")
	waitForReap(t, proposer, "0")
	application.commitBlock(proposer, remoteLifetimeBlocks, 0)
	forwardToProposer(t, proposer, 1, "1")
	waitForReap(t, proposer, "0", "1")

	// The first expires, and the lock delays the recheck of the second.
	defer proposer.LockForCommit()()
	proposer.Update(newState(remoteLifetimeBlocks+1), nil)
	require.Empty(t, proposer.Reap(1000))
}
