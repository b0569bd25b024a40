package search

import (
	"bytes"
	"fmt"
	"math"
	"math/big"
	"strconv"

	"github.com/cometbft/cometbft/libs/pubsub/query/syntax"
	cmttypes "github.com/cometbft/cometbft/types"
)

const (
	// maxNumberLength bounds the time to parse a value. A longer one is no number.
	maxNumberLength = 1000
	// fractionPrecision is the number of bits with which CometBFT compares a value that is no integer.
	fractionPrecision = 125
	// maxInteger leaves room to add one.
	maxInteger = math.MaxInt64 - 1
)

// Query is a conjunction of conditions. As in CometBFT, one event must satisfy all that name an attribute.
type Query struct {
	// Heights are those that the conditions on the height allow. Narrow them to indexed ones before a search.
	Heights Range
	filters []filter
}

// filter selects the postings of term whose value satisfies accepts, or all if that is nil.
type filter struct {
	term    term
	accepts func(value []byte) bool
}

// Compile translates the result of CometBFT's parser.
func Compile(kind Kind, conditions syntax.Query) (*Query, error) {
	heightKey, trimValue := cmttypes.TxHeightKey, bytes.TrimSpace
	if kind == Blocks {
		// CometBFT trims only the values of transactions.
		heightKey, trimValue = cmttypes.BlockHeightKey, func(value []byte) []byte { return value }
	}
	query := &Query{Heights: GetHeights(heightKey, conditions)}
	// One value must satisfy all comparisons of its attribute.
	intervals := map[string]*interval{}
	for _, condition := range conditions {
		name, text := condition.Tag, condition.Arg.Value()
		switch isHeight := name == heightKey; {
		case condition.Op == syntax.TExists && isHeight:
		case condition.Op == syntax.TExists:
			query.filters = append(query.filters, filter{term: hashTerm(kind, name)})
		case condition.Op == syntax.TEq && !isHeight:
			query.filters = append(query.filters, filter{term: hashTerm(kind, name, text)})
		case condition.Op == syntax.TContains && !isHeight:
			part := []byte(text)
			query.filters = append(query.filters,
				filter{hashTerm(kind, name), func(value []byte) bool { return bytes.Contains(trimValue(value), part) }})
		case condition.Op == syntax.TContains || condition.Arg.Number() == nil:
			return nil, fmt.Errorf("condition %q must compare %s with a number", condition, name)
		case isHeight:
		default:
			if intervals[name] == nil {
				created := &interval{integers: Range{-maxInteger, maxInteger}}
				intervals[name] = created
				query.filters = append(query.filters,
					filter{hashTerm(kind, name), func(value []byte) bool { return created.contains(trimValue(value)) }})
			}
			intervals[name].addBound(bound{condition.Op, condition.Arg.Number()})
		}
	}
	if len(query.filters) == 0 {
		query.filters = []filter{{term: hashTerm(kind, "")}}
	}
	return query, nil
}

// GetHeights returns the heights that satisfy every comparison of heightKey with a number.
func GetHeights(heightKey string, conditions syntax.Query) Range {
	heights := Range{1, maxInteger}
	for _, condition := range conditions {
		if condition.Tag == heightKey && condition.Op != syntax.TExists && condition.Op != syntax.TContains &&
			condition.Arg.Number() != nil {
			heights = heights.Intersect(bound{condition.Op, condition.Arg.Number()}.getIntegers())
		}
	}
	return heights
}

// bound is a comparison with limit.
type bound struct {
	operator syntax.Token
	limit    *big.Float
}

func (b bound) accepts(value *big.Float) bool {
	switch order := value.Cmp(b.limit); {
	case order < 0:
		return b.operator == syntax.TLt || b.operator == syntax.TLeq
	case order > 0:
		return b.operator == syntax.TGt || b.operator == syntax.TGeq
	}
	return b.operator != syntax.TLt && b.operator != syntax.TGt
}

// getIntegers returns the integers that the bound accepts, up to a magnitude of maxInteger.
func (b bound) getIntegers() Range {
	nearest, _ := b.limit.Int64()
	nearest = max(-maxInteger, min(nearest, maxInteger))
	accepted := Range{nearest, nearest}
	if !b.accepts(new(big.Float).SetInt64(nearest)) {
		accepted = Range{nearest + 1, nearest - 1}
	}
	switch b.operator {
	case syntax.TLt, syntax.TLeq:
		accepted.First = -maxInteger
	case syntax.TGt, syntax.TGeq:
		accepted.Last = maxInteger
	}
	return accepted
}

// interval is the numbers that all of bounds accept. integers spares most values the cost of math/big.
type interval struct {
	bounds   []bound
	integers Range
}

func (i *interval) addBound(added bound) {
	i.bounds, i.integers = append(i.bounds, added), i.integers.Intersect(added.getIntegers())
}

func (i *interval) contains(value []byte) bool {
	if len(value) > maxNumberLength {
		return false
	}
	if integer, err := strconv.ParseInt(string(value), 10, 63); err == nil {
		return i.integers.First <= integer && integer <= i.integers.Last
	}
	number := new(big.Float)
	if integer, isInteger := new(big.Int).SetString(string(value), 10); isInteger {
		number.SetInt(integer)
	} else if _, _, err := number.SetPrec(fractionPrecision).Parse(string(value), 10); err != nil {
		return false
	}
	for _, current := range i.bounds {
		if !current.accepts(number) {
			return false
		}
	}
	return true
}
