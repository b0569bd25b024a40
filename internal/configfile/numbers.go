package configfile

import (
	"encoding/json"
	"reflect"
	"strings"
)

// unquoteNumbers rewrites each quoted number in text whose field in target is numeric. CometBFT's
// files and this project's query results quote their integers, so users do too. Anything that it
// cannot interpret stays as it is, for the decoder to report.
func unquoteNumbers(text json.RawMessage, target reflect.Type) json.RawMessage {
	if reflect.PointerTo(target).Implements(reflect.TypeFor[json.Unmarshaler]()) {
		return text
	}
	var rewritten any
	switch kind := target.Kind(); {
	case kind == reflect.Pointer:
		return unquoteNumbers(text, target.Elem())
	case kind >= reflect.Int && kind <= reflect.Float64:
		var number json.Number
		if json.Unmarshal(text, &number) != nil || number == "" {
			return text
		}
		rewritten = number
	case kind == reflect.Slice:
		var elements []json.RawMessage
		if json.Unmarshal(text, &elements) != nil {
			return text
		}
		for index, element := range elements {
			elements[index] = unquoteNumbers(element, target.Elem())
		}
		rewritten = elements
	case kind == reflect.Struct:
		var members map[string]json.RawMessage
		if json.Unmarshal(text, &members) != nil {
			return text
		}
		for field := range target.Fields() {
			name, options, _ := strings.Cut(field.Tag.Get("json"), ",")
			if member, found := members[name]; found && !strings.Contains(options, "string") {
				members[name] = unquoteNumbers(member, field.Type)
			}
		}
		rewritten = members
	default:
		return text
	}
	encoded, _ := json.Marshal(rewritten) // Every part is valid JSON.
	return encoded
}
