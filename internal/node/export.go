package node

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/store"
)

// ExportGenesis returns the genesis of a chain that continues from the last block of a stopped node, and that
// block's height. Nodes at the same height return the same genesis.
func ExportGenesis(
	ctx context.Context, home string, env platform.Environment, chainID string, options app.ExportOptions,
) (genesis *chain.Genesis, height int64, err error) {
	n := &node{home: home, env: env, ctx: ctx}
	if n.config, err = LoadConfig(home); err != nil {
		return nil, 0, err
	}
	if n.config.ProxyApp != "" {
		return nil, 0, errors.New("proxy_app is set: an external application exports its own state")
	}
	summary, readGenesis, err := loadGenesisSummary(home)
	if err != nil {
		return nil, 0, err
	}
	if chainID == summary.Genesis.ChainID {
		return nil, 0, fmt.Errorf(
			"chain ID %q is the old one: votes of the two chains would be evidence of double signing",
			chainID,
		)
	}
	if n.store, err = store.Open(env.FS, filepath.Join(home, "data", "blocks")); err != nil {
		return nil, 0, err
	}
	defer func() { err = errors.Join(err, n.store.Close()) }()
	if n.application, err = n.openApplication(); err != nil {
		return nil, 0, err
	}
	defer func() { err = errors.Join(err, n.application.Close()) }()
	executor, err := execution.Open(ctx, execution.Config{
		GenesisHash: summary.Hash, ReadGenesis: readGenesis, Store: n.store, Application: n.application,
	})
	if err != nil {
		return nil, 0, err
	}
	state := executor.State()
	genesis = chain.NewGenesis(chainID, state.LastBlockID.Timestamp().UTC().Truncate(time.Second))
	genesis.Params = state.Params
	options.AppHash = state.AppHash
	return genesis, state.Height, n.application.(*app.Application).ExportGenesis(genesis, options)
}
