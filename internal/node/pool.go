package node

import (
	"context"
	"path/filepath"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mempool"
	"github.com/haltsafe/haltsafe/internal/rpc"
)

// transactionPool holds transactions until they commit. Its methods are safe for concurrent use.
type transactionPool interface {
	rpc.Mempool
	Run(ctx context.Context) error
	HandOver(ctx context.Context)
	Close() error

	LockForCommit() (unlock func())
	Update(state *chain.State, committed [][]byte)
	SkipTo(state *chain.State)
	ReleaseBlocks(retainHeight int64) int64
	CountDrops() map[mempool.DropReason]uint64

	Reap(targetBytes int64) [][]byte
	SetRound(round int32)
	SuspectProposer()
	ObserveProposal(proposer chain.Address, transactions [][]byte)
	ObserveDecision(height int64)
}

// openPool follows openNetwork.
func (n *node) openPool() error {
	options := mempool.Options{
		Config: n.config.Mempool, Application: n.application, Logger: n.env.Logger, IsCurrent: n.isCurrent,
		Blocks: n.store, FS: n.env.FS, DataDirectory: filepath.Join(n.home, "data"),
		PrunedHashesPath:     filepath.Join(n.home, "data", "blocks", "hashes"),
		GetUpcomingProposers: func(int) []chain.Address { return nil },
	}
	if n.gossip != nil {
		options.GetUpcomingProposers, options.IsCongested = n.gossip.GetUpcomingProposers, n.gossip.IsCongested
	}
	n.mempool = mempool.New(n.host, options)
	n.pool = n.mempool
	return n.mempool.LoadPending()
}
