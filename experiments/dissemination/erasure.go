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
func (n *node) isProposer() bool { return n.state.Validators.ProposerAt(0) == n.Index }

func (n *node) publishBlock(encoded []byte) {
	parts := gossip.SplitBlock(encoded)
	proposal := chain.Message{
		Position: chain.Position{Height: n.getHeight(), Step: chain.StepProposal}, POLRound: -1,
		Block: chain.BlockID{Hash: sha256.Sum256(parts.Hash[:]), PartsHash: parts.Hash, PartCount: parts.Count},
	}
	n.gossip.PublishProposal(n.Sign(n.state.Validators, n.validatorIndex, proposal), parts)
}

// erasureBlocks uses the product's mempool and gossip. A block is its transactions, concatenated.
type erasureBlocks struct {
	*node
	abcitypes.BaseApplication
	mempool *mempool.Mempool
}

func (n *node) newErasureBlocks(ctx context.Context) design {
	erasure := &erasureBlocks{node: n}
	n.startGossip(ctx, erasure)
	erasure.mempool = mempool.New(n.host, mempool.Options{
		Config: mempool.DefaultConfig(), Application: erasure, IsCurrent: func() bool { return true },
		GetUpcomingProposers: n.gossip.GetUpcomingProposers, Logger: slog.Default(),
	})
	erasure.mempool.Update(n.state, nil)
	go erasure.mempool.Run(ctx) //nolint:errcheck // It returns nil.
	go n.generateLoad(ctx, func(transactions [][]byte) { erasure.mempool.SubmitBatch(ctx, transactions) })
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

func (b *erasureBlocks) beginHeight() {
	if b.isProposer() {
		encoded := slices.Concat(b.mempool.Reap(b.state.Params.MaxBlockBytes)...)
		b.publishBlock(encoded)
		go b.OnBlock(b.getHeight(), chain.BlockID{}, encoded)
	}
}

func (b *erasureBlocks) OnBlock(height int64, _ chain.BlockID, encoded []byte) {
	transactions := slices.Collect(slices.Chunk(encoded, transactionBytes))
	state := b.completeBlock(height, len(transactions))
	b.mempool.Update(state, transactions)
}
