package app

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
)

func (c *testChain) rotateKey(sender, target, keyIndex int) uint32 {
	return c.finalizeBlock(c.sign(sender, transaction.Transaction{
		Kind: transaction.KindRotateKey, Target: getAddress(target),
		ConsensusKey: getPublicKey(keyIndex), PossessionProof: provePossession(keyIndex, sender),
	}))[0]
}

func TestRotationWaitsUntilTheNewKeySigns(t *testing.T) {
	const lostKey, newKey = 20, 21
	network := startChain(t, vfs.NewMem(), newTestGenesis())
	getPowers := func() []int64 {
		return []int64{network.getNextPower(0), network.getNextPower(lostKey), network.getNextPower(newKey)}
	}
	network.absent[getAddress(lostKey)] = true
	require.Equal(t, transaction.CodeNotOwner, network.rotateKey(1, 0, lostKey))
	require.Equal(t, transaction.CodeValidatorExists, network.rotateKey(0, 0, 1))
	require.Zero(t, network.rotateKey(0, 0, lostKey))
	require.Equal(t, transaction.CodeValidatorExists, network.execute(4, transaction.KindCreateValidator, lostKey, 500))
	network.finalizeBlocks(10)
	require.Equal(t, []int64{9, 1, 0}, getPowers())

	require.Zero(t, network.rotateKey(0, 0, newKey))
	require.Equal(t, []int64{9, 0, 1}, getPowers())
	network.finalizeBlocks(3)
	require.Equal(t, []int64{0, 0, 10}, getPowers())
	view := network.getValidator(newKey)
	require.Equal(t, getAddress(0), view.ConsensusAddress)
	require.Equal(t, getPublicKey(newKey), [32]byte(view.ConsensusKey))
	require.Zero(t, view.MissedBlockCount)
	require.Equal(t, transaction.CodeRecipientIsValidator, network.execute(4, transaction.KindTransfer, newKey, 5))

	network.absent[getAddress(newKey)] = true
	network.finalizeBlocks(8)
	require.True(t, network.getValidator(0).Jailed)
}

func TestEveryKeyOfAValidatorIsPunishable(t *testing.T) {
	for _, offender := range []int{0, 20, 21} {
		network := startChain(t, vfs.NewMem(), newTestGenesis())
		for _, keyIndex := range []int{20, 21} {
			require.Zero(t, network.rotateKey(0, 0, keyIndex))
			network.finalizeBlocks(4)
		}
		network.addEvidence(offender, 5)
		network.finalizeBlock()
		require.EqualValues(t, 950, network.getValidator(0).Stake)
		require.Len(t, network.powers[network.height+2], testValidatorCount-1)
	}
}

func TestLaterKindsAreMalformedUnderTheFirstRules(t *testing.T) {
	network := startChain(t, vfs.NewMem(), newTestGenesis())
	network.SetRulesVersion(chain.RulesV1)
	require.Equal(t, transaction.CodeMalformed, network.rotateKey(0, 0, 20))
}
