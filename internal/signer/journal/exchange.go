package journal

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
)

// MaxExchangeSize bounds the bytes in the chunks of one Exchange.
const MaxExchangeSize = 1 << 20

// Exchange is the request, and the response, with which two replicas copy each other's segments. Each passes on the
// segments of all replicas, so entries outlive any number of successive replacements.
type Exchange struct {
	Sender string `json:"sender"`
	// IsAudit is Config.IsAudit of both journals.
	IsAudit bool `json:"audit,omitempty"`
	// Segments lists what the sender has, by the name of the replica that wrote it.
	Segments map[string][]Segment `json:"segments"`
	// ActiveName is the segment that the sender writes, and MaxSize its Config.MaxSize.
	ActiveName string `json:"active_name"`
	MaxSize    int64  `json:"max_size"`
	// Chunks hold what the receiver lacked in its previous Exchange.
	Chunks []Chunk `json:"chunks,omitempty"`
}

// Chunk is a byte range of a segment.
type Chunk struct {
	Replica string `json:"replica"`
	Name    string `json:"name"`
	Offset  int64  `json:"offset"`
	Content []byte `json:"content"`
}

// NewExchange returns the answer to received, which is zero before the peer's first message. replicas names the
// members of the cluster.
func (j *Journal) NewExchange(replicas []string, received Exchange) (Exchange, error) {
	exchange := Exchange{
		Sender: j.config.Replica, IsAudit: j.config.IsAudit, Segments: map[string][]Segment{},
		ActiveName: j.writer.getActiveName(), MaxSize: j.config.MaxSize,
	}
	for _, replica := range replicas {
		source := j.getStore(replica)
		segments, err := source.listSegments()
		if err != nil {
			return exchange, err
		}
		exchange.Segments[replica] = segments
		offsets := findCopyOffsets(segments, received.Segments[replica], received.MaxSize)
		// Equal shares, newest first, keep a long backlog from delaying new entries.
		remainingSize := int64(MaxExchangeSize / len(replicas))
		for _, segment := range slices.Backward(segments) {
			offset, isNeeded := offsets[segment.Name]
			isActive := replica == received.Sender && segment.Name == received.ActiveName
			if !isNeeded || remainingSize == 0 || received.Segments == nil || isActive {
				continue
			}
			// An unreadable segment must not keep the others from being copied. A search reports it.
			if content, err := source.readRange(segment.Name, offset, min(segment.Size-offset, remainingSize)); err == nil {
				exchange.Chunks = append(exchange.Chunks, Chunk{replica, segment.Name, offset, content})
				remainingSize -= int64(len(content))
			}
		}
	}
	return exchange, nil
}

// findCopyOffsets returns, by name, the first byte that a peer lacks of each local segment that it would not delete.
func findCopyOffsets(local, remote []Segment, remoteMaxSize int64) map[string]int64 {
	sizes, offsets := map[string]int64{}, map[string]int64{}
	for _, segment := range remote {
		sizes[segment.Name] = max(0, segment.Size)
	}
	for _, segment := range local {
		if size, found := sizes[segment.Name]; !found || size < segment.Size {
			offsets[segment.Name], sizes[segment.Name] = size, segment.Size
		}
	}
	var merged []Segment
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		merged = append(merged, Segment{name, sizes[name]})
	}
	for _, segment := range merged[:countExpiredSegments(merged, remoteMaxSize)] {
		delete(offsets, segment.Name)
	}
	return offsets
}

// StoreChunks makes chunks durable. It only extends segments, and never changes a stored byte.
func (j *Journal) StoreChunks(replicas []string, chunks []Chunk) (err error) {
	changedStores := map[*store]bool{}
	for _, chunk := range chunks {
		_, isValid := parseSegmentName(chunk.Name)
		if !isValid || chunk.Offset < 0 || !slices.Contains(replicas, chunk.Replica) {
			return fmt.Errorf("chunk has replica %q, name %q and offset %d, expected a range of a segment of one of %q",
				chunk.Replica, chunk.Name, chunk.Offset, replicas)
		}
		if target := j.getStore(chunk.Replica); target != j.writer.store || chunk.Name != j.writer.getActiveName() {
			changedStores[target] = true
			err = errors.Join(err, target.storeChunk(chunk))
		}
	}
	for target := range changedStores {
		err = errors.Join(err, target.deleteExpiredSegments())
	}
	return err
}

// storeChunk ignores a chunk that does not continue the segment, since its sender may have had an outdated list.
// Concurrent calls need no lock, because they write the same bytes at the same offsets.
func (s *store) storeChunk(chunk Chunk) error {
	var size int64
	info, err := os.Stat(s.getPath(chunk.Name))
	if err == nil {
		size = info.Size()
	} else if ignoreNotExist(err) != nil {
		return err
	}
	if chunk.Offset > size || err == nil && chunk.Offset+int64(len(chunk.Content)) <= size {
		return nil
	}
	return s.writeRange(chunk.Name, size, chunk.Content[size-chunk.Offset:])
}
