package app

import (
	"maps"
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

func TestRotationAtPowerOneKeepsTheOldKey(t *testing.T) {
	network := startChain(t, vfs.NewMem(), newTestGenesis())
	for index := range testValidatorCount {
		require.Zero(t, network.execute(index, transaction.KindUndelegate, index, 900))
		network.absent[getAddress(20+index)] = true
		require.Zero(t, network.rotateKey(index, index, 20+index))
	}
	network.finalizeBlocks(10)
	require.Equal(t, map[Address]int64{getAddress(0): 1, getAddress(1): 1, getAddress(2): 1, getAddress(20): 1},
		network.powers[network.height], "a second absent key would leave no quorum")
	clear(network.absent)
	network.finalizeBlocks(12)
	require.Equal(t, map[Address]int64{getAddress(20): 1, getAddress(21): 1, getAddress(22): 1},
		network.powers[network.height])
}

func TestTrialNeverTakesAThirdOfThePower(t *testing.T) {
	genesis := newTestGenesis()
	genesis.Validators = genesis.Validators[:1]
	network := startChain(t, vfs.NewMem(), genesis)
	require.Zero(t, network.execute(0, transaction.KindUndelegate, 0, 700))
	require.Zero(t, network.rotateKey(0, 0, 20))
	require.EqualValues(t, 3, network.getNextPower(0))
	require.Zero(t, network.execute(0, transaction.KindDelegate, 0, 100))
	network.finalizeBlocks(3)
	require.EqualValues(t, 4, network.getNextPower(20))
}

func TestTrialWaitsWhileItWouldEndTheQuorum(t *testing.T) {
	network := startChain(t, vfs.NewMem(), newTestGenesis())
	network.state.Params.MaxMissedBlocks = network.state.Params.DowntimeWindowBlocks
	require.Zero(t, network.execute(2, transaction.KindUndelegate, 2, 100))
	network.absent = map[Address]bool{getAddress(2): true, getAddress(20): true}
	require.Zero(t, network.rotateKey(0, 0, 20))
	network.finalizeBlocks(5)
	require.EqualValues(t, 10, network.getNextPower(0), "19 of 29 units are no quorum")
	delete(network.absent, getAddress(2))
	network.finalizeBlock()
	require.Equal(t, []int64{9, 1}, []int64{network.getNextPower(0), network.getNextPower(20)})
}

func TestTrialAfterJailWaitsWhileItWouldEndTheQuorum(t *testing.T) {
	network := startChain(t, vfs.NewMem(), newTestGenesis())
	network.absent = map[Address]bool{getAddress(0): true, getAddress(20): true}
	network.finalizeBlocks(12)
	network.state.Params.MaxMissedBlocks = network.state.Params.DowntimeWindowBlocks
	require.Zero(t, network.execute(1, transaction.KindUndelegate, 1, 100))
	require.Zero(t, network.execute(2, transaction.KindUndelegate, 2, 600))
	network.absent[getAddress(2)] = true
	require.Zero(t, network.rotateKey(0, 0, 20))
	network.finalizeBlocks(2)
	require.Zero(t, network.execute(0, transaction.KindUnjail, 0, 0))
	require.Zero(t, network.getNextPower(20), "9 of 14 units are no quorum")
	delete(network.absent, getAddress(2))
	network.finalizeBlock()
	require.EqualValues(t, 1, network.getNextPower(20))
}

func TestTrialAfterJailCountsTrialsThatHaveJustBegun(t *testing.T) {
	network := startChain(t, vfs.NewMem(), newTestGenesis())
	require.Zero(t, network.execute(4, transaction.KindCreateValidator, 4, 100))
	network.absent = map[Address]bool{getAddress(0): true, getAddress(4): true, getAddress(20): true, getAddress(21): true}
	network.finalizeBlocks(16)
	network.state.Params.MaxMissedBlocks = network.state.Params.DowntimeWindowBlocks
	require.Zero(t, network.execute(2, transaction.KindUndelegate, 2, 700))
	network.absent[getAddress(2)] = true
	require.Zero(t, network.rotateKey(0, 0, 20))
	require.Zero(t, network.rotateKey(4, 4, 21))
	require.Zero(t, network.execute(4, transaction.KindUnjail, 4, 0))
	require.Zero(t, network.execute(0, transaction.KindUnjail, 0, 0))
	require.Equal(t, []int64{0, 1}, []int64{network.getNextPower(20), network.getNextPower(21)},
		"10 of 15 units are no quorum")
}

func TestTrialsAfterJailKeepTheQuorumIfAllOthersVote(t *testing.T) {
	network := startChain(t, vfs.NewMem(), newTestGenesis())
	require.Zero(t, network.execute(4, transaction.KindCreateValidator, 4, 100))
	network.absent = map[Address]bool{getAddress(0): true, getAddress(4): true, getAddress(20): true, getAddress(21): true}
	network.finalizeBlocks(16)
	network.state.Params.MaxMissedBlocks = network.state.Params.DowntimeWindowBlocks
	require.Zero(t, network.execute(1, transaction.KindUndelegate, 1, 800))
	require.Zero(t, network.execute(2, transaction.KindUndelegate, 2, 800))
	require.Zero(t, network.rotateKey(0, 0, 20))
	require.Zero(t, network.rotateKey(4, 4, 21))
	require.Zero(t, network.execute(4, transaction.KindUnjail, 4, 0))
	network.finalizeBlocks(4)
	require.Zero(t, network.execute(0, transaction.KindUnjail, 0, 0))
	require.Equal(t, []int64{0, 1}, []int64{network.getNextPower(20), network.getNextPower(21)},
		"4 of 6 units are no quorum")
}

func TestNoTrialStartsBeforeTheFirstCommit(t *testing.T) {
	network := startChain(t, vfs.NewMem(), newTestGenesis())
	require.Zero(t, network.rotateKey(0, 0, 20))
	require.Zero(t, network.getNextPower(20))
	network.finalizeBlock()
	require.EqualValues(t, 1, network.getNextPower(20))
}

func TestJailDoesNotCompleteARotation(t *testing.T) {
	network := startChain(t, vfs.NewMem(), newTestGenesis())
	network.absent = map[Address]bool{getAddress(0): true, getAddress(20): true}
	require.Zero(t, network.rotateKey(0, 0, 20))
	network.finalizeBlocks(12)
	delete(network.absent, getAddress(0))
	require.Zero(t, network.execute(0, transaction.KindUnjail, 0, 0))
	require.Equal(t, []int64{9, 1}, []int64{network.getNextPower(0), network.getNextPower(20)})
}

func TestLostKeyGetsNoPowerAfterARotationInJail(t *testing.T) {
	for _, removedStake := range []uint64{100, 900} {
		network := startChain(t, vfs.NewMem(), newTestGenesis())
		network.absent = map[Address]bool{getAddress(0): true, getAddress(20): true}
		network.finalizeBlocks(12)
		network.state.Params.MaxMissedBlocks = network.state.Params.DowntimeWindowBlocks
		require.Zero(t, network.execute(1, transaction.KindUndelegate, 1, removedStake))
		require.Zero(t, network.execute(2, transaction.KindUndelegate, 2, removedStake))
		require.Zero(t, network.rotateKey(0, 0, 20))
		require.Zero(t, network.execute(0, transaction.KindUnjail, 0, 0))
		for range 50 {
			require.Equal(t, []int64{0, 1}, []int64{network.getNextPower(0), network.getNextPower(20)})
			network.finalizeBlock()
		}
		require.Zero(t, network.rotateKey(0, 0, 21))
		require.Zero(t, network.getNextPower(0))
		network.finalizeBlocks(3)
		require.EqualValues(t, 10, network.getNextPower(21))
	}
}

const firstSmallValidator = 1000

// startChainWithSmallValidators gives each genesis validator a million units of power, and account 4 validatorCount
// validators with one.
func startChainWithSmallValidators(t *testing.T, validatorCount int) *testChain {
	genesis := newTestGenesis()
	genesis.Params.MaxValidators, genesis.Params.UnbondingBlocks = maxActiveValidators, 10_000
	genesis.Accounts[5].Balance = 1e9
	network := startChain(t, vfs.NewMem(), genesis)
	for index := range testValidatorCount {
		require.Zero(t, network.execute(5, transaction.KindDelegate, index, 1e8-1000))
	}
	network.executeForSmallValidators(transaction.KindCreateValidator, validatorCount, firstSmallValidator)
	return network
}

func (c *testChain) executeForSmallValidators(kind transaction.Kind, validatorCount, firstKeyIndex int) {
	var transactions [][]byte
	for index := range validatorCount {
		transactions = append(transactions, c.sign(4, transaction.Transaction{
			Kind: kind, Nonce: uint64(index), Target: getAddress(firstSmallValidator + index), Amount: 100,
			ConsensusKey: getPublicKey(firstKeyIndex + index), PossessionProof: provePossession(firstKeyIndex+index, 4),
		}))
	}
	require.Equal(c.t, make([]uint32, validatorCount), c.finalizeBlock(transactions...))
}

func TestFullSetMakesRoomForATrial(t *testing.T) {
	t.Parallel()
	network := startChainWithSmallValidators(t, chain.MaxActiveValidators)
	network.absent[getAddress(20)] = true
	require.Zero(t, network.rotateKey(0, 0, 20))
	network.finalizeBlocks(4)
	require.Equal(t, []int64{1e6 - 1, 1}, []int64{network.getNextPower(0), network.getNextPower(20)})
	require.Len(t, network.powers[network.height], chain.MaxActiveValidators)
}

func TestKeysEnterTheSetAtALimitedRate(t *testing.T) {
	t.Parallel()
	const validatorCount, roundCount = 500, 6
	network := startChainWithSmallValidators(t, validatorCount)
	for round := 1; round <= roundCount; round++ {
		network.executeForSmallValidators(transaction.KindRotateKey, validatorCount, firstSmallValidator+round*validatorCount)
	}
	require.Zero(t, network.execute(4, transaction.KindCreateValidator, 30, 200))
	require.Zero(t, network.rotateKey(0, 0, 20))
	require.EqualValues(t, 1, network.getNextPower(20), "the reserved budget serves a large validator at once")
	network.finalizeBlocks(10)
	require.EqualValues(t, 2, network.getNextPower(30), "a key that waits gets the next token")
	keys := map[Address]int64{}
	for _, powers := range network.powers {
		maps.Copy(keys, powers)
	}
	require.Less(t, len(keys), chain.MaxActiveValidators+20)
}
