package blockfetch

import (
	"encoding/binary"

	"github.com/haltsafe/haltsafe/internal/platform/virtual"
)

// decodedBlockCache holds nil for a header whose chunks are no coding of one block.
var decodedBlockCache virtual.Cache[[]byte]

// decodeShared is Decode in virtual time, where a has no buffer. If the header is that of a correct coding, every
// set of its chunks gives the same bytes, so all nodes share one result.
func (a *Assembly) decodeShared() []byte {
	decodeCopy := func() []byte {
		private := Assembly{Header: a.Header}
		for _, chunk := range a.chunks {
			private.chunks = append(private.chunks, Chunk{Index: chunk.Index, Data: private.copyData(chunk)})
		}
		return a.decode(private.buffer, private.chunks)
	}
	block, _ := decodedBlockCache.Get(func() ([]byte, error) {
		block := decodeCopy()
		if header, _ := Encode(block); header != a.Header {
			return nil, nil
		}
		return block, nil
	}, a.Root[:], binary.AppendUvarint(nil, uint64(a.BlockBytes)))
	if block == nil {
		return decodeCopy()
	}
	return block
}
