package app

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
)

// addRecords gives a validator count delegations, and as many unbondings that start at startHeight.
func addRecords(network *testChain, validatorIndex, count int, startHeight int64) {
	target, _ := network.state.validators.Get(getAddress(validatorIndex))
	for index := range count {
		key := delegationKey{Address{0, byte(index >> 16), byte(index >> 8), byte(index)}, getAddress(validatorIndex)}
		network.state.changeDelegation(key, &target, 1, 0)
		network.state.enqueueUnbonding(unbonding{Key: key, Amount: 1, StartHeight: startHeight})
		network.state.TotalSupply += 2
	}
	network.state.validators.Put(getAddress(validatorIndex), target)
}

func TestPendingSlashDelaysNoUnbonding(t *testing.T) {
	t.Parallel()
	for rules, isPaid := range map[chain.RulesVersion]bool{chain.RulesV4: false, chain.RulesV5: true} {
		network := startChain(t, vfs.NewMem(), newTestGenesis())
		network.SetRulesVersion(chain.RulesV4)
		network.state.Rules = chain.RulesV4
		network.finalizeBlock(network.sign(0, newOperation(transaction.KindUndelegate, 0, 200)),
			network.sign(1, newOperation(transaction.KindUndelegate, 1, 200)))
		network.SetRulesVersion(rules)
		network.finalizeBlocks(int(network.state.getUnbondingDelay()) - 1)
		addRecords(network, 0, maxSlashedRecords+1, network.height)
		offenderBalance, otherBalance := network.getBalance(0), network.getBalance(1)
		// The first slash, which is still pending, spares the unbonding. The second, which has not begun, does not.
		network.addEvidence(0, 4)
		network.addEvidence(0, 2)
		network.finalizeBlock()
		require.NotZero(t, network.state.pendingSlashes.Len())
		require.Equal(t, isPaid, network.getBalance(1) == otherBalance+200, "rules version %d", rules)
		network.finalizeBlocks(3)
		require.Equal(t, offenderBalance+190, network.getBalance(0), "rules version %d", rules)
		requireInvariants(t, network.state)
	}
}

func TestFurtherOffensesReadABoundedNumberOfRecords(t *testing.T) {
	t.Parallel()
	const recordCount = 4 * maxRepeatedRecords * readsPerSlashedRecord
	network := startChain(t, vfs.NewMem(), newTestGenesis())
	network.state.Params.UnbondingBlocks = 100
	network.finalizeBlocks(20)
	addRecords(network, 2, recordCount, network.height)
	network.finalizeBlock(network.sign(0, newOperation(transaction.KindUndelegate, 0, 200)))
	network.addEvidence(0, 20)
	network.addEvidence(1, 20)
	network.finalizeBlock()
	require.Zero(t, network.state.pendingSlashes.Len(), "a first slash has the whole budget")
	burned := network.state.Burned

	network.addEvidence(0, 19)
	network.addEvidence(1, 19)
	network.finalizeBlocks(2)
	for offender := range 2 {
		slash, _ := network.state.pendingSlashes.Get(slashKey{getAddress(offender), notPunished})
		require.EqualValues(t, recordCount/4, slash.NextSequence, "offender %d", offender)
	}
	network.finalizeBlocks(8)
	require.Zero(t, network.state.pendingSlashes.Len())
	require.Equal(t, burned, network.state.Burned)
}

func TestEndOfAFrozenSetLetsNoUnbondingEscapeAPendingSlash(t *testing.T) {
	genesis := newTestGenesis()
	genesis.Validators = genesis.Validators[:1]
	network := startChain(t, vfs.NewMem(), genesis)
	require.Zero(t, network.execute(0, transaction.KindUndelegate, 0, 1000))
	current := network.state
	require.NotZero(t, current.FrozenHeight)
	current.reportOffense(getAddress(0), 1)
	current.unfreezeValidatorSet()
	current.advanceSlashes()
	require.EqualValues(t, 50, current.Burned)
}
