package cli

import (
	"encoding/base64"
	"fmt"
	"strings"

	"github.com/haltsafe/haltsafe/client"
)

// formatFields returns one "name<TAB>value" line for each pair of arguments.
func formatFields(pairs ...any) string {
	return fmt.Sprintf(strings.Repeat("%v\t%v\n", len(pairs)/2), pairs...)
}

func formatBasisPoints(basisPoints uint64) string {
	return fmt.Sprintf("%g%%", float64(basisPoints)/100)
}

func formatAccount(account client.Account) string {
	return formatFields("address", account.Address, "balance", account.Balance, "nonce", account.Nonce)
}

func formatValidatorStatus(validator client.Validator) string {
	switch {
	case validator.Tombstoned:
		return "tombstoned"
	case validator.Jailed:
		return fmt.Sprintf("jailed (unjail from height %d)", validator.JailedUntilHeight)
	case validator.Power == 0:
		return "inactive"
	default:
		return "active"
	}
}

func formatValidator(validator client.Validator) string {
	return formatFields(
		"consensus address", validator.ConsensusAddress,
		"consensus key", base64.StdEncoding.EncodeToString(validator.ConsensusKey),
		"name", fmt.Sprintf("%q", validator.Name),
		"owner", validator.Owner,
		"status", formatValidatorStatus(validator),
		"stake", validator.Stake,
		"power", validator.Power,
		"commission", formatBasisPoints(uint64(validator.CommissionBasisPoints)),
		"unclaimed commission", validator.UnclaimedCommission,
		"missed blocks", validator.MissedBlockCount,
	)
}

func formatValidatorList(validators []client.Validator) string {
	text := []byte("CONSENSUS ADDRESS\tNAME\tSTAKE\tPOWER\tCOMMISSION\tMISSED\tSTATUS\n")
	for _, validator := range validators {
		text = fmt.Appendf(text, "%v\t%q\t%d\t%d\t%s\t%d\t%s\n", validator.ConsensusAddress, validator.Name, validator.Stake,
			validator.Power, formatBasisPoints(uint64(validator.CommissionBasisPoints)), validator.MissedBlockCount,
			formatValidatorStatus(validator))
	}
	return string(text)
}

func formatDelegations(view client.Delegations) string {
	text := []byte("VALIDATOR\tAMOUNT\tSTATUS\n")
	for _, delegation := range view.Delegations {
		text = fmt.Appendf(text, "%v\t%d\tstaked, unclaimed reward %d\n", delegation.Validator, delegation.Stake,
			delegation.UnclaimedReward)
	}
	for _, unbonding := range view.Unbondings {
		text = fmt.Appendf(text, "%v\t%d\tunbonding until height %d\n", unbonding.Validator, unbonding.Amount,
			unbonding.CompletionHeight)
	}
	return string(text)
}

func formatSupply(supply client.Supply) string {
	return formatFields(
		"total", supply.Total,
		"balances", supply.Balances,
		"staked", supply.Staked,
		"unbonding", supply.Unbonding,
		"reward reserve", supply.RewardReserve,
		"fee pool", supply.FeePool,
		"unclaimed rewards", supply.UnclaimedRewards,
		"burned", supply.Burned,
	)
}

func formatParams(params client.Params) string {
	return formatFields(
		"minimum_fee", params.MinimumFee,
		"stake_per_power", params.StakePerPower,
		"max_validators", params.MaxValidators,
		"unbonding_blocks", params.UnbondingBlocks,
		"slash_basis_points", params.SlashBasisPoints,
		"downtime_window_blocks", params.DowntimeWindowBlocks,
		"max_missed_blocks", params.MaxMissedBlocks,
		"jail_blocks", params.JailBlocks,
		"block_reward", params.BlockReward,
	)
}
