package app

import (
	"math"
	"math/bits"
)

// MaxSupply bounds the sum of all amounts. Funds only move after genesis, so
// no balance, stake or pool can overflow, and neither can a sum of two.
const MaxSupply = math.MaxInt64

// takeFraction returns amount*numerator/denominator, rounded down. numerator
// must not exceed denominator.
func takeFraction(amount, numerator, denominator uint64) uint64 {
	high, low := bits.Mul64(amount, numerator)
	quotient, _ := bits.Div64(high, low, denominator)
	return quotient
}

// rewardIndex is a validator's cumulative reward per unit of stake, in 64.64
// fixed point. It may wrap around: only differences are used.
type rewardIndex struct{ Integer, Fraction uint64 }

// addReward adds reward/stake, rounded down.
func (i *rewardIndex) addReward(reward, stake uint64) {
	fraction, _ := bits.Div64(reward%stake, 0, stake)
	var carry uint64
	i.Fraction, carry = bits.Add64(i.Fraction, fraction, 0)
	i.Integer += reward/stake + carry
}

// computeReward returns what stake earned since the index was start. It is at
// most the sum of the rewards added since, which are all still unclaimed.
func (i *rewardIndex) computeReward(start rewardIndex, stake uint64) uint64 {
	fraction, borrow := bits.Sub64(i.Fraction, start.Fraction, 0)
	fromFraction, _ := bits.Mul64(fraction, stake)
	return (i.Integer-start.Integer-borrow)*stake + fromFraction
}
