package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// This is an expected failure. No chain here has had a block, so every correction should succeed.
func TestGenesisWithInitialHeightCannotBeCorrected(t *testing.T) {
	correctGenesis := func(pinnedHeight, correctedHeight int64, hasPrevoted bool) error {
		key, status := registry.Key{Name: "native", ChainID: testChainID}, &protocol.KeyStatus{HasFinalMark: true}
		if hasPrevoted {
			status.HighWaterMark = chain.Position{Height: pinnedHeight, Step: chain.StepPrevote}
		}
		contents := (&registry.Registry{Cluster: registry.Cluster{Members: make([]registry.Member, 1)}}).NewChange()
		contents.Keys[key.ID()] = key
		contents.TrustRoots[testChainID] = registry.TrustRoot{
			TrustRoot: proof.TrustRoot{GenesisHash: chain.Hash{1}, Height: pinnedHeight},
		}
		records := chainRecords{
			contents: contents, chainID: testChainID, keys: []registry.Key{key},
			statuses: map[protocol.KeyID][]*protocol.KeyStatus{key.ID(): {status}},
		}
		return records.checkCorrection(chain.Hash{2}, PinOptions{WasNeverLaunched: true, InitialHeight: correctedHeight})
	}
	require.NoError(t, correctGenesis(1, 1, true))
	require.NoError(t, correctGenesis(9, 9, false))
	require.ErrorContains(t, correctGenesis(9, 9, true), "the pin is permanent")
	require.ErrorContains(t, correctGenesis(9, 8, false), "the pin is permanent")
}
