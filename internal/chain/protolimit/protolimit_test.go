package protolimit

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
)

func TestCountNestedElementsWithoutAllocation(t *testing.T) {
	claim := &chainpb.Claim{Members: slices.Repeat([]*chainpb.ClaimMember{{}}, 1000)}
	block := &chainpb.Block{
		Header: []byte{1}, LastCommit: &chainpb.VoteGroup{}, Claims: []*chainpb.Claim{claim, claim},
		Transactions: make([][]byte, 7),
	}
	encoded, err := block.MarshalVT()
	require.NoError(t, err)
	var counts Counts
	require.Zero(t, testing.AllocsPerRun(10, func() { counts, err = CountElements(block, encoded) }))
	require.NoError(t, err)
	require.Equal(t, Counts{Messages: 2002, Strings: 7}, counts)
	require.NoError(t, CheckElementCount(block, encoded, 2009))
	require.ErrorContains(t, CheckElementCount(block, encoded, 2008), "2009 elements in repeated fields, limit is 2008")
	require.ErrorContains(t, CheckElementCount(block, encoded[:100], 49), "malformed")
}
