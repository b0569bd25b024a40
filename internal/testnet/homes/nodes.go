package homes

import (
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/haltsafe/haltsafe/internal/node"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
)

// retainedBlockCount bounds the disk use: at full load, each node stores 0.6 MB a second.
const retainedBlockCount = 150

func (generator *generator) writeNodes() error {
	nodes := generator.Layout.Filter(func(process *layout.Process) bool { return process.IsNode() && !process.IsClone() })
	seeds, err := generator.selectSeeds(nodes)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(writeConcurrency)
	for _, process := range nodes {
		if generator.isLocal(process) {
			group.Go(func() error { return generator.writeNode(process, generator.deriveNodeKey(process), seeds) })
		}
	}
	return group.Wait()
}

func (generator *generator) deriveNodeKey(process *layout.Process) p2p.Key {
	return p2p.NewKeyFromSeed(generator.deriveSeed("node", process.Name))
}

func (generator *generator) writeNode(process *layout.Process, key p2p.Key, seeds []string) error {
	config := node.DefaultConfig()
	config.Moniker, config.Standby = process.Name, process.Role == layout.RoleStandby
	config.P2P.Listen, config.P2P.Advertise, config.P2P.Seeds = layout.FormatListenAddress(process.Address,
		generator.ListenIP), process.Address, seeds
	config.RPC.Listen = layout.FormatListenAddress(process.HTTPAddress, generator.ListenIP)
	config.Storage.RetainBlocks = retainedBlockCount
	if storage := generator.Layout.Scenario.Storage; storage != nil {
		config.Storage.RetainBlocks = storage.RetainBlocks
		config.Storage.CheckpointInterval = storage.CheckpointInterval
	}
	if generator.EditNode != nil {
		generator.EditNode(process, &config)
	}
	home := generator.Directory.GetHome(process)
	if err := node.Init(home, config, key, nil); err != nil {
		return fmt.Errorf("write home of %s: %w", process.Name, err)
	}
	return generator.linkGenesis(home)
}
