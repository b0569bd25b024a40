package search

import (
	"errors"
	"math/rand/v2"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/libs/pubsub/query/syntax"
	"github.com/stretchr/testify/require"
)

func newEvent(eventType string, keysAndValues ...string) abci.Event {
	event := abci.Event{Type: eventType}
	for index := 0; index < len(keysAndValues); index += 2 {
		event.Attributes = append(event.Attributes,
			abci.EventAttribute{Key: keysAndValues[index], Value: keysAndValues[index+1], Index: true})
	}
	return event
}

// CometBFT has a match for each query with an expected count of zero.
func TestEveryConditionApplies(t *testing.T) {
	database := openMemoryDatabase(t)
	require.NoError(t, AddBlock(database, &Block{Height: 1, Transactions: []abci.TxResult{{
		Height: 1, Result: abci.ExecTxResult{Events: []abci.Event{newEvent("send", "denom", "ibc/27", "amount", "5")}},
	}}}))
	for text, expectedCount := range map[string]int{
		"send.denom = 'ibc/27'": 1, "send.denom = 'ibc'": 0, "send.amount > 7 AND send.amount > 3": 0,
		"tx.height = 2 AND tx.height > 0": 0, "tx.height = 1 AND tx.height = 2": 0, "tx.height = 1.5": 0,
	} {
		_, count := searchPage(t, database, Range{1, 1}, Transactions, text, Page{Size: 1})
		require.Equal(t, expectedCount, count, text)
	}
	for _, text := range []string{"send.time > DATE 2027-01-09", "tx.height = 'one'", "tx.height CONTAINS '1'"} {
		conditions, err := syntax.Parse(text)
		require.NoError(t, err)
		_, err = Compile(Transactions, conditions)
		require.ErrorContains(t, err, "with a number")
	}
}

func TestSearchGivesNoPartialResult(t *testing.T) {
	database := openMemoryDatabase(t)
	for _, height := range []int64{1, 2, 5, 6} {
		require.NoError(t, AddBlock(database, &Block{Height: height}))
	}
	_, _, err := Search(database, compileQuery(t, Blocks, "block.height > 1", Range{1, 6}), Page{Size: 9}, ignoreLimits)
	require.Equal(t, MissingError{Range{3, 4}}, err)

	errLimit, query := errors.New("limit"), compileQuery(t, Blocks, "block.height > 4", Range{1, 6})
	for allowedCount := range 2 {
		_, _, err = Search(database, query, Page{Size: 9}, func() error {
			if allowedCount--; allowedCount < 0 {
				return errLimit
			}
			return nil
		})
		require.ErrorIs(t, err, errLimit)
	}
}

func TestRemovalDeletesEveryKeyOfItsBlock(t *testing.T) {
	database, random := openMemoryDatabase(t), generator{rand.New(rand.NewPCG(1, 0))}
	for height := range int64(20) {
		require.NoError(t, AddBlock(database, random.generateBlock(height+1)))
	}
	for height := range int64(20) {
		require.NoError(t, RemoveBlock(database, height+1))
	}
	iterator, err := database.NewIter(nil)
	require.NoError(t, err)
	defer iterator.Close()
	require.True(t, iterator.First())
	require.Equal(t, coverageKey, iterator.Key())
	require.Empty(t, iterator.Value())
	require.False(t, iterator.Next())
}
