package app

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	abcitypes "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
)

// startLargeSlash returns a chain whose next block has the evidence, and the amount that the slash must burn.
func startLargeSlash(t *testing.T) (*testChain, uint64) {
	t.Parallel()
	const recordCount, stake = 60_000, 100
	network := startChain(t, vfs.NewMem(), newTestGenesis())
	offender, _ := network.state.validators.Get(getAddress(0))
	for index := range recordCount {
		key := delegationKey{Address{0, 0, byte(index >> 8), byte(index)}, getAddress(0)}
		network.state.changeDelegation(key, &offender, stake, 0)
		// These are due in the block of the evidence.
		network.state.enqueueUnbonding(unbonding{Key: key, Amount: stake, StartHeight: -3})
		network.state.TotalSupply += 2 * stake
	}
	network.state.validators.Put(getAddress(0), offender)
	network.finalizeBlocks(2)
	network.addEvidence(0, -2)
	return network, (2*recordCount*stake + 1000) / 20
}

func TestExportCompletesAPendingSlash(t *testing.T) {
	network, expectedBurned := startLargeSlash(t)
	network.finalizeBlock()
	require.NoError(t, network.ExportGenesis(&chain.Genesis{}, ExportOptions{AppHash: network.appHash}))
	require.Equal(t, expectedBurned, network.state.Burned)
}

func TestExportWithOverdueUnbondingsStartsAChain(t *testing.T) {
	network, _ := startLargeSlash(t)
	network.finalizeBlocks(2)
	genesis := chain.NewGenesis("next", time.Now())
	require.NoError(t, network.ExportGenesis(genesis, ExportOptions{AppHash: network.appHash}))
	state, err := genesis.NewState()
	require.NoError(t, err)
	next, err := Open(Options{FS: vfs.NewMem(), Directory: "next"})
	require.NoError(t, err)
	_, err = next.InitChain(t.Context(), &abcitypes.RequestInitChain{
		ChainId: genesis.ChainID, InitialHeight: 1, AppStateBytes: genesis.AppState,
		Validators: cmttypes.TM2PB.ValidatorUpdates(state.Validators.ToComet()),
	})
	require.NoError(t, errors.Join(err, next.Close()))
}

func TestLargeSlashHasBoundedResultsAndMissesNoStake(t *testing.T) {
	network, expectedBurned := startLargeSlash(t)
	// The owner's address is above all others, so its first undelegation precedes the slash of its delegation.
	for range 3 {
		events := finalizeWithEvents(t, network, network.sign(0, newOperation(transaction.KindUndelegate, 0, 200)))
		require.Less(t, len(events), 100_100)
	}
	requireInvariants(t, network.state)
	require.Equal(t, expectedBurned, network.state.Burned)
	require.EqualValues(t, 190+200+200, network.state.sums.unbonding)
}
