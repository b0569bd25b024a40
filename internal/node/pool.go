package node

import (
	"context"
	"path/filepath"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mempool"
	"github.com/haltsafe/haltsafe/internal/pool"
	"github.com/haltsafe/haltsafe/internal/rpc"
)

// transactionPool holds transactions until they commit. Its methods are safe for concurrent use.
type transactionPool interface {
	rpc.Mempool
	Run(ctx context.Context) error
	HandOver(ctx context.Context)
	Close() error

	LockForCommit() (unlock func())
	Update(state *chain.State, block pool.Block)
	SkipTo(state *chain.State)
	ReleaseBlocks(retainHeight int64) int64
	CountDrops() map[pool.DropReason]uint64

	Reap(targetBytes int64) [][]byte
	SetRound(round int32)
	SuspectProposer()
	ObserveProposal(proposer chain.Address, transactions [][]byte)
	ObserveDecision(height int64)
}

var _ pool.NonceApplication = (*app.Application)(nil)

// relayPool is the transactionPool on the relays.
type relayPool struct{ *mempool.Mempool }

func (p relayPool) Update(state *chain.State, block pool.Block) {
	p.Mempool.Update(state, block.Transactions)
}

// lanePool is the transactionPool on the mesh. It forwards nothing to proposers, so it need not follow them.
type lanePool struct{ *pool.Pool }

func (p lanePool) Reap(targetBytes int64) [][]byte {
	transactions, _ := p.Pool.Reap(targetBytes)
	return transactions
}

func (lanePool) SuspectProposer()                        {}
func (lanePool) ObserveProposal(chain.Address, [][]byte) {}
func (lanePool) ObserveDecision(int64)                   {}

// findVerified returns nil on the relays, and during the replay at a start.
func (n *node) findVerified(hashes []chain.Hash) []bool {
	if current, isOnLanes := n.pool.(lanePool); isOnLanes {
		return current.FindVerified(hashes)
	}
	return nil
}

func (n *node) hasKey(validator chain.Address) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.endorsements[validator] != nil
}

// openPool follows openNetwork.
func (n *node) openPool() error {
	dataDirectory := filepath.Join(n.home, "data")
	hashesPath := filepath.Join(dataDirectory, "blocks", "hashes")
	if n.mesh != nil {
		opened, err := n.mesh.OpenPool(pool.Options{
			Config: n.config.Mempool, Application: n.application, Blocks: n.store, FS: n.env.FS, Logger: n.env.Logger,
			DataDirectory: dataDirectory, HashesPath: hashesPath, IsCurrent: n.isCurrent, HasKey: n.hasKey,
		}, n.store)
		if err == nil {
			n.pool = lanePool{opened}
		}
		return err
	}
	n.mempool = mempool.New(n.host, mempool.Options{
		Config: n.config.Mempool, Application: n.application, Logger: n.env.Logger, IsCurrent: n.isCurrent,
		Blocks: n.store, FS: n.env.FS, DataDirectory: dataDirectory, PrunedHashesPath: hashesPath,
		GetUpcomingProposers: n.gossip.GetUpcomingProposers, IsCongested: n.gossip.IsCongested,
	})
	n.pool = relayPool{n.mempool}
	return n.mempool.LoadPending()
}
