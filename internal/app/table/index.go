package table

import (
	"bytes"
	"hash/maphash"
)

// The index is split into shards that grow separately, so one insert rehashes a thousandth of the keys at most.
const (
	shardBits  = 10
	shardCount = 1 << shardBits
)

// shard is an open-addressing hash table of record positions plus one. Its length is a power of two.
type shard struct {
	slots    []uint32
	keyCount int
}

// hashKey uses a seed that differs per process, so that chosen keys cannot build long probe sequences.
func (t *Table) hashKey(key []byte) (shardIndex, hash int) {
	full := maphash.Bytes(t.seed, key)
	return int(full >> (64 - shardBits)), int(full)
}

// findSlot returns the slot that holds key, or the empty slot where it belongs.
func (t *Table) findSlot(key []byte) (shardIndex, slot int) {
	shardIndex, hash := t.hashKey(key)
	slots := t.shards[shardIndex].slots
	slot = hash & (len(slots) - 1)
	for slots[slot] != 0 && !bytes.Equal(t.Key(int(slots[slot])-1), key) {
		slot = (slot + 1) & (len(slots) - 1)
	}
	return shardIndex, slot
}

// storeEntry puts an entry whose key is not in the index into the first free slot of its probe sequence.
func (t *Table) storeEntry(entry uint32) {
	shardIndex, slot := t.hashKey(t.Key(int(entry) - 1))
	slots := t.shards[shardIndex].slots
	for slots[slot&(len(slots)-1)] != 0 {
		slot++
	}
	slots[slot&(len(slots)-1)] = entry
}

// clearSlot empties slot and reinserts the rest of its probe sequence.
func (t *Table) clearSlot(shardIndex, slot int) {
	t.shards[shardIndex].keyCount--
	slots := t.shards[shardIndex].slots
	mask := len(slots) - 1
	slots[slot] = 0
	for slot = (slot + 1) & mask; slots[slot] != 0; slot = (slot + 1) & mask {
		entry := slots[slot]
		slots[slot] = 0
		t.storeEntry(entry)
	}
}

// growShard makes room for keyCount keys. The maximum load factor rises with shardIndex from 1/3 to 2/3,
// because shards with equal limits would all grow within a few blocks.
func (t *Table) growShard(shardIndex, keyCount int) {
	previous := t.shards[shardIndex].slots
	slotCount := len(previous)
	for keyCount*3*shardCount > slotCount*(shardCount+shardIndex) {
		slotCount *= 2
	}
	if slotCount == len(previous) {
		return
	}
	t.shards[shardIndex].slots = make([]uint32, slotCount)
	for _, entry := range previous {
		if entry != 0 {
			t.storeEntry(entry)
		}
	}
}

// Reserve sizes the index for size bytes of records.
func (t *Table) Reserve(size int) {
	for shardIndex := range t.shards {
		t.growShard(shardIndex, size/t.recordSize/shardCount)
	}
}
