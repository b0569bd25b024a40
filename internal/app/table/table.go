// Package table stores fixed-width records by key, with an incremental Merkle
// hash. A table is a few flat slices without pointers, so the garbage
// collector does not scan it and a checkpoint is one copy.
package table

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"math/bits"
)

// Table holds records in insertion order; deleting one moves the last record
// into its position. Order is part of the hash. A record is its key followed
// by its value. Readers may run concurrently, but not with a writer or Hash.
type Table struct {
	keySize    int
	recordSize int
	records    []byte
	// slots is an open-addressing index of record positions plus one. The seed
	// differs per process, so chosen keys cannot build long probe sequences.
	slots []uint32
	seed  maphash.Seed
	tree  tree
}

// New returns an empty table.
func New(keySize, valueSize int) *Table {
	table := &Table{keySize: keySize, recordSize: keySize + valueSize, seed: maphash.MakeSeed()}
	table.tree.leafSize = max(1, maxLeafSize/table.recordSize) * table.recordSize
	table.slots = make([]uint32, 8)
	return table
}

// Load replaces the contents with records, as returned by Records, and takes
// ownership of the slice. After an error the table must be discarded.
func (table *Table) Load(records []byte) error {
	if len(records)%table.recordSize != 0 {
		return fmt.Errorf("%d bytes are not a multiple of the record size %d", len(records), table.recordSize)
	}
	table.records = records
	table.tree = tree{leafSize: table.tree.leafSize}
	for offset := 0; offset < len(records); offset += table.tree.leafSize {
		table.tree.markDirty(offset)
	}
	return table.rebuildIndex()
}

// Records returns the concatenated records, valid until the next write.
func (table *Table) Records() []byte { return table.records }

// Len returns the number of records.
func (table *Table) Len() int { return len(table.records) / table.recordSize }

// Key returns the read-only key at position.
func (table *Table) Key(position int) []byte {
	return table.records[position*table.recordSize:][:table.keySize]
}

// Value returns the read-only value at position.
func (table *Table) Value(position int) []byte {
	return table.records[position*table.recordSize:][table.keySize:table.recordSize]
}

// Modify returns the value at position for writing, valid until the next
// Insert, Delete or Hash.
func (table *Table) Modify(position int) []byte {
	table.tree.markDirty(position * table.recordSize)
	return table.Value(position)
}

// Find returns the position of key.
func (table *Table) Find(key []byte) (position int, found bool) {
	position = int(table.slots[table.findSlot(key)]) - 1
	return position, position >= 0
}

// Insert returns the position of key, and appends a record with a zero value
// if there is none.
func (table *Table) Insert(key []byte) int {
	slot := table.findSlot(key)
	if table.slots[slot] != 0 {
		return int(table.slots[slot]) - 1
	}
	position := table.Len()
	table.tree.markDirty(len(table.records))
	table.records = append(append(table.records, key...), make([]byte, table.recordSize-table.keySize)...)
	table.slots[slot] = uint32(position + 1)
	if 2*table.Len() > len(table.slots) {
		if err := table.rebuildIndex(); err != nil {
			panic(err)
		}
	}
	return position
}

// Delete removes key if it is present.
func (table *Table) Delete(key []byte) {
	slot := table.findSlot(key)
	if table.slots[slot] == 0 {
		return
	}
	position, last := int(table.slots[slot])-1, table.Len()-1
	table.clearSlot(slot)
	if position != last {
		table.slots[table.findSlot(table.Key(last))] = uint32(position + 1)
		copy(table.records[position*table.recordSize:], table.records[last*table.recordSize:])
		table.tree.markDirty(position * table.recordSize)
	}
	table.records = table.records[:last*table.recordSize]
	if last > 0 {
		table.tree.markDirty(len(table.records) - 1)
	}
}

// Hash returns a commitment to the records and their order. Its cost is
// proportional to the number of records written since the previous call.
func (table *Table) Hash() [32]byte { return table.tree.computeRoot(table.records) }

// findSlot returns the slot that holds key, or the empty slot where it belongs.
func (table *Table) findSlot(key []byte) int {
	mask := len(table.slots) - 1
	slot := int(maphash.Bytes(table.seed, key)) & mask
	for table.slots[slot] != 0 && !bytes.Equal(table.Key(int(table.slots[slot])-1), key) {
		slot = (slot + 1) & mask
	}
	return slot
}

// clearSlot empties slot and reinserts the rest of its probe sequence.
func (table *Table) clearSlot(slot int) {
	mask := len(table.slots) - 1
	table.slots[slot] = 0
	for slot = (slot + 1) & mask; table.slots[slot] != 0; slot = (slot + 1) & mask {
		entry := table.slots[slot]
		table.slots[slot] = 0
		table.slots[table.findSlot(table.Key(int(entry)-1))] = entry
	}
}

func (table *Table) rebuildIndex() error {
	table.slots = make([]uint32, 1<<bits.Len(uint(2*table.Len()+4)))
	for position := range table.Len() {
		slot := table.findSlot(table.Key(position))
		if table.slots[slot] != 0 {
			return fmt.Errorf("key %X occurs twice", table.Key(position))
		}
		table.slots[slot] = uint32(position + 1)
	}
	return nil
}
