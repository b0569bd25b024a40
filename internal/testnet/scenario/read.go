package scenario

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/haltsafe/haltsafe/internal/configfile"
)

// textFields are the fields whose strings stay strings, even if they look like numbers.
var textFields = []string{"name", "about", "outsider_sites", "who", "a", "b", "tell", "id", "to", "source", "target"}

// Read parses and validates a scenario file.
func Read(path string) (*Scenario, error) {
	text, err := configfile.ReadText(path)
	if err != nil {
		return nil, err
	}
	scenario, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return scenario, nil
}

// Parse parses and validates the text of a scenario file. A number may be quoted, or written as 3.0 or 3e3.
func Parse(text []byte) (*Scenario, error) {
	var fields map[string]json.RawMessage
	if err := configfile.DecodeJSON(text, &fields); err != nil {
		return nil, err
	}
	normalized := map[string]any{}
	for name, raw := range fields {
		// The operator has no numbers, and its clusters must stay in order.
		if normalized[name] = raw; strings.EqualFold(name, "operator") {
			continue
		}
		decoder := json.NewDecoder(bytes.NewReader(raw))
		decoder.UseNumber()
		var value any
		if err := decoder.Decode(&value); err != nil {
			return nil, fmt.Errorf("decode %s: %w", name, err)
		}
		normalized[name] = normalizeValue(name, value)
	}
	text, err := json.Marshal(normalized)
	if err != nil {
		return nil, err
	}
	scenario := new(Scenario)
	if err := configfile.DecodeJSON(text, scenario); err != nil {
		return nil, err
	}
	if err := scenario.Validate(); err != nil {
		return nil, err
	}
	return scenario, nil
}

// normalizeValue gives each scalar within the value of field the JSON type that the field has.
func normalizeValue(field string, value any) any {
	switch value := value.(type) {
	case map[string]any:
		for name, member := range value {
			value[name] = normalizeValue(name, member)
		}
	case []any:
		for index, element := range value {
			value[index] = normalizeValue(field, element)
		}
	case string, json.Number:
		text := fmt.Sprint(value)
		if slices.Contains(textFields, strings.ToLower(field)) {
			return text
		}
		if integer, err := strconv.ParseInt(strings.TrimSpace(text), 10, 64); err == nil {
			return integer
		}
		if number, err := strconv.ParseFloat(strings.TrimSpace(text), 64); err == nil && !math.IsInf(number, 0) && !math.IsNaN(number) {
			return number
		}
	}
	return value
}
