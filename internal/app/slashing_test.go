package app

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
)

func TestLargeSlashHasBoundedResultsAndMissesNoStake(t *testing.T) {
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
	// The owner's address is above all others, so its first undelegation precedes the slash of its delegation.
	for range 3 {
		events := finalizeWithEvents(t, network, network.sign(0, newOperation(transaction.KindUndelegate, 0, 200)))
		require.Less(t, len(events), 100_100)
	}
	requireInvariants(t, network.state)
	require.EqualValues(t, (2*recordCount*stake+1000)/20, network.state.Burned)
	require.EqualValues(t, 190+200+200, network.state.sums.unbonding)
}
