package search

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	cmtquery "github.com/cometbft/cometbft/libs/pubsub/query"
	"github.com/cometbft/cometbft/libs/pubsub/query/syntax"
	blockkv "github.com/cometbft/cometbft/state/indexer/block/kv"
	"github.com/cometbft/cometbft/state/txindex"
	txkv "github.com/cometbft/cometbft/state/txindex/kv"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// cometIndex is CometBFT's pair of kv indexers.
type cometIndex struct {
	transactions *txkv.TxIndex
	blocks       *blockkv.BlockerIndexer
}

func newCometIndex(database dbm.DB) cometIndex {
	index := cometIndex{txkv.NewTxIndex(database), blockkv.New(dbm.NewPrefixDB(database, []byte("block_events")))}
	index.transactions.SetLogger(cmtlog.NewNopLogger())
	index.blocks.SetLogger(cmtlog.NewNopLogger())
	return index
}

func (c cometIndex) addBlock(t testing.TB, block *Block) {
	batch := &txindex.Batch{}
	for index := range block.Transactions {
		batch.Ops = append(batch.Ops, &block.Transactions[index])
	}
	require.NoError(t, c.transactions.AddBatch(batch))
	require.NoError(t, c.blocks.Index(cmttypes.EventDataNewBlockEvents{Height: block.Height, Events: block.Events}))
}

// searchPage sorts and pages as CometBFT's RPC does. The result of a block has only a height.
func (c cometIndex) searchPage(t testing.TB, kind Kind, text string, page Page) (results []*abci.TxResult, total int) {
	query, err := cmtquery.New(text)
	require.NoError(t, err)
	if kind == Transactions {
		results, err = c.transactions.Search(t.Context(), query)
	} else {
		var heights []int64
		heights, err = c.blocks.Search(t.Context(), query)
		for _, height := range heights {
			results = append(results, &abci.TxResult{Height: height})
		}
	}
	require.NoError(t, err)
	slices.SortFunc(results, func(a, b *abci.TxResult) int {
		return cmp.Or(cmp.Compare(a.Height, b.Height), cmp.Compare(a.Index, b.Index))
	})
	if page.IsDescending {
		slices.Reverse(results)
	}
	total = len(results)
	return append([]*abci.TxResult(nil), results[min(page.Offset, total):min(page.Offset+page.Size, total)]...), total
}

func compileQuery(t testing.TB, kind Kind, text string, heights Range) *Query {
	conditions, err := syntax.Parse(text)
	require.NoError(t, err)
	query, err := Compile(kind, conditions)
	require.NoError(t, err)
	query.Heights = query.Heights.Intersect(heights)
	return query
}

func ignoreLimits() error { return nil }

func searchPage(
	t testing.TB, database *pebble.DB, heights Range, kind Kind, text string, page Page,
) (results []*abci.TxResult, total int) {
	snapshot := database.NewSnapshot()
	defer snapshot.Close()
	matches, total, err := Search(snapshot, compileQuery(t, kind, text, heights), page, ignoreLimits)
	for _, match := range matches {
		result := &abci.TxResult{Height: match.Height}
		if kind == Transactions && err == nil {
			result, err = LoadTransaction(snapshot, match)
		}
		results = append(results, result)
	}
	require.NoError(t, err)
	return results, total
}

func openMemoryDatabase(t testing.TB) *pebble.DB {
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, database.Close()) })
	return database
}

type generator struct{ *rand.Rand }

func (g generator) selectOne(choices ...string) string { return choices[g.IntN(len(choices))] }

func (g generator) generateNumber() string {
	return g.selectOne("0", "1", "2", "3", "2.5", "3.0", "10", "4611686018427387904", "9223372036854775807",
		"9223372036854775808", "100000000000000000000000001", "100000000000000000000000000")
}

func (g generator) generateText() string {
	return g.selectOne("", "a", "ab", "Ab", "b c", " 2", "a ", "é", "-1", "+2", "007", "1e1", "5stake", "2027-01-09")
}

func (g generator) generateEvents() (events []abci.Event) {
	for range g.IntN(5) {
		event := abci.Event{Type: g.selectOne("send", "send", "send.x", "mint", "")}
		for range g.IntN(6) {
			event.Attributes = append(event.Attributes, abci.EventAttribute{
				Key: g.selectOne("x", "y", "x.y", ""), Value: g.selectOne(g.generateNumber(), g.generateText()),
				Index: g.IntN(6) > 0,
			})
		}
		events = append(events, event)
	}
	return events
}

func (g generator) generateBlock(height int64) *Block {
	block := &Block{Height: height, Events: g.generateEvents()}
	for index := range uint32(g.IntN(8)) {
		block.Transactions = append(block.Transactions, abci.TxResult{
			Height: height, Index: index, Tx: fmt.Appendf(nil, "%d/%d", height, index),
			Result: abci.ExecTxResult{Code: g.Uint32N(2), Events: g.generateEvents()},
		})
	}
	return block
}

// generateQuery avoids the queries of TestEveryConditionApplies.
func (g generator) generateQuery(heightKey string, lastHeight int) string {
	var conditions []string
	addBounds := func(name string, generateLimit func() string) {
		operators := []string{g.selectOne(">", ">="), g.selectOne("<", "<=")}
		for _, operator := range [][]string{operators, operators[:1], operators[1:]}[g.IntN(3)] {
			conditions = append(conditions, name+" "+operator+" "+generateLimit())
		}
	}
	hasBounds := map[string]bool{}
	for range g.IntN(4) {
		switch name := g.selectOne("send.x", "send.x", "send.y", "send.y", "send.x.y", "mint.x"); g.IntN(5) {
		case 0:
			conditions = append(conditions, name+" EXISTS")
		case 1:
			conditions = append(conditions, name+" CONTAINS '"+g.selectOne("a", "0", " ", "")+"'")
		case 2:
			conditions = append(conditions,
				name+" = "+g.selectOne(g.generateNumber(), "'"+g.generateText()+"'", "DATE 2027-01-09"))
		default:
			if !hasBounds[name] {
				addBounds(name, g.generateNumber)
			}
			hasBounds[name] = true
		}
	}
	switch choice := g.IntN(5); {
	case choice == 0:
		conditions = append(conditions, fmt.Sprint(heightKey, " = ", 1+g.IntN(lastHeight+2)))
	case choice == 1 || len(conditions) == 0:
		addBounds(heightKey, func() string { return fmt.Sprint(g.IntN(lastHeight+2), g.selectOne("", "", ".5")) })
	}
	g.Shuffle(len(conditions), func(i, j int) { conditions[i], conditions[j] = conditions[j], conditions[i] })
	return strings.Join(conditions, " AND ")
}

func TestAnswersEqualThoseOfCometBFT(t *testing.T) {
	const lastHeight, queryCount = 40, 1500
	seed := rand.Uint64()
	t.Log("seed", seed)
	random := generator{rand.New(rand.NewPCG(seed, 0))}
	database, comet := openMemoryDatabase(t), newCometIndex(dbm.NewMemDB())
	for _, offset := range random.Perm(lastHeight) {
		// A removed block must leave nothing that a query finds.
		require.NoError(t, AddBlock(database, random.generateBlock(int64(offset+1))))
		require.NoError(t, RemoveBlock(database, int64(offset+1)))
		block := random.generateBlock(int64(offset + 1))
		require.NoError(t, AddBlock(database, block))
		comet.addBlock(t, block)
		if offset%10 == 0 {
			require.NoError(t, database.Flush())
		}
	}
	nonemptyCount := 0
	for range queryCount {
		kind := Kind(random.IntN(2))
		text := random.generateQuery([]string{cmttypes.TxHeightKey, cmttypes.BlockHeightKey}[kind], lastHeight)
		page := Page{Offset: random.IntN(3) * random.IntN(6), Size: 1 + random.IntN(30), IsDescending: random.IntN(2) == 0}
		expected, expectedTotal := comet.searchPage(t, kind, text, page)
		actual, total := searchPage(t, database, Range{1, lastHeight}, kind, text, page)
		require.Equal(t, expectedTotal, total, "kind %d, query %s", kind, text)
		require.Equal(t, expected, actual, "kind %d, query %s, page %+v", kind, text, page)
		nonemptyCount += min(1, total)
	}
	require.Greater(t, nonemptyCount, queryCount/3)
}
