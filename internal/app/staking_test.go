package app

import (
	"context"
	"math"
	"math/big"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
)

func TestCreateValidatorAndReplaceTheSmallest(t *testing.T) {
	chain := startChain(t, vfs.NewMem(), newTestGenesis())
	require.Equal(t, transaction.CodeStakeTooLow, chain.execute(3, transaction.KindCreateValidator, 3, 99))
	require.Equal(t, transaction.CodeValidatorExists, chain.execute(3, transaction.KindCreateValidator, 0, 500))
	identityKey := transaction.Transaction{
		Kind: transaction.KindCreateValidator, ConsensusKey: [32]byte{1}, PossessionProof: &[64]byte{1}, Amount: 500,
	}
	require.Equal(t, []uint32{transaction.CodeInvalidConsensusKey}, chain.finalizeBlock(chain.sign(3, identityKey)))
	require.Zero(t, chain.execute(3, transaction.KindCreateValidator, 3, 599))
	require.EqualValues(t, 5, chain.getNextPower(3))

	require.Zero(t, chain.execute(4, transaction.KindCreateValidator, 4, 500))
	require.Zero(t, chain.getNextPower(4), "at equal power the older validator stays")
	require.Zero(t, chain.execute(5, transaction.KindDelegate, 4, 100))
	require.Equal(t, []int64{0, 6}, []int64{chain.getNextPower(3), chain.getNextPower(4)})
}

func TestRefuseValidatorWithoutProofForSender(t *testing.T) {
	chain := startChain(t, vfs.NewMem(), newTestGenesis())
	create := newOperation(transaction.KindCreateValidator, 3, 500)
	for name, proof := range map[string]*[64]byte{
		"copied from the holder": provePossession(3, 3), "by another key": provePossession(4, 4), "empty": {},
	} {
		create.PossessionProof = proof
		squatting := chain.sign(4, create)
		require.Equal(t, transaction.CodeBadPossessionProof, chain.CheckTransactions([][]byte{squatting})[0].Code, name)
		require.Equal(t, []uint32{transaction.CodeBadPossessionProof}, chain.finalizeBlock(squatting), name)
	}
	create.PossessionProof = provePossession(3, 5)
	require.Equal(t, []uint32{transaction.CodeOK}, chain.finalizeBlock(chain.sign(5, create)))
	require.Equal(t, getAddress(5), chain.getValidator(3).Owner)
}

func TestUndelegateReturnsStakeAfterThePeriod(t *testing.T) {
	chain := startChain(t, vfs.NewMem(), newTestGenesis())
	require.Zero(t, chain.execute(3, transaction.KindDelegate, 0, 1000))
	require.Equal(t, transaction.CodeInsufficientStake, chain.execute(3, transaction.KindUndelegate, 0, 1001))
	require.Zero(t, chain.execute(3, transaction.KindUndelegate, 0, 1000))
	require.EqualValues(t, 10, chain.getNextPower(0))
	require.Equal(t, DelegationsView{[]DelegationView{}, []UnbondingView{{getAddress(0), 1000, chain.height + 6}}},
		queryView[DelegationsView](chain, QueryDelegations, 3))
	chain.finalizeBlocks(5)
	require.EqualValues(t, testBalance-1003, chain.getBalance(3))
	chain.finalizeBlock()
	require.EqualValues(t, testBalance-3, chain.getBalance(3))
}

func TestFailedStakingCostsOnlyTheFee(t *testing.T) {
	chain := startChain(t, vfs.NewMem(), newTestGenesis())
	var queued [][]byte
	for nonce := range uint64(3) {
		create := newOperation(transaction.KindCreateValidator, 3, 500)
		create.Nonce, create.Fee = nonce, 7
		queued = append(queued, chain.sign(3, create))
	}
	for _, admission := range chain.CheckTransactions(queued) {
		require.Zero(t, admission.Code)
	}
	require.Equal(t, []uint32{transaction.CodeOK, transaction.CodeValidatorExists, transaction.CodeValidatorExists},
		chain.finalizeBlock(queued...))
	require.EqualValues(t, testBalance-500-3*7, chain.getBalance(3))
	requireInvariants(t, chain.state)
}

func TestRewardsFollowStakeAndCommission(t *testing.T) {
	genesis := newTestGenesis()
	genesis.Params.StakePerPower, genesis.Params.BlockReward, genesis.RewardReserve = 128, 3200, 1_000_000
	genesis.Validators = genesis.Validators[:1]
	chain := startChain(t, vfs.NewMem(), genesis)
	delegate := newOperation(transaction.KindDelegate, 0, 3*1280)
	delegate.Fee = 3200
	chain.finalizeBlock(chain.sign(3, delegate))
	// One block reward and the fee: 640 are commission, and 5760 go by stake, 1 to 3.
	chain.finalizeBlock()
	require.EqualValues(t, 640, chain.getValidator(0).UnclaimedCommission)
	require.EqualValues(t, 4320, queryView[DelegationsView](chain, QueryDelegations, 3).Delegations[0].UnclaimedReward)

	chain.absent[getAddress(0)] = true
	require.Zero(t, chain.execute(0, transaction.KindWithdrawRewards, 0, 0))
	require.EqualValues(t, testBalance-1+640+1440, chain.getBalance(0))
	require.Equal(t, transaction.CodeNoDelegation, chain.execute(4, transaction.KindWithdrawRewards, 0, 0))
}

func TestSlashDelegatorsAndUnbondingStake(t *testing.T) {
	chain := startChain(t, vfs.NewMem(), newTestGenesis())
	require.Zero(t, chain.execute(3, transaction.KindDelegate, 0, 7000))
	require.Zero(t, chain.execute(3, transaction.KindUndelegate, 0, 1000)) // height 2: no vote from height 4 on
	require.Zero(t, chain.execute(3, transaction.KindUndelegate, 0, 2000)) // height 3: still votes at height 4
	chain.finalizeBlock()
	chain.addEvidence(0, 4)
	chain.addEvidence(0, 4)
	chain.finalizeBlock()

	offender, view := chain.getValidator(0), queryView[DelegationsView](chain, QueryDelegations, 3)
	require.True(t, offender.Tombstoned)
	require.Equal(t, []uint64{950 + 3800, 3800, 1000, 1900}, []uint64{
		offender.Stake, view.Delegations[0].Stake, view.Unbondings[0].Amount, view.Unbondings[1].Amount,
	})
	require.EqualValues(t, 50+200+100, queryView[SupplyView](chain, QuerySupply, 0).Burned)
	require.Zero(t, chain.getNextPower(0))
	require.EqualValues(t, 1000, chain.getValidator(1).Stake)
	require.Equal(t, transaction.CodeTombstoned, chain.execute(0, transaction.KindUnjail, 0, 0))
	require.Equal(t, transaction.CodeTombstoned, chain.execute(3, transaction.KindDelegate, 0, 5))
	require.Equal(t, transaction.CodeValidatorExists, chain.execute(3, transaction.KindCreateValidator, 0, 500))
	require.Zero(t, chain.execute(3, transaction.KindUndelegate, 0, 3800))
}

func TestJailForDowntimeAndUnjail(t *testing.T) {
	chain := startChain(t, vfs.NewMem(), newTestGenesis())
	chain.finalizeBlock()
	for index := range 30 {
		chain.absent[getAddress(1)] = index%10 < 4
		chain.finalizeBlock()
		require.False(t, chain.getValidator(1).Jailed, "4 of any 10 blocks are allowed")
	}
	require.Equal(t, transaction.CodeNotJailed, chain.execute(1, transaction.KindUnjail, 1, 0))
	chain.absent[getAddress(1)] = true
	chain.finalizeBlocks(5)
	require.True(t, chain.getValidator(1).Jailed)
	require.Zero(t, chain.getNextPower(1))
	require.EqualValues(t, 1000, chain.getValidator(1).Stake)

	chain.absent[getAddress(1)] = false
	require.Equal(t, transaction.CodeStillJailed, chain.execute(1, transaction.KindUnjail, 1, 0))
	require.Equal(t, transaction.CodeNotOwner, chain.execute(2, transaction.KindUnjail, 1, 0))
	chain.finalizeBlock()
	require.Zero(t, chain.execute(1, transaction.KindUnjail, 1, 0))
	require.EqualValues(t, 10, chain.getNextPower(1))
	require.Zero(t, chain.getValidator(1).MissedBlockCount)
}

// requireInvariants checks supply and stake accounting with integers that cannot overflow.
func requireInvariants(t require.TestingT, checked *state) {
	sum := func(amounts ...uint64) string {
		total := new(big.Int)
		for _, amount := range amounts {
			total.Add(total, new(big.Int).SetUint64(amount))
		}
		return total.String()
	}
	holdings := []uint64{checked.RewardReserve, checked.FeePool, checked.UnclaimedRewards, checked.Burned}
	for position := range checked.accounts.Len() {
		holdings = append(holdings, accountValue(checked.accounts.Value(position)).balance())
	}
	for _, entry := range checked.unbondings.Select(nil) {
		holdings = append(holdings, entry.Amount)
	}
	var owed uint64
	for address, record := range checked.validators.Select(nil) {
		var stakes []uint64
		for _, entry := range checked.delegations.Select(func(key, _ []byte) bool { return matchValidator(key, address) }) {
			stakes, owed = append(stakes, entry.Stake), owed+record.RewardIndex.computeReward(entry.RewardIndex, entry.Stake)
		}
		require.Equal(t, sum(record.Stake), sum(stakes...), "stake of %v", address)
		holdings, owed = append(holdings, record.Stake), owed+record.Commission
	}
	require.Equal(t, sum(checked.TotalSupply), sum(holdings...))
	require.Equal(t, checked.computeTableSums(), checked.sums)
	require.LessOrEqual(t, owed, checked.UnclaimedRewards)
	requireOffenseInvariants(t, checked)
}

func TestConserveSupplyAndStake(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		genesis := newTestGenesis()
		scale := rapid.SampledFrom([]uint64{1, MaxSupply / (8 * testBalance)}).Draw(t, "scale")
		for index := range genesis.Accounts {
			genesis.Accounts[index].Balance *= scale
		}
		genesis.RewardReserve, genesis.Params.BlockReward = testBalance*scale, rapid.Uint64Max(testBalance*scale).Draw(t,
			"blockReward")
		genesis.Params.SlashBasisPoints = rapid.SampledFrom([]uint64{500, 10_000}).Draw(t, "slash")
		chain, follower := startChain(t, vfs.NewMem(), genesis), startChain(t, vfs.NewMem(), genesis)
		index := rapid.IntRange(0, testAccountCount-1)
		amount := rapid.OneOf(rapid.Uint64Max(1000), rapid.Uint64Max(testBalance*scale), rapid.Just[uint64](math.MaxUint64))
		var pending [][]byte
		pendingCounts := map[int]uint64{}
		addTransaction := func(t *rapid.T) {
			sender, kind := index.Draw(t, "sender"), rapid.Uint8Range(1, uint8(transaction.KindRotateKey)).Draw(t, "kind")
			unsigned := newOperation(transaction.Kind(kind), index.Draw(t, "target"), amount.Draw(t, "amount"))
			unsigned.Owner = getAddress(index.Draw(t, "owner"))
			if unsigned.Kind == transaction.KindRotateKey {
				keyIndex := rapid.IntRange(0, 30).Draw(t, "key")
				unsigned.Target, unsigned.ConsensusKey = getAddress(sender), getPublicKey(keyIndex)
				unsigned.PossessionProof = provePossession(keyIndex, sender)
			}
			unsigned.Nonce, unsigned.Fee = pendingCounts[sender], rapid.Uint64Max(1000*scale).Draw(t, "fee")
			unsigned.CommissionBasisPoints = rapid.Uint16Max(10_000).Draw(t, "commission")
			pending = append(pending, chain.sign(sender, unsigned))
			pendingCounts[sender]++
		}
		t.Repeat(map[string]func(*rapid.T){
			"transactions": func(t *rapid.T) {
				for range 5 {
					addTransaction(t)
				}
			},
			"fault": func(t *rapid.T) {
				if target := index.Draw(t, "validator"); rapid.IntRange(0, 3).Draw(t, "fault") == 3 {
					chain.addEvidence(target, chain.height)
				} else {
					chain.absent[getAddress(target)] = !chain.absent[getAddress(target)]
				}
			},
			"block": func(t *rapid.T) {
				codes := chain.finalizeBlock(pending...)
				pending, pendingCounts = nil, map[int]uint64{}
				requireInvariants(t, chain.state)
				require.LessOrEqual(t, len(chain.powers[chain.height+2])-chain.state.rotations.Len(),
					int(genesis.Params.MaxValidators))
				// The follower restarts from its encoded state at every block.
				response, err := follower.FinalizeCertifiedBlock(context.Background(), chain.last, codes)
				require.NoError(t, err)
				require.Equal(t, chain.appHash, response.AppHash)
				follower.state, err = decodeState(follower.state.encode(), response.AppHash)
				require.NoError(t, err)
				require.Equal(t, chain.state.newSupplyView(), follower.state.newSupplyView())
			},
		})
	})
}
