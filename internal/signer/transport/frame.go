// Package transport carries the frames of the signer protocol over mutual TLS 1.3. Sending never
// blocks, and a connection that goes silent is closed.
package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// Kind says how to decode a frame's payload.
type Kind uint8

// A frame is a 4-byte big-endian payload length, a kind and the payload.
const (
	kindPing Kind = iota + 1
	kindPong
	kindRefusal
	// KindHello opens a connection between replicas, or from a replica to a node.
	KindHello
	// KindMessage carries a message of the signing or the replication protocol.
	KindMessage
	// KindRegistry carries registry entries between replicas.
	KindRegistry
	// KindAdmin carries an administrative request or its response.
	KindAdmin
	// KindBatch carries the messages of several keys between a node and a replica.
	KindBatch

	headerSize = 5
)

// ErrFrameSize reports a frame above the connection's limit.
var ErrFrameSize = errors.New("frame is too large")

// Frame is one message. The receiver owns Payload.
type Frame struct {
	Kind    Kind
	Payload []byte
}

func appendFrame(buffer []byte, kind Kind, payload []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(payload)))
	return append(append(buffer, byte(kind)), payload...)
}

func readFrame(reader io.Reader, maxPayloadSize int) (Frame, error) {
	var header [headerSize]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return Frame{}, err
	}
	size := int64(binary.BigEndian.Uint32(header[:]))
	if size > int64(maxPayloadSize) {
		return Frame{}, fmt.Errorf("%w: payload has %d bytes, limit is %d", ErrFrameSize, size, maxPayloadSize)
	}
	frame := Frame{Kind: Kind(header[4]), Payload: make([]byte, size)}
	if _, err := io.ReadFull(reader, frame.Payload); err != nil {
		return Frame{}, fmt.Errorf("read payload of %d bytes: %w", size, err)
	}
	return frame, nil
}
