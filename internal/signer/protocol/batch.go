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
	// encodeWith takes nil for a frame outside a batch.
	encodeWith(*batchEncoder) []byte
}

// EncodeBatches returns frames, in order, as batches of at most MaxNodeFrameBytes. A batch holds each proof, and
// each template of a status, once.
func EncodeBatches[F Frame](frames []F) (batches [][]byte) {
	var encoder batchEncoder
	for _, frame := range frames {
		sharedCount, chainDataCount := len(encoder.wire.Shared), len(encoder.wire.ChainData)
		encoded := frame.encodeWith(&encoder)
		if count := len(encoder.wire.Frames); count == MaxBatchFrames ||
			count > 0 && encoder.size+len(encoded)+elementOverheadBytes > MaxNodeFrameBytes {
			encoder.wire.Shared = encoder.wire.Shared[:sharedCount]
			encoder.wire.ChainData = encoder.wire.ChainData[:chainDataCount]
			batches = append(batches, chain.MustMarshal(&encoder.wire))
			encoder = batchEncoder{}
			encoded = frame.encodeWith(&encoder)
		}
		encoder.wire.Frames = append(encoder.wire.Frames, encoded)
		encoder.size += len(encoded) + elementOverheadBytes
	}
	return append(batches, chain.MustMarshal(&encoder.wire))
}

type batchEncoder struct {
	wire      signerpb.Batch
	size      int
	chainData ChainDataTable
	// Both maps give an index in wire.Shared. Keys mostly pass a proof as the same slice, which then needs no hash.
	bySlice   map[sliceID]int
	byContent map[string]int
}

type sliceID struct {
	first  *byte
	length int
}

// shareProof returns what a frame holds in place of proof.
func (e *batchEncoder) shareProof(proof []byte) []byte {
	if e == nil || len(proof) == 0 {
		return proof
	}
	id := sliceID{&proof[0], len(proof)}
	index, found := e.bySlice[id]
	if !found {
		index = e.addShared(proof)
		e.bySlice[id] = index
	}
	return binary.AppendUvarint(nil, uint64(index))
}

func (e *batchEncoder) addShared(content []byte) int {
	if e.byContent == nil {
		e.bySlice, e.byContent = map[sliceID]int{}, map[string]int{}
	}
	index, found := e.byContent[string(content)]
	if !found {
		index = len(e.wire.Shared)
		e.wire.Shared, e.byContent[string(content)] = append(e.wire.Shared, content), index
		e.size += len(content) + elementOverheadBytes
	}
	return index
}

// batchedControl is a ReplicaControl on the wire. In a batch, StatusPart replaces Status, and PendingIndex names the
// pending claims of Attestation in the chain data.
type batchedControl struct {
	ReplicaControl
	StatusPart   *StatusPart `json:"status_part,omitempty"`
	PendingIndex *uint32     `json:"pending_index,omitempty"`
}

func (e *batchEncoder) encodeReplicaControl(control *ReplicaControl) []byte {
	if e == nil || control == nil {
		return encodeControl(control)
	}
	batched := batchedControl{ReplicaControl: *control}
	if control.Status != nil {
		template, part := splitStatus(control.Status, &e.chainData)
		part.Template = e.addShared(template)
		batched.Status, batched.StatusPart = nil, &part
	}
	if attestation := control.Attestation; attestation != nil && len(attestation.Pending) > 0 {
		batched.Attestation, batched.PendingIndex = new(*attestation), new(e.chainData.addPending(attestation.Pending))
		batched.Attestation.Pending = nil
	}
	for _, added := range e.chainData.Values[len(e.wire.ChainData):] {
		e.size += len(added) + elementOverheadBytes
	}
	e.wire.ChainData = e.chainData.Values
	return EncodeJSON(&batched)
}

func (d *decoder) decodeReplicaControl(encoded []byte) *ReplicaControl {
	control := decodeControl[batchedControl](d, encoded)
	if control == nil {
		return nil
	}
	var err error
	if control.StatusPart != nil && d.batch != nil {
		control.Status, err = d.statuses.joinStatus(d.batch.Shared, *control.StatusPart)
		d.recordError(err)
	}
	if control.PendingIndex != nil && control.Attestation != nil && d.batch != nil {
		control.Attestation.Pending, err = d.statuses.chainData.getPending(*control.PendingIndex)
		d.recordError(err)
	}
	return &control.ReplicaControl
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
	statuses := statusJoiner{chainData: ChainDataTable{Values: wire.ChainData}}
	frames := make([]F, len(wire.Frames))
	for index, frame := range wire.Frames {
		var err error
		if frames[index], err = decodeFrame(frame, decoder{batch: &wire, statuses: &statuses}); err != nil {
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

func (e *batchEncoder) shareCertificates(certificates []Certificate) (wire []*signerpb.Certificate) {
	for _, certificate := range certificates {
		certificate.Encoded = e.shareProof(certificate.Encoded)
		wire = append(wire, ChainCertificate{Certificate: certificate}.ToProto())
	}
	return wire
}
