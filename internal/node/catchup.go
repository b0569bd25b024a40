package node

import (
	"path/filepath"

	"github.com/haltsafe/haltsafe/internal/catchup"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/routing"
)

func (c *Config) expectsPeers() bool { return len(c.P2P.Seeds)+len(c.P2P.PersistentPeers) > 0 }

// openCatchup follows openNetwork.
func (n *node) openCatchup() error {
	trustedHash, err := n.config.Catchup.parseTrustedHash()
	if err != nil {
		return err
	}
	catchupConfig := catchup.Config{
		Host: n.host, Executor: n.executor, Store: n.store, Application: n.application, Logger: n.env.Logger,
		Now: n.env.Now, Standby: n.config.Standby, TrustedProofPath: filepath.Join(n.home, "config", "trusted_block"),
		Trusted:   execution.TrustedBlock{Height: n.config.Catchup.TrustedHeight, Hash: trustedHash},
		MayCommit: n.mayCommit, HaltHeight: n.config.HaltHeight, RunInBackground: n.env.RunInBackground,
		SendToValidator: n.network.NewSender(catchupTopic), GetLoad: n.network.GetLoad, Assembler: n.network,
		HasRespondingQuorum: n.hasRespondingQuorum,
	}
	catchupConfig.ExpectsPeers = n.config.expectsPeers()
	if err := n.configureInitialTrust(&catchupConfig); err != nil {
		return err
	}
	// An archive needs every block, and an external application's snapshot may be larger than the backlog.
	if n.config.Storage.RetainBlocks == 0 {
		catchupConfig.SnapshotDelay = catchup.ArchiveSnapshotDelay
	} else if n.config.ProxyApp == "" {
		catchupConfig.MaxBacklogBytes = catchup.DefaultMaxBacklogBytes
	}
	n.syncer = catchup.New(catchupConfig)
	n.network.RegisterReceiver(catchupTopic, func(message routing.Message) error {
		return n.syncer.HandleRoutedMessage(message.From, message.Payload)
	})
	return nil
}
