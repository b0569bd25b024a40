package app

import (
	"math/bits"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
)

// Every node keeps each record in memory, so sustained growth has an exponential price. Ordinary
// growth is free (journal/decisions/state-price.md).
const (
	targetRecordsPerBlock = 20
	recordsPerFeeDoubling = 100_000
)

func (s *state) countRecords() int {
	return s.accounts.Len() + s.validators.Len() + s.delegations.Len() + s.unbondings.Len() +
		s.rotatedKeys.Len() + s.deposits.entries.Len()
}

// updateExcessRecords runs at the end of a block, so that the price is constant within one.
func (s *state) updateExcessRecords(initialRecordCount int) {
	if s.Rules >= chain.RulesV2 {
		growth := int64(s.countRecords() - initialRecordCount - targetRecordsPerBlock)
		s.ExcessRecordCount = uint64(max(0, int64(s.ExcessRecordCount)+growth))
	}
}

// getRecordFee returns the lowest fee of a transaction that creates a record.
func (s *state) getRecordFee() uint64 {
	doublingCount := s.ExcessRecordCount / recordsPerFeeDoubling
	if doublingCount == 0 {
		return s.Params.MinimumFee
	}
	baseFee := max(1, s.Params.MinimumFee)
	if doublingCount >= uint64(bits.LeadingZeros64(baseFee)) {
		return max(baseFee, MaxSupply)
	}
	return baseFee << doublingCount
}

// checkFee returns the result code of a transaction's fee.
func (s *state) checkFee(sender Address, decoded *transaction.Transaction) uint32 {
	switch {
	case decoded.Fee < s.Params.MinimumFee:
		return transaction.CodeFeeTooLow
	case decoded.Fee < s.getRecordFee() && s.createsRecord(sender, decoded):
		return transaction.CodeRecordFeeTooLow
	}
	return transaction.CodeOK
}

func (s *state) createsRecord(sender Address, decoded *transaction.Transaction) bool {
	switch decoded.Kind {
	case transaction.KindTransfer:
		_, exists := s.accounts.Find(decoded.Target[:])
		return !exists && decoded.Amount > 0
	case transaction.KindDelegate:
		_, exists := s.delegations.Get(delegationKey{sender, decoded.Target})
		return !exists || s.Rules >= chain.RulesV4 // It adds a deposit.
	case transaction.KindUndelegate:
		// The unbonding of a whole delegation replaces its record, so no price can lock stake in.
		existing, _ := s.delegations.Get(delegationKey{sender, decoded.Target})
		return decoded.Amount < existing.Stake
	default:
		return decoded.Kind == transaction.KindCreateValidator || decoded.Kind == transaction.KindRotateKey
	}
}
