package configfile

import (
	"bytes"
	"encoding/json"
	"math/big"
	"reflect"
	"regexp"
	"slices"
	"strings"
)

// quotedScalarPattern matches a TOML string that holds an integer or a Boolean.
var quotedScalarPattern = regexp.MustCompile(`^["'] *(-?[0-9]+|true|false) *["']`)

// unquoteTOMLScalar removes the quotes of the integer or Boolean at the 1-based line and column, if there is one.
func unquoteTOMLScalar(text []byte, line, column int) (rewritten []byte, found bool) {
	offset := min(len(text), len(bytes.Join(bytes.SplitAfter(text, []byte("\n"))[:line-1], nil))+column-1)
	match := quotedScalarPattern.FindSubmatch(text[offset:])
	if match == nil {
		return text, false
	}
	return slices.Concat(text[:offset], match[1], text[offset+len(match[0]):]), true
}

// convertJSONScalars gives each number in text the form that its field in target takes: "3", 3.0 and 3e0 become 3,
// and a number in a text field is quoted. CometBFT's files and this project's query results quote their integers,
// so users do too. Anything that it cannot interpret stays as it is, for the decoder to report.
func convertJSONScalars(text json.RawMessage, target reflect.Type) json.RawMessage {
	if reflect.PointerTo(target).Implements(reflect.TypeFor[json.Unmarshaler]()) {
		return text
	}
	var converted any
	switch kind := target.Kind(); {
	case kind == reflect.Pointer:
		return convertJSONScalars(text, target.Elem())
	case kind >= reflect.Int && kind <= reflect.Float64:
		converted = parseNumber(text)
	case kind == reflect.String && json.Unmarshal(text, new(float64)) == nil && string(text) != "null":
		converted = string(text)
	case kind == reflect.Slice:
		var elements []json.RawMessage
		if json.Unmarshal(text, &elements) != nil {
			return text
		}
		for index, element := range elements {
			elements[index] = convertJSONScalars(element, target.Elem())
		}
		converted = elements
	case kind == reflect.Struct || kind == reflect.Map:
		var members map[string]json.RawMessage
		if json.Unmarshal(text, &members) != nil {
			return text
		}
		for name, member := range members {
			if memberType := findMemberType(target, name); memberType != nil {
				members[name] = convertJSONScalars(member, memberType)
			}
		}
		converted = members
	default:
		return text
	}
	encoded, _ := json.Marshal(converted) // Every part is valid JSON.
	return encoded
}

// parseNumber returns the possibly quoted number in text, in plain digits if it is an integer, or else text itself.
func parseNumber(text json.RawMessage) json.RawMessage {
	unquoted := bytes.Trim(text, `" `)
	if json.Unmarshal(unquoted, new(float64)) != nil || string(unquoted) == "null" {
		return text
	}
	if exact, isValid := new(big.Rat).SetString(string(unquoted)); isValid && exact.IsInt() {
		return json.RawMessage(exact.RatString())
	}
	return unquoted
}

// findMemberType returns the type into which encoding/json decodes the named member of a map or struct.
// It returns nil for an unknown field, and for one whose tag asks for quotes.
func findMemberType(container reflect.Type, name string) reflect.Type {
	if container.Kind() == reflect.Map {
		return container.Elem()
	}
	for _, field := range reflect.VisibleFields(container) {
		fieldName, options, _ := strings.Cut(field.Tag.Get("json"), ",")
		if strings.EqualFold(fieldName, name) && !strings.Contains(options, "string") {
			return field.Type
		}
	}
	return nil
}
