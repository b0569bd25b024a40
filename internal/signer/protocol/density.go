package protocol

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// An empty element takes two bytes in a frame and about a hundred in memory, so a limit on bytes does not bound the
// memory of a decoder. Real elements hold keys and signatures.
const (
	freeElementCount = 4096
	minElementBytes  = 16
	// maxNodeControlValues is several times the number of JSON values in the largest handover.
	maxNodeControlValues = 1 << 16
)

// UnmarshalUntrusted fills wire through unmarshal, one of its methods, unless encoded has too many elements.
func UnmarshalUntrusted(encoded []byte, wire proto.Message, unmarshal func([]byte) error) error {
	limit := freeElementCount + len(encoded)/minElementBytes
	if len(encoded) > 2*limit && countElements(encoded, wire.ProtoReflect().Descriptor()) > limit {
		return fmt.Errorf("message of %d bytes has more than %d elements", len(encoded), limit)
	}
	return unmarshal(encoded)
}

// countElements counts nested messages and the elements of lists. It takes each byte that it cannot parse for one.
func countElements(encoded []byte, message protoreflect.MessageDescriptor) (count int) {
	for len(encoded) > 0 {
		number, wireType, tagLength := protowire.ConsumeTag(encoded)
		_, _, length := protowire.ConsumeField(encoded)
		if length < 0 {
			return count + len(encoded)
		}
		switch field := message.Fields().ByNumber(number); {
		case field == nil || wireType != protowire.BytesType:
		case field.Message() != nil:
			content, _ := protowire.ConsumeBytes(encoded[tagLength:])
			count += 1 + countElements(content, field.Message())
		case field.IsList():
			count++
		}
		encoded = encoded[length:]
	}
	return count
}
