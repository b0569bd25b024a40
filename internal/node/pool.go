package node

import (
	"path/filepath"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/pool"
)

var _ pool.NonceApplication = (*app.Application)(nil)

// findVerified returns nil during the replay at a start.
func (n *node) findVerified(hashes []chain.Hash) []bool {
	if n.pool == nil {
		return nil
	}
	return n.pool.FindVerified(hashes)
}

func (n *node) hasKey(validator chain.Address) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.endorsements[validator] != nil
}

// openPool follows openNetwork.
func (n *node) openPool() error {
	dataDirectory := filepath.Join(n.home, "data")
	opened, err := n.network.OpenPool(pool.Options{
		Config: n.config.Mempool, Application: n.application, Blocks: n.store, FS: n.env.FS, Logger: n.env.Logger,
		DataDirectory: dataDirectory, HashesPath: filepath.Join(dataDirectory, "blocks", "hashes"),
		IsCurrent: n.isCurrent, HasKey: n.hasKey,
	}, n.store)
	if err == nil {
		n.pool = opened
	}
	return err
}
