package app

import (
	"fmt"

	abcitypes "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/haltsafe/haltsafe/internal/app/table"
	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
)

// isPresent counts a nil precommit as present, as the Cosmos SDK does.
func isPresent(vote *abcitypes.VoteInfo) bool {
	return vote.BlockIdFlag == cmtproto.BlockIDFlagCommit || vote.BlockIdFlag == cmtproto.BlockIDFlagNil
}

// getValidator looks up the address of any present or former consensus key.
func (s *state) getValidator(addressBytes []byte) (address Address, record validator, found bool) {
	if len(addressBytes) == transaction.AddressSize {
		address = s.resolveValidator(Address(addressBytes))
		record, found = s.validators.Get(address)
	}
	return address, record, found
}

// distributeRewards divides the previous block's fees and the block reward by
// voting power. The share of an absent or jailed validator returns to the
// reserve, so a proposer gains nothing by omitting precommits.
func (s *state) distributeRewards(votes []abcitypes.VoteInfo) {
	var totalPower uint64
	for index := range votes {
		totalPower += uint64(votes[index].Validator.Power)
	}
	if totalPower == 0 {
		return
	}
	blockReward := min(s.Params.BlockReward, s.RewardReserve)
	s.RewardReserve -= blockReward
	s.FeePool += blockReward
	pool, initialUnclaimed, initialReserve := s.FeePool, s.UnclaimedRewards, s.RewardReserve
	for index := range votes {
		share := takeFraction(pool, uint64(votes[index].Validator.Power), totalPower)
		s.FeePool -= share
		var record validatorStatus
		position, found := s.validators.Find(votes[index].Validator.Address)
		if found {
			record = table.Decode[validatorStatus](s.validators.Value(position)[validatorStatusOffset:])
		}
		if !found || record.Jailed || record.Stake == 0 || !isPresent(&votes[index]) {
			s.RewardReserve += share
			continue
		}
		commission := takeFraction(share, uint64(record.CommissionBasisPoints), transaction.BasisPointsPerUnit)
		record.Commission += commission
		record.RewardIndex.addReward(share-commission, record.Stake)
		s.UnclaimedRewards += share
		copy(s.validators.Modify(position)[validatorStatusOffset:], table.Encode(&record))
	}
	// HasAllEvents needs the event in every block of the first rules.
	if blockReward > 0 || s.FeePool < pool || s.Rules == chain.RulesV1 {
		s.events.addEvent(eventDistribution, newNumberAttribute("block_reward", blockReward),
			newNumberAttribute(AttributeAmount, s.UnclaimedRewards-initialUnclaimed),
			newNumberAttribute("forfeited", s.RewardReserve-initialReserve))
	}
}

// payReward pays the delegator of key.
func (s *state) payReward(eventType string, key delegationKey, amount uint64) {
	recipient := key.Delegator
	if amount > s.UnclaimedRewards {
		panic(fmt.Sprintf("reward %d of %v exceeds the unclaimed rewards %d", amount, recipient, s.UnclaimedRewards))
	}
	s.UnclaimedRewards -= amount
	s.credit(recipient, amount)
	s.events.addStakeMovement(eventType, AttributeRecipient, key, amount)
}

// payCommission pays the owner of target, which the caller stores.
func (s *state) payCommission(address Address, target *validator) {
	s.payReward("commission", delegationKey{target.Owner, address}, target.Commission)
	target.Commission = 0
}
