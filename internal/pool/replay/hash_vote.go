package replay

import (
	"bytes"
	"context"
	"slices"

	"github.com/haltsafe/haltsafe/internal/p2p"
)

// getPeerPower returns that of the validator that has endorsed a connected peer, or zero.
func (h *History) getPeerPower(id p2p.ID) int64 {
	peers, validators := h.options.Host.Peers(), h.validators.Load()
	index := slices.IndexFunc(peers, func(peer p2p.Peer) bool { return peer.ID == id })
	if index >= 0 && validators != nil {
		return validators.GetPower(peers[index].Validator)
	}
	return 0
}

// correctRecords takes the records of the first source, from firstHeight on. It replaces those on which the next two
// sources agree, if they have more power together. It may return only a prefix, and leaves out a source that hangs.
func (h *History) correctRecords(
	ctx context.Context, sources []p2p.ID, firstHeight int64, records [][]byte,
) (corrected [][]byte, remainingSources []p2p.ID) {
	if len(sources) < 3 || h.getPeerPower(sources[1])+h.getPeerPower(sources[2]) <= h.getPeerPower(sources[0]) {
		return records, sources
	}
	var copies [3][][]byte
	for index := 1; index < len(copies); index++ {
		heights := heightRange{firstHeight, firstHeight + int64(len(records))}
		fetched, isLacking := h.fetchRecords(ctx, sources[index], heights)
		if len(fetched) == 0 && !isLacking && ctx.Err() == nil {
			return h.correctRecords(ctx, slices.Delete(sources, index, index+1), firstHeight, records)
		} else if len(fetched) == 0 {
			return records, sources
		}
		if copies[index], records = fetched, records[:len(fetched)]; slices.EqualFunc(records, fetched, bytes.Equal) {
			return records, sources
		}
	}
	for index, record := range records {
		if other := copies[1][index]; !bytes.Equal(record, other) && bytes.Equal(other, copies[2][index]) {
			h.options.Logger.Warn("a peer has sent false hashes of a block", "peer", sources[0], "height",
				firstHeight+int64(index))
			records[index] = other
		}
	}
	return records, sources
}
