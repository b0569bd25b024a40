package stream

import (
	"encoding/hex"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var linkedEntry = Entry{Incarnation: 7, Height: 300, Previous: ID{9}, Transactions: [][]byte{[]byte("ab"), {}}}

func TestEncodingIsStable(t *testing.T) {
	encoded := linkedEntry.AppendEncoding(nil)
	expected := "0000000000000007" + "ac02" + "09" + "09" + strings.Repeat("00", 19) + "026162" + "00"
	require.Equal(t, expected, hex.EncodeToString(encoded))
	decoded, id, remainder, err := CutEntry(append(encoded, 1))
	require.NoError(t, err)
	require.Equal(t, linkedEntry, decoded)
	require.Equal(t, linkedEntry.ComputeID(), id)
	require.Equal(t, []byte{1}, remainder)
}

func TestMalformedEntryIsRefused(t *testing.T) {
	encoded := linkedEntry.AppendEncoding(nil)
	for size := range encoded {
		_, _, _, err := CutEntry(encoded[:size])
		require.ErrorIs(t, err, ErrMalformed, "size=%d", size)
	}
	for expected, fields := range map[string][]byte{
		"height is not a minimal uvarint": {0x81, 0, 4, 0},
		"it has no transaction":           {1, 0},
		"count is 1028":                   {1, 0x84, 8},
		"transaction length is 2097152":   {1, 4, 0x80, 0x80, 0x80, 1},
		"previous is present and zero":    append([]byte{1, 5}, make([]byte, IDSize+1)...),
		"settled is present and zero":     append([]byte{1, 6}, make([]byte, IDSize+1)...),
	} {
		_, _, _, err := CutEntry(slices.Concat(encoded[:incarnationSize], fields))
		require.ErrorContains(t, err, expected)
	}
}

func FuzzEntryHasOneEncoding(f *testing.F) {
	f.Add(linkedEntry.AppendEncoding(nil))
	f.Add(Entry{Settled: ID{1}, Transactions: make([][]byte, 64)}.AppendEncoding(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if entry, _, remainder, err := CutEntry(encoded); err == nil {
			require.Equal(t, encoded, append(entry.AppendEncoding(nil), remainder...))
			require.Equal(t, len(encoded)-len(remainder), entry.ComputeSize())
		}
	})
}
