package interchange

import (
	"encoding/json"
	"fmt"
	"strings"
)

// checkDuplicateFields reads one valid JSON value from decoder. encoding/json matches names in any letter case and
// keeps the last value, which could be the lower mark.
func checkDuplicateFields(decoder *json.Decoder) error {
	opening, err := decoder.Token()
	if _, isContainer := opening.(json.Delim); !isContainer {
		return err
	}
	isSeen := map[string]bool{}
	for decoder.More() {
		if opening == json.Delim('{') {
			token, err := decoder.Token()
			if err != nil {
				return err
			}
			name := strings.ToLower(fmt.Sprint(token))
			if isSeen[name] {
				return fmt.Errorf("field %.80q occurs twice in one object", name)
			}
			isSeen[name] = true
		}
		if err := checkDuplicateFields(decoder); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}
