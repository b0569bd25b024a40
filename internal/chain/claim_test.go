package chain_test

import (
	"fmt"
	"slices"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
)

// claimFixture builds claims of validator-1 for replicas a and b, and a third that has no key yet.
type claimFixture struct {
	t     testing.TB
	state *chain.State
}

func (f *claimFixture) sign(sequence uint64, signerNames ...string) *chain.Claim {
	return f.signForValidator("validator-1", sequence, signerNames...)
}

func (f *claimFixture) signForValidator(validatorName string, sequence uint64, signerNames ...string) *chain.Claim {
	validator, _ := chaintest.NewKey(validatorName)
	first, _ := chaintest.NewKey("a")
	second, _ := chaintest.NewKey("b")
	claim := &chain.Claim{
		Validator: validator, Sequence: sequence, Members: []chain.ClaimMember{{ReplicaKey: first}, {ReplicaKey: second}, {}},
	}
	for _, name := range signerNames {
		publicKey, privateKey := chaintest.NewKey(name)
		signature := ed25519.Sign(privateKey, claim.SignBytes(f.state.ChainID, f.state.GenesisHash))
		claim.Signatures = append(claim.Signatures, chain.ClaimSignature{
			Signer: publicKey, Signature: chain.Signature(signature),
		})
	}
	return claim
}

func (f *claimFixture) commit(claims ...*chain.Claim) {
	for _, claim := range claims {
		require.NoError(f.t, f.state.CheckClaim(claim))
	}
	var err error
	f.state, err = f.state.Advance(&chain.Block{Claims: claims}, chaintest.NewBlockID("block"),
		&abci.ResponseFinalizeBlock{}, chain.Hash{})
	require.NoError(f.t, err)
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
	require.True(t, chain.PublicKey{}.Verify(forged.SignBytes(fixture.state.ChainID, fixture.state.GenesisHash),
		chain.Signature{}))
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

// newMigrationClaims returns a state in which replicas a and b hold count validators, and their signed successor
// claims.
func newMigrationClaims(t testing.TB, count int) (*chain.State, []*chain.Claim) {
	fixture := &claimFixture{t, chaintest.NewChain(slices.Repeat([]int64{1}, count)...).State}
	var first, second []*chain.Claim
	for index := range count {
		name := fmt.Sprint("validator-", index+1)
		first, second = append(first, fixture.signForValidator(name, 1, name)), append(second,
			fixture.signForValidator(name, 2, "a", "b"))
	}
	fixture.commit(first...)
	fixture.commit()
	return fixture.state, second
}

func TestCheckClaimsNamesInvalidClaim(t *testing.T) {
	state, claims := newMigrationClaims(t, 40)
	require.NoError(t, state.CheckClaims(claims))
	require.ErrorContains(t, state.CheckClaims([]*chain.Claim{claims[3], claims[3]}), "two claims")
	claims[17].Signatures[1].Signature = claims[16].Signatures[1].Signature
	require.ErrorContains(t, state.CheckClaims(claims),
		claims[17].Validator.Address().String()+" has an invalid signature")
}

func TestFullySignedClaimTakesNoMoreSignatures(t *testing.T) {
	fixture := &claimFixture{t, chaintest.NewChain(1).State}
	merged := fixture.sign(2).WithSignatures(fixture.sign(2, "a", "stranger", "b", "validator-1").Signatures,
		fixture.sign(1))
	require.Equal(t, fixture.sign(2, "a", "b"), merged)
}

func BenchmarkCheckClaims(b *testing.B) {
	state, claims := newMigrationClaims(b, 600)
	for _, batchSize := range []int{1, len(claims)} {
		b.Run(fmt.Sprint("batch=", batchSize), func(b *testing.B) {
			for b.Loop() {
				for batch := range slices.Chunk(claims, batchSize) {
					require.NoError(b, state.CheckClaims(batch))
				}
			}
		})
	}
}
