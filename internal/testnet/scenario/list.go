package scenario

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// List is a sorted set of validator numbers, written like "1-2,7".
type List []int

// ParseList parses comma-separated numbers and inclusive ranges. The text may be empty.
func ParseList(text string) (List, error) {
	list := List{}
	for item := range strings.SplitSeq(text, ",") {
		if strings.TrimSpace(item) == "" {
			continue
		}
		firstText, lastText, isRange := strings.Cut(item, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.Atoi(strings.TrimSpace(firstText))
		last, lastErr := strconv.Atoi(strings.TrimSpace(lastText))
		if firstErr != nil || lastErr != nil || first < 1 || last < first || last > MaxValidators {
			return nil, fmt.Errorf("list item %q: expected a number or an ascending range within 1-%d", item, MaxValidators)
		}
		for number := first; number <= last; number++ {
			if index, found := slices.BinarySearch(list, number); !found {
				list = slices.Insert(list, index, number)
			}
		}
	}
	return list, nil
}

// Contains reports whether number is in the list.
func (l List) Contains(number int) bool {
	_, found := slices.BinarySearch(l, number)
	return found
}

// String formats the list with consecutive numbers merged into ranges.
func (l List) String() string {
	var items []string
	for first := 0; first < len(l); {
		last := first
		for last+1 < len(l) && l[last+1] == l[last]+1 {
			last++
		}
		item := strconv.Itoa(l[first])
		if last > first {
			item += "-" + strconv.Itoa(l[last])
		}
		items = append(items, item)
		first = last + 1
	}
	return strings.Join(items, ",")
}

// MarshalJSON encodes the list as a string.
func (l List) MarshalJSON() ([]byte, error) {
	return json.Marshal(l.String())
}

// UnmarshalJSON decodes a string, or a single validator number.
func (l *List) UnmarshalJSON(data []byte) (err error) {
	*l, err = ParseList(strings.Trim(string(data), `"`))
	return err
}
