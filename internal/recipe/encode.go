package recipe

import (
	"bytes"
	"encoding/binary"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
)

// A recipe is a list of segments, which together give the block's encoding. A segment starts with a uvarint that holds
// its size in the block, times segmentKindCount, plus its kind. All other numbers are uvarints too.
type segmentKind uint8

const (
	// segmentLiteral continues with its bytes.
	segmentLiteral segmentKind = iota
	// segmentOmitted has no more fields. Its bytes are fetched.
	segmentOmitted
	// segmentSignatures continues with a length and a bitmap. It stands for those validators' precommit signatures.
	segmentSignatures
	// segmentRun continues with a batch's number, the index of the first transaction, and their count. Batches are
	// numbered in order of first use, and the first use is followed by the batchTag and the batch's age in seconds.
	segmentRun
	segmentKindCount
)

const (
	// MaxRecipeBytes bounds a recipe. The rest of a block that needs more is omitted.
	MaxRecipeBytes = 128 << 10
	// maxLiteralBytes bounds the literals of a recipe. A node receives a recipe from each feed, but a part only once.
	maxLiteralBytes = 32 << 10
	// maxSegmentHeaderBytes bounds a segment without its literal or bitmap.
	maxSegmentHeaderBytes = 4*binary.MaxVarintLen32 + batchTagBytes + 1
	// maxEncodedAge takes one byte.
	maxEncodedAge = 127 * time.Second
	// transactionField is the number of chainpb.Block.Transactions, with which a block's encoding ends.
	transactionField = 6
)

func computeFieldBytes(transactions ...[]byte) (byteCount int) {
	for _, transaction := range transactions {
		byteCount += protowire.SizeTag(transactionField) + protowire.SizeBytes(len(transaction))
	}
	return byteCount
}

// location is that of a transaction. batch is nil if none holds it.
type location struct {
	batch *retainedBatch
	index int
}

// locateTransactions prefers the oldest batch, or a lane's owner could attract the recipe with a private copy.
func locateTransactions(hashes []chain.Hash, batches []*retainedBatch) []location {
	locations, unlocated := make([]location, len(hashes)), make(map[chain.Hash]int, len(hashes))
	for blockIndex, hash := range hashes {
		unlocated[hash] = blockIndex
	}
	lookupCount := len(hashes)
	for _, held := range batches {
		if len(unlocated) == 0 {
			break
		}
		lookupCount += len(held.hashes)
		for index, hash := range held.hashes {
			if blockIndex, found := unlocated[hash]; found {
				locations[blockIndex] = location{held, index}
				delete(unlocated, hash)
			}
		}
	}
	virtual.Charge(virtual.TableLookup, lookupCount)
	return locations
}

type encoder struct {
	block, recipe []byte
	// offset is the end of the last segment in block.
	offset       int
	literalBytes int
	batchNumbers map[*retainedBatch]int
	now          time.Duration
}

// encodeRecipe returns the recipe of content for nodes that hold batches.
func encodeRecipe(content *Content, batches []*retainedBatch, now time.Duration) []byte {
	e := &encoder{block: content.Encoded, batchNumbers: map[*retainedBatch]int{}, now: now}
	transactions := content.Block.Transactions
	offset := len(e.block) - computeFieldBytes(transactions...)
	e.appendSignatures(e.block[:offset], content.Block.LastCommit)
	locations := locateTransactions(content.TransactionHashes, batches)
	// The reserve covers a literal before the run, the run, and the last segment.
	const reserveBytes = 3 * maxSegmentHeaderBytes
	for first := 0; first < len(locations); {
		start, end := locations[first], first+1
		for end < len(locations) && locations[end] == (location{start.batch, start.index + end - first}) {
			end++
		}
		byteCount := computeFieldBytes(transactions[first:end]...)
		if start.batch != nil && len(e.recipe)+maxLiteralBytes-e.literalBytes+reserveBytes <= MaxRecipeBytes {
			e.appendLiteral(offset)
			e.appendRun(start, end-first, byteCount)
		}
		offset, first = offset+byteCount, end
	}
	e.appendLiteral(len(e.block))
	return e.recipe
}

func (e *encoder) appendHeader(kind segmentKind, byteCount int, fields ...int) {
	e.offset += byteCount
	e.recipe = binary.AppendUvarint(e.recipe, uint64(byteCount)*uint64(segmentKindCount)+uint64(kind))
	for _, field := range fields {
		e.recipe = binary.AppendUvarint(e.recipe, uint64(field))
	}
}

// appendLiteral covers the block up to end.
func (e *encoder) appendLiteral(end int) {
	switch literal := e.block[e.offset:end]; {
	case len(literal) == 0:
	case e.literalBytes+len(literal) > maxLiteralBytes:
		e.appendHeader(segmentOmitted, len(literal))
	default:
		e.appendHeader(segmentLiteral, len(literal))
		e.recipe = append(e.recipe, literal...)
		e.literalBytes += len(literal)
	}
}

func (e *encoder) appendSignatures(head []byte, commit *chain.VoteGroup) {
	signatures := commit.ToProto().GetSignatures()
	if offset := bytes.Index(head, signatures); len(signatures) > 0 && offset >= 0 {
		e.appendLiteral(offset)
		e.appendHeader(segmentSignatures, len(signatures), len(commit.Signers))
		e.recipe = append(e.recipe, commit.Signers...)
	}
}

func (e *encoder) appendRun(start location, count, byteCount int) {
	number, isKnown := e.batchNumbers[start.batch]
	if !isKnown {
		number = len(e.batchNumbers)
		e.batchNumbers[start.batch] = number
	}
	e.appendHeader(segmentRun, byteCount, number, start.index, count)
	if !isKnown {
		e.recipe = binary.BigEndian.AppendUint64(e.recipe, uint64(start.batch.tag))
		e.recipe = appendAge(e.recipe, e.now-start.batch.addedAt)
	}
}

func appendAge(buffer []byte, age time.Duration) []byte {
	return append(buffer, byte(min(age, maxEncodedAge)/time.Second))
}
