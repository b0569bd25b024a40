package journal

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func searchGaps(t *testing.T, journal *Journal, query Query) []Gap {
	query.Limit = MaxQueryLimit
	_, coverage, err := journal.SearchEntries(t.Context(), query)
	require.NoError(t, err)
	return coverage.Gaps
}

func TestCrashLeavesGapAndStopDoesNot(t *testing.T) {
	journal := openJournal(t, "a", 1<<30)
	addHeights(t, journal, 1, 7)
	require.NoError(t, journal.Close())
	journal = Open(journal.config, getTime(8))
	addHeights(t, journal, 8, 12)
	require.Empty(t, searchGaps(t, journal, Query{}))

	journal = Open(journal.config, getTime(20))
	require.Equal(t, []Gap{{getTime(10), getTime(20), GapCrash}}, searchGaps(t, journal, Query{Height: 11}))
	require.Empty(t, searchGaps(t, journal, Query{Since: getTime(21)}))
	require.Empty(t, searchGaps(t, journal, Query{Until: getTime(9)}))
}

func TestRestoredCopyOfStoppedHomeLeavesGap(t *testing.T) {
	journal := openJournal(t, "a", 1<<30)
	addHeights(t, journal, 1, 5)
	require.NoError(t, journal.Close())
	config := journal.config
	config.IsRestored = true
	require.Equal(t, []Gap{{getTime(5), getTime(20), GapLostHome}}, searchGaps(t, Open(config, getTime(20)), Query{}))
}

func TestFailedWritesLeaveGap(t *testing.T) {
	journal := openJournal(t, "a", 1<<30)
	addHeights(t, journal, 1, 5)
	directory := journal.config.Directory
	require.NoError(t, os.Rename(directory, directory+"-saved"))
	require.NoError(t, os.WriteFile(directory, nil, 0o600))
	for _, height := range []int64{6, 7} {
		addHeight(t, journal, height, 1)
		require.Error(t, journal.Flush())
	}
	require.NoError(t, os.Remove(directory))
	require.NoError(t, os.Rename(directory+"-saved", directory))
	require.Equal(t, []Gap{{Since: getTime(5), Cause: GapWriteFailure}}, searchGaps(t, journal, Query{}))

	addHeights(t, journal, 8, 10)
	require.NoError(t, journal.Close())
	journal = Open(journal.config, getTime(11))
	require.Equal(t, []Gap{{getTime(5), getTime(8), GapWriteFailure}}, searchGaps(t, journal, Query{}))
}

func TestDamagedBatchLeavesGap(t *testing.T) {
	journal := openJournal(t, "a", 1<<30)
	addHeights(t, journal, 1, 15)
	content, err := os.ReadFile(journal.getActivePath())
	require.NoError(t, err)
	content[bytes.LastIndexByte(content, '\n')-50]++
	require.NoError(t, os.WriteFile(journal.getActivePath(), content, 0o600))
	require.Equal(t, []Gap{{getTime(5), getTime(11), GapDamage}}, searchGaps(t, journal, Query{}))
}

func TestRemovedSegmentLeavesGap(t *testing.T) {
	journal := openJournal(t, "a", 32<<10)
	addHeights(t, journal, 1, 10)
	path := journal.getActivePath()
	addHeights(t, journal, 11, 15)
	require.NoError(t, os.Remove(path))
	require.Equal(t, []Gap{{getTime(5), getTime(11), GapLostHome}}, searchGaps(t, journal, Query{}))
}

// Release 0.3.0 wrote the segment in testdata.
func TestVersion1SegmentIsReadAndCopied(t *testing.T) {
	config := Config{Replica: "a", Directory: t.TempDir(), CopyDirectory: t.TempDir(), MaxSize: 1 << 30}
	require.NoError(t, os.CopyFS(config.Directory, os.DirFS("testdata/version1")))
	journal, peer := Open(config, getTime(11)), openJournal(t, "b", 1<<30)
	addHeights(t, journal, 11, 15)
	entries := searchEntries(t, journal, Query{})
	require.Len(t, entries, 2*15)
	require.Empty(t, searchGaps(t, journal, Query{}))
	exchangeSegments(t, journal, peer)
	require.Equal(t, entries, searchEntries(t, peer, Query{Replica: "a"}))
}
