package node

import (
	"context"
	"errors"
	"path/filepath"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/store"
)

// openState opens the store, the application and the executor, which replays the stored blocks. Of config, the
// caller sets only the callbacks. It must call closeState, also after an error.
func (n *node) openState(config execution.Config) error {
	if err := n.loadStore(); err != nil {
		return err
	}
	return n.openExecutor(config)
}

func (n *node) loadStore() (err error) {
	n.store, err = store.Load(n.env.FS, filepath.Join(n.home, "data", "blocks"))
	return err
}

func (n *node) openExecutor(config execution.Config) error {
	opened, err := n.openApplication()
	if err != nil {
		return err
	}
	n.application = opened
	summary, readGenesis, err := loadGenesisSummary(n.home)
	if err != nil {
		return err
	}
	n.genesis = &summary.Genesis
	config.GenesisHeight, config.HasPredecessor = n.genesis.GetInitialHeight()-1, n.genesis.Predecessor != nil
	if config.GenesisHeight > 0 {
		if n.config.ProxyApp == "" {
			return errInitialHeight
		}
		n.config.Mempool.ReplayCheckHeight = max(n.config.Mempool.ReplayCheckHeight, n.genesis.InitialHeight)
	}
	config.Trusted.Height = n.config.Catchup.TrustedHeight
	if config.Trusted.Hash, err = n.config.Catchup.parseTrustedHash(); err != nil {
		return err
	}
	config.GenesisHash, config.ReadGenesis = summary.Hash, readGenesis
	config.ExpectsPeers, config.HasRejectedRepetition = n.config.expectsPeers(), n.hasRejectedRepetition
	config.Store, config.Application = n.store, n.application
	config.RetainBlocks, config.Logger = n.config.Storage.RetainBlocks, n.env.Logger
	if err := n.store.ResumeLog(); err != nil {
		return err
	}
	if err := n.restoreInitialState(summary.Hash); err != nil {
		return err
	}
	n.executor, err = execution.Open(n.ctx, config)
	if remote, isRemote := opened.(*execution.RemoteApplication); isRemote && err == nil {
		remote.DeferChecks(n.ctx, n.executor)
		n.tasks.Go(func() error { return remote.WatchConnections(n.ctx) })
	}
	return err
}

func (n *node) openApplication() (application, error) {
	if n.config.ProxyApp != "" {
		return execution.DialApplication(n.ctx, n.config.ProxyApp, n.env.Logger)
	}
	return app.Open(app.Options{
		FS: n.env.FS, Directory: filepath.Join(n.home, "data", "app"),
		CheckpointInterval: n.config.Storage.CheckpointInterval, Logger: n.env.Logger,
	})
}

func (n *node) closeState() (err error) {
	if n.executor != nil {
		err = n.executor.RecordApplicationExit(context.WithoutCancel(n.ctx))
	}
	if n.application != nil {
		err = errors.Join(err, n.application.Close())
	}
	if n.store != nil {
		err = errors.Join(err, n.store.Close())
	}
	return err
}
