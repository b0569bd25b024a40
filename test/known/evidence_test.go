//go:build known

package known_test

import (
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
)

// This is an expected failure. ABCI asks for the time and power of the offense, which are 3 s and 101.
func TestOldOffenseHasLateTimeAndLowPower(t *testing.T) {
	const offenseHeight = 3
	state, err := chaintest.NewChain(100).Genesis.NewState()
	require.NoError(t, err)
	offender, genesisTime := state.Validators.At(0), state.LastBlockID.Timestamp()
	for height := int64(1); height <= 200; height++ {
		id := chain.BlockID{Time: genesisTime.Add(time.Duration(height) * time.Second).UnixNano()}
		updates := []abci.ValidatorUpdate{abci.Ed25519ValidatorUpdate(offender.PublicKey[:], 100+height)}
		state, err = state.Advance(&chain.Block{}, id, &abci.ResponseFinalizeBlock{ValidatorUpdates: updates}, chain.Hash{})
		require.NoError(t, err)
	}
	stamped := state.StampEvidence(
		&chain.Evidence{VoteA: &cmttypes.Vote{Height: offenseHeight, ValidatorAddress: offender.Address[:]}})
	require.Greater(t, stamped.Timestamp.Sub(genesisTime), offenseHeight*time.Second)
	require.Less(t, stamped.ValidatorPower, int64(101))
}
