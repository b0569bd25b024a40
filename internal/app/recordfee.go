package app

import (
	"math/bits"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
)

// Every node keeps each record in memory, so sustained growth has an exponential price. Ordinary
// growth is free (journal/state-price.md).
const (
	targetRecordsPerBlock = 20
	recordsPerFeeDoubling = 100_000
)

func (state *state) countRecords() int {
	return state.accounts.Len() + state.validators.Len() + state.delegations.Len() + state.unbondings.Len() +
		state.rotatedKeys.Len()
}

// updateExcessRecords runs at the end of a block, so that the price is constant within one.
func (state *state) updateExcessRecords(initialRecordCount int) {
	if state.Rules >= chain.RulesV2 {
		growth := int64(state.countRecords() - initialRecordCount - targetRecordsPerBlock)
		state.ExcessRecordCount = uint64(max(0, int64(state.ExcessRecordCount)+growth))
	}
}

// getRecordFee returns the lowest fee of a transaction that creates a record.
func (state *state) getRecordFee() uint64 {
	doublingCount := state.ExcessRecordCount / recordsPerFeeDoubling
	if doublingCount == 0 {
		return state.Params.MinimumFee
	}
	baseFee := max(1, state.Params.MinimumFee)
	if doublingCount >= uint64(bits.LeadingZeros64(baseFee)) {
		return max(baseFee, MaxSupply)
	}
	return baseFee << doublingCount
}

// checkFee returns the result code of a transaction's fee.
func (state *state) checkFee(sender Address, decoded *transaction.Transaction) uint32 {
	switch {
	case decoded.Fee < state.Params.MinimumFee:
		return transaction.CodeFeeTooLow
	case decoded.Fee < state.getRecordFee() && state.createsRecord(sender, decoded):
		return transaction.CodeRecordFeeTooLow
	}
	return transaction.CodeOK
}

func (state *state) createsRecord(sender Address, decoded *transaction.Transaction) bool {
	switch decoded.Kind {
	case transaction.KindTransfer:
		_, exists := state.accounts.Find(decoded.Target[:])
		return !exists && decoded.Amount > 0
	case transaction.KindDelegate:
		_, exists := state.delegations.Get(delegationKey{sender, decoded.Target})
		return !exists
	case transaction.KindUndelegate:
		// The unbonding of a whole delegation replaces its record, so no price can lock stake in.
		existing, _ := state.delegations.Get(delegationKey{sender, decoded.Target})
		return decoded.Amount < existing.Stake
	default:
		return decoded.Kind == transaction.KindCreateValidator || decoded.Kind == transaction.KindRotateKey
	}
}
