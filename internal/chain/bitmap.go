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
func (bitmap Bitmap) Has(index int) bool {
	return index >= 0 && index/8 < len(bitmap) && bitmap[index/8]&(1<<(index%8)) != 0
}

// Set adds index to the set.
func (bitmap *Bitmap) Set(index int) {
	bitmap.grow(index/8 + 1)
	(*bitmap)[index/8] |= 1 << (index % 8)
}

// Merge adds every index of other to the set.
func (bitmap *Bitmap) Merge(other Bitmap) {
	bitmap.grow(len(other))
	for offset, value := range other {
		(*bitmap)[offset] |= value
	}
}

func (bitmap *Bitmap) grow(length int) {
	if length > len(*bitmap) {
		*bitmap = append(*bitmap, make([]byte, length-len(*bitmap))...)
	}
}

// Without returns a new set of the indexes that are not in other.
func (bitmap Bitmap) Without(other Bitmap) Bitmap {
	difference := bitmap.Clone()
	for offset := range min(len(bitmap), len(other)) {
		difference[offset] &^= other[offset]
	}
	return bytes.TrimRight(difference, "\x00")
}

// Clone returns a copy.
func (bitmap Bitmap) Clone() Bitmap { return bytes.Clone(bitmap) }

// Count returns the number of indexes in the set.
func (bitmap Bitmap) Count() int { return bitmap.CountBelow(8 * len(bitmap)) }

// CountBelow returns the number of indexes in the set that are less than limit.
func (bitmap Bitmap) CountBelow(limit int) int {
	count := 0
	for _, value := range bitmap[:min(limit/8, len(bitmap))] {
		count += bits.OnesCount8(value)
	}
	if limit/8 < len(bitmap) {
		count += bits.OnesCount8(bitmap[limit/8] & (1<<(limit%8) - 1))
	}
	return count
}

// All yields the indexes in ascending order.
func (bitmap Bitmap) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for offset, value := range bitmap {
			for ; value != 0; value &= value - 1 {
				if !yield(8*offset + bits.TrailingZeros8(value)) {
					return
				}
			}
		}
	}
}
