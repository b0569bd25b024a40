// Package wire reads the fields of hand-encoded messages.
package wire

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
)

// Reader returns zero values after its first error.
type Reader struct {
	remainder []byte
	err       error
}

// NewReader returns a reader whose results share the memory of encoded.
func NewReader(encoded []byte) Reader { return Reader{remainder: encoded} }

// GetError returns the first error.
func (r *Reader) GetError() error { return r.err }

// SetError records err, unless there is an earlier error.
func (r *Reader) SetError(err error) {
	if r.err == nil {
		r.err = err
	}
}

// HasRemainder reports whether there is no error, and more input.
func (r *Reader) HasRemainder() bool { return r.err == nil && len(r.remainder) > 0 }

// GetRemainder returns the input that has not been read.
func (r *Reader) GetRemainder() []byte { return r.remainder }

// ReadBytes returns the next size bytes.
func (r *Reader) ReadBytes(field string, size int) (value []byte) {
	if r.err == nil && size > len(r.remainder) {
		r.err = fmt.Errorf("%s has %d bytes, expected %d", field, len(r.remainder), size)
	}
	if r.err == nil {
		value, r.remainder = r.remainder[:size:size], r.remainder[size:]
	}
	return value
}

// ReadInto fills value.
func (r *Reader) ReadInto(field string, value []byte) { copy(value, r.ReadBytes(field, len(value))) }

// ReadUvarint accepts only the shortest encoding of a value up to limit.
func (r *Reader) ReadUvarint(field string, limit uint64) uint64 {
	switch value, size := binary.Uvarint(r.remainder); {
	case r.err != nil:
	case size != protowire.SizeVarint(value):
		r.err = fmt.Errorf("%s is not a minimal uvarint", field)
	case value > limit:
		r.err = fmt.Errorf("%s is %d, limit is %d", field, value, limit)
	default:
		r.remainder = r.remainder[size:]
		return value
	}
	return 0
}

// ReadInt is ReadUvarint for a limit that is not negative.
func (r *Reader) ReadInt(field string, limit int) int {
	return int(r.ReadUvarint(field, uint64(limit)))
}
