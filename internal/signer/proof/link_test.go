package proof_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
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
	source := proofenc.LinkSource{LoadAfter: func(below int64) *proofenc.Link { return links[below] }}
	encodedLinks := proofenc.EncodeLinks(1, c.GetHeight(), source)
	encoded := slices.Concat(c.EncodeHeight(c.GetHeight()), encodedLinks)
	_, err := proof.VerifyHeight(c.State.ChainID, root, nil, encoded, c.Genesis.Time)
	require.NoError(t, err)
}

// One validator of 34% has lost a little stake since the root, and is absent from the last commits.
func TestExpiredRootFollowsBareQuorumAfterSmallChangeOfStake(t *testing.T) {
	c := newChain(34, 33, 33)
	c.CommitBlock(nil)
	root, largest := proof.NewTrustRoot(c.State), c.State.Validators.At(0)
	largest.Power = 32
	c.CommitBlock(nil, largest)
	for c.GetHeight() < 40 {
		c.CommitBlock(nil)
	}
	getCommit := func(height, firstBareHeight int64) *chain.VoteGroup {
		view := c.Views[height]
		commit := &chain.VoteGroup{Message: view.LastCommit.Message}
		for index := range view.LastCommit.Signers.All() {
			if height < firstBareHeight || view.State.LastValidators.At(index).PublicKey != largest.PublicKey {
				vote, _ := view.LastCommit.Get(index)
				commit.Add(index, vote.Signature)
			}
		}
		return commit
	}
	latest := c.Views[39]
	latest.LastCommit = getCommit(39, 39)
	for _, testCase := range []struct{ firstRetainedHeight, firstBareHeight int64 }{{1, 4}, {38, 39}, {11, 12}, {5, 30}} {
		links := proofenc.EncodeLinks(root.Height, c.GetHeight(), proofenc.LinkSource{
			LoadAfter: func(int64) *proofenc.Link { return nil },
			LoadRetained: func(height int64) *proofenc.Link {
				if height < testCase.firstRetainedHeight {
					return nil
				}
				link := c.GetLink(height)
				link.Commit = getCommit(height, testCase.firstBareHeight)
				return link
			},
		})
		encoded, now := proofenc.EncodeHeight(latest, true), time.Unix(0, root.Expiry)
		_, err := proof.VerifyHeight(c.State.ChainID, root, nil, encoded, now)
		require.ErrorIs(t, err, proof.ErrUntrusted)
		_, err = proof.VerifyHeight(c.State.ChainID, root, nil, slices.Concat(encoded, links), now)
		require.NoError(t, err, "%+v", testCase)
	}
}

func TestLinksThatDoNotLeadOnwardAreSkipped(t *testing.T) {
	c := newChain(1)
	first := c.State.Validators.At(0)
	replaceValidators(c, 1, 1)
	c.CommitBlock(nil, first, chain.Validator{PublicKey: c.State.Validators.At(0).PublicKey})
	for c.GetHeight() < 9 {
		c.CommitBlock(nil)
	}
	verify := func(rootHeight, linkHeight int64, encoded []byte) error {
		links := map[int64]*proofenc.Link{0: c.GetLink(linkHeight)}
		source := proofenc.LinkSource{LoadAfter: func(below int64) *proofenc.Link { return links[below] }}
		encoded = slices.Concat(encoded, proofenc.EncodeLinks(1, c.GetHeight(), source))
		root := proof.NewTrustRoot(c.Views[rootHeight-1].State)
		_, err := proof.VerifyHeight(c.State.ChainID, root, nil, encoded, c.Genesis.Time)
		return err
	}
	// The first validator has not signed blocks 3 to 5.
	require.NoError(t, verify(7, 2, c.EncodeHeight(9)))
	require.NoError(t, verify(1, 4, c.EncodeHeight(9)))

	var partial *proof.PartialProofError
	require.NotErrorAs(t, verify(1, 4, c.EncodeHeight(6)), &partial)
	require.NotErrorAs(t, verify(1, 1, nil), &partial)
	require.ErrorAs(t, verify(1, 1, c.EncodeHeight(6)), &partial)
	require.EqualValues(t, 2, partial.Root.Height)
}

func TestOnlyRootOfAnotherChainReplacesRoot(t *testing.T) {
	root := proof.TrustRoot{Height: 1}
	require.False(t, root.IsReplacedBy(root))
	require.False(t, root.IsReplacedBy(proof.TrustRoot{Height: 2, Hash: chain.Hash{1}}))
	require.True(t, root.IsReplacedBy(proof.TrustRoot{Height: 1, Hash: chain.Hash{1}}))
	require.True(t, root.IsReplacedBy(proof.TrustRoot{Height: 2, GenesisHash: chain.Hash{1}}))
}
