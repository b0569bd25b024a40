package replay

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

// This is an expected failure. A node has skipped block 1, and its peers are three validators with under a tenth of the
// power. The largest outweighs the other two, and omits a hash.
func TestLargestPeerHidesACommittedTransaction(t *testing.T) {
	const peerCount = 3
	network := chaintest.NewChain(100, 3, 1, 1)
	hosts := p2ptest.NewHosts(t, peerCount+1, func(index int, options *p2p.Options) {
		if index < peerCount {
			p2ptest.Endorse(options, network.Keys[network.State.Validators.At(1+index).PublicKey])
		}
	})
	var histories []*History
	for index, host := range hosts {
		blocks := &testBlocks{}
		if index == 0 {
			blocks.AddBlock(1, "listed")
		} else if index < peerCount {
			blocks.AddBlock(1, "listed", "hidden")
		}
		blocks.AddBlock(2)
		histories = append(histories, newHistory(t, host, blocks))
	}
	p2ptest.Start(t, hosts...)
	for _, history := range histories {
		history.SetState(&chain.State{Height: 2, Validators: network.State.Validators})
		p2ptest.RunInBackground(t, func(ctx context.Context) error {
			history.Run(ctx)
			return nil
		})
	}
	require.Equal(t, 1, countKnownCommits(t, histories[peerCount], "listed"))
	require.Zero(t, countKnownCommits(t, histories[peerCount], "hidden"), "the issue no longer shows: update the manual")
}
