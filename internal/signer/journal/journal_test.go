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

func openJournal(t testing.TB, replica string, maxSize int64) *Journal {
	return Open(Config{Replica: replica, Directory: t.TempDir(), CopyDirectory: t.TempDir(), MaxSize: maxSize}, getTime(0))
}

func getTime(seconds int64) time.Time { return time.Unix(seconds, 0).UTC() }

func (j *Journal) getActivePath() string { return j.writer.store.getPath(j.writer.getActiveName()) }

func addHeights(t testing.TB, journal *Journal, firstHeight, lastHeight int64) {
	for height := firstHeight; height <= lastHeight; height++ {
		addHeight(t, journal, height, 1)
	}
}

func addHeight(t testing.TB, journal *Journal, height int64, keyCount int) {
	now := time.Unix(height, 0)
	for _, step := range []string{"prevote", "precommit"} {
		event := Event{Kind: KindSigned, FirstHeight: height, LastHeight: height}
		event.Detail = fmt.Sprintf("%s %x", step, sha256.Sum256(fmt.Append(nil, height)))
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
	entries, _, err := journal.SearchEntries(t.Context(), query)
	require.NoError(t, err)
	return entries
}

func TestSearchByKeyHeightKindAndTimeAfterTornWrite(t *testing.T) {
	journal := openJournal(t, "a", 1<<30)
	for height := range int64(10) {
		addHeight(t, journal, height+1, 3)
	}
	info, err := os.Stat(journal.getActivePath())
	require.NoError(t, err)
	require.NoError(t, os.Truncate(journal.getActivePath(), info.Size()-9))

	journal = Open(journal.config, getTime(20))
	missed := Entry{getTime(20), "validator-1", Event{Kind: KindMissed, FirstHeight: 11, LastHeight: 14, Detail: "fenced"}}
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
	const maxSize = 32 << 10
	journal := openJournal(t, "a", maxSize)
	unknown := filepath.Join(journal.config.Directory, "000000000001.v10")
	require.NoError(t, os.WriteFile(unknown, []byte("future"), 0o600))
	for height := range int64(5 * (segmentCount + 2)) {
		addHeight(t, journal, height+1, 1)
	}
	entries := searchEntries(t, journal, Query{})
	require.Len(t, entries, 2*int(5*(segmentCount+2)-entries[0].FirstHeight+1))
	segments, err := journal.writer.store.listSegments()
	require.NoError(t, err)
	var totalSize int64
	for _, segment := range segments {
		totalSize += segment.Size
	}
	require.InDelta(t, maxSize, totalSize, 1.1*float64(segments[0].Size))
	require.Equal(t, []Gap{{Until: entries[0].Time, Cause: GapRetention}}, searchGaps(t, journal, Query{}))
	require.FileExists(t, unknown)
}

func TestOneKeyCannotFillJournal(t *testing.T) {
	journal := openJournal(t, "a", 1<<30)
	for index := range 10 * maxPendingKeyEntryCount {
		journal.AddEntry(Entry{Time: getTime(1), Key: "noisy", Event: Event{Kind: KindRefused, Detail: fmt.Sprint(index)}})
	}
	addHeight(t, journal, 5, 1)
	require.Len(t, searchEntries(t, journal, Query{}), maxPendingKeyEntryCount+2)
	require.Equal(t, []Gap{{getTime(1), getTime(1), GapOverflow}}, searchGaps(t, journal, Query{Height: 9}))
	require.Empty(t, searchGaps(t, journal, Query{Key: "validator-0"}))
}

func BenchmarkHeightOfSixtyKeys(b *testing.B) {
	journal, height := openJournal(b, "a", 1<<40), int64(0)
	for b.Loop() {
		height++
		addHeight(b, journal, height, 60)
	}
	require.NoError(b, journal.Flush())
	info, err := os.Stat(journal.getActivePath())
	require.NoError(b, err)
	b.ReportMetric(float64(info.Size())/float64(height), "bytes/height")
}
