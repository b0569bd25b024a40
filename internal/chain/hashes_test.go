package chain_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
)

func drawChain(t *rapid.T) *chaintest.Chain {
	return chaintest.NewChain(rapid.SliceOfN(rapid.Int64Range(1, 1e12), 1, 20).Draw(t, "powers")...)
}

func TestCommitHashMatchesCometBFT(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		testChain, message := drawChain(t), newPrecommit("block")
		set := testChain.State.Validators
		message.Block.Time = rapid.Int64().Draw(t, "time")
		signed := testChain.SignGroup(set, message, rapid.SliceOf(rapid.IntRange(0, set.Len()-1)).Draw(t, "signers")...)
		for _, commit := range []*chain.VoteGroup{nil, signed} {
			require.Equal(t, chain.Hash(set.ToCometCommit(commit).Hash()), set.HashCommit(commit))
		}
	})
}

func TestConsensusHashCoversTheEncodedState(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		state := drawChain(t).State
		for range 4 {
			wire, claimsHash, blockHash := state.ToProto(), state.Claims.Hash(), sha256.Sum256(nil)
			wire.Claims = nil
			require.EqualValues(t, sha256.Sum256(slices.Concat(claimsHash[:], blockHash[:], chain.MustMarshal(wire))),
				state.ComputeConsensusHash(nil, nil))
			var err error
			state, err = state.Advance(&chain.Block{}, chaintest.NewBlockID("block"),
				&abci.ResponseFinalizeBlock{AppHash: []byte{1}}, chain.Hash{2})
			require.NoError(t, err)
		}
	})
}

// Sets of one membership share a CometBFT set, so a query of one must not affect another.
func TestPrioritiesMatchCometBFT(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		first := drawChain(t).State.Validators
		set, expected := first, first.ToComet()
		for height := range int32(10) {
			first.ProposerAt(3 * height)
			var updates []chain.Validator
			if rapid.IntRange(0, 3).Draw(t, "update") == 3 {
				updates = []chain.Validator{{PublicKey: set.At(0).PublicKey, Power: rapid.Int64Range(1, 1e12).Draw(t, "power")}}
				change := cmttypes.NewValidator(cmted25519.PubKey(updates[0].PublicKey[:]), updates[0].Power)
				require.NoError(t, expected.UpdateWithChangeSet([]*cmttypes.Validator{change}))
			}
			expected.IncrementProposerPriority(1)
			var err error
			set, err = set.Advance(updates)
			require.NoError(t, err)
			require.Equal(t, chain.Address(expected.CopyIncrementProposerPriority(1).Proposer.Address),
				set.At(set.ProposerAt(1)).Address)
			require.Equal(t, expected, set.ToComet())
		}
	})
}

// BenchmarkHeight times each part of a node's work for one height that grows with the validator count.
func BenchmarkHeight(b *testing.B) {
	testChain := chaintest.NewChain(slices.Repeat([]int64{100}, 1000)...)
	state, set := testChain.State, testChain.State.Validators
	commit := testChain.SignGroup(set, newPrecommit("block"))
	runPart := func(name string, part func()) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				part()
			}
		})
	}
	advanceState := func() {
		state, _ = state.Advance(&chain.Block{}, commit.Block, &abci.ResponseFinalizeBlock{}, chain.Hash{})
		state.NextValidators.ProposerAt(1)
	}
	for _, count := range []int{8, 32, 136, 336, 664} {
		votes := commit.Select(commit.Signers[:count/8])
		runPart(fmt.Sprintf("verify-%d", count), func() { require.NoError(b, set.VerifyGroups(chaintest.ChainID, votes)) })
	}
	runPart("hash-commit", func() { set.HashCommit(commit) })
	runPart("advance", advanceState)
	runPart("advance-and-hash", func() { advanceState(); state.ComputeConsensusHash(commit, nil) })
}
