package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofenc"
	"github.com/haltsafe/haltsafe/internal/signer/proof/prooftest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session/recovery"
)

func TestLargestValidatorSetCompletesHaltProofFromOnePayload(t *testing.T) {
	c := prooftest.NewChain(chaintest.NewChain(slices.Repeat([]int64{1}, recovery.MaxValidators)...))
	requester := proof.Requester{Validator: c.State.Validators.At(0).PublicKey, Nonce: 1}
	challenge := prooftest.NewChallenge(requester)
	challenge.Requests = slices.Repeat(challenge.Requests, proof.MaxChallengeBytes/challenge.SizeVT())
	content := prooftest.NewAttestation(protocol.StateIntact, chain.Position{})
	content.Operator = 1
	entries := c.Attest(challenge, content)
	height, err := proof.VerifyHeight(chaintest.ChainID, proof.NewTrustRoot(c.State), nil, c.EncodeHeight(1), time.Time{})
	require.NoError(t, err)
	_, err = proof.VerifyHalt(height, requester, c.EncodeEvidence(entries, protocol.Certificate{}))
	require.NoError(t, err)

	// The encoding is longest on an old chain, in a late round with a polka.
	for _, entry := range entries {
		entry.HighMark = chain.Position{Height: 1 << 34, Round: 1000, Step: chain.StepPrecommit}
		entry.LowMark = entry.HighMark
		entry.LockRound = 1000
	}
	bundle := proofenc.BuildBundle(challenge, entries)
	bundle.Polka = c.State.Validators.TrimToQuorum(c.SignVotes(1000, chain.StepPrevote,
		chaintest.NewBlockID("X"))).ToProto()
	require.Less(t, recovery.NewPayload(1<<34, bundle).SizeVT(), recovery.MaxPayloadBytes)
}
