package scenario

import (
	"fmt"

	"github.com/haltsafe/haltsafe/internal/configfile"
)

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

// Parse parses and validates the text of a scenario file.
func Parse(text []byte) (*Scenario, error) {
	scenario := new(Scenario)
	if err := configfile.DecodeJSON(text, scenario); err != nil {
		return nil, err
	}
	if err := scenario.Validate(); err != nil {
		return nil, err
	}
	return scenario, nil
}
