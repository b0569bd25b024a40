package table

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// The incremental hash must equal that of a table loaded from the same
// records, and differ between any two different contents.
func TestMatchMapAndFreshHash(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table, model := NewTyped[uint16, [60]byte](), map[uint16][60]byte{}
		recordsByHash := map[[32]byte][]byte{}
		drawKeys := func(t *rapid.T) (first, end uint16) {
			first = rapid.Uint16Max(300).Draw(t, "first")
			return first, first + rapid.Uint16Range(1, 200).Draw(t, "count")
		}
		t.Repeat(map[string]func(*rapid.T){
			"put": func(t *rapid.T) {
				value := [60]byte{59: rapid.Byte().Draw(t, "value")}
				for key, end := drawKeys(t); key < end; key++ {
					table.Put(key, value)
					model[key] = value
				}
			},
			"remove": func(t *rapid.T) {
				for key, end := drawKeys(t); key < end; key++ {
					table.Remove(key)
					delete(model, key)
				}
			},
			"compare": func(t *rapid.T) {
				require.Equal(t, len(model), table.Len())
				for key, expected := range model {
					value, found := table.Get(key)
					require.True(t, found && value == expected, "key %d", key)
				}
				fresh := NewTyped[uint16, [60]byte]()
				require.NoError(t, fresh.Load(bytes.Clone(table.Records())))
				require.Equal(t, fresh.Hash(), table.Hash())
				if earlier, found := recordsByHash[table.Hash()]; found {
					require.True(t, bytes.Equal(earlier, table.Records()))
				}
				recordsByHash[table.Hash()] = fresh.Records()
			},
		})
	})
}

func TestLoadRejectsInvalidRecords(t *testing.T) {
	require.ErrorContains(t, New(1, 1).Load([]byte{1, 2, 3}), "not a multiple")
	require.ErrorContains(t, New(1, 1).Load([]byte{1, 2, 1, 3}), "occurs twice")
}
