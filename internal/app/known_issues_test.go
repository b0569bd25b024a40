package app

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
)

// These tests are expected failures: each passes only while its issue in docs/known-issues.md shows.
const fixedMessage = "the issue no longer shows: replace this test with an ordinary one, and update the manual"

// measureSlashOfUninvolvedStake returns what a delegation loses that votes only at height 23. It is made under
// delegationRules. The validator's offenses are at height 27 and at the first earlyOffenseCount heights.
func measureSlashOfUninvolvedStake(t *testing.T, delegationRules chain.RulesVersion, earlyOffenseCount int64) uint64 {
	const amount = 2000
	genesis := newTestGenesis()
	genesis.Params.UnbondingBlocks = 100
	network := startChain(t, vfs.NewMem(), genesis)
	network.SetRulesVersion(delegationRules)
	network.finalizeBlocks(20)
	require.Zero(t, network.execute(3, transaction.KindDelegate, 0, amount))
	require.Zero(t, network.execute(3, transaction.KindUndelegate, 0, amount))
	network.SetRulesVersion(chain.NewestRules)
	network.finalizeBlocks(6)
	network.addEvidence(0, 27)
	for index := range earlyOffenseCount {
		network.finalizeBlock()
		network.addEvidence(0, 1+index)
	}
	network.finalizeBlock()
	return amount - network.state.sums.unbonding
}

func TestStakeInNoDoubleVoteIsSlashed(t *testing.T) {
	require.Zero(t, measureSlashOfUninvolvedStake(t, chain.NewestRules, chain.MaxListedOffenses-1))
	require.EqualValues(t, 100, measureSlashOfUninvolvedStake(t, chain.NewestRules, chain.MaxListedOffenses), fixedMessage)
	require.EqualValues(t, 100, measureSlashOfUninvolvedStake(t, chain.RulesV3, 1), fixedMessage)
}

// Each rewritten record takes its block about 4 µs, and no limit of a block counts them.
func TestUndelegationRewritesARecordForEachTopUp(t *testing.T) {
	const topUpCount = 500
	genesis := newTestGenesis()
	genesis.Params.UnbondingBlocks = 2 * topUpCount
	network := startChain(t, vfs.NewMem(), genesis)
	for range topUpCount {
		require.Zero(t, network.execute(3, transaction.KindDelegate, 0, 1))
	}
	var keys []depositKey
	for key := range network.state.deposits.entries.Select(nil) {
		keys = append(keys, key)
	}
	require.Zero(t, network.execute(3, transaction.KindUndelegate, 0, topUpCount))
	rewrittenCount := 0
	for _, key := range keys {
		if _, found := network.state.deposits.entries.Get(key); !found {
			rewrittenCount++
		}
	}
	require.Equal(t, topUpCount, rewrittenCount, fixedMessage)
}
