// Package table stores fixed-width records by key, with an incremental Merkle hash. Records lie in pages
// without pointers, so the garbage collector does not scan them, and no operation copies a whole table.
package table

import (
	"fmt"
	"hash/maphash"
)

// Table holds records in insertion order; deleting one moves the last record
// into its position. Order is part of the hash. A record is its key followed
// by its value. Readers may run concurrently, but not with a writer or Hash.
type Table struct {
	keySize    int
	recordSize int
	records    pagedBytes
	tree       tree
	seed       maphash.Seed
	shards     [shardCount]shard
}

// New returns an empty table.
func New(keySize, valueSize int) *Table {
	t := &Table{keySize: keySize, recordSize: keySize + valueSize, seed: maphash.MakeSeed()}
	t.records.nodeSize = max(1, maxLeafSize/t.recordSize) * t.recordSize
	slots := make([]uint32, shardCount)
	for index := range t.shards {
		t.shards[index].slots = slots[index : index+1]
	}
	return t
}

// Append adds concatenated records without indexing them. Only Append and Load may follow.
func (t *Table) Append(records []byte) {
	offset, leafSize := t.records.size, t.records.nodeSize
	t.records.resize(offset + len(records))
	for len(records) > 0 {
		t.tree.markDirty(offset / leafSize)
		count := copy(t.records.modifyRange(offset, leafSize-offset%leafSize), records)
		offset += count
		records = records[count:]
	}
}

// Load appends concatenated records, and indexes the whole table. After an error the table must be discarded.
func (t *Table) Load(records []byte) error {
	t.Append(records)
	if t.records.size%t.recordSize != 0 {
		return fmt.Errorf("%d bytes are not a multiple of the record size %d", t.records.size, t.recordSize)
	}
	return t.rebuildIndex()
}

// Len returns the number of records.
func (t *Table) Len() int { return t.records.size / t.recordSize }

func (t *Table) getRecord(position int) []byte {
	return t.records.getRange(position*t.recordSize, t.recordSize)
}

func (t *Table) modifyRecord(position int) []byte {
	t.tree.markDirty(position * t.recordSize / t.records.nodeSize)
	return t.records.modifyRange(position*t.recordSize, t.recordSize)
}

// Key returns the read-only key at position.
func (t *Table) Key(position int) []byte { return t.getRecord(position)[:t.keySize] }

// Value returns the read-only value at position, valid until the next write to the table.
func (t *Table) Value(position int) []byte { return t.getRecord(position)[t.keySize:] }

// Modify returns the value at position for writing, valid until the next Delete, Hash or Freeze.
func (t *Table) Modify(position int) []byte { return t.modifyRecord(position)[t.keySize:] }

// Find returns the position of key.
func (t *Table) Find(key []byte) (position int, found bool) {
	if t.records.size == 0 {
		return -1, false
	}
	shardIndex, slot := t.findSlot(key)
	position = int(t.shards[shardIndex].slots[slot]) - 1
	return position, position >= 0
}

// Insert returns the position of key, and appends a record with a zero value if there is none.
func (t *Table) Insert(key []byte) int {
	shardIndex, slot := t.findSlot(key)
	owner := &t.shards[shardIndex]
	if owner.slots[slot] != 0 {
		return int(owner.slots[slot]) - 1
	}
	position := t.Len()
	t.records.resize(t.records.size + t.recordSize)
	record := t.modifyRecord(position)
	clear(record[copy(record, key):])
	owner.slots[slot] = uint32(position + 1)
	owner.keyCount++
	t.growShardIfFull(shardIndex)
	return position
}

// Delete removes key if it is present.
func (t *Table) Delete(key []byte) {
	position, found := t.Find(key)
	if !found {
		return
	}
	t.clearSlot(t.findSlot(key))
	last := t.Len() - 1
	if position != last {
		shardIndex, slot := t.findSlot(t.Key(last))
		t.shards[shardIndex].slots[slot] = uint32(position + 1)
		copy(t.modifyRecord(position), t.getRecord(last))
	}
	t.records.resize(last * t.recordSize)
	if last > 0 {
		t.tree.markDirty(t.records.countNodes() - 1)
	}
}

// Hash returns a commitment to the records and their order. Its cost is
// proportional to the number of records written since the previous call.
func (t *Table) Hash() [hashSize]byte {
	t.tree.update(&t.records)
	return computeRoot(t.records.size, t.tree.copyLevel(len(t.tree.levels)))
}
