package app

import (
	"errors"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
)

const (
	maxDowntimeWindowBlocks = 100_000
	maxActiveValidators     = 10_000
	// maxPeriodBlocks keeps a height plus a period within int64.
	maxPeriodBlocks = 1 << 40
)

// Params are the economic parameters, fixed at genesis. Periods count blocks,
// not time, so a halt neither jails a validator nor releases unbonding stake.
type Params struct {
	MinimumFee uint64 `json:"minimum_fee"`
	// StakePerPower is the stake that gives one unit of voting power.
	StakePerPower uint64 `json:"stake_per_power"`
	MaxValidators int64  `json:"max_validators"`
	// UnbondingBlocks is how long undelegated stake can still be slashed.
	UnbondingBlocks  int64  `json:"unbonding_blocks"`
	SlashBasisPoints uint64 `json:"slash_basis_points"`
	// A validator is jailed for JailBlocks when it is absent from more than
	// MaxMissedBlocks of the last DowntimeWindowBlocks commits.
	DowntimeWindowBlocks int64 `json:"downtime_window_blocks"`
	MaxMissedBlocks      int64 `json:"max_missed_blocks"`
	JailBlocks           int64 `json:"jail_blocks"`
	// BlockReward is paid from the reward reserve for each block until it is empty.
	BlockReward uint64 `json:"block_reward"`
}

// NewDefaultParams returns parameters for a chain with a block a second.
func NewDefaultParams() Params {
	return Params{
		MinimumFee:           1,
		StakePerPower:        1_000_000,
		MaxValidators:        maxActiveValidators,
		UnbondingBlocks:      21 * 24 * 3600,
		SlashBasisPoints:     500,
		DowntimeWindowBlocks: 10_000,
		MaxMissedBlocks:      5_000,
		JailBlocks:           600,
		BlockReward:          1_000_000,
	}
}

// Validate names each parameter that is out of range.
func (p Params) Validate() error {
	return errors.Join(
		checkRange("stake_per_power", p.StakePerPower, 1, MaxSupply),
		checkRange("max_validators", p.MaxValidators, 1, maxActiveValidators),
		checkRange("unbonding_blocks", p.UnbondingBlocks, validatorUpdateDelay, maxPeriodBlocks),
		checkRange("slash_basis_points", p.SlashBasisPoints, 0, transaction.BasisPointsPerUnit),
		checkRange("downtime_window_blocks", p.DowntimeWindowBlocks, 1, maxDowntimeWindowBlocks),
		checkRange("max_missed_blocks", p.MaxMissedBlocks, 0, p.DowntimeWindowBlocks),
		checkRange("jail_blocks", p.JailBlocks, 0, maxPeriodBlocks),
	)
}

func checkRange[Integer int64 | uint64](name string, value, minimum, maximum Integer) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("%s is %d, expected %d to %d", name, value, minimum, maximum)
	}
	return nil
}
