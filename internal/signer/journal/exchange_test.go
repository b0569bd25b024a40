package journal

import (
	"crypto/rand"
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
)

var testReplicas = []string{"a", "b", "w"}

// exchangeSegments returns the number of messages that had chunks.
func exchangeSegments(t *testing.T, first, second *Journal) (messageCount int) {
	var message Exchange
	for index := range 20 {
		receiver := []*Journal{first, second}[index%2]
		require.NoError(t, receiver.StoreChunks(testReplicas, message.Chunks))
		var err error
		message, err = receiver.NewExchange(testReplicas, message)
		require.NoError(t, err)
		messageCount += min(1, len(message.Chunks))
	}
	return messageCount
}

func TestLargeSegmentIsCopiedInChunks(t *testing.T) {
	journal, peer := openJournal(t, "a", 1<<30), openJournal(t, "b", 1<<30)
	for index := range int64(600) {
		noise := make([]byte, maxDetailSize/2)
		_, _ = rand.Read(noise)
		journal.AddEntry(Entry{Time: getTime(index), Event: Event{Kind: KindState, Detail: hex.EncodeToString(noise)}})
		if index%100 == 99 {
			require.NoError(t, journal.Flush())
		}
	}
	require.Greater(t, exchangeSegments(t, journal, peer), 1)
	require.Equal(t, searchEntries(t, journal, Query{}), searchEntries(t, peer, Query{Replica: "a"}))
	require.Equal(t, []Gap{{Since: getTime(599), Cause: GapUnreachable}}, searchGaps(t, peer, Query{Replica: "a"}))
}

func TestExpiredSegmentsAreNotCopiedAgain(t *testing.T) {
	journal, peer := openJournal(t, "a", 32<<10), openJournal(t, "b", 4<<10)
	exchangeSegments(t, journal, peer)
	for _, firstHeight := range []int64{1, 51} {
		addHeights(t, journal, firstHeight, firstHeight+49)
		require.Equal(t, 1, exchangeSegments(t, journal, peer))
	}
	require.Len(t, searchEntries(t, peer, Query{Replica: "a", Height: 100}), 2)
	require.Empty(t, searchEntries(t, peer, Query{Replica: "a", Height: 50}))
}

func TestReplacementRegainsEntriesAndNamesUncopiedInterval(t *testing.T) {
	lost, peer := openJournal(t, "a", 1<<30), openJournal(t, "b", 1<<30)
	addHeights(t, lost, 1, 5)
	exchangeSegments(t, lost, peer)
	addHeights(t, lost, 6, 10)
	config := lost.config
	config.Directory, config.CopyDirectory, config.HasFormerHome = t.TempDir(), t.TempDir(), true
	successor := Open(config, getTime(20))
	require.Equal(t, []Gap{{Until: getTime(20), Cause: GapLostHome}}, searchGaps(t, successor, Query{}))
	exchangeSegments(t, successor, peer)
	require.Len(t, searchEntries(t, successor, Query{}), 2*5)
	require.Equal(t, []Gap{{getTime(5), getTime(20), GapLostHome}}, searchGaps(t, successor, Query{}))
}

func TestInvalidChunksChangeNothing(t *testing.T) {
	journal := openJournal(t, "a", 1<<30)
	addHeights(t, journal, 1, 5)
	name := journal.writer.getActiveName()
	require.NoError(t, journal.Close())
	journal = Open(journal.config, getTime(6))
	for _, chunk := range []Chunk{{"..", name, 0, nil}, {"a", "../" + name, 0, nil}, {"a", name, -1, nil}} {
		require.ErrorContains(t, journal.StoreChunks(testReplicas, []Chunk{chunk}), "expected a range of a segment")
	}
	content := make([]byte, 100)
	require.NoError(t, journal.StoreChunks(testReplicas, []Chunk{{"a", name, 0, content}, {"a", name, 1 << 20, content}}))
	require.Len(t, searchEntries(t, journal, Query{}), 2*5)
	require.Empty(t, searchGaps(t, journal, Query{}))
}
