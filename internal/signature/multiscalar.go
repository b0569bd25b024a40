package signature

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// scalarBits covers a reduced scalar, and the zero bit above it that signed digits need.
const scalarBits = 254

// term is a point with its coefficient.
type term struct {
	point *affinePoint
	// padded is the little-endian coefficient after one zero byte, so that every digit is one load.
	padded [1 + 32 + 3]byte
}

func newTerm(coefficient []byte, point *affinePoint) term {
	created := term{point: point}
	copy(created.padded[1:], coefficient)
	return created
}

// loadBits returns at least 25 bits of padded, from bit offset on.
func (t *term) loadBits(offset uint) uint {
	return uint(binary.LittleEndian.Uint32(t.padded[offset/8:])) >> (offset % 8)
}

// getDigit returns the signed digit of width bits that starts at bit offset (Booth's recoding). Its
// magnitude is at most 2^(width-1), and sign is 1 if it is negative.
func (t *term) getDigit(offset, width uint) (magnitude, sign uint) {
	value := t.loadBits(offset + 7) // The digit also reads the bit below it.
	sign = value >> width & 1
	return ((value^-sign)&(1<<width-1) + 1) >> 1, sign
}

// multiplier keeps the memory of a multiscalar multiplication for the next one.
type multiplier struct {
	// A bucket is a sum of points. Its first point costs one multiplication instead of seven. The flags are separate,
	// because a field element has no alignment, and one more byte would put the limbs across cache lines.
	buckets      []extendedPoint
	isBucketUsed []bool
	// addends holds those of each bit of a part.
	addends [partBits][]addend
}

// sumTerms returns the sum of each coefficient times its point, by Pippenger's method. Only the first
// longCount coefficients may exceed weightBits.
func (m *multiplier) sumTerms(terms []term, longCount int) extendedPoint {
	// This width minimizes the multiplications when two thirds of the coefficients have half length.
	width := uint(max(2, min(12, bits.Len(uint(len(terms)))*7/10)))
	bucketCount := 1 << (width - 1)
	m.buckets = slices.Grow(m.buckets[:0], bucketCount)[:bucketCount]
	m.isBucketUsed = slices.Grow(m.isBucketUsed[:0], bucketCount)[:bucketCount]
	total := identity
	for window := (scalarBits + width - 1) / width; window > 0; window-- {
		for range width {
			total.doublePoint()
		}
		if offset := (window - 1) * width; offset > weightBits {
			m.fillBuckets(terms[:longCount], offset, width)
		} else {
			m.fillBuckets(terms, offset, width)
		}
		// Bucket i is part of i+1 of the running sums.
		var running preparedPoint
		running.setPoint(&identity)
		for index := len(m.buckets) - 1; index >= 0; index-- {
			if m.isBucketUsed[index] {
				m.buckets[index].addPrepared(&running)
				running.setPoint(&m.buckets[index])
			}
			total.addPrepared(&running)
		}
	}
	return total
}

// fillBuckets sets bucket i to the sum of the points whose digit is i+1, minus those whose digit is -(i+1).
func (m *multiplier) fillBuckets(terms []term, offset, width uint) {
	clear(m.isBucketUsed)
	for index := range terms {
		term := &terms[index]
		magnitude, sign := term.getDigit(offset, width)
		if magnitude == 0 {
			continue
		}
		if bucket := &m.buckets[magnitude-1]; m.isBucketUsed[magnitude-1] {
			bucket.addAffine(term.point, sign)
		} else {
			bucket.setAffine(term.point, sign)
			m.isBucketUsed[magnitude-1] = true
		}
	}
}
