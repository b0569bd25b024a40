package recipe

import (
	"encoding/binary"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/parts"
	"github.com/haltsafe/haltsafe/internal/mesh"
)

// A message starts with its kind (1 byte). All but a proposal continue with a blockKey, and then as noted.
const (
	kindProposal byte = iota
	// kindRequest has a flag that asks for the manifest (1 byte), and a bitmap of the parts to send. It replaces the
	// sender's earlier request for the block, and subscribes to offers.
	kindRequest
	// kindOffer has a bitmap of the parts that the sender holds. kindAnswer is the offer that ends a request's data.
	kindOffer
	kindAnswer
	// kindManifest has the manifest, and kindPart an index (2 bytes) and the part.
	kindManifest
	kindPart
)

const maxBitmapBytes = parts.MaxPartCount / 8

// blockKey is encoded with fixed sizes, in big-endian order.
type blockKey struct {
	Height int64
	ID     chain.BlockID
}

func encodeFixed(kind byte, value any) []byte {
	encoded, err := binary.Append([]byte{kind}, binary.BigEndian, value)
	if err != nil {
		panic(err)
	}
	return encoded
}

func (b *Blocks) sendMessage(to *mesh.Peer, kind byte, key blockKey, fields ...[]byte) {
	b.mesh.Send(to, mesh.ProtocolRecipes, 0, append([][]byte{encodeFixed(kind, key)}, fields...)...)
}

// HandleMessage implements mesh.Protocol.
func (b *Blocks) HandleMessage(from *mesh.Peer, message []byte) error {
	if len(message) > 0 && message[0] == kindProposal {
		return b.handleProposal(from, message)
	}
	var header struct {
		Kind byte
		Key  blockKey
	}
	headerBytes, err := binary.Decode(message, binary.BigEndian, &header)
	if err != nil {
		return fmt.Errorf("decode the header of a block message of %d bytes: %w", len(message), err)
	}
	peer, body := b.peers[from.Index], message[headerBytes:]
	switch kind := header.Kind; {
	case kind == kindRequest && len(body) >= 1 && len(body) <= 1+maxBitmapBytes:
		b.handleRequest(peer, header.Key, body[0] != 0, chain.Bitmap(body[1:]).Clone())
	case (kind == kindOffer || kind == kindAnswer) && len(body) <= maxBitmapBytes:
		b.handleOffer(peer, header.Key, kind == kindAnswer, chain.Bitmap(body).Clone())
	case kind == kindManifest:
		return b.handleManifest(peer, header.Key, body)
	case kind == kindPart && len(body) > 2 && len(body) <= 2+parts.PartBytes:
		return b.handlePart(peer, header.Key, int(binary.BigEndian.Uint16(body)), body[2:])
	default:
		return fmt.Errorf("block message of kind %d with a body of %d bytes is invalid", kind, len(body))
	}
	return nil
}
