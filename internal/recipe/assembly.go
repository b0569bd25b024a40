package recipe

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/parts"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
)

// assembly builds the encoding of one block from a recipe, from fetched parts, or from both.
type assembly struct {
	// buffer is nil until a recipe or the manifest gives its size.
	buffer []byte
	// unresolved lists the recipe's segments that are not in buffer.
	unresolved []segment
	runs       []placedRun
	// hashes holds the hash of each part in hashed. Such a part is no longer written from the recipe.
	hashes []chain.Hash
	hashed chain.Bitmap
	// manifest is nil while unknown. verified lists the parts that match it.
	manifest parts.Manifest
	verified chain.Bitmap
}

// placedRun holds transactions that were copied to offset, and their hashes.
type placedRun struct {
	offset       int
	transactions [][]byte
	hashes       []chain.Hash
}

func (a *assembly) allocateBuffer(blockBytes int) {
	*a = assembly{
		buffer: make([]byte, blockBytes), hashes: make([]chain.Hash, parts.CountParts(blockBytes)),
		unresolved: []segment{{kind: segmentOmitted, byteCount: blockBytes}},
	}
}

// setRecipe replaces any earlier recipe, unless it contradicts the manifest.
func (a *assembly) setRecipe(segments []segment, blockBytes int) {
	if a.manifest == nil {
		a.allocateBuffer(blockBytes)
	}
	if blockBytes == len(a.buffer) {
		a.unresolved, a.runs, a.hashed = segments, nil, a.verified.Clone()
	}
}

func (a *assembly) setManifest(manifest parts.Manifest) {
	if manifest.GetBlockBytes() != len(a.buffer) {
		a.allocateBuffer(manifest.GetBlockBytes())
	}
	a.manifest = manifest
	for index := range a.hashed.All() {
		a.recordHash(index, a.hashes[index])
	}
}

func (a *assembly) recordHash(index int, hash chain.Hash) {
	a.hashes[index] = hash
	a.hashed.Set(index)
	if a.manifest != nil && a.manifest.GetPartHash(index) == hash {
		a.verified.Set(index)
	}
}

// addPart requires the manifest, and reports whether part matches it.
func (a *assembly) addPart(index int, part []byte) bool {
	target, hash := parts.GetPart(a.buffer, index), parts.HashPart(part)
	if len(part) != len(target) || hash != a.manifest.GetPartHash(index) {
		return false
	}
	copy(target, part)
	a.recordHash(index, hash)
	return true
}

// isFilled reports whether every part has content, which may be wrong.
func (a *assembly) isFilled() bool { return a.buffer != nil && a.hashed.Count() == len(a.hashes) }

func (a *assembly) isVerified() bool { return a.manifest != nil && a.verified.Count() == len(a.hashes) }

func (a *assembly) hasSegment(kind segmentKind) bool {
	return slices.ContainsFunc(a.unresolved, func(missing segment) bool { return missing.kind == kind })
}

// listMissingParts returns those that are known to be absent or wrong.
func (a *assembly) listMissingParts() (missing chain.Bitmap) {
	for index := range a.hashes {
		if !a.hashed.Has(index) || a.manifest != nil && !a.verified.Has(index) {
			missing.Set(index)
		}
	}
	return missing
}

// resolveSegments writes the segments whose sources have arrived, hashes the parts that they complete, and returns
// their size. getCommit returns the commit of the previous height, or nil.
func (a *assembly) resolveSegments(batches *batchStore, getCommit func() *chain.VoteGroup) int {
	count, writtenBytes := len(a.unresolved), 0
	remaining := a.unresolved[:0]
	for _, missing := range a.unresolved {
		if a.writeSegment(&missing, batches, getCommit) {
			writtenBytes += missing.byteCount
		} else {
			remaining = append(remaining, missing)
		}
	}
	a.unresolved = remaining
	virtual.Charge(virtual.TableLookup, count)
	if writtenBytes == 0 {
		return 0
	}
	virtual.Charge(virtual.CopiedKilobyte, writtenBytes>>10)
	var incomplete chain.Bitmap
	for _, missing := range a.unresolved {
		for index := missing.offset / parts.PartBytes; index < parts.CountParts(missing.offset+missing.byteCount); index++ {
			incomplete.Set(index)
		}
	}
	for index := range a.hashes {
		if !incomplete.Has(index) && !a.hashed.Has(index) {
			a.recordHash(index, parts.HashPart(parts.GetPart(a.buffer, index)))
		}
	}
	return writtenBytes
}

// writeSegment reports whether it has written target. It makes a run that does not fit its batch an omitted segment.
func (a *assembly) writeSegment(target *segment, batches *batchStore, getCommit func() *chain.VoteGroup) bool {
	switch target.kind {
	case segmentLiteral:
		a.writeBytes(target.offset, target.data)
		return true
	case segmentSignatures:
		return a.writeSignatures(target, getCommit())
	case segmentRun:
		source, end := batches.batchesByTag[target.tag], target.first+target.count
		if source == nil {
			return false
		}
		if end <= len(source.transactions) &&
			computeFieldBytes(source.transactions[target.first:end]...) == target.byteCount {
			a.writeRun(placedRun{target.offset, source.transactions[target.first:end], source.hashes[target.first:end]})
			return true
		}
		target.kind = segmentOmitted
	}
	return false
}

// writeBytes skips the parts that are hashed, and returns the offset after data.
func (a *assembly) writeBytes(offset int, data []byte) int {
	for len(data) > 0 {
		count := min(len(data), parts.PartBytes-offset%parts.PartBytes)
		if !a.hashed.Has(offset / parts.PartBytes) {
			copy(a.buffer[offset:offset+count], data)
		}
		offset, data = offset+count, data[count:]
	}
	return offset
}

func (a *assembly) writeSignatures(target *segment, commit *chain.VoteGroup) bool {
	signers := chain.Bitmap(target.data)
	if commit == nil || len(signers.Without(commit.Signers)) > 0 ||
		signers.Count()*len(chain.Signature{}) != target.byteCount {
		return false
	}
	a.writeBytes(target.offset, commit.Select(signers).ToProto().GetSignatures())
	return true
}

func (a *assembly) writeRun(run placedRun) {
	offset, prefix := run.offset, protowire.AppendTag(make([]byte, 0, 16), transactionField, protowire.BytesType)
	for _, transaction := range run.transactions {
		offset = a.writeBytes(offset, protowire.AppendVarint(prefix, uint64(len(transaction))))
		offset = a.writeBytes(offset, transaction)
	}
	a.runs = append(a.runs, run)
}

// HashTransactions returns the hash of each of transactions, which were decoded from the block. It computes only
// those that no batch has supplied.
func (b *Block) HashTransactions(transactions [][]byte) []chain.Hash {
	hashes := make([]chain.Hash, len(transactions))
	offset, runs, hashedCount := len(b.Encoded)-computeFieldBytes(transactions...), b.runs, 0
	var run placedRun
	for index, transaction := range transactions {
		for len(runs) > 0 && runs[0].offset <= offset {
			run, runs = runs[0], runs[1:]
		}
		if len(run.transactions) > 0 && bytes.Equal(run.transactions[0], transaction) {
			hashes[index], run.transactions, run.hashes = run.hashes[0], run.transactions[1:], run.hashes[1:]
		} else {
			hashes[index] = sha256.Sum256(transaction)
			hashedCount++
		}
		offset += computeFieldBytes(transaction)
	}
	virtual.Charge(virtual.TableLookup, len(transactions))
	virtual.Charge(virtual.HashedTransaction, hashedCount)
	return hashes
}
