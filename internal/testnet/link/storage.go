package link

import (
	"fmt"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// chunkSize holds a block shard, which then takes one system call.
	chunkSize = 128 << 10
	// maxFreeChunks covers a burst to all peers. Further chunks return to the kernel.
	maxFreeChunks = 640
)

// freeChunks holds empty chunks. They stand for kernel memory, so they are mapped outside the Go heap,
// where the garbage collector's headroom would double them. Only written pages are resident.
// It is a stack, because the last chunk is the likeliest to be in the cache.
var freeChunks struct {
	mutex  sync.Mutex
	chunks [][]byte
}

func acquireChunk() ([]byte, error) {
	freeChunks.mutex.Lock()
	defer freeChunks.mutex.Unlock()
	if last := len(freeChunks.chunks) - 1; last >= 0 {
		chunk := freeChunks.chunks[last]
		freeChunks.chunks = freeChunks.chunks[:last]
		return chunk, nil
	}
	chunk, err := unix.Mmap(-1, 0, chunkSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, fmt.Errorf("map a send buffer of %d bytes: %w", chunkSize, err)
	}
	return chunk[:0], nil
}

func releaseChunk(chunk []byte) {
	freeChunks.mutex.Lock()
	defer freeChunks.mutex.Unlock()
	if len(freeChunks.chunks) < maxFreeChunks {
		freeChunks.chunks = append(freeChunks.chunks, chunk[:0])
	} else {
		_ = unix.Munmap(chunk[:chunkSize]) // fails only for memory that Mmap did not return
	}
}

// sendBuffer is a queue of bytes that holds no chunk while it is empty.
type sendBuffer struct {
	chunks [][]byte
	// offset is the number of bytes already consumed from the first chunk.
	offset, size int
}

func (b *sendBuffer) write(data []byte) error {
	for len(data) > 0 {
		if len(b.chunks) == 0 || len(b.chunks[len(b.chunks)-1]) == chunkSize {
			chunk, err := acquireChunk()
			if err != nil {
				return err
			}
			b.chunks = append(b.chunks, chunk)
		}
		last := &b.chunks[len(b.chunks)-1]
		count := min(len(data), chunkSize-len(*last))
		*last, data, b.size = append(*last, data[:count]...), data[count:], b.size+count
	}
	return nil
}

// drain passes up to limit bytes to send, and stops at a short write. It returns the number consumed.
func (b *sendBuffer) drain(limit int, send func([]byte) (int, error)) (total int, err error) {
	for total < limit {
		pending := b.chunks[0][b.offset:]
		pending = pending[:min(len(pending), limit-total)]
		count, err := send(pending)
		total, b.offset, b.size = total+count, b.offset+count, b.size-count
		if b.offset == len(b.chunks[0]) {
			releaseChunk(b.chunks[0])
			b.chunks, b.offset = append(b.chunks[:0], b.chunks[1:]...), 0
		}
		if err != nil || count < len(pending) {
			return total, err
		}
	}
	return total, nil
}

func (b *sendBuffer) discard() {
	for _, chunk := range b.chunks {
		releaseChunk(chunk)
	}
	*b = sendBuffer{}
}
