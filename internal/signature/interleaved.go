package signature

import (
	"math/bits"
	"runtime"
	"slices"
)

const (
	// maxInterleavedCount is the batch size up to which sumInterleaved is faster than sumTerms.
	maxInterleavedCount = 64
	// A coefficient is split into partCount parts of partBits, so a sum needs only as many doublings as a weight.
	partCount = 3
	partBits  = 86
	// digitWidth is that of a key's coefficient in non-adjacent form: its digits are odd and below 2^(digitWidth-1).
	digitWidth    = 5
	multipleCount = 1 << (digitWidth - 2)
)

// multiples holds (2i+1) 2^(partBits j) P at index multipleCount j + i, for one point P.
type multiples [partCount * multipleCount]affinePoint

func computeMultiples(point *affinePoint) *multiples {
	var part extendedPoint
	part.setAffine(point, 0)
	coordinates := make([]fraction, 0, 2*len(multiples{}))
	for partIndex := range partCount {
		for range min(partIndex, 1) * partBits {
			part.doublePoint()
		}
		multiple, doubled := part, part
		doubled.doublePoint()
		for range multipleCount {
			coordinates = append(coordinates, fraction{multiple.x, multiple.z}, fraction{multiple.y, multiple.z})
			multiple.add(&doubled)
		}
	}
	divideFractions(coordinates)
	table := new(multiples)
	for index := range table {
		table[index].setCoordinates(coordinates[2*index].numerator, coordinates[2*index+1].numerator)
	}
	return table
}

// addend is a point to add, or to subtract if sign is 1.
type addend struct {
	point *affinePoint
	sign  uint
}

// sumInterleaved is sumTerms by Straus's method. tables holds the multiples of each of keyTerms.
func (m *multiplier) sumInterleaved(keyTerms []term, tables []*multiples, weightTerms []term) extendedPoint {
	for index := range keyTerms {
		m.queueAddends(&keyTerms[index], digitWidth, tables[index][:])
	}
	for index := range weightTerms {
		m.queueAddends(&weightTerms[index], 2, nil)
	}
	total := identity
	for bit, addends := range slices.Backward(m.addends[:]) {
		total.doublePoint()
		for _, next := range addends {
			total.addAffine(next.point, next.sign)
		}
		clear(addends)
		m.addends[bit] = addends[:0]
	}
	return total
}

// queueAddends recodes source in non-adjacent form, and takes the points from table. Without one, width must be 2 and
// the coefficient a weight.
func (m *multiplier) queueAddends(source *term, width uint, table []affinePoint) {
	var sum byte
	for index := range table { // The cache misses of this loop overlap, unlike those of the additions.
		sum += table[index].halves[0][0] + table[index].product[0]
	}
	runtime.KeepAlive(sum)
	for bit, carry := uint(0), uint(0); bit < scalarBits; {
		window := source.loadBits(bit+8) + carry
		if window&1 == 0 {
			bit += uint(bits.TrailingZeros(window | 1<<16))
			continue
		}
		carry = window >> (width - 1) & 1
		next := addend{source.point, carry}
		if table != nil {
			next.point = &table[bit/partBits*multipleCount+((window^-carry)&(1<<width-1))>>1]
		}
		m.addends[bit%partBits] = append(m.addends[bit%partBits], next)
		bit += width
	}
}
