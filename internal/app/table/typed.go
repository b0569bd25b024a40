package table

import (
	"encoding/binary"
	"iter"
)

// Typed is a Table whose keys and values are fixed-size types in the
// big-endian encoding of encoding/binary. That encoding uses reflection, so
// tables on the path of every transaction use Table directly.
type Typed[Key, Value any] struct{ *Table }

// NewTyped returns an empty table.
func NewTyped[Key, Value any]() Typed[Key, Value] {
	return Typed[Key, Value]{New(binary.Size(new(Key)), binary.Size(new(Value)))}
}

// Get returns the value of key, or the zero value.
func (t Typed[Key, Value]) Get(key Key) (value Value, found bool) {
	position, found := t.Find(Encode(&key))
	if found {
		value = Decode[Value](t.Value(position))
	}
	return value, found
}

// Put inserts or replaces the value of key.
func (t Typed[Key, Value]) Put(key Key, value Value) {
	copy(t.Modify(t.Insert(Encode(&key))), Encode(&value))
}

// Remove deletes key if it is present.
func (t Typed[Key, Value]) Remove(key Key) { t.Delete(Encode(&key)) }

// Select iterates in table order over the records that match accepts, or over
// all records if match is nil. The loop may Put existing keys.
func (t Typed[Key, Value]) Select(match func(encodedKey, encodedValue []byte) bool) iter.Seq2[Key, Value] {
	return func(yield func(Key, Value) bool) {
		for position := range t.Len() {
			key, value := t.Key(position), t.Value(position)
			if (match == nil || match(key, value)) && !yield(Decode[Key](key), Decode[Value](value)) {
				return
			}
		}
	}
}

// Encode returns the big-endian encoding of a fixed-size value.
func Encode(value any) []byte {
	encoded, err := binary.Append(nil, binary.BigEndian, value)
	if err != nil {
		panic(err)
	}
	return encoded
}

// Decode reverses Encode.
func Decode[Value any](encoded []byte) (value Value) {
	if _, err := binary.Decode(encoded, binary.BigEndian, &value); err != nil {
		panic(err)
	}
	return value
}
