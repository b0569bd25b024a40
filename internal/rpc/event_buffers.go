package rpc

import (
	"maps"
	"slices"
	"sync"
)

// maxEventBytes bounds the events that are being written to subscribers, apart from those of the largest block.
const maxEventBytes = 48 << 20

// eventBuffers holds each event that is being written once, however many subscribers receive it.
type eventBuffers struct {
	mutex    sync.Mutex
	byHeight map[int64]*blockEvents
}

type blockEvents struct {
	// encoded is indexed by event.id.
	encoded map[int][]byte
	size    int
	readers map[*subscription]bool
}

// acquireEvents replaces each of encoded, the events with ids at height, by its shared copy. Beyond maxEventBytes it
// closes the connections that are furthest behind, which may include that of reader.
func (b *eventBuffers) acquireEvents(reader *subscription, height int64, ids []int, encoded [][]byte) (release func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	shared := b.byHeight[height]
	if shared == nil {
		shared = &blockEvents{encoded: map[int][]byte{}, readers: map[*subscription]bool{}}
		b.byHeight[height] = shared
	}
	shared.readers[reader] = true
	for index, id := range ids {
		if shared.encoded[id] == nil {
			shared.encoded[id] = encoded[index]
			shared.size += len(encoded[index])
		}
		encoded[index] = shared.encoded[id]
	}
	for b.exceedsLimit() {
		lowestHeight := slices.Min(slices.Collect(maps.Keys(b.byHeight)))
		for slowest := range b.byHeight[lowestHeight].readers {
			slowest.connection.Close()
			b.removeReader(slowest, lowestHeight)
		}
	}
	return func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.removeReader(reader, height)
	}
}

func (b *eventBuffers) exceedsLimit() bool {
	totalSize, largestSize := 0, 0
	for _, shared := range b.byHeight {
		totalSize, largestSize = totalSize+shared.size, max(largestSize, shared.size)
	}
	return totalSize-largestSize > maxEventBytes
}

func (b *eventBuffers) removeReader(reader *subscription, height int64) {
	shared := b.byHeight[height]
	if shared == nil {
		return
	}
	if delete(shared.readers, reader); len(shared.readers) == 0 {
		delete(b.byHeight, height)
	}
}
