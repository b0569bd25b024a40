package chain_test

import (
	"testing"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
)

func TestKeyStaysWithItsOperator(t *testing.T) {
	source, target, configured, none := chain.Hash{1}, chain.Hash{2}, chain.Hash{3}, chain.Hash{}
	first, moved := &chain.Claim{ClusterID: source}, &chain.Claim{ClusterID: target, OperatorID: source}
	require.Equal(t, none, chain.ChooseOperatorID(chain.RulesV2, nil, source, none))
	require.Equal(t, source, chain.ChooseOperatorID(chain.RulesV2, first, target, none))
	require.Equal(t, source, chain.ChooseOperatorID(chain.RulesV2, moved, target, none))
	require.Equal(t, none, chain.ChooseOperatorID(chain.RulesV2, moved, source, none))
	require.Equal(t, configured, chain.ChooseOperatorID(chain.RulesV2, first, target, configured))
	require.Equal(t, none, chain.ChooseOperatorID(chain.RulesV1, first, target, configured))
}

func TestOperatorIDNeedsRulesVersion2(t *testing.T) {
	testChain := chaintest.NewChain(1)
	state, key := *testChain.State, testChain.State.Validators.At(0).PublicKey
	claim := &chain.Claim{Validator: key, Sequence: 1, OperatorID: chain.Hash{1}, Members: make([]chain.ClaimMember, 1)}
	signature := ed25519.Sign(testChain.Keys[key], claim.SignBytes(state.ChainID, state.GenesisHash))
	claim.Signatures = []chain.ClaimSignature{{Signer: key, Signature: chain.Signature(signature)}}
	decoded, err := chain.ClaimFromProto(claim.ToProto())
	require.NoError(t, err)
	require.Equal(t, claim, decoded)

	state.Rules = chain.RulesV2
	require.NoError(t, state.CheckClaim(claim))
	state.Rules = chain.RulesV1
	require.ErrorContains(t, state.CheckClaim(claim), "needs rules version 2")
}
