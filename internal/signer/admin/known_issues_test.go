package admin

import (
	"crypto/ed25519"
	"slices"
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

// This is an expected failure. The key has never signed, so its record should be complete.
func TestRepeatedGenerationLeavesIncompleteRecord(t *testing.T) {
	t.Parallel()
	cluster, seed := startTestCluster(t), make([]byte, ed25519.SeedSize)
	spec := KeySpec{Name: "interrupted", ChainID: testChainID}
	// The first command delivers the registry, and is killed before it tells the replicas that the key is new.
	require.NoError(t, cluster.admin.applyChange(t.Context(), func(current *registry.Registry, next *change) error {
		key := spec.newKey(chain.PublicKey(ed25519.NewKeyFromSeed(seed)[ed25519.SeedSize:]))
		key.Activated, key.Generating, next.seeds = true, true, [][]byte{seed}
		next.setKey(current, key)
		return nil
	}))
	keys, err := cluster.admin.GenerateKeys(t.Context(), []KeySpec{spec, {Name: "new", ChainID: testChainID}})
	require.NoError(t, err)

	hasFinalMark := func(status *protocol.KeyStatus) bool { return status.HasFinalMark }
	var statuses map[protocol.KeyID][]*protocol.KeyStatus
	cluster.waitUntil("the new key has a complete record", func() bool {
		statuses = cluster.admin.readStatuses(t.Context(), keys...)
		return len(statuses[keys[0].ID()]) > 0 && slices.ContainsFunc(statuses[keys[1].ID()], hasFinalMark)
	})
	require.False(t, slices.ContainsFunc(statuses[keys[0].ID()], hasFinalMark))
}
