package chain

// SumTrustedPower returns the power in trusted of those who signed commit, which indexes signers.
// It ignores indexes outside signers, so commit need not have been verified.
func SumTrustedPower(trusted, signers *ValidatorSet, commit *VoteGroup) (power int64) {
	for index := range signers.Len() {
		if commit.Signers.Has(index) {
			power += trusted.GetPower(signers.At(index).Address)
		}
	}
	return power
}

// IsTrustedPower is the light client's trust rule. It reports whether a header is trusted whose signers hold
// signedPower of the totalPower of a trusted validator set.
//
// One honest precommit shows that a header is valid. More than 1/3 include one while the set can be punished for a
// double vote. Afterwards it takes more than 2/3, so that no halt is too long for an unchanged set to end it.
func IsTrustedPower(signedPower, totalPower int64, isPunishable bool) bool {
	if isPunishable {
		return 3*signedPower > totalPower
	}
	return 3*signedPower > 2*totalPower
}
