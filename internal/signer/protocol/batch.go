package protocol

import (
	"encoding/binary"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
)

const (
	// MaxBatchFrames bounds the frames of one batch.
	MaxBatchFrames = freeElementCount
	// elementOverheadBytes is at least the size of a protobuf tag and length.
	elementOverheadBytes = 8
)

// Frame is what travels between a node and a replica.
type Frame interface {
	*NodeFrame | *ReplicaFrame
	Encode() []byte
	encodeWith(share func(proof []byte) []byte) []byte
}

// keepProof is the share function of a frame outside a batch.
func keepProof(proof []byte) []byte { return proof }

// EncodeBatches returns frames, in order, as batches of at most MaxNodeFrameBytes. A batch holds each proof once.
func EncodeBatches[F Frame](frames []F) (batches [][]byte) {
	var encoder batchEncoder
	for _, frame := range frames {
		sharedCount := len(encoder.wire.Shared)
		encoded := frame.encodeWith(encoder.shareProof)
		if count := len(encoder.wire.Frames); count == MaxBatchFrames ||
			count > 0 && encoder.size+len(encoded)+elementOverheadBytes > MaxNodeFrameBytes {
			encoder.wire.Shared = encoder.wire.Shared[:sharedCount]
			batches = append(batches, chain.MustMarshal(&encoder.wire))
			encoder = batchEncoder{}
			encoded = frame.encodeWith(encoder.shareProof)
		}
		encoder.wire.Frames = append(encoder.wire.Frames, encoded)
		encoder.size += len(encoded) + elementOverheadBytes
	}
	return append(batches, chain.MustMarshal(&encoder.wire))
}

type batchEncoder struct {
	wire signerpb.Batch
	size int
	// Both maps give the encoded index of a proof. Keys mostly pass the same slice, which then needs no hash.
	bySlice   map[sliceID][]byte
	byContent map[string][]byte
}

type sliceID struct {
	first  *byte
	length int
}

func (e *batchEncoder) shareProof(proof []byte) []byte {
	if len(proof) == 0 {
		return nil
	}
	if e.bySlice == nil {
		e.bySlice, e.byContent = map[sliceID][]byte{}, map[string][]byte{}
	}
	id := sliceID{&proof[0], len(proof)}
	if e.bySlice[id] == nil {
		if e.byContent[string(proof)] == nil {
			e.byContent[string(proof)] = binary.AppendUvarint(nil, uint64(len(e.wire.Shared)))
			e.wire.Shared = append(e.wire.Shared, proof)
			e.size += len(proof) + elementOverheadBytes
		}
		e.bySlice[id] = e.byContent[string(proof)]
	}
	return e.bySlice[id]
}

// DecodeNodeBatch reverses EncodeBatches for one batch. The frames may alias encoded and each other.
func DecodeNodeBatch(encoded []byte) ([]*NodeFrame, error) {
	return decodeBatch(encoded, decodeNodeFrame)
}

// DecodeReplicaBatch is DecodeNodeBatch for the other direction.
func DecodeReplicaBatch(encoded []byte) ([]*ReplicaFrame, error) {
	return decodeBatch(encoded, decodeReplicaFrame)
}

func decodeBatch[F Frame](encoded []byte, decodeFrame func([]byte, decoder) (F, error)) ([]F, error) {
	var wire signerpb.Batch
	if err := UnmarshalUntrusted(encoded, &wire, wire.UnmarshalVTUnsafe); err != nil {
		return nil, fmt.Errorf("decode batch: %w", err)
	}
	if count := len(wire.Frames); count > MaxBatchFrames {
		return nil, fmt.Errorf("batch has %d frames, limit is %d", count, MaxBatchFrames)
	}
	frames := make([]F, len(wire.Frames))
	for index, frame := range wire.Frames {
		var err error
		if frames[index], err = decodeFrame(frame, decoder{batch: &wire}); err != nil {
			return nil, err
		}
	}
	return frames, nil
}

// resolveProof returns the proof that a field holds or, in a batch, names.
func (d *decoder) resolveProof(field []byte) []byte {
	if d.batch == nil || len(field) == 0 {
		return field
	}
	index, length := binary.Uvarint(field)
	if length != len(field) || index >= uint64(len(d.batch.Shared)) {
		d.recordError(fmt.Errorf("proof index is %.16x, expected a varint below %d", field, len(d.batch.Shared)))
		return nil
	}
	return d.batch.Shared[index]
}

func shareCertificates(certificates []Certificate, share func(proof []byte) []byte) (wire []*signerpb.Certificate) {
	for _, certificate := range certificates {
		certificate.Encoded = share(certificate.Encoded)
		wire = append(wire, ChainCertificate{Certificate: certificate}.ToProto())
	}
	return wire
}
