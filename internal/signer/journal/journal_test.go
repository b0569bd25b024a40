package journal

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func addHeight(t testing.TB, journal *Journal, height int64, keyCount int) {
	now := time.Unix(height, 0)
	for _, step := range []string{"prevote", "precommit"} {
		event := Event{KindSigned, height, height, fmt.Sprintf("%s %x", step, sha256.Sum256(fmt.Append(nil, height)))}
		for index := range keyCount {
			journal.AddEntry(Entry{now, fmt.Sprint("validator-", index), event})
		}
	}
	if height%5 == 0 {
		require.NoError(t, journal.Flush())
	}
}

func searchEntries(t *testing.T, journal *Journal, query Query) []Entry {
	query.Limit = cmp.Or(query.Limit, MaxQueryLimit)
	entries, err := journal.SearchEntries(t.Context(), query)
	require.NoError(t, err)
	return entries
}

func TestSearchByKeyHeightKindAndTimeAfterTornWrite(t *testing.T) {
	journal := New(t.TempDir(), 1<<30)
	for height := range int64(10) {
		addHeight(t, journal, height+1, 3)
	}
	info, err := os.Stat(journal.getPath(1))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(journal.getPath(1), info.Size()-9))

	journal = New(journal.directory, 1<<30)
	missed := Entry{time.Unix(20, 0).UTC(), "validator-1", Event{KindMissed, 11, 14, "fenced"}}
	journal.AddEntry(missed)
	require.NoError(t, journal.Flush())
	require.Len(t, searchEntries(t, journal, Query{}), 5*2*3+1)
	require.Len(t, searchEntries(t, journal, Query{Key: "validator-2", Height: 4}), 2)
	require.Len(t, searchEntries(t, journal, Query{Since: time.Unix(2, 0), Until: time.Unix(3, 0)}), 2*2*3)
	for _, query := range []Query{{Height: 12}, {Kinds: []Kind{KindMissed}}, {Limit: 1}} {
		require.Equal(t, []Entry{missed}, searchEntries(t, journal, query))
	}
	require.Empty(t, searchEntries(t, journal, Query{Key: "validator-0", Height: 12}))
}

func TestOldestEntriesAreDeletedAndUnknownVersionsKept(t *testing.T) {
	journal := New(t.TempDir(), segmentCount)
	unknown := filepath.Join(journal.directory, "000000000001.v10")
	require.NoError(t, os.WriteFile(unknown, []byte("future"), 0o600))
	for height := range int64(5 * (segmentCount + 2)) {
		addHeight(t, journal, height+1, 1)
	}
	entries := searchEntries(t, journal, Query{})
	require.Len(t, entries, 2*5*segmentCount)
	require.EqualValues(t, 11, entries[0].FirstHeight)
	require.FileExists(t, unknown)
}

func TestOneKeyCannotFillJournal(t *testing.T) {
	journal := New(t.TempDir(), 1<<30)
	for index := range 10 * maxPendingKeyEntryCount {
		journal.AddEntry(Entry{Key: "noisy", Event: Event{Kind: KindRefused, Detail: fmt.Sprint(index)}})
	}
	addHeight(t, journal, 5, 1)
	require.Len(t, searchEntries(t, journal, Query{}), maxPendingKeyEntryCount+2)
}

func BenchmarkHeightOfSixtyKeys(b *testing.B) {
	journal, height := New(b.TempDir(), 1<<40), int64(0)
	for b.Loop() {
		height++
		addHeight(b, journal, height, 60)
	}
	require.NoError(b, journal.Flush())
	info, err := os.Stat(journal.getPath(1))
	require.NoError(b, err)
	b.ReportMetric(float64(info.Size())/float64(height), "bytes/height")
}
