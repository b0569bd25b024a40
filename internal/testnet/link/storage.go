package link

import (
	"sync"

	"golang.org/x/sys/unix"
)

// storageSize holds a few block shards. A buffer that outgrows it moves to the Go heap.
const storageSize = 512 << 10

// storagePool backs the send buffers of busy connections. They stand for kernel memory, so they are
// mapped outside the Go heap, where the garbage collector's headroom would double them. Only the
// pages that have been written are resident.
type storagePool struct {
	mutex sync.Mutex
	free  [][]byte
}

var sharedStorage storagePool

// acquire returns an empty slice, which has no capacity if the mapping fails.
func (pool *storagePool) acquire() []byte {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if last := len(pool.free) - 1; last >= 0 {
		storage := pool.free[last]
		pool.free = pool.free[:last]
		return storage
	}
	storage, _ := unix.Mmap(-1, 0, storageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	return storage[:0]
}

func (pool *storagePool) release(storage []byte) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.free = append(pool.free, storage)
}
