// Package protolimit bounds a protobuf message before it is decoded. An empty element of a repeated field takes two
// bytes on the wire, and about a hundred in memory.
package protolimit

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Counts holds the elements of a message's repeated fields at every depth, by their type. Numbers are not counted,
// since they grow at most eightfold.
type Counts struct{ Messages, Strings int }

// CountElements reads encoded as the type of message, which must not be recursive. It allocates nothing.
func CountElements(message proto.Message, encoded []byte) (counts Counts, err error) {
	err = counts.addMessage(message.ProtoReflect().Descriptor(), encoded)
	return counts, err
}

// CheckElementCount returns an error if encoded is malformed, or if its Counts add up to more than maxCount.
func CheckElementCount(message proto.Message, encoded []byte, maxCount int) error {
	counts, err := CountElements(message, encoded)
	if count := counts.Messages + counts.Strings; count > maxCount {
		return fmt.Errorf("%s has %d elements in repeated fields, limit is %d", proto.MessageName(message), count, maxCount)
	}
	return err
}

func (c *Counts) addMessage(descriptor protoreflect.MessageDescriptor, encoded []byte) error {
	// stringNumber is that of the last list of strings, whose further elements need no reflection.
	var stringNumber protowire.Number
	for len(encoded) > 0 {
		number, wireType, fieldBytes := protowire.ConsumeField(encoded)
		if fieldBytes < 0 {
			return fmt.Errorf("%s is malformed: %w", descriptor.FullName(), protowire.ParseError(fieldBytes))
		}
		if number == stringNumber && wireType == protowire.BytesType {
			c.Strings++
		} else if field := descriptor.Fields().ByNumber(number); field != nil && wireType == protowire.BytesType {
			if field.IsList() && field.Kind() != protoreflect.MessageKind {
				stringNumber = number
			}
			_, _, tagBytes := protowire.ConsumeTag(encoded)
			value, _ := protowire.ConsumeBytes(encoded[tagBytes:])
			if err := c.addField(field, value); err != nil {
				return err
			}
		}
		encoded = encoded[fieldBytes:]
	}
	return nil
}

func (c *Counts) addField(field protoreflect.FieldDescriptor, value []byte) error {
	if field.Kind() != protoreflect.MessageKind {
		if field.IsList() {
			c.Strings++
		}
		return nil
	}
	if field.Cardinality() == protoreflect.Repeated {
		c.Messages++
	}
	return c.addMessage(field.Message(), value)
}
