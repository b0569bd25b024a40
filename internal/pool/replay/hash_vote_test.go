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

// Three validators have equal power, so any of them can be the first source. Each omits a transaction of another block.
func TestTwoValidatorsCorrectTheHashesOfAThird(t *testing.T) {
	network, texts := chaintest.NewChain(1, 1, 1), []string{"a", "b", "c"}
	hosts := p2ptest.NewHosts(t, len(texts)+1, func(index int, options *p2p.Options) {
		if index < len(texts) {
			p2ptest.Endorse(options, network.Keys[network.State.Validators.At(index).PublicKey])
		}
	})
	var histories []*History
	for index, host := range hosts {
		blocks := &testBlocks{}
		for offset, text := range texts {
			if offset == index {
				blocks.AddBlock(offset + 1)
			} else if index < len(texts) {
				blocks.AddBlock(offset+1, text)
			}
		}
		blocks.AddBlock(len(texts) + 1)
		histories = append(histories, newHistory(t, host, blocks))
	}
	p2ptest.Start(t, hosts...)
	for _, history := range histories {
		history.SetState(&chain.State{Height: int64(len(texts) + 1), Validators: network.State.Validators})
		p2ptest.RunInBackground(t, func(ctx context.Context) error {
			history.Run(ctx)
			return nil
		})
	}
	require.Zero(t, countKnownCommits(t, histories[len(texts)], "new"))
	require.Equal(t, len(texts), countKnownCommits(t, histories[len(texts)], texts...))
}
