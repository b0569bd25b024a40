package app

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
)

func TestSilentValidatorIsJailedAlthoughItLeavesAndRejoins(t *testing.T) {
	network := startChain(t, vfs.NewMem(), newTestGenesis())
	network.absent[getAddress(0)] = true
	// It has power at 2 of every 5 heights, which a window of 10 heights would count as 4 absences for ever.
	for range 6 {
		require.Zero(t, network.execute(0, transaction.KindUndelegate, 0, 1000))
		network.finalizeBlocks(2)
		require.Zero(t, network.execute(0, transaction.KindDelegate, 0, 1000))
		network.finalizeBlock()
	}
	require.True(t, network.getValidator(0).Jailed)
}

func startChainWithUndelegatedLastValidator(t *testing.T) *testChain {
	genesis := newTestGenesis()
	genesis.Validators = genesis.Validators[:1]
	network := startChain(t, vfs.NewMem(), genesis)
	require.Zero(t, network.execute(0, transaction.KindUndelegate, 0, 1000))
	network.finalizeBlocks(20)
	require.EqualValues(t, 10, network.getNextPower(0))
	return network
}

func TestStakeOfTheLastValidatorIsSlashableWhileItVotes(t *testing.T) {
	network := startChainWithUndelegatedLastValidator(t)
	network.addEvidence(0, network.height)
	network.finalizeBlock()
	require.EqualValues(t, 50, queryView[SupplyView](network, QuerySupply, 0).Burned)
}

func TestUnbondingOfTheLastValidatorCountsFromItsLastVote(t *testing.T) {
	network := startChainWithUndelegatedLastValidator(t)
	require.Zero(t, network.execute(4, transaction.KindCreateValidator, 4, 500))
	lastVoteHeight := network.height + 1
	require.NotContains(t, network.powers[lastVoteHeight+1], getAddress(0))
	for network.height < lastVoteHeight+newTestGenesis().Params.UnbondingBlocks {
		require.EqualValues(t, 1000, queryView[SupplyView](network, QuerySupply, 0).Unbonding)
		network.finalizeBlock()
	}
	require.EqualValues(t, testBalance+1000-1, network.getBalance(0))
}

func TestTransferToAConsensusAddressIsRefused(t *testing.T) {
	const consensusKeyIndex = 77
	network := startChain(t, vfs.NewMem(), newTestGenesis())
	require.Zero(t, network.execute(4, transaction.KindCreateValidator, consensusKeyIndex, 500))
	transfer := network.sign(5, newOperation(transaction.KindTransfer, consensusKeyIndex, 100))
	require.Contains(t, network.CheckTransactions([][]byte{transfer})[0].Log, "consensus address")
	require.NotZero(t, network.finalizeBlock(transfer)[0])
	require.Zero(t, network.getBalance(consensusKeyIndex))
	require.EqualValues(t, testBalance-1, network.getBalance(5))
}

func TestSearchForBadSignaturesIsBounded(t *testing.T) {
	network := startChain(t, vfs.NewMem(), newTestGenesis())
	first := network.sign(4, newOperation(transaction.KindTransfer, 3, 1))
	last := network.sign(5, newOperation(transaction.KindTransfer, 3, 1))
	forged := slices.Clone(last)
	forged[len(forged)-20] ^= 1
	block := slices.Concat([][]byte{forged, first}, slices.Repeat([][]byte{forged}, 9000), [][]byte{last})
	counts := map[uint32]int{}
	for _, code := range network.finalizeBlock(block...) {
		counts[code]++
	}
	require.Equal(t, 4, counts[transaction.CodeBadSignature])
	require.Equal(t, 1, counts[transaction.CodeOK])
	require.Zero(t, network.finalizeBlock(last)[0], "a transaction that was not executed keeps its nonce")
}

func TestLaterOffenseDoesNotShieldStakeOfAnEarlierOne(t *testing.T) {
	network := startChain(t, vfs.NewMem(), newTestGenesis())
	require.Zero(t, network.execute(0, transaction.KindUndelegate, 0, 600))
	network.finalizeBlock()
	require.Zero(t, network.execute(0, transaction.KindUndelegate, 0, 200))
	for _, step := range []struct{ offenseHeight, expectedBurned int64 }{{3, 20}, {2, 50}, {1, 50}} {
		network.addEvidence(0, step.offenseHeight)
		network.finalizeBlock()
		require.EqualValues(t, step.expectedBurned, network.state.Burned)
	}
}

func TestFrozenSetReleasesStakeWithoutPower(t *testing.T) {
	genesis := newTestGenesis()
	genesis.Validators = genesis.Validators[:2]
	network := startChain(t, vfs.NewMem(), genesis)
	network.addEvidence(1, 1)
	network.finalizeBlock()
	require.Zero(t, network.execute(0, transaction.KindUndelegate, 0, 1000))
	require.Zero(t, network.execute(1, transaction.KindUndelegate, 1, 900))
	expectedHeight := network.height + 1 + genesis.Params.UnbondingBlocks
	for network.height < expectedHeight {
		view := queryView[DelegationsView](network, QueryDelegations, 1)
		require.Equal(t, expectedHeight, view.Unbondings[0].CompletionHeight)
		network.finalizeBlock()
	}
	require.EqualValues(t, testBalance+900-1, network.getBalance(1))
	network.finalizeBlocks(20)
	require.EqualValues(t, 1000, network.state.sums.unbonding)
}

func TestStakeOfASetFrozenUnderTheFirstRulesStaysBonded(t *testing.T) {
	genesis := newTestGenesis()
	genesis.Validators = genesis.Validators[:1]
	network := startChain(t, vfs.NewMem(), genesis)
	network.SetRulesVersion(chain.RulesV1)
	require.Zero(t, network.execute(0, transaction.KindUndelegate, 0, 300))
	require.Zero(t, network.execute(0, transaction.KindUndelegate, 0, 700))
	network.SetRulesVersion(chain.NewestRules)
	network.finalizeBlocks(20)
	require.EqualValues(t, 7, network.getNextPower(0))
	require.EqualValues(t, 700, network.state.sums.unbonding)
}

// The offender can sign an earlier offense afterwards, and have it committed first.
func TestEarlierOffenseDoesNotShieldStakeOfALaterOne(t *testing.T) {
	network := startChain(t, vfs.NewMem(), newTestGenesis())
	require.Zero(t, network.execute(0, transaction.KindDelegate, 0, 99_000))
	require.Zero(t, network.execute(0, transaction.KindUndelegate, 0, 99_000))
	require.EqualValues(t, 1000, network.powers[3][getAddress(0)])
	network.finalizeBlock()
	network.addEvidence(0, 1)
	network.finalizeBlock()
	require.EqualValues(t, 50, network.state.Burned)
	network.addEvidence(0, 3)
	network.finalizeBlock()
	require.EqualValues(t, 5000, network.state.Burned)
}
