package signature

import (
	"bytes"
	"encoding/binary"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func decodeInteger(littleEndian []byte) *big.Int {
	reversed := bytes.Clone(littleEndian)
	slices.Reverse(reversed)
	return new(big.Int).SetBytes(reversed)
}

// FuzzWeightedSum compares sums with those of math/big. Extreme limbs cause the longest carries.
func FuzzWeightedSum(f *testing.F) {
	for seed := range uint64(300) {
		f.Add(seed, uint16(seed*seed%5000))
	}
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	f.Fuzz(func(t *testing.T, seed uint64, productCount uint16) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawBytes := func(size int) (drawn []byte) {
			for len(drawn) < size {
				limb := []uint64{1<<64 - 1, 0, 1 << 63, random.Uint64()}[random.Uint64N(1+seed%4)]
				drawn = binary.LittleEndian.AppendUint64(drawn, limb)
			}
			return drawn[:size]
		}
		var sum weightedSum
		expected := new(big.Int)
		for range productCount % (1 << (seed % 13)) {
			multiplier, value := weight(drawBytes(len(weight{}))), drawBytes(32<<random.IntN(2))
			sum.addProduct(&multiplier, value)
			expected.Add(expected, new(big.Int).Mul(decodeInteger(multiplier[:]), decodeInteger(value)))
		}
		reduced := sum.reduceModuloOrder()
		actual := decodeInteger(reduced[:])
		require.Less(t, actual.BitLen(), scalarBits)
		require.Zero(t, actual.Sub(actual, expected).Mod(actual, order).Sign())
	})
}
