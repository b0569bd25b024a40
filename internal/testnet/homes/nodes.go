package homes

import (
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/haltsafe/haltsafe/internal/node"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
)

// retainedBlockCount bounds the disk use: at full load, each node stores 0.6 MB a second.
const retainedBlockCount = 150

func (generator *generator) writeNodes() error {
	nodes := generator.Layout.Filter(func(process *layout.Process) bool { return process.IsNode() && !process.IsClone() })
	keys, addresses := generator.assignNodeKeys(nodes), make([]string, len(nodes))
	for index, process := range nodes {
		addresses[index] = p2p.FormatAddress(keys[index].ID(), process.Address)
	}
	seeds := p2p.SelectSeeds(addresses, len(generator.validators))
	var group errgroup.Group
	group.SetLimit(writeConcurrency)
	for index, process := range nodes {
		if generator.isLocal(process) {
			group.Go(func() error { return generator.writeNode(process, keys[index], seeds) })
		}
	}
	return group.Wait()
}

// assignNodeKeys reorders nodes, and returns their keys. The lowest IDs become relays, which send to
// every node, so they go to different hosts. Otherwise the assignment is random.
func (generator *generator) assignNodeKeys(nodes []*layout.Process) []p2p.Key {
	drawn := map[*layout.Process]p2p.Key{}
	for _, process := range nodes {
		drawn[process] = p2p.NewKeyFromSeed(generator.deriveSeed("node", process.Name))
	}
	slices.SortFunc(nodes, func(first, second *layout.Process) int { return drawn[first].ID().Compare(drawn[second].ID()) })
	keys, ranks, countsByHost := make([]p2p.Key, len(nodes)), map[*layout.Process]int{}, map[string]int{}
	for index, process := range nodes {
		keys[index], ranks[process] = drawn[process], countsByHost[process.Host]
		countsByHost[process.Host]++
	}
	slices.SortStableFunc(nodes, func(first, second *layout.Process) int { return ranks[first] - ranks[second] })
	return keys
}

func (generator *generator) writeNode(process *layout.Process, key p2p.Key, seeds []string) error {
	config := node.DefaultConfig()
	config.Moniker, config.Standby = process.Name, process.Role == layout.RoleStandby
	config.P2P.Listen, config.P2P.Advertise, config.P2P.Seeds = layout.FormatListenAddress(process.Address, generator.ListenIP), process.Address, seeds
	config.RPC.Listen = layout.FormatListenAddress(process.HTTPAddress, generator.ListenIP)
	config.Storage.RetainBlocks = retainedBlockCount
	if generator.EditNode != nil {
		generator.EditNode(process, &config)
	}
	home := generator.Directory.GetHome(process)
	if err := node.Init(home, config, key, nil); err != nil {
		return fmt.Errorf("write home of %s: %w", process.Name, err)
	}
	return generator.linkGenesis(home)
}
