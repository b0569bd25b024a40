// Package protolimit bounds a protobuf message before it is decoded. An empty element of a repeated field takes two
// bytes on the wire, and about a hundred in memory.
package protolimit

import (
	"fmt"
	"reflect"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// minElementBytes is a tag and a length.
const minElementBytes = 2

// Counts holds the elements of a message's repeated fields at every depth, by their type. Numbers are not counted,
// since they grow at most eightfold.
type Counts struct{ Messages, Strings int }

// CountElements reads encoded as the type of message, which must not be recursive. It allocates only at the
// first call for a type.
func CountElements(message proto.Message, encoded []byte) (counts Counts, err error) {
	err = counts.addMessage(getSchema(message), encoded)
	return counts, err
}

// CheckElementCount returns an error if the Counts of encoded add up to more than maxCount, or if it is long enough for
// that and malformed.
func CheckElementCount(message proto.Message, encoded []byte, maxCount int) error {
	if len(encoded)/minElementBytes <= maxCount {
		return nil
	}
	counts, err := CountElements(message, encoded)
	if count := counts.Messages + counts.Strings; count > maxCount {
		return fmt.Errorf("%s has %d elements in repeated fields, limit is %d", proto.MessageName(message), count, maxCount)
	}
	return err
}

// schema describes the fields of a message type that are messages or lists. It spares each message the cache misses
// of reflection.
type schema struct {
	name   protoreflect.FullName
	fields []countedField
}

type countedField struct {
	number protowire.Number
	// element is what one occurrence counts by itself.
	element Counts
	// nested is nil unless the field is a message.
	nested *schema
}

// schemas maps a reflect.Type to its *schema.
var schemas sync.Map

func getSchema(message proto.Message) *schema {
	found, isKnown := schemas.Load(reflect.TypeOf(message))
	if !isKnown {
		found, _ = schemas.LoadOrStore(reflect.TypeOf(message), compileSchema(message.ProtoReflect().Descriptor()))
	}
	return found.(*schema)
}

func compileSchema(descriptor protoreflect.MessageDescriptor) *schema {
	compiled := &schema{name: descriptor.FullName()}
	for index := range descriptor.Fields().Len() {
		field := descriptor.Fields().Get(index)
		counted := countedField{number: field.Number()}
		if field.Kind() == protoreflect.MessageKind {
			counted.nested = compileSchema(field.Message())
			if field.Cardinality() == protoreflect.Repeated {
				counted.element.Messages = 1
			}
		} else if field.IsList() {
			counted.element.Strings = 1
		}
		if counted.nested != nil || counted.element != (Counts{}) {
			compiled.fields = append(compiled.fields, counted)
		}
	}
	return compiled
}

func (c *Counts) addMessage(messageType *schema, encoded []byte) error {
	for len(encoded) > 0 {
		number, wireType, fieldBytes := protowire.ConsumeField(encoded)
		if fieldBytes < 0 {
			return fmt.Errorf("%s is malformed: %w", messageType.name, protowire.ParseError(fieldBytes))
		}
		index := slices.IndexFunc(messageType.fields, func(field countedField) bool { return field.number == number })
		if index >= 0 && wireType == protowire.BytesType {
			if err := c.addField(&messageType.fields[index], encoded); err != nil {
				return err
			}
		}
		encoded = encoded[fieldBytes:]
	}
	return nil
}

// addField takes a well-formed field at the start of encoded.
func (c *Counts) addField(field *countedField, encoded []byte) error {
	c.Messages, c.Strings = c.Messages+field.element.Messages, c.Strings+field.element.Strings
	if field.nested == nil {
		return nil
	}
	_, _, tagBytes := protowire.ConsumeTag(encoded)
	value, _ := protowire.ConsumeBytes(encoded[tagBytes:])
	return c.addMessage(field.nested, value)
}
