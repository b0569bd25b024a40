package app

import (
	"bytes"
	"encoding/binary"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
)

// validator is a record of the validator table, keyed by the address of its first consensus key.
type validator struct {
	ConsensusKey [32]byte
	Owner        Address
	Name         transaction.Name
	validatorStatus
}

// validatorStatusOffset is the index of validatorStatus in an encoded validator.
var validatorStatusOffset = binary.Size(validator{}) - binary.Size(validatorStatus{})

// validatorStatus is the part of a validator that every block rewrites. It has no byte array, which
// encoding/binary converts one byte at a time.
type validatorStatus struct {
	CommissionBasisPoints uint16
	// Stake is the sum of the validator's delegations.
	Stake uint64
	// Power is the voting power last reported to the engine.
	Power             int64
	Jailed            bool
	Tombstoned        bool
	JailedUntilHeight int64
	RewardIndex       rewardIndex
	// Commission is the owner's unclaimed part of the rewards.
	Commission uint64
}

type delegationKey struct{ Delegator, Validator Address }

// delegation holds an amount instead of shares: stake is slashed at most
// once, so delegations are simply rewritten then.
type delegation struct {
	Stake uint64
	// RewardIndex is the validator's index when rewards were last paid.
	RewardIndex rewardIndex
}

// matchDelegator and matchValidator filter bytes that start with an encoded delegationKey.
func matchDelegator(encoded []byte, delegator Address) bool {
	return bytes.HasPrefix(encoded, delegator[:])
}

func matchValidator(encoded []byte, address Address) bool {
	return bytes.HasPrefix(encoded[transaction.AddressSize:], address[:])
}

// checkStaking returns the result code of a staking transaction without applying it.
func (s *state) checkStaking(sender Address, decoded *transaction.Transaction) uint32 {
	if decoded.Kind == transaction.KindCreateValidator {
		return s.checkNewKey(sender, decoded)
	}
	target, found := s.validators.Get(decoded.Target)
	if !found {
		return transaction.CodeUnknownValidator
	}
	if decoded.Kind >= transaction.KindUnjail {
		return s.checkOwnerOperation(sender, &target, decoded)
	}
	existing, isDelegator := s.delegations.Get(delegationKey{sender, decoded.Target})
	switch {
	case decoded.Kind == transaction.KindWithdrawRewards:
		if !isDelegator && sender != target.Owner {
			return transaction.CodeNoDelegation
		}
	case decoded.Amount == 0:
		return transaction.CodeStakeTooLow
	case decoded.Kind == transaction.KindDelegate && target.Tombstoned:
		return transaction.CodeTombstoned
	case decoded.Kind == transaction.KindUndelegate && decoded.Amount > existing.Stake:
		return transaction.CodeInsufficientStake
	}
	return transaction.CodeOK
}

func (s *state) checkNewKey(sender Address, decoded *transaction.Transaction) uint32 {
	if _, exists := s.validators.Get(s.resolveValidator(transaction.DeriveAddress(decoded.ConsensusKey))); exists {
		return transaction.CodeValidatorExists
	}
	if decoded.Kind == transaction.KindCreateValidator && decoded.Amount < s.Params.StakePerPower {
		return transaction.CodeStakeTooLow
	}
	// Under ZIP-215 anybody can sign for a key of small order.
	compressed := curve.CompressedEdwardsY(decoded.ConsensusKey)
	if point, err := curve.NewEdwardsPoint().SetCompressedY(&compressed); err != nil || point.IsSmallOrder() {
		return transaction.CodeInvalidConsensusKey
	}
	// Without the proof, whoever saw a key first could own it, and earn from its holder's votes.
	if !chain.PublicKey(decoded.ConsensusKey).Verify(chain.GetPossessionSignBytes(chain.Address(sender)),
		*decoded.PossessionProof) {
		return transaction.CodeBadPossessionProof
	}
	return transaction.CodeOK
}

func (s *state) checkOwnerOperation(sender Address, target *validator, decoded *transaction.Transaction) uint32 {
	switch {
	case !s.isKindActive(decoded.Kind):
		return transaction.CodeMalformed
	case sender != target.Owner:
		return transaction.CodeNotOwner
	case target.Tombstoned:
		return transaction.CodeTombstoned
	case decoded.Kind == transaction.KindRotateKey:
		return s.checkNewKey(sender, decoded)
	case decoded.Kind == transaction.KindSetOwner && s.isUnspendable(decoded.Owner):
		return transaction.CodeRecipientIsValidator
	case decoded.Kind != transaction.KindUnjail:
	case !target.Jailed:
		return transaction.CodeNotJailed
	case s.Height < target.JailedUntilHeight:
		return transaction.CodeStillJailed
	}
	return transaction.CodeOK
}

// applyStaking applies a transaction that passed checkStaking and is paid for.
func (s *state) applyStaking(sender Address, decoded *transaction.Transaction) {
	key := delegationKey{sender, decoded.Target}
	target, _ := s.validators.Get(key.Validator)
	if decoded.Kind == transaction.KindCreateValidator {
		key.Validator = transaction.DeriveAddress(decoded.ConsensusKey)
		target = validator{ConsensusKey: decoded.ConsensusKey, Owner: sender, Name: decoded.Name}
		target.CommissionBasisPoints = decoded.CommissionBasisPoints
	}
	switch decoded.Kind {
	case transaction.KindCreateValidator, transaction.KindDelegate:
		s.changeDelegation(key, &target, decoded.Amount, 0)
		s.recordDeposit(key, decoded.Amount)
	case transaction.KindUndelegate:
		s.changeDelegation(key, &target, 0, decoded.Amount)
		s.enqueueUnbonding(unbonding{Key: key, Amount: decoded.Amount, StartHeight: s.Height})
		s.deposits.moveNewest(newDelegationID(key), newUnbondingID(s.NextUnbonding-1), decoded.Amount)
		s.applyPendingSlash(key, s.NextUnbonding-1)
	case transaction.KindWithdrawRewards:
		s.changeDelegation(key, &target, 0, 0)
		if sender == target.Owner {
			s.payCommission(key.Validator, &target)
		}
	case transaction.KindSetCommission:
		target.CommissionBasisPoints = decoded.CommissionBasisPoints
	case transaction.KindSetOwner:
		s.payCommission(key.Validator, &target)
		target.Owner = decoded.Owner
	case transaction.KindRotateKey:
		s.startRotation(key.Validator, &target, decoded.ConsensusKey)
	case transaction.KindVoteBlockSize:
		s.recordBlockSizeVote(key.Validator, int64(decoded.Amount))
	case transaction.KindUnjail:
		target.Jailed, target.JailedUntilHeight, s.isPowerStale = false, 0, true
		if s.Rules >= chain.RulesV2 {
			// The jail term covers the absences between the sentence and the loss of power.
			s.missedBlocks.Delete(key.Validator[:])
		}
	case transaction.KindTransfer:
		panic("applyStaking called with a transfer")
	}
	s.validators.Put(key.Validator, target)
}

// recordDeposit notes when amount starts to vote, and forgets the deposits of key that no punishable offense precedes.
func (s *state) recordDeposit(key delegationKey, amount uint64) {
	if s.Rules >= chain.RulesV4 {
		s.deposits.removeThrough(newDelegationID(key), s.Height-s.Params.UnbondingBlocks)
		s.deposits.appendDeposit(newDelegationID(key), deposit{s.Height + validatorUpdateDelay, amount})
	}
}

// changeDelegation pays a delegation's rewards, then adds and removes stake.
// The caller stores target, the validator of key.
func (s *state) changeDelegation(key delegationKey, target *validator, added, removed uint64) {
	existing, _ := s.delegations.Get(key)
	s.payReward("reward", key, target.RewardIndex.computeReward(existing.RewardIndex, existing.Stake))
	if stake := existing.Stake + added - removed; stake > 0 {
		s.delegations.Put(key, delegation{Stake: stake, RewardIndex: target.RewardIndex})
	} else {
		s.delegations.Remove(key)
	}
	target.Stake += added - removed
	s.isPowerStale = s.isPowerStale || added != removed
}
