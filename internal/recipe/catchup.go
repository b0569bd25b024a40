package recipe

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/wire"
)

// Catch-up gets a recent block as a hint: its age in seconds and the size of the last commit's signatures (uvarints),
// those signatures, and the recipe. A node that follows the lanes holds most of the transactions already. The rest
// arrives in parts from all peers, which is faster than one distant connection.
const (
	maxHintCount = 48
	// The work on a hint ends after assemblyTimeout in which catch-up has received no part.
	assemblyTimeout = 10 * time.Second
)

type storedHint struct {
	blockKey
	// hint lacks the age, which counts from storedAt.
	hint     []byte
	storedAt time.Duration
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
		b.hints = append(b.hints[max(0, len(b.hints)+1-maxHintCount):], storedHint{block.blockKey, hint, b.mesh.Now()})
	}
}

// FindHint returns nil unless this node has recently completed the block from a recipe.
func (b *Blocks) FindHint(height int64, id chain.BlockID) []byte {
	for _, stored := range b.hints {
		if stored.blockKey == (blockKey{height, id}) {
			return append(appendAge(nil, b.mesh.Now()-stored.storedAt), stored.hint...)
		}
	}
	return nil
}

// AssembleBlock builds a block from another node's FindHint, and fetches what it lacks. It calls finish once:
// with bytes that match id, or with nil for a malformed hint, once height is applied, or after assemblyTimeout.
func (b *Blocks) AssembleBlock(height int64, id chain.BlockID, hint []byte, finish func(encoded []byte)) {
	input := wire.NewReader(hint)
	age := readAge(&input)
	signatures := input.ReadBytes("signatures", input.ReadInt("size of the signatures", len(hint)))
	recipe := input.GetRemainder()
	if input.GetError() != nil || len(recipe) > MaxRecipeBytes || height <= b.appliedHeight {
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
		now := b.mesh.Now()
		if b.batches.omitLostRuns(segments, age, now) && block.stage == stageWaiting {
			block.scheduleFetch(now, 0)
		} else if !b.isNeeded(block) {
			// The rest of the block is probably in queued batches, if any arrive.
			if block.scheduleFetch(now, 0); b.batches.hasBatchSince(now - maxFetchDelay) {
				block.scheduleFetch(now, maxFetchDelay)
			}
		}
		block.setRecipe(segments, blockBytes)
		block.recipe, block.hasNewRecipe = recipe, true
	}
	block.finish, block.awaitedAt = finish, b.mesh.Now()
	b.advanceBlock(block)
}

func (t *trackedBlock) isAwaited() bool { return t.finish != nil }

func (t *trackedBlock) endAssembly(encoded []byte) {
	if finish := t.finish; finish != nil {
		t.finish = nil
		finish(encoded)
	}
}
