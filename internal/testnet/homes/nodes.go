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

func (g *generator) writeNodes() error {
	nodes := g.Layout.Filter(func(process *layout.Process) bool { return process.IsNode() && !process.IsClone() })
	seeds := g.selectSeeds(nodes)
	var group errgroup.Group
	group.SetLimit(writeConcurrency)
	for _, process := range nodes {
		if g.isLocal(process) {
			group.Go(func() error { return g.writeNode(process, g.deriveNodeKey(process), seeds) })
		}
	}
	return group.Wait()
}

func (g *generator) deriveNodeKey(process *layout.Process) p2p.Key {
	return p2p.NewKeyFromSeed(g.deriveSeed("node", process.Name))
}

func (g *generator) writeNode(process *layout.Process, key p2p.Key, seeds []string) error {
	config := node.DefaultConfig()
	config.Moniker, config.Standby = process.Name, process.Role == layout.RoleStandby
	config.P2P.Listen, config.P2P.Advertise, config.P2P.Seeds = layout.FormatListenAddress(process.Address,
		g.ListenIP), process.Address, seeds
	config.RPC.Listen = layout.FormatListenAddress(process.HTTPAddress, g.ListenIP)
	config.Storage.RetainBlocks = retainedBlockCount
	if storage := g.Layout.Scenario.Storage; storage != nil {
		config.Storage.RetainBlocks = storage.RetainBlocks
		config.Storage.CheckpointInterval = storage.CheckpointInterval
	}
	if g.EditNode != nil {
		g.EditNode(process, &config)
	}
	home := g.Directory.GetHome(process)
	if err := node.Init(home, config, key, nil); err != nil {
		return fmt.Errorf("write home of %s: %w", process.Name, err)
	}
	return g.linkGenesis(home)
}
