package proof_test

import (
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofenc"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

var (
	blockX  = chaintest.NewBlockID("X")
	noBlock chain.BlockID
)

func TestVerifyCertificate(t *testing.T) {
	c := newChain(1, 1, 1, 1, 1, 1)
	oldPolka, oldSkips := c.NewPolka(2, blockX), c.SignVotes(1, chain.StepSkip, noBlock)
	c.CommitBlock(nil)
	height := verifyLatest(t, c)
	open := func(groups ...*chain.VoteGroup) protocol.Certificate {
		certificate := proofenc.EncodeRoundOpening(2, groups)
		certificate.Height = 2
		return certificate
	}
	polka := c.SignVotes(2, chain.StepPrevote, blockX)
	relabel := func(kind protocol.CertificateKind, round int32, votes ...*chain.VoteGroup) protocol.Certificate {
		return protocol.Certificate{
			Kind: kind, Rank: protocol.Rank{Height: 2, Round: round}, Encoded: open(votes...).Encoded,
		}
	}
	forged, skips := polka.Clone(), c.SignVotes(1, chain.StepSkip, noBlock, 0, 1, 2)
	forged.Signatures[5][0] ^= 1
	for name, certificate := range map[string]protocol.Certificate{
		"polka":                      proofenc.EncodeQuorum(polka),
		"commit":                     proofenc.EncodeQuorum(c.SignVotes(3, chain.StepPrecommit, blockX, 0, 1, 2, 3, 4)),
		"precommits and skips":       open(skips, c.SignVotes(1, chain.StepPrecommit, blockX, 3, 4)),
		"votes of half in the round": open(c.SignVotes(2, chain.StepPrevote, noBlock, 0, 1, 2)),
	} {
		padded := certificate
		padded.Encoded = append(slices.Clone(padded.Encoded), 0x78, 1)
		verified, err := proof.VerifyCertificate(height, padded)
		require.NoError(t, err, name)
		require.Equal(t, certificate, verified.Stored(), name)
	}
	for name, certificate := range map[string]protocol.Certificate{
		"other height":           oldPolka,
		"invalid signature":      proofenc.EncodeQuorum(forged),
		"two thirds":             proofenc.EncodeQuorum(c.SignVotes(2, chain.StepPrevote, blockX, 0, 1, 2, 3)),
		"nil polka":              proofenc.EncodeQuorum(c.SignVotes(2, chain.StepPrevote, noBlock)),
		"polka of a later round": relabel(protocol.KindPolka, 3, polka),
		"polka as a commit":      relabel(protocol.KindCommit, 0, c.SignVotes(0, chain.StepPrevote, blockX)),
		"two groups as a polka":  relabel(protocol.KindPolka, 2, polka, polka),
		"garbage": {
			Kind: protocol.KindPolka, Rank: protocol.Rank{Height: 2}, Encoded: []byte("garbage"),
		},
		"closers counted twice":         open(skips, c.SignVotes(1, chain.StepPrecommit, blockX, 1, 2, 3)),
		"prevotes of the round before":  open(c.SignVotes(1, chain.StepPrevote, blockX)),
		"skips of an earlier round":     open(c.SignVotes(0, chain.StepSkip, noBlock)),
		"skips of another height":       open(oldSkips),
		"votes of another height":       relabel(protocol.KindRound, 1, oldSkips),
		"votes of a third in the round": open(c.SignVotes(2, chain.StepPrevote, noBlock, 0, 1)),
		"too many votes":                open(slices.Repeat([]*chain.VoteGroup{polka}, 6)...),
	} {
		_, err := proof.VerifyCertificate(height, certificate)
		require.Error(t, err, name)
	}
}

func TestVerifySignature(t *testing.T) {
	c := newChain(1, 1)
	key := protocol.Key{ChainID: chaintest.ChainID, PublicKey: c.State.Validators.At(0).PublicKey}
	message := c.SignVotes(3, chain.StepPrevote, blockX).Message
	signature, err := proof.VerifySignature(key, c.Sign(c.State.Validators, 0, message))
	require.NoError(t, err)
	require.Equal(t, message.Position, signature.Position())
	_, err = proof.VerifySignature(key, c.Sign(c.State.Validators, 1, message))
	require.Error(t, err)
	// An unknown step has the sign bytes of a prevote.
	message.Step = chain.StepSkip + 1
	_, err = proof.VerifySignature(key, c.Sign(c.State.Validators, 0, message))
	require.Error(t, err)
}

func TestEveryThreadReportsInvalidSignature(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	c := newChain(slices.Repeat([]int64{1}, 200)...)
	height := verifyLatest(t, c)
	_, err := proof.VerifyCertificate(height, c.NewPolka(0, blockX))
	require.NoError(t, err)
	for _, index := range []int{0, 1, 2, 199} {
		polka := c.SignVotes(0, chain.StepPrevote, blockX)
		polka.Signatures[index][40] ^= 1
		_, err = proof.VerifyCertificate(height, proofenc.EncodeQuorum(polka))
		require.ErrorContains(t, err, "is invalid", "validator index %d", index)
	}
}
