package mempool

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/mempool/mempoolpb"
	"github.com/haltsafe/haltsafe/internal/stream"
)

// linkBytes is the size of one excerpt in Batch.Links.
const linkBytes = 2*stream.IDSize + 4

// newBatch omits the links of an application with nonces, which are zero.
func (m *Mempool) newBatch(excerpts []stream.Excerpt, nextHeight int64) *mempoolpb.Batch {
	batch := &mempoolpb.Batch{Transactions: joinTransactions(excerpts), NextHeight: nextHeight}
	if m.checker == nil {
		for _, excerpt := range excerpts {
			batch.Links = append(append(batch.Links, excerpt.ID[:]...), excerpt.Previous[:]...)
			batch.Links = binary.BigEndian.AppendUint32(batch.Links, uint32(len(excerpt.Transactions)))
		}
	}
	return batch
}

func decodeExcerpts(batch *mempoolpb.Batch) (excerpts []stream.Excerpt, err error) {
	remaining := batch.Transactions
	if len(batch.Links) == 0 {
		return []stream.Excerpt{{Transactions: remaining}}, nil
	}
	if len(batch.Links)%linkBytes != 0 {
		return nil, fmt.Errorf("links has %d bytes, expected a multiple of %d", len(batch.Links), linkBytes)
	}
	for encoded := range slices.Chunk(batch.Links, linkBytes) {
		count := binary.BigEndian.Uint32(encoded[2*stream.IDSize:])
		if count > uint32(len(remaining)) {
			return nil, fmt.Errorf("link %d has %d transactions, but %d remain", len(excerpts), count, len(remaining))
		}
		link := stream.Link{ID: stream.ID(encoded), Previous: stream.ID(encoded[stream.IDSize:])}
		excerpts = append(excerpts, stream.Excerpt{Link: link, Transactions: remaining[:count]})
		remaining = remaining[count:]
	}
	if len(remaining) > 0 {
		return nil, fmt.Errorf("%d of %d transactions have no link", len(remaining), len(batch.Transactions))
	}
	return excerpts, nil
}

// joinTransactions returns a slice that must not be modified.
func joinTransactions(excerpts []stream.Excerpt) (transactions [][]byte) {
	if len(excerpts) == 1 {
		return excerpts[0].Transactions
	}
	for _, excerpt := range excerpts {
		transactions = append(transactions, excerpt.Transactions...)
	}
	return transactions
}

// filterExcerpts returns a copy without the committed transactions. It keeps empty excerpts, which link the others.
func filterExcerpts(excerpts []stream.Excerpt, isCommitted func(transaction []byte) bool) []stream.Excerpt {
	filtered := slices.Clone(excerpts)
	for index, excerpt := range excerpts {
		filtered[index].Transactions = slices.DeleteFunc(slices.Clone(excerpt.Transactions), isCommitted)
	}
	return filtered
}

// computeCost keeps a batch of maxBatchBytes within maxBatchTransactions.
func computeCost(excerpt stream.Excerpt) int {
	return linkBytes + sumSizes(excerpt.Transactions) + len(excerpt.Transactions)*maxBatchBytes/maxBatchTransactions
}

// splitExcerpts returns consecutive batches of at most maxBytes, or of one larger transaction or linked excerpt.
func (m *Mempool) splitExcerpts(excerpts []stream.Excerpt, maxBytes int) (batches [][]stream.Excerpt) {
	if m.checker != nil {
		for transactions := range splitBatches(joinTransactions(excerpts), maxBytes) {
			batches = append(batches, []stream.Excerpt{{Transactions: transactions}})
		}
		return batches
	}
	batchBytes := maxBytes
	for _, excerpt := range excerpts {
		cost := computeCost(excerpt)
		if batchBytes += cost; batchBytes > maxBytes {
			batches, batchBytes = append(batches, nil), cost
		}
		batches[len(batches)-1] = append(batches[len(batches)-1], excerpt)
	}
	return batches
}
