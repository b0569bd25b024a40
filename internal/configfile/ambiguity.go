package configfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"
)

// CheckUnambiguousJSON refuses valid JSON of which DecodeJSON would drop or replace a part: text that is not UTF-8,
// and a key that an object has twice, in any letter case. It skips the keys inside the values of opaqueKeys.
func CheckUnambiguousJSON(text []byte, opaqueKeys ...string) error {
	if !utf8.Valid(text) {
		return errors.New("text is not valid UTF-8: save the file in that encoding")
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	return checkUniqueKeys(decoder, opaqueKeys)
}

// checkUniqueKeys consumes one value.
func checkUniqueKeys(decoder *json.Decoder, opaqueKeys []string) error {
	start, err := decoder.Token()
	if _, isContainer := start.(json.Delim); !isContainer {
		return err
	}
	keys := map[string]bool{}
	for decoder.More() {
		var key string
		if start == json.Delim('{') {
			token, err := decoder.Token()
			if err != nil {
				return err
			}
			if key = strings.ToLower(token.(string)); keys[key] {
				return fmt.Errorf("key %.80q occurs twice in one object", key)
			}
			keys[key] = true
		}
		if slices.Contains(opaqueKeys, key) {
			err = decoder.Decode(new(json.RawMessage))
		} else {
			err = checkUniqueKeys(decoder, opaqueKeys)
		}
		if err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}
