package signature

import (
	"hash/maphash"
	"sync"
)

// keyCacheSize is the number of decompressed public keys kept: 4 MiB when full.
const keyCacheSize = 1 << 15

// keyCache is a direct-mapped cache of valid public keys. Decompressing one
// takes a square root, a third of the cost of a signature in a large batch.
// It has no pointers, and its memory is touched only as keys arrive.
type keyCache struct {
	mutex sync.Mutex
	seed  maphash.Seed
	// slots holds positions in entries plus one.
	slots   [keyCacheSize]uint16
	entries [keyCacheSize]cachedKey
	count   uint16
}

type cachedKey struct {
	compressed [32]byte
	point      affinePoint
}

var sharedKeyCache keyCache

func init() { sharedKeyCache.seed = maphash.MakeSeed() }

// decompressKey sets point and reports whether compressed is on the curve.
func (cache *keyCache) decompressKey(point *affinePoint, compressed *[32]byte) bool {
	slot := &cache.slots[maphash.Bytes(cache.seed, compressed[:])%keyCacheSize]
	cache.mutex.Lock()
	isCached := *slot != 0 && cache.entries[*slot-1].compressed == *compressed
	if isCached {
		*point = cache.entries[*slot-1].point
	}
	cache.mutex.Unlock()
	if isCached {
		return true
	}
	if !point.decode(compressed, nil) {
		return false
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if *slot == 0 {
		cache.count++
		*slot = cache.count
	}
	cache.entries[*slot-1] = cachedKey{*compressed, *point}
	return true
}
