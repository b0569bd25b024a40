package proof_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofenc"
)

// A node chooses the links for the root that it last heard of, which may have advanced since.
func TestLinkBelowTrustedHeightIsSkipped(t *testing.T) {
	c := newChain(1)
	replaceValidators(c, 1, 1)
	root, first := proof.NewTrustRoot(c.State), c.Views[1]
	c.CommitBlock(nil)
	links := map[int64]*proofenc.Link{0: {
		Header: first.LastBlock.Header, Commit: first.LastCommit,
		Validators: first.State.LastValidators, NextValidators: first.State.Validators,
	}}
	encodedLinks := proofenc.EncodeLinks(1, c.GetHeight(), func(below int64) *proofenc.Link { return links[below] })
	encoded := slices.Concat(c.EncodeHeight(c.GetHeight()), encodedLinks)
	_, err := proof.VerifyHeight(c.State.ChainID, root, nil, encoded, c.Genesis.Time)
	require.NoError(t, err)
}
