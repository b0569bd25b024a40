package app

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
)

func requireOffenseInvariants(t require.TestingT, checked *state) {
	depositCount := 0
	for id, indexes := range checked.deposits.ranges.Select(nil) {
		require.Less(t, indexes.First, indexes.End)
		var previous deposit
		for index := indexes.First; index < indexes.End; index++ {
			entry, _ := checked.deposits.entries.Get(depositKey{id, index})
			require.Positive(t, entry.Amount)
			require.Greater(t, entry.StartHeight, previous.StartHeight)
			previous, depositCount = entry, depositCount+1
		}
		bonded, _ := checked.delegations.Get(id.Delegation)
		stake := bonded.Stake
		if id.IsUnbonding {
			entry, _ := checked.unbondings.Get(id.Sequence)
			stake = entry.Amount
		}
		require.LessOrEqual(t, checked.deposits.sumAmounts(id), stake, "deposits of %+v", id)
	}
	require.Equal(t, depositCount, checked.deposits.entries.Len())
	for address, record := range checked.offenses.Select(nil) {
		offender, _ := checked.validators.Get(address)
		require.True(t, offender.Tombstoned)
		_, isPending := checked.pendingSlashes.Get(slashKey{address, notPunished})
		list, hasList := checked.offenseLists.Get(address)
		// The slash for a height within the range leaves the ranges equal.
		require.True(t, isPending == (record.Slashed != record.Reported || list.HasChanged) || isPending && hasList)
	}
}

// unitAmount is the stake of one unit of power, and has a penalty without rounding.
const unitAmount = 100

// stakeUnit votes from startHeight up to, but not including, exitHeight.
type stakeUnit struct {
	owner                   int
	amount                  uint64
	startHeight, exitHeight int64
	isPaidOut               bool
}

func (u *stakeUnit) isLiableAt(height int64) bool {
	return !u.isPaidOut && u.startHeight <= height && height < u.exitHeight
}

// stakeModel follows every unit of the stake of validator 0, and every offense.
type stakeModel struct {
	units          []*stakeUnit
	offenseHeights []int64
	maxListedCount int
}

func (m *stakeModel) addUnits(owner, count int, startHeight int64) uint64 {
	for range count {
		m.units = append(m.units, &stakeUnit{owner, unitAmount, startHeight, math.MaxInt64, false})
	}
	return uint64(count) * unitAmount
}

func (m *stakeModel) removeNewestUnits(owner, count int, exitHeight int64) (amount uint64) {
	for _, unit := range slices.Backward(m.units) {
		if count > 0 && unit.owner == owner && unit.exitHeight == math.MaxInt64 {
			unit.exitHeight, amount, count = exitHeight, amount+unit.amount, count-1
		}
	}
	return amount
}

// addOffense slashes each unit that voted at an offense or, beyond maxListedCount, between the earliest and the latest.
func (m *stakeModel) addOffense(height int64, slashedAmount uint64) {
	if !slices.Contains(m.offenseHeights, height) {
		m.offenseHeights = append(m.offenseHeights, height)
	}
	for _, unit := range m.units {
		for covered := slices.Min(m.offenseHeights); covered <= slices.Max(m.offenseHeights); covered++ {
			if unit.isLiableAt(covered) &&
				(len(m.offenseHeights) > m.maxListedCount || slices.Contains(m.offenseHeights, covered)) {
				unit.amount = slashedAmount
			}
		}
	}
}

// countVotingUnits omits those that were paid out, so a result below the power at height shows an escape.
func (m *stakeModel) countVotingUnits(height int64) (count int64) {
	for _, unit := range m.units {
		if unit.isLiableAt(height) {
			count++
		}
	}
	return count
}

func (m *stakeModel) requireSameStake(t *testing.T, actual *state, seed uint64) {
	type holding struct {
		owner      Address
		exitHeight int64
	}
	var owners [testAccountCount]Address
	for index := range owners {
		owners[index] = Address(actual.accounts.Key(index))
	}
	differences, burned := map[holding]int64{}, uint64(0)
	for _, unit := range m.units {
		burned += unitAmount - unit.amount
		if unit.isPaidOut = unit.exitHeight-1 <= actual.Height-actual.Params.UnbondingBlocks; !unit.isPaidOut {
			differences[holding{owners[unit.owner], unit.exitHeight}] -= int64(unit.amount)
		}
	}
	for key, entry := range actual.delegations.Select(func(key, _ []byte) bool { return matchValidator(key, owners[0]) }) {
		differences[holding{key.Delegator, math.MaxInt64}] += int64(entry.Stake)
	}
	for _, entry := range actual.unbondings.Select(nil) {
		differences[holding{entry.Key.Delegator, entry.StartHeight + 2}] += int64(entry.Amount)
	}
	for key, difference := range differences {
		require.Zero(t, difference, "seed %d, height %d, offenses %v: %+v", seed, actual.Height, m.offenseHeights, key)
	}
	require.Equal(t, burned, actual.Burned, "seed %d, height %d", seed, actual.Height)
}

func (m *stakeModel) signRandomTransactions(network *testChain, random *rand.Rand) (transactions [][]byte) {
	nonces := map[int]uint64{}
	for range random.IntN(4) {
		owner, count, effectiveHeight := random.IntN(3), 1+random.IntN(6), network.height+3
		operation := transaction.Transaction{Kind: transaction.KindUndelegate, Target: getAddress(0), Nonce: nonces[owner]}
		if len(m.offenseHeights) == 0 && random.IntN(5) < 3 {
			operation.Kind, operation.Amount = transaction.KindDelegate, m.addUnits(owner, count, effectiveHeight)
		} else if operation.Amount = m.removeNewestUnits(owner, count, effectiveHeight); operation.Amount == 0 {
			continue
		}
		transactions = append(transactions, network.sign(owner, operation))
		nonces[owner]++
	}
	return transactions
}

func TestSlashesMatchAModelOfEveryUnitOfStake(t *testing.T) {
	t.Run("rules version 4", func(t *testing.T) { testSlashesMatchAModel(t, chain.RulesV4, 0) })
	t.Run("rules version 5", func(t *testing.T) { testSlashesMatchAModel(t, chain.RulesV5, chain.MaxListedOffenses) })
}

func testSlashesMatchAModel(t *testing.T, rules chain.RulesVersion, maxListedCount int) {
	t.Parallel()
	for seed := range uint64(100) {
		random, genesis := rand.New(rand.NewPCG(seed, 4)), newTestGenesis()
		model := &stakeModel{maxListedCount: maxListedCount}
		genesis.Params.UnbondingBlocks, genesis.Params.SlashBasisPoints = 8, []uint64{500, 10_000}[seed%2]
		network, firstEvidenceHeight := startChain(t, vfs.NewMem(), genesis), 2+random.Int64N(18)
		network.SetRulesVersion(rules)
		network.state.Rules = rules
		model.addUnits(0, 10, 1)
		for network.height < firstEvidenceHeight+10 {
			for network.height >= firstEvidenceHeight && random.IntN(2) == 0 {
				height := network.height - random.Int64N(genesis.Params.UnbondingBlocks)
				if power := network.powers[height][getAddress(0)]; power > 0 {
					require.Equal(t, power, model.countVotingUnits(height), "seed %d, height %d", seed, height)
					network.addEvidence(0, height)
					model.addOffense(height, unitAmount-genesis.Params.SlashBasisPoints/100)
				}
			}
			codes := network.finalizeBlock(model.signRandomTransactions(network, random)...)
			require.Zero(t, slices.Max(append(codes, 0)), "seed %d, height %d", seed, network.height)
			model.requireSameStake(t, network.state, seed)
			requireInvariants(t, network.state)
			if random.IntN(8) == 0 {
				restored, err := decodeState(network.state.encode(), network.appHash)
				require.NoError(t, err)
				network.replaceState(restored)
			}
		}
	}
}

func TestStakeBetweenOffensesPaysOnlyAfterTooManyOfThem(t *testing.T) {
	genesis := newTestGenesis()
	genesis.Params.UnbondingBlocks = 100
	network := startChain(t, vfs.NewMem(), genesis)
	network.finalizeBlocks(20)
	// These vote at heights 23 and 25.
	for _, amount := range []uint64{2000, 4000} {
		require.Zero(t, network.execute(3, transaction.KindDelegate, 0, amount))
		require.Zero(t, network.execute(3, transaction.KindUndelegate, 0, amount))
	}
	network.finalizeBlocks(4)
	requireBurned := func(expected uint64, offenseHeights ...int64) {
		for _, height := range offenseHeights {
			network.addEvidence(0, height)
			network.finalizeBlock()
		}
		require.Equal(t, expected, network.state.Burned, "after offenses at %v", offenseHeights)
		requireInvariants(t, network.state)
	}
	requireBurned(50, 1, 27, 24)
	requireBurned(50+100, 23)
	requireBurned(50+100, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13)
	requireBurned(50+100+200, 14)
}

// Each step slashes one record, as a block does at maxSlashedRecords.
func TestEvidenceAndUndelegationsDuringAPendingSlash(t *testing.T) {
	for stepCount := range 24 {
		network := startChain(t, vfs.NewMem(), newTestGenesis())
		for _, kind := range []transaction.Kind{
			transaction.KindDelegate, transaction.KindUndelegate, transaction.KindDelegate, transaction.KindDelegate,
			transaction.KindDelegate,
		} {
			operation := newOperation(kind, 0, 2000)
			network.finalizeBlock(network.sign(3, operation), network.sign(4, operation))
		}
		network.finalizeBlocks(2)
		current := network.state
		offender, _ := current.validators.Get(getAddress(0))
		offender.Jailed, offender.Tombstoned = true, true
		current.validators.Put(getAddress(0), offender)
		current.reportOffense(getAddress(0), 5)
		current.continueSlashes(1 + stepCount%4)
		current.reportOffense(getAddress(0), 6)
		current.reportOffense(getAddress(0), 3)
		for step := range stepCount {
			current.Height++
			undelegation := network.sign(3+step%2, newOperation(transaction.KindUndelegate, 0, 400))
			require.Zero(t, current.executeTransaction(undelegation))
			current.completeUnbondings(0)
			current.continueSlashes(1)
			requireInvariants(t, current)
		}
		require.NoError(t, network.ExportGenesis(&chain.Genesis{}, ExportOptions{AppHash: network.appHash}))
		// Of each delegator's four deposits, only the last voted at no offense.
		require.EqualValues(t, (1000+2*3*2000)/20, current.Burned, "stepCount %d", stepCount)
	}
}

func TestEndOfAFrozenSetKeepsTheDepositsOfUnbondings(t *testing.T) {
	genesis := newTestGenesis()
	genesis.Validators = genesis.Validators[:1]
	network := startChain(t, vfs.NewMem(), genesis)
	require.Zero(t, network.execute(0, transaction.KindDelegate, 0, 3000))
	require.Zero(t, network.execute(0, transaction.KindUndelegate, 0, 4000))
	require.Zero(t, network.execute(4, transaction.KindCreateValidator, 4, 500))
	for _, step := range []struct{ offenseHeight, expectedBurned int64 }{{2, 50}, {4, 200}} {
		network.addEvidence(0, step.offenseHeight)
		network.finalizeBlock()
		require.EqualValues(t, step.expectedBurned, network.state.Burned)
		requireInvariants(t, network.state)
	}
}

func TestSlashesAcrossTheActivationOfRulesVersion4(t *testing.T) {
	genesis := newTestGenesis()
	genesis.Params.UnbondingBlocks = 20
	network := startChain(t, vfs.NewMem(), genesis)
	network.SetRulesVersion(chain.RulesV3)
	require.Zero(t, network.execute(0, transaction.KindUndelegate, 0, 400))
	require.Zero(t, network.execute(1, transaction.KindUndelegate, 1, 200))
	require.Zero(t, network.execute(3, transaction.KindDelegate, 0, 2000))
	network.addEvidence(0, 3)
	require.Zero(t, network.execute(3, transaction.KindDelegate, 1, 4000))
	require.EqualValues(t, 30+100, network.state.Burned)
	network.SetRulesVersion(chain.RulesV4)
	require.Zero(t, network.execute(3, transaction.KindDelegate, 1, 8000))
	for _, step := range []struct {
		offender                       int
		offenseHeight, expectedPenalty int64
	}{{0, 5, 0}, {0, 2, 20}, {1, 3, 50 + 200}, {1, 7, 400}} {
		initialBurned := network.state.Burned
		network.addEvidence(step.offender, step.offenseHeight)
		network.finalizeBlock()
		require.EqualValues(t, step.expectedPenalty, network.state.Burned-initialBurned, "%+v", step)
		requireInvariants(t, network.state)
	}
}

func TestDepositsHaveAPriceAndExpire(t *testing.T) {
	network := startChain(t, vfs.NewMem(), newTestGenesis())
	initialCount := network.state.countRecords()
	for range 30 {
		require.Zero(t, network.execute(0, transaction.KindDelegate, 0, 1))
	}
	require.EqualValues(t, network.state.Params.UnbondingBlocks+2, network.state.countRecords()-initialCount)
	network.state.ExcessRecordCount = 2 * recordsPerFeeDoubling
	require.Equal(t, transaction.CodeRecordFeeTooLow, network.execute(0, transaction.KindDelegate, 0, 1))
}

func BenchmarkMoveDeposits(b *testing.B) {
	const depositCount = 100_000
	queues, sequence := newDepositQueues(), uint64(0)
	for height := range int64(depositCount) {
		queues.appendDeposit(newUnbondingID(0), deposit{height, 1})
	}
	for b.Loop() {
		queues.moveNewest(newUnbondingID(sequence), newUnbondingID(sequence+1), depositCount)
		sequence++
	}
}
