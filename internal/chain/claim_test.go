package chain_test

import (
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
)

// claimFixture builds claims of validator-1 for replicas a and b, and a third that has no key yet.
type claimFixture struct {
	t     *testing.T
	state *chain.State
}

func (fixture *claimFixture) sign(sequence uint64, signerNames ...string) *chain.Claim {
	validator, _ := chaintest.NewKey("validator-1")
	first, _ := chaintest.NewKey("a")
	second, _ := chaintest.NewKey("b")
	claim := &chain.Claim{Validator: validator, Sequence: sequence, Members: []chain.ClaimMember{{ReplicaKey: first}, {ReplicaKey: second}, {}}}
	for _, name := range signerNames {
		publicKey, privateKey := chaintest.NewKey(name)
		signature := ed25519.Sign(privateKey, claim.SignBytes(fixture.state.ChainID, fixture.state.GenesisHash))
		claim.Signatures = append(claim.Signatures, chain.ClaimSignature{Signer: publicKey, Signature: chain.Signature(signature)})
	}
	return claim
}

func (fixture *claimFixture) commit(claims ...*chain.Claim) {
	for _, claim := range claims {
		require.NoError(fixture.t, fixture.state.CheckClaim(claim))
	}
	var err error
	fixture.state, err = fixture.state.Advance(&chain.Block{Claims: claims}, chaintest.NewBlockID("block"), &abci.ResponseFinalizeBlock{}, chain.Hash{})
	require.NoError(fixture.t, err)
}

func TestClaimAuthorities(t *testing.T) {
	fixture := &claimFixture{t, chaintest.NewChain(1).State}
	require.ErrorContains(t, fixture.state.CheckClaim(fixture.sign(1, "a", "b")), "signed neither")
	fixture.commit(fixture.sign(1, "validator-1"))
	require.ErrorContains(t, fixture.state.CheckClaim(fixture.sign(2, "a", "b")), "not in force")
	fixture.commit()

	require.NoError(t, fixture.state.CheckClaim(fixture.sign(2, "a", "b")))
	require.NoError(t, fixture.state.CheckClaim(fixture.sign(2, "validator-1")))
	require.ErrorContains(t, fixture.state.CheckClaim(fixture.sign(2, "a", "a")), "signed neither")
	require.ErrorContains(t, fixture.state.CheckClaim(fixture.sign(2, "a", "b", "stranger")), "unauthorized")
	changed := fixture.sign(2, "a", "b")
	changed.ClusterID[0] = 1
	require.ErrorContains(t, fixture.state.CheckClaim(changed), "invalid")

	// The all-zero signature is valid for the all-zero key under ZIP-215.
	forged := fixture.sign(2, "a")
	require.True(t, chain.PublicKey{}.Verify(forged.SignBytes(fixture.state.ChainID, fixture.state.GenesisHash), chain.Signature{}))
	forged.Signatures = append(forged.Signatures, chain.ClaimSignature{})
	require.ErrorContains(t, fixture.state.CheckClaim(forged), "signed neither")
}

func TestCounterexample13ClaimCannotBeReplayed(t *testing.T) {
	fixture := &claimFixture{t, chaintest.NewChain(1).State}
	first := fixture.sign(1, "validator-1")
	fixture.commit(first)
	fixture.commit()
	fixture.commit(fixture.sign(2, "a", "b"))
	fixture.commit()
	require.ErrorIs(t, fixture.state.CheckClaim(first), chain.ErrStaleClaim)

	entry := fixture.state.Claims.Get(first.Validator)
	require.EqualValues(t, 1, entry.GetInForce(4).Sequence)
	require.EqualValues(t, 2, entry.GetInForce(5).Sequence)
}
