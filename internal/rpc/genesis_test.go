package rpc

import (
	"testing"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/cometgenesis"
)

func TestServedGenesisIsNotReadAsAnotherChain(t *testing.T) {
	encoded, err := encodeCometGenesis(newTestChain(t, 1).Genesis)
	require.NoError(t, err)
	_, err = cmttypes.GenesisDocFromJSON(encoded)
	require.NoError(t, err)
	_, err = cometgenesis.Decode(encoded)
	require.ErrorContains(t, err, "/genesis.json")
}

func TestServedGenesisOfCometBFTFileKeepsItsHash(t *testing.T) {
	original, err := cometgenesis.Decode([]byte(
		`{"genesis_time":"2026-01-01T00:00:00Z","chain_id":"sdk","app_hash":"","app_state":{"bank": {}}}`))
	require.NoError(t, err)
	encoded, err := encodeCometGenesis(original)
	require.NoError(t, err)
	decoded, err := cometgenesis.Decode(encoded)
	require.NoError(t, err)
	expectedHash, _ := original.Hash()
	actualHash, err := decoded.Hash()
	require.NoError(t, err)
	require.Equal(t, expectedHash, actualHash)
}
