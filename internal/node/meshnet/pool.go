package meshnet

import (
	"github.com/haltsafe/haltsafe/internal/lane"
	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/lane/tree"
	"github.com/haltsafe/haltsafe/internal/pool"
	"github.com/haltsafe/haltsafe/internal/store"
)

// OpenPool returns the node's pool, and registers its lanes. It is called once, before Run.
func (n *Network) OpenPool(options pool.Options, blocks *store.Store) (*pool.Pool, error) {
	var lanes *lane.Lanes
	return pool.Open(options, pool.Network{
		Host: n.host, Post: n.loop.Post, Call: n.loop.Call, ScaleBackgroundPeriod: n.loop.ScaleBackgroundPeriod,
		NewLanes: func(receiver lane.Pool) lane.Service {
			lanes = lane.New(n.loop.Mesh, receiver, func(listener batch.Listener) batch.Transport {
				return tree.New(n.loop.Mesh, listener)
			})
			n.onProvenHeight = lanes.SetProvenHeight
			lanes.OnBlockLimit = n.blockLimit.Store
			n.blocks.protocol.IsBehind, n.statements.protocol.ArePeersAhead = lanes.IsPaused, lanes.IsPaused
			return &seededLanes{Service: lanes, mesh: n.loop.Mesh, blocks: blocks}
		},
		NewBackups: func(holder lane.BackupPool) lane.BackupService { return lanes.NewBackups(holder) },
		OnBatch:    n.blocks.protocol.AddBatch,
	})
}
