package chainwatch

import (
	"testing"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

func TestPolkaNeedsOverTwoThirdsForOneBlockInOneRound(t *testing.T) {
	x, y := chaintest.NewBlockID("X"), chaintest.NewBlockID("Y")
	observation := &lease.Observation{Height: 4, Powers: map[chain.PublicKey]int64{{0}: 1, {1}: 1, {2}: 1}, TotalPower: 3}
	prevotes := []string{"nil-Vote"}
	for index, blocks := range [][]chain.BlockID{{x, x, x}, {y, y, y}, {x, x, y}, {{}, {}, {}}, {x, x}} {
		for validator, block := range blocks {
			address := chain.PublicKey{byte(validator)}.Address()
			vote := cmttypes.Vote{
				Type: 1, Height: 5, Round: int32(8 + index), BlockID: block.ToComet(), ValidatorAddress: address[:],
			}
			prevotes = append(prevotes, vote.String())
		}
	}
	position := chain.Position{Height: 5, Round: 9, Step: chain.StepPrevote}
	require.Equal(t, lease.Polka{Position: position, Block: fingerprint(y.Hash[:])}, findPolka(prevotes, observation))
	observation.Height++
	require.Zero(t, findPolka(prevotes, observation))
}
