package p2p

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
)

// A frame is the channel (1 byte), the number of bytes left in the message (4 bytes, big endian)
// and the next min(left, maxFrameBytes) of them. Frames of different channels interleave.
const (
	frameHeaderBytes = 5
	// maxFrameBytes fills one TLS record.
	maxFrameBytes = tlsRecordBytes - frameHeaderBytes
	// maxPreallocationBytes bounds the memory that a peer can reserve by announcing a message.
	maxPreallocationBytes = 1 << 20
	// smallMessageBytes covers pings and link reports, which so need no pooled frame.
	smallMessageBytes = 1 << 10
)

// errInvalidData marks an error that the peer caused, as opposed to a failure of the network.
var errInvalidData = errors.New("invalid data")

var framePool = sync.Pool{New: func() any { return new([maxFrameBytes]byte) }}

func countFrames(messageBytes int) int { return max(1, (messageBytes+maxFrameBytes-1)/maxFrameBytes) }

// writeFrame writes the first frame of remainder and returns the number of payload bytes in it.
func writeFrame(writer io.Writer, channel Channel, remainder []byte) (int, error) {
	header := [frameHeaderBytes]byte{byte(channel)}
	binary.BigEndian.PutUint32(header[1:], uint32(len(remainder)))
	if _, err := writer.Write(header[:]); err != nil {
		return 0, err
	}
	return writer.Write(remainder[:min(len(remainder), maxFrameBytes)])
}

// frameReader reassembles the messages of one connection.
type frameReader struct {
	reader   io.Reader
	channels *[channelCount]*registration
	deliver  func(*registration, []byte) error

	header  [frameHeaderBytes]byte
	small   [smallMessageBytes]byte
	partial [channelCount][]byte
}

// readFrame reads one frame, and delivers the message that it completes.
func (r *frameReader) readFrame() error {
	if _, err := io.ReadFull(r.reader, r.header[:]); err != nil {
		return err
	}
	channel, remaining := r.header[0], int64(binary.BigEndian.Uint32(r.header[1:]))
	if channel >= channelCount || r.channels[channel] == nil {
		return fmt.Errorf("%w: channel %d is unknown", errInvalidData, channel)
	}
	entry, message := r.channels[channel], r.partial[channel]
	if size := int64(len(message)) + remaining; size > int64(entry.MaxMessageBytes) {
		return fmt.Errorf("%w: message on channel %s has %d bytes, limit is %d", errInvalidData, entry.Name, size,
			entry.MaxMessageBytes)
	}
	frameBytes := int(min(remaining, maxFrameBytes))
	isLast := remaining <= maxFrameBytes
	switch {
	case message != nil || !isLast || !entry.ReusePayload:
	case frameBytes <= smallMessageBytes:
		message = r.small[:0]
	default:
		buffer := framePool.Get().(*[maxFrameBytes]byte)
		defer framePool.Put(buffer)
		message = buffer[:0]
	}
	if cap(message)-len(message) < frameBytes {
		message = slices.Grow(message, int(min(remaining, maxPreallocationBytes)))
	}
	message = message[:len(message)+frameBytes]
	if _, err := io.ReadFull(r.reader, message[len(message)-frameBytes:]); err != nil {
		return err
	}
	entry.bytesReceived.Add(uint64(frameBytes))
	if !isLast {
		r.partial[channel] = message
		return nil
	}
	r.partial[channel] = nil
	if err := r.deliver(entry, message); err != nil {
		return fmt.Errorf("%w on channel %s: %w", errInvalidData, entry.Name, err)
	}
	return nil
}
