package proof

import (
	"slices"
	"sync"
)

// maxMemoSize bounds a Memo, which drops its oldest result.
const maxMemoSize = 8

// Memo remembers the latest results of a function of entries and one more argument. The keys of one node or cluster
// mostly select the same entries. It compares attestations by address, so they must not change. The zero value is
// empty, and it is safe for concurrent use.
type Memo[Argument comparable, Result any] struct {
	mutex   sync.Mutex
	results []memoResult[Argument, Result]
}

type memoResult[Argument comparable, Result any] struct {
	entries  []Entry
	argument Argument
	get      func() Result
}

// GetOrCompute returns the result of compute, which must depend only on entries and argument.
func (m *Memo[Argument, Result]) GetOrCompute(entries []Entry, argument Argument, compute func() Result) Result {
	m.mutex.Lock()
	index := slices.IndexFunc(m.results, func(result memoResult[Argument, Result]) bool {
		return result.argument == argument && slices.Equal(result.entries, entries)
	})
	if index < 0 {
		added := memoResult[Argument, Result]{slices.Clone(entries), argument, sync.OnceValue(compute)}
		m.results = append(m.results[max(0, len(m.results)+1-maxMemoSize):], added)
		index = len(m.results) - 1
	}
	get := m.results[index].get
	m.mutex.Unlock()
	return get()
}
