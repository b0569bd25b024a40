package chain_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
)

func TestRefuseClaimWithManyMembersBeforeConvertingThem(t *testing.T) {
	wire := &chainpb.Claim{Sequence: 1, Members: slices.Repeat([]*chainpb.ClaimMember{{}}, 100_000)}
	var err error
	require.Less(t, testing.AllocsPerRun(1, func() { _, err = chain.ClaimFromProto(wire) }), 1000.0)
	require.ErrorContains(t, err, "100000 members")
	_, err = chain.DecodeBlock(chain.MustMarshal(&chainpb.Block{Claims: []*chainpb.Claim{wire}}))
	require.ErrorContains(t, err, "100001 claims, members and signatures")
}
