package recipe

import (
	"errors"
	"fmt"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/wire"
)

// segment is a range of a block's encoding, and its source.
type segment struct {
	kind              segmentKind
	offset, byteCount int
	// data is a literal, or the bitmap of signers.
	data []byte
	// These describe a run. age is that of its batch at the proposer.
	age          time.Duration
	tag          batchTag
	first, count int
}

func readAge(input *wire.Reader) time.Duration {
	return time.Duration(input.ReadInt("age", int(maxEncodedAge/time.Second))) * time.Second
}

// decodeRecipe returns segments that share the memory of encoded, and the size of the block.
func decodeRecipe(encoded []byte) (segments []segment, blockBytes int, err error) {
	const kindCount = int(segmentKindCount)
	input := wire.NewReader(encoded)
	var tags []batchTag
	var ages []time.Duration
	var hasSignatures bool
	for input.HasRemainder() {
		header := input.ReadInt("segment header", (chain.MaxBlockBytesLimit-blockBytes+1)*kindCount-1)
		next := segment{kind: segmentKind(header % kindCount), offset: blockBytes, byteCount: header / kindCount}
		switch next.kind {
		case segmentLiteral:
			next.data = input.ReadBytes("literal", next.byteCount)
		case segmentSignatures:
			if hasSignatures {
				input.SetError(errors.New("recipe has two segments of signatures"))
			}
			hasSignatures = true
			next.data = input.ReadBytes("signers", input.ReadInt("bitmap length", chain.MaxValidators/8))
		case segmentRun:
			number := input.ReadInt("batch number", len(tags))
			next.first = input.ReadInt("transaction index", chain.MaxBlockBytesLimit)
			next.count = input.ReadInt("transaction count", next.byteCount/computeFieldBytes(nil))
			if number == len(tags) {
				var tag [batchTagBytes]byte
				input.ReadInto("batch tag", tag[:])
				tags, ages = append(tags, getBatchTag(tag[:])), append(ages, readAge(&input))
			}
			next.tag, next.age = tags[number], ages[number]
		}
		if next.byteCount == 0 {
			input.SetError(fmt.Errorf("segment %d is empty", len(segments)))
		}
		segments, blockBytes = append(segments, next), blockBytes+next.byteCount
	}
	if len(segments) == 0 {
		return nil, 0, errors.New("recipe has no segment")
	}
	return segments, blockBytes, input.GetError()
}
