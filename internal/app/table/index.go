package table

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"runtime"
	"slices"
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

// Prefetch reads what the lookups of the concatenated keys will, one level at a time, so that the cache misses overlap.
func (t *Table) Prefetch(keys []byte) {
	var slots [prefetchCount]*uint32
	var records [prefetchCount][]byte
	var sum byte
	for chunk := range slices.Chunk(keys, prefetchCount*t.keySize) {
		count := len(chunk) / t.keySize
		for index := range count {
			shardIndex, hash := t.hashKey(chunk[index*t.keySize:][:t.keySize])
			shardSlots := t.shards[shardIndex].slots
			slots[index] = &shardSlots[hash&(len(shardSlots)-1)]
		}
		var entries [prefetchCount]uint32
		for index, slot := range slots[:count] {
			entries[index] = *slot
		}
		found := records[:0]
		for _, entry := range entries[:count] {
			if entry != 0 {
				found = append(found, t.getRecord(int(entry)-1))
			}
		}
		for _, record := range found {
			sum += record[0] + record[len(record)-1]
		}
	}
	runtime.KeepAlive(sum)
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

// hasRoom lets the maximum load factor rise with shardIndex from 1/3 to 2/3, because shards with equal
// limits would all grow within a few blocks.
func hasRoom(shardIndex, keyCount, slotCount int) bool {
	return keyCount*3*shardCount <= slotCount*(shardCount+shardIndex)
}

// allocateSlots gives a shard empty slots for its keyCount.
func (t *Table) allocateSlots(shardIndex int) []uint32 {
	slotCount := 1
	for !hasRoom(shardIndex, t.shards[shardIndex].keyCount, slotCount) {
		slotCount *= 2
	}
	t.shards[shardIndex].slots = make([]uint32, slotCount)
	return t.shards[shardIndex].slots
}

func (t *Table) growShardIfFull(shardIndex int) {
	previous := t.shards[shardIndex]
	if hasRoom(shardIndex, previous.keyCount, len(previous.slots)) {
		return
	}
	t.allocateSlots(shardIndex)
	for _, entry := range previous.slots {
		if entry != 0 {
			t.storeEntry(entry)
		}
	}
}

// rebuildIndex groups the keys by shard first, so that each shard is filled while it is in the cache.
func (t *Table) rebuildIndex() error {
	type hashedKey struct{ hash, position uint32 }
	var groups [shardCount][]hashedKey
	for shardIndex := range groups {
		groups[shardIndex] = make([]hashedKey, 0, t.Len()/shardCount*9/8)
	}
	for position := range t.Len() {
		shardIndex, hash := t.hashKey(t.Key(position))
		groups[shardIndex] = append(groups[shardIndex], hashedKey{uint32(hash), uint32(position)})
	}
	var slotHashes []uint32
	for shardIndex, group := range groups {
		t.shards[shardIndex].keyCount = len(group)
		slots := t.allocateSlots(shardIndex)
		slotHashes = slices.Grow(slotHashes[:0], len(slots))[:len(slots)]
		for _, item := range group {
			slot := int(item.hash) & (len(slots) - 1)
			for ; slots[slot] != 0; slot = (slot + 1) & (len(slots) - 1) {
				if slotHashes[slot] == item.hash && bytes.Equal(t.Key(int(slots[slot])-1), t.Key(int(item.position))) {
					return fmt.Errorf("key %X occurs twice", t.Key(int(item.position)))
				}
			}
			slots[slot] = item.position + 1
			slotHashes[slot] = item.hash
		}
	}
	return nil
}
