package recipe

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/wire"
)

// A node that follows the lanes, and is a few blocks behind, holds their transactions already. Catch-up therefore gets
// such a block as a hint: the size of the last commit's signatures (a uvarint), those signatures, and the recipe.
const (
	maxHintCount = 24
	// AssemblyTimeout bounds the work on a hint.
	AssemblyTimeout = 10 * time.Second
)

type storedHint struct {
	blockKey
	hint []byte
}

// retainHint takes a complete block.
func (b *Blocks) retainHint(block *trackedBlock) {
	segments, blockBytes, err := decodeRecipe(block.recipe)
	if err != nil || blockBytes != len(block.buffer) {
		return
	}
	var signatures []byte
	for _, next := range segments {
		if next.kind == segmentSignatures {
			signatures = block.buffer[next.offset:][:next.byteCount]
		}
	}
	if len(signatures) <= chain.MaxValidators*len(chain.Signature{}) {
		hint := slices.Concat(binary.AppendUvarint(nil, uint64(len(signatures))), signatures, block.recipe)
		b.hints = append(b.hints[max(0, len(b.hints)+1-maxHintCount):], storedHint{block.blockKey, hint})
	}
}

// FindHint returns nil unless this node has recently completed the block from a recipe.
func (b *Blocks) FindHint(height int64, id chain.BlockID) []byte {
	for _, stored := range b.hints {
		if stored.blockKey == (blockKey{height, id}) {
			return stored.hint
		}
	}
	return nil
}

// AssembleBlock builds a block from another node's FindHint, and fetches what it lacks. It calls finish at most once,
// within AssemblyTimeout: with bytes that match id, or with nil if the hint is malformed or the node leaves the lanes.
func (b *Blocks) AssembleBlock(height int64, id chain.BlockID, hint []byte, finish func(encoded []byte)) {
	input := wire.NewReader(hint)
	signatures := input.ReadBytes("signatures", input.ReadInt("size of the signatures", len(hint)))
	recipe := input.GetRemainder()
	if input.GetError() != nil || len(recipe) > MaxRecipeBytes {
		finish(nil)
		return
	}
	segments, blockBytes, err := decodeRecipe(recipe)
	if err != nil {
		finish(nil)
		return
	}
	for index, next := range segments {
		if next.kind == segmentSignatures && next.byteCount == len(signatures) {
			segments[index].kind, segments[index].data = segmentLiteral, signatures
		}
	}
	block := b.trackBlock(blockKey{height, id})
	if block.complete == nil {
		if now := b.mesh.Now(); !b.isNeeded(block) {
			// The rest of the block is probably in queued batches, if any arrive.
			if block.scheduleFetch(now, 0); b.batches.hasBatchSince(now - maxFetchDelay) {
				block.scheduleFetch(now, maxFetchDelay)
			}
		}
		block.setRecipe(segments, blockBytes)
		block.recipe, block.hasNewRecipe = recipe, true
	}
	block.finish, block.finishDeadline = finish, b.mesh.Now()+AssemblyTimeout
	b.advanceBlock(block)
}

func (b *Blocks) isAwaited(block *trackedBlock) bool {
	return block.finish != nil && b.mesh.Now() < block.finishDeadline
}
