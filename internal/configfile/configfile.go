// Package configfile reads and writes the TOML and JSON files that users edit. Reading tolerates
// byte-order marks, UTF-16 and CRLF line endings, and names each unknown key.
package configfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ReadText returns the content of path as UTF-8 without a byte-order mark.
func ReadText(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(encoding.Nop.NewDecoder()), content)
	if err != nil {
		return nil, fmt.Errorf("%s: decode text: %w", path, err)
	}
	return text, nil
}

// ReadTOML decodes path over value, so that keys missing from the file keep their defaults.
// An integer or a Boolean may be quoted.
func ReadTOML(path string, value any) error {
	text, err := ReadText(path)
	if err != nil {
		return err
	}
	// A truncated file must not stand for the defaults.
	if len(bytes.TrimSpace(text)) == 0 {
		return fmt.Errorf("%s is empty, expected TOML settings", path)
	}
	for {
		err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(value)
		if err == nil {
			return nil
		}
		if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
			line, _ := unknown.Errors[0].Position()
			return fmt.Errorf("%s:%d: unknown key %q", path, line, strings.Join(unknown.Errors[0].Key(), "."))
		}
		invalid, ok := errors.AsType[*toml.DecodeError](err)
		if !ok {
			return fmt.Errorf("%s: %w", path, err)
		}
		line, column := invalid.Position()
		if text, ok = unquoteTOMLScalar(text, line, column); !ok {
			return fmt.Errorf("%s:%d: %w", path, line, err)
		}
	}
}

// ReadJSON decodes path over value.
func ReadJSON(path string, value any) error {
	text, err := ReadText(path)
	if err != nil {
		return err
	}
	if err := DecodeJSON(text, value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// DecodeJSON decodes exactly one JSON value, and refuses unknown fields. A number may be quoted,
// and an integer may be written as 3.0 or 3e3.
func DecodeJSON(text []byte, value any) error {
	err := decodeStrictJSON(text, value)
	if _, isMismatch := errors.AsType[*json.UnmarshalTypeError](err); isMismatch {
		return decodeStrictJSON(convertJSONScalars(text, reflect.TypeOf(value)), value)
	}
	return err
}

func decodeStrictJSON(text []byte, value any) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(value)
	if errors.Is(err, io.EOF) {
		return errors.New("decode JSON: the content is empty")
	}
	if invalid, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("line %d: %w", 1+bytes.Count(text[:min(invalid.Offset, int64(len(text)))], []byte("\n")), err)
	}
	if err != nil {
		return fmt.Errorf("decode JSON: %w", err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return fmt.Errorf("unexpected content after the JSON value, at byte %d", decoder.InputOffset())
	}
	return nil
}

// WriteTOML replaces path with the encoding of value, as WriteFile does.
func WriteTOML(path string, value any, mode os.FileMode) error {
	content, err := toml.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return WriteFile(path, content, mode)
}

// WriteServiceTOML is WriteTOML with the owners of WriteServiceFile.
func WriteServiceTOML(path string, value any, mode os.FileMode) error {
	content, err := toml.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return WriteServiceFile(path, content, mode)
}

// WriteJSON replaces path with the indented encoding of value, as WriteFile does.
func WriteJSON(path string, value any, mode os.FileMode) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return WriteFile(path, append(content, '\n'), mode)
}
