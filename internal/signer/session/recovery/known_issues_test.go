package recovery_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofenc"
	"github.com/haltsafe/haltsafe/internal/signer/proof/prooftest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session/recovery"
)

// This is an expected failure. Rules version 1 accepts this genesis, so its signers should be able to prove a halt.
func TestQuorumOfLargestGenesisExceedsOnePayload(t *testing.T) {
	c := prooftest.NewChain(chaintest.NewChainWithRules(chain.RulesV1, slices.Repeat([]int64{1}, chain.MaxValidators)...))
	challenge := prooftest.NewChallenge(proof.Requester{Validator: c.State.Validators.At(0).PublicKey, Nonce: 1})
	entries := c.Attest(challenge, prooftest.NewAttestation(protocol.StateIntact, chain.Position{}))
	bundle := proofenc.BuildBundle(challenge, entries[:2*chain.MaxValidators/3+1])
	_, err := recovery.DecodePayload(chain.MustMarshal(recovery.NewPayload(1, bundle)))
	require.ErrorContains(t, err, "limit is")
}
