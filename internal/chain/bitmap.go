package chain

import (
	"bytes"
	"iter"
	"math/bits"
)

// Bitmap is a set of validator indexes: bit i%8 of byte i/8. Missing trailing bytes are zero, and
// the nil bitmap is the empty set.
type Bitmap []byte

// Has reports whether index is in the set.
func (b Bitmap) Has(index int) bool {
	return index >= 0 && index/8 < len(b) && b[index/8]&(1<<(index%8)) != 0
}

// Set adds index to the set.
func (b *Bitmap) Set(index int) {
	b.grow(index/8 + 1)
	(*b)[index/8] |= 1 << (index % 8)
}

// Merge adds every index of other to the set.
func (b *Bitmap) Merge(other Bitmap) {
	b.grow(len(other))
	for offset, value := range other {
		(*b)[offset] |= value
	}
}

func (b *Bitmap) grow(length int) {
	if length > len(*b) {
		*b = append(*b, make([]byte, length-len(*b))...)
	}
}

// Without returns a new set of the indexes that are not in other.
func (b Bitmap) Without(other Bitmap) Bitmap {
	difference := b.Clone()
	for offset := range min(len(b), len(other)) {
		difference[offset] &^= other[offset]
	}
	return bytes.TrimRight(difference, "\x00")
}

// Intersect returns a new set of the indexes that are also in other.
func (b Bitmap) Intersect(other Bitmap) Bitmap { return b.Without(b.Without(other)) }

// Clone returns a copy.
func (b Bitmap) Clone() Bitmap { return bytes.Clone(b) }

// Count returns the number of indexes in the set.
func (b Bitmap) Count() int { return b.CountBelow(8 * len(b)) }

// CountBelow returns the number of indexes in the set that are less than limit.
func (b Bitmap) CountBelow(limit int) int {
	count := 0
	for _, value := range b[:min(limit/8, len(b))] {
		count += bits.OnesCount8(value)
	}
	if limit/8 < len(b) {
		count += bits.OnesCount8(b[limit/8] & (1<<(limit%8) - 1))
	}
	return count
}

// All yields the indexes in ascending order.
func (b Bitmap) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for offset, value := range b {
			for ; value != 0; value &= value - 1 {
				if !yield(8*offset + bits.TrailingZeros8(value)) {
					return
				}
			}
		}
	}
}
