package chain_test

import (
	"encoding/hex"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/merkle"
	cmtversion "github.com/cometbft/cometbft/proto/tendermint/version"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cometbft/cometbft/version"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
)

func newPrecommit(blockName string) chain.Message {
	return chain.Message{
		Position: chain.Position{Height: 7, Round: 1, Step: chain.StepPrecommit}, Block: chaintest.NewBlockID(blockName),
	}
}

func TestSignBytesMatchFilePV(t *testing.T) {
	nilPrevote := chain.Message{
		Position: chain.Position{Height: 42, Round: 1, Step: chain.StepPrevote}, Block: chain.BlockID{Time: 1_700_000_000e9},
	}
	require.Equal(t, "240801112A000000000000001901000000000000002A060880E2CFAA06320664656D6F2D31",
		strings.ToUpper(hex.EncodeToString(nilPrevote.SignBytes("demo-1"))))
}

func TestSignBytesAreEqualOnlyForEqualMessages(t *testing.T) {
	generator := rapid.Custom(func(t *rapid.T) chain.Message {
		return chain.Message{
			Position: chain.Position{
				Height: rapid.Int64Range(1, 2).Draw(t, "height"), Round: rapid.Int32Range(0, 1).Draw(t, "round"),
				Step: chain.Step(rapid.IntRange(1, 4).Draw(t, "step")),
			},
			Block: rapid.SampledFrom([]chain.BlockID{
				{}, {Time: 1}, chaintest.NewBlockID("x"), chaintest.NewBlockID("y"),
			}).Draw(t, "block"),
			POLRound: rapid.SampledFrom([]int32{0, 0, -1}).Draw(t, "polRound"),
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		messages := map[string]chain.Message{}
		for _, message := range rapid.SliceOfN(generator, 50, 50).Draw(t, "messages") {
			if message.Validate() != nil {
				continue
			}
			signBytes := string(message.SignBytes("chain"))
			if previous, found := messages[signBytes]; found {
				require.Equal(t, previous, message)
			}
			messages[signBytes] = message
			decoded, err := chain.MessageFromProto(message.ToProto())
			require.NoError(t, err)
			require.Equal(t, message, decoded)
		}
	})
}

func TestCommitNeedsMoreThanTwoThirds(t *testing.T) {
	testChain := chaintest.NewChain(200, 99, 1)
	set := testChain.State.Validators
	require.ErrorIs(t, set.VerifyCommit(chaintest.ChainID, 7, testChain.SignGroup(set, newPrecommit("x"), 0)),
		chain.ErrNoQuorum)
	commit := testChain.SignGroup(set, newPrecommit("x"), 2, 0)
	require.NoError(t, set.VerifyCommit(chaintest.ChainID, 7, commit))
	require.ErrorContains(t, set.VerifyCommit("other-chain", 7, commit), "invalid")
	require.ErrorContains(t, set.VerifyCommit(chaintest.ChainID, 8, commit), "not a commit of height 8")

	duplicated := testChain.SignGroup(set, newPrecommit("y"), 0)
	require.ErrorIs(t, set.VerifyQuorum(chaintest.ChainID, duplicated, commit.Select(duplicated.Signers)),
		chain.ErrNoQuorum)
	commit.Add(3, chain.Signature{})
	require.ErrorContains(t, set.VerifyCommit(chaintest.ChainID, 7, commit), "index 3 in a set of 3")
}

func TestCometBFTAcceptsCommit(t *testing.T) {
	testChain := chaintest.NewChain(5, 4, 3, 2, 1)
	set := testChain.State.Validators
	commit := set.TrimToQuorum(testChain.SignGroup(set, newPrecommit("x")))
	require.Equal(t, 3, commit.Len())
	require.NoError(t, set.ToComet().VerifyCommit(chaintest.ChainID, commit.Block.ToComet(), 7, set.ToCometCommit(commit)))
}

func TestProposersFollowPowerAndSurviveEncoding(t *testing.T) {
	set := chaintest.NewChain(6, 3, 1).State.Validators
	counts := make([]int, set.Len())
	for range 100 {
		counts[set.ProposerAt(0)]++
		decoded, err := chain.ValidatorSetFromProto(set.ToProto())
		require.NoError(t, err)
		require.Equal(t, set.ProposerAt(5), decoded.ProposerAt(5))
		set, err = decoded.Advance(nil)
		require.NoError(t, err)
	}
	require.Equal(t, []int{60, 30, 10}, counts)

	reduced, err := set.Advance([]chain.Validator{{PublicKey: set.At(0).PublicKey}})
	require.NoError(t, err)
	require.EqualValues(t, 4, reduced.TotalPower())
	require.EqualValues(t, 10, set.TotalPower())
}

func TestMerkleRootMatchesCometBFT(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		leaves := rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 0, 200), 0, 70).Draw(t, "leaves")
		root := chain.ComputeMerkleRoot(len(leaves), func(index int) []byte { return leaves[index] })
		require.Equal(t, merkle.HashFromByteSlices(leaves), root[:])
		_, dataHash := chain.HashTransactions(leaves)
		require.Equal(t, cmttypes.ToTxs(leaves).Hash(), dataHash[:])
	})
}

func TestGenesisHashIgnoresFormatting(t *testing.T) {
	genesis := chaintest.NewChain(1, 1).Genesis
	computeHash := func(appState string) chain.Hash {
		genesis.AppState = json.RawMessage(appState)
		hash, err := genesis.Hash()
		require.NoError(t, err)
		return hash
	}
	expected := computeHash(`{"a":1}`)
	genesis.Time = genesis.Time.In(time.FixedZone("KST", 9*3600))
	require.Equal(t, expected, computeHash("{\r\n  \"a\": 1\r\n}"))
	require.NotEqual(t, expected, computeHash(`{"a":2}`))
}

func FuzzDecodeBlock(f *testing.F) {
	testChain := chaintest.NewChain(1, 1, 1)
	set := testChain.State.Validators
	evidence, err := chain.NewEvidence(set, 0, testChain.Sign(set, 0, newPrecommit("x")),
		testChain.Sign(set, 0, newPrecommit("y")), time.Unix(1, 0))
	require.NoError(f, err)
	block := &chain.Block{
		Header: cmttypes.Header{
			Version: cmtversion.Consensus{Block: version.BlockProtocol}, Height: 8, ProposerAddress: make([]byte, 20),
		},
		LastCommit: testChain.SignGroup(set, newPrecommit("x")), Evidence: []*chain.Evidence{evidence},
		Transactions: [][]byte{{1}, {2, 3}},
	}
	seed, err := block.Encode()
	require.NoError(f, err)
	_, err = chain.DecodeBlock(seed)
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoded, err := chain.DecodeBlock(encoded)
		if err != nil {
			return
		}
		reencoded, err := decoded.Encode()
		require.NoError(t, err)
		again, err := chain.DecodeBlock(reencoded)
		require.NoError(t, err)
		require.Equal(t, decoded.Hash(), again.Hash())
		require.Equal(t, decoded.LastCommit, again.LastCommit)
	})
}

func FuzzStateFromProto(f *testing.F) {
	f.Add(chain.MustMarshal(chaintest.NewChain(3, 2, 1).State.ToProto()))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var wire chainpb.State
		if wire.UnmarshalVT(encoded) != nil {
			return
		}
		state, err := chain.StateFromProto(&wire)
		if err != nil {
			return
		}
		again, err := chain.StateFromProto(state.ToProto())
		require.NoError(t, err)
		require.Equal(t, state.Validators.ProposerAt(3), again.Validators.ProposerAt(3))
	})
}
