package search

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// Range is the heights from First to Last. It is empty if Last is below First.
type Range struct{ First, Last int64 }

func (r Range) String() string { return fmt.Sprintf("heights %d to %d", r.First, r.Last) }

// Intersect returns the heights that are in both ranges.
func (r Range) Intersect(other Range) Range {
	return Range{max(r.First, other.First), min(r.Last, other.Last)}
}

// IsEmpty reports whether the range has no height.
func (r Range) IsEmpty() bool { return r.Last < r.First }

// HeightSet is a list of ascending ranges that are neither empty nor adjacent. Its methods do not modify it.
type HeightSet []Range

// Contains reports whether height is in the set.
func (s HeightSet) Contains(height int64) bool {
	return slices.ContainsFunc(s, func(item Range) bool { return item.First <= height && height <= item.Last })
}

// Subtract returns the set without removed.
func (s HeightSet) Subtract(removed ...Range) HeightSet {
	for _, cut := range removed {
		var remainder HeightSet
		for _, item := range s {
			remainder = append(remainder,
				Range{item.First, min(item.Last, cut.First-1)}, Range{max(item.First, cut.Last+1), item.Last})
		}
		s = slices.DeleteFunc(remainder, Range.IsEmpty)
	}
	return s
}

// Add returns the set with height.
func (s HeightSet) Add(height int64) HeightSet {
	var below, above HeightSet
	merged := Range{height, height}
	for _, item := range s {
		switch {
		case item.Last < height-1:
			below = append(below, item)
		case item.First > height+1:
			above = append(above, item)
		default:
			merged = Range{min(merged.First, item.First), max(merged.Last, item.Last)}
		}
	}
	return slices.Concat(below, HeightSet{merged}, above)
}

// ListMissing returns the heights of expected that the set lacks.
func (s HeightSet) ListMissing(expected Range) HeightSet {
	if expected.IsEmpty() {
		return nil
	}
	return HeightSet{expected}.Subtract(s...)
}

func (s HeightSet) encode() (encoded []byte) {
	for _, item := range s {
		encoded = appendHeight(appendHeight(encoded, item.First), item.Last)
	}
	return encoded
}

func decodeHeightSet(encoded []byte) (decoded HeightSet) {
	for item := range slices.Chunk(encoded, 2*heightSize) {
		decoded = append(decoded, Range{readHeight(item), readHeight(item[heightSize:])})
	}
	return decoded
}

const heightSize = 8

func appendHeight(buffer []byte, height int64) []byte {
	return binary.BigEndian.AppendUint64(buffer, uint64(height))
}

func readHeight(encoded []byte) int64 { return int64(binary.BigEndian.Uint64(encoded)) }
