package main

import (
	"context"
	"crypto/sha256"
	"log/slog"
	"slices"

	abcitypes "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/gossip"
	"github.com/haltsafe/haltsafe/internal/mempool"
)

// isProposer is false for a standby.
func (node *node) isProposer() bool { return node.state.Validators.ProposerAt(0) == node.Index }

func (node *node) publishBlock(encoded []byte) {
	parts := gossip.SplitBlock(encoded)
	proposal := chain.Message{
		Position: chain.Position{Height: node.getHeight(), Step: chain.StepProposal}, POLRound: -1,
		Block: chain.BlockID{Hash: sha256.Sum256(parts.Hash[:]), PartsHash: parts.Hash, PartCount: parts.Count},
	}
	node.gossip.PublishProposal(node.Sign(node.state.Validators, node.validatorIndex, proposal), parts)
}

// erasureBlocks uses the product's mempool and gossip. A block is its transactions, concatenated.
type erasureBlocks struct {
	*node
	abcitypes.BaseApplication
	mempool *mempool.Mempool
}

func (node *node) newErasureBlocks(ctx context.Context) design {
	erasure := &erasureBlocks{node: node}
	node.startGossip(ctx, erasure)
	erasure.mempool = mempool.New(node.host, mempool.Options{
		Config: mempool.DefaultConfig(), Application: erasure,
		GetUpcomingProposers: node.gossip.GetUpcomingProposers, Logger: slog.Default(),
	})
	erasure.mempool.Update(node.state, nil)
	go erasure.mempool.Run(ctx) //nolint:errcheck // It returns nil.
	go node.generateLoad(ctx, func(transactions [][]byte) { erasure.mempool.SubmitBatch(ctx, transactions) })
	return erasure
}

func (*erasureBlocks) CheckTransactions(transactions [][]byte) []fastpath.Admission {
	verifyTransactions(transactions)
	admissions := make([]fastpath.Admission, len(transactions))
	for index, transaction := range transactions {
		admissions[index].Sender = fastpath.Sender(transaction)
	}
	return admissions
}

func (*erasureBlocks) GetNextNonces(senders []fastpath.Sender) []uint64 {
	return make([]uint64, len(senders))
}

func (erasure *erasureBlocks) beginHeight() {
	if erasure.isProposer() {
		encoded := slices.Concat(erasure.mempool.Reap(erasure.state.Params.MaxBlockBytes)...)
		erasure.publishBlock(encoded)
		go erasure.OnBlock(erasure.getHeight(), chain.BlockID{}, encoded)
	}
}

func (erasure *erasureBlocks) OnBlock(height int64, _ chain.BlockID, encoded []byte) {
	transactions := slices.Collect(slices.Chunk(encoded, transactionBytes))
	state := erasure.completeBlock(height, len(transactions))
	erasure.mempool.Update(state, transactions)
}
