package search

import (
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// Match is a block or, with Index, one of its transactions.
type Match struct {
	Height int64
	Index  uint32
}

// Page selects at most Size matches, after the first Offset.
type Page struct {
	Offset, Size int
	IsDescending bool
}

// MissingError means that a query covers heights that are not indexed. Heights is the highest run of them.
type MissingError struct{ Heights Range }

func (e MissingError) Error() string { return fmt.Sprintf("%v are not indexed", e.Heights) }

// Search returns one page of matches and the number of all, or a MissingError. It calls checkLimits before it reads
// each list of postings, and ends with an error of that function. Its memory does not grow with the number of matches.
func Search(reader pebble.Reader, query *Query, page Page, checkLimits func() error) ([]Match, int, error) {
	indexed, err := LoadHeights(reader)
	if err != nil || query.Heights.IsEmpty() {
		return nil, 0, err
	}
	if missing := indexed.ListMissing(query.Heights); len(missing) > 0 {
		return nil, 0, MissingError{missing[len(missing)-1]}
	}
	joined := join{isDescending: page.IsDescending, checkLimits: checkLimits}
	for _, current := range query.filters {
		iterator, err := reader.NewIter(&pebble.IterOptions{
			LowerBound: current.term.appendKey(nil, query.Heights.First),
			UpperBound: current.term.appendKey(nil, query.Heights.Last+1),
		})
		if err != nil {
			return nil, 0, err
		}
		defer iterator.Close()
		joined.cursors = append(joined.cursors, &cursor{filter: current, iterator: iterator})
	}
	height, step := query.Heights.First, int64(1)
	if page.IsDescending {
		height, step = query.Heights.Last, -1
	}
	var matches []Match
	for totalCount := 0; ; height += step {
		if height, err = joined.findCommonHeight(height); err != nil || height == 0 {
			return matches, totalCount, err
		}
		indexes, err := joined.listTransactions()
		if err != nil {
			return nil, 0, err
		}
		for position := max(0, page.Offset-totalCount); position < len(indexes) && len(matches) < page.Size; position++ {
			index := indexes[position]
			if page.IsDescending {
				index = indexes[len(indexes)-1-position]
			}
			matches = append(matches, Match{height, index})
		}
		totalCount += len(indexes)
	}
}

// join intersects the postings of cursors. Each one skips to the height of the one that is furthest ahead, so the
// rarest term determines the cost.
type join struct {
	cursors      []*cursor
	isDescending bool
	checkLimits  func() error
	// These buffers are reused for each height.
	common, candidates []posting
	indexes            []uint32
}

// findCommonHeight moves all cursors to the first height from height on that all of them have, or returns zero.
func (j *join) findCommonHeight(height int64) (int64, error) {
	for index, agreeingCount := 0, 0; agreeingCount < len(j.cursors); index = (index + 1) % len(j.cursors) {
		if err := j.checkLimits(); err != nil {
			return 0, err
		}
		current := j.cursors[index]
		if !current.seekHeight(height, j.isDescending) {
			return 0, current.iterator.Error()
		}
		if current.height != height {
			height, agreeingCount = current.height, 0
		}
		agreeingCount++
	}
	return height, nil
}

// listTransactions returns the ascending indexes of the transactions that match at the common height.
func (j *join) listTransactions() (_ []uint32, err error) {
	if j.common, err = j.cursors[0].appendPostings(j.common[:0]); err != nil {
		return nil, err
	}
	for _, current := range j.cursors[1:] {
		if err := j.checkLimits(); err != nil || len(j.common) == 0 {
			return nil, err
		}
		if j.candidates, err = current.appendPostings(j.candidates[:0]); err != nil {
			return nil, err
		}
		j.common = intersectPostings(j.common, j.candidates)
	}
	j.indexes = j.indexes[:0]
	for position, current := range j.common {
		if position == 0 || current>>32 != j.common[position-1]>>32 {
			j.indexes = append(j.indexes, uint32(current>>32))
		}
	}
	return j.indexes, nil
}

// posting has the index of a transaction in its high half, and that of the event in its low half.
type posting uint64

// intersectPostings overwrites first. Both lists are ascending.
func intersectPostings(first, second []posting) []posting {
	common := first[:0]
	for _, current := range first {
		for len(second) > 0 && second[0] < current {
			second = second[1:]
		}
		if len(second) > 0 && second[0] == current {
			common = append(common, current)
		}
	}
	return common
}

// cursor reads the postings of one filter, in one direction.
type cursor struct {
	filter
	iterator *pebble.Iterator
	// height is zero before the first seek.
	height int64
	key    []byte
}

// seekHeight moves to the first height from target on, and reports whether there is one. A step is cheaper than a seek,
// and often enough.
func (c *cursor) seekHeight(target int64, isDescending bool) bool {
	isBehind := func() bool { return c.height == 0 || c.height != target && (c.height > target) == isDescending }
	for isStep := c.height != 0; isBehind(); isStep = false {
		switch {
		case isStep && isDescending:
			c.iterator.Prev()
		case isStep:
			c.iterator.Next()
		case isDescending:
			c.key = c.term.appendKey(c.key[:0], target+1)
			c.iterator.SeekLT(c.key)
		default:
			c.key = c.term.appendKey(c.key[:0], target)
			c.iterator.SeekGE(c.key)
		}
		if !c.iterator.Valid() {
			return false
		}
		c.height = readHeight(c.iterator.Key()[1+termSize:])
	}
	return true
}

func (c *cursor) appendPostings(postings []posting) ([]posting, error) {
	list, err := c.iterator.ValueAndErr()
	for len(list) > 0 {
		var fields [3]uint64
		for index := range fields {
			value, size := binary.Uvarint(list)
			fields[index], list = value, list[size:]
		}
		if c.accepts == nil || c.accepts(list[:fields[2]]) {
			postings = append(postings, posting(fields[0]<<32|fields[1]))
		}
		list = list[fields[2]:]
	}
	return postings, err
}
