package catchup

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

func newDiskOptions(b *testing.B, retainBlocks int64) executiontest.Options {
	return executiontest.Options{FS: vfs.Default, Directory: b.TempDir(), RetainBlocks: retainBlocks}
}

// BenchmarkReturn times a restart of a node with 110 blocks, and the catch-up of an empty one over loopback.
func BenchmarkReturn(b *testing.B) {
	for _, size := range []struct{ validatorCount, accountCount, transferCount int }{{4, 1000, 10},
		{200, 100_000, 3000}, {1000, 1_000_000, 3000}} {
		b.Run(fmt.Sprintf("validators=%d/accounts=%d/transfers=%d", size.validatorCount, size.accountCount,
			size.transferCount), func(b *testing.B) {
			network := executiontest.NewNetwork(b, size.accountCount,
				slices.Repeat([]int64{10}, size.validatorCount)...)
			options := newDiskOptions(b, 0)
			source := network.StartNode(b, options)
			source.CommitTransferBlocks(b, 110, size.transferCount)
			b.Run("blocks", func(b *testing.B) { measureCatchup(b, network, source) })
			require.NoError(b, source.Store.Prune(40))
			b.Run("snapshot", func(b *testing.B) { measureCatchup(b, network, source) })
			require.NoError(b, source.Close())
			b.Run("restart", func(b *testing.B) {
				for b.Loop() {
					require.NoError(b, network.StartNode(b, options).Close())
				}
			})
			b.Run("genesis", func(b *testing.B) {
				for b.Loop() {
					require.NoError(b, network.StartNode(b, newDiskOptions(b, 0)).Close())
				}
			})
		})
	}
}

// BenchmarkMassReturn times 64 nodes with empty disks that fetch 100 blocks from 8 peers at once.
func BenchmarkMassReturn(b *testing.B) {
	const serverCount, clientCount = 8, 64
	var powers []int64
	for _, tier := range [][2]int64{{2, 2200}, {5, 1100}, {13, 520}, {30, 210}, {50, 80}, {100, 25}} {
		powers = append(powers, slices.Repeat([]int64{tier[1]}, int(tier[0]))...)
	}
	network := executiontest.NewNetwork(b, 100_000, powers...)
	source := network.StartNode(b, newDiskOptions(b, 0))
	source.CommitTransferBlocks(b, 100, 2000)
	for b.Loop() {
		b.StopTimer()
		hosts := p2ptest.NewHosts(b, serverCount+clientCount, p2ptest.ConnectAll)
		var clients []*Syncer
		for index, host := range hosts {
			if index < serverCount {
				startSyncer(b, newConfig(host, source))
			} else {
				clients = append(clients, startSyncer(b, newConfig(host, network.StartNode(b, newDiskOptions(b, 150)))))
			}
		}
		p2ptest.Start(b, hosts...)
		b.StartTimer()
		for _, client := range clients {
			for _, server := range hosts[:serverCount] {
				client.SetPeerHeight(server.ID(), source.State().Height)
			}
		}
		for _, client := range clients {
			waitForState(b, client, source)
		}
	}
}

func measureCatchup(b *testing.B, network *executiontest.Network, source *executiontest.Node) {
	for b.Loop() {
		b.StopTimer()
		hosts := p2ptest.NewHosts(b, 2)
		syncer := startSyncer(b, newConfig(hosts[0], network.StartNode(b, newDiskOptions(b, 150))))
		startSyncer(b, newConfig(hosts[1], source))
		p2ptest.Start(b, hosts...)
		b.StartTimer()
		waitForState(b, syncer, source, hosts[1])
	}
}
