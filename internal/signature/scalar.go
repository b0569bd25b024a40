package signature

import (
	"encoding/binary"
	"math/bits"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// weight is little-endian, like every integer here.
type weight [weightBits / 8]byte

// weightedSum is a sum of up to 2^48 products of a weight and an integer of up to 512 bits, in limbs of 64 bits. It is
// reduced once, which costs less than modular operations for each signature.
type weightedSum [10]uint64

const (
	// shiftedLimbCount limbs are removed by Montgomery's reduction.
	shiftedLimbCount = 2
	// negatedOrderInverse is -1/L modulo 2^64, where L is the group's order.
	negatedOrderInverse = 0xd2b51da312547e1b
)

// limbResidues holds 2^(64 (i + shiftedLimbCount)) modulo L at index i.
var limbResidues, groupOrder = computeOrderConstants()

func computeOrderConstants() (residues [len(weightedSum{})][32]byte, order [32]byte) {
	// These calls fail only for other lengths.
	_ = scalar.BASEPOINT_ORDER.ToBytes(order[:])
	residue, limbBase := scalar.One(), scalar.New().Mul(scalar.NewFromUint64(1<<32), scalar.NewFromUint64(1<<32))
	for index := -shiftedLimbCount; index < len(residues); index++ {
		if index >= 0 {
			_ = residue.ToBytes(residues[index][:])
		}
		residue.Mul(residue, limbBase)
	}
	return residues, order
}

// reduceModuloOrder returns an integer below 2^253 that is congruent to the sum.
func (s *weightedSum) reduceModuloOrder() (reduced [32]byte) {
	// The products add up to less than 2^320, so the result is below L + 2^192.
	var limbs [shiftedLimbCount + 4]uint64
	for index, limb := range s {
		addMultiple(limbs[:], limb, limbResidues[index][:])
	}
	for index := range shiftedLimbCount {
		addMultiple(limbs[index:], limbs[index]*negatedOrderInverse, groupOrder[:])
	}
	for index, limb := range limbs[shiftedLimbCount:] {
		binary.LittleEndian.PutUint64(reduced[8*index:], limb)
	}
	return reduced
}

// addProduct adds the product of multiplier and value, whose length is a multiple of 8.
func (s *weightedSum) addProduct(multiplier *weight, value []byte) {
	addMultiple(s[:], binary.LittleEndian.Uint64(multiplier[:]), value)
	addMultiple(s[1:], uint64(binary.LittleEndian.Uint16(multiplier[8:])), value)
}

// addMultiple adds the product of factor and value to limbs, which must be long enough for the result.
func addMultiple(limbs []uint64, factor uint64, value []byte) {
	var carry uint64
	for ; len(value) >= 8; limbs, value = limbs[1:], value[8:] {
		high, low := bits.Mul64(factor, binary.LittleEndian.Uint64(value))
		low, overflow := bits.Add64(low, carry, 0)
		high, _ = bits.Add64(high, 0, overflow)
		limbs[0], overflow = bits.Add64(limbs[0], low, 0)
		carry, _ = bits.Add64(high, 0, overflow)
	}
	for ; carry != 0; limbs = limbs[1:] {
		limbs[0], carry = bits.Add64(limbs[0], carry, 0)
	}
}
