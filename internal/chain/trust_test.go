package chain_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/haltsafe/haltsafe/internal/chain"
)

func TestTrustNeedsOverOneThirdWhilePunishableAndOverTwoThirdsAfterwards(t *testing.T) {
	const totalPower = 9
	for signedPower := range int64(totalPower + 1) {
		assert.Equal(t, signedPower >= 4, chain.IsTrustedPower(signedPower, totalPower, true), signedPower)
		assert.Equal(t, signedPower >= 7, chain.IsTrustedPower(signedPower, totalPower, false), signedPower)
	}
}
