package app

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	abcitypes "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

func BenchmarkDistributeRewards(b *testing.B) {
	genesis := NewGenesisState()
	var votes []abcitypes.VoteInfo
	for index := range 200 {
		address := getAddress(index)
		genesis.Validators = append(genesis.Validators, GenesisValidator{
			ConsensusAddress: address, CommissionBasisPoints: 500,
		})
		votes = append(votes, abcitypes.VoteInfo{
			Validator: abcitypes.Validator{Address: address[:], Power: 10}, BlockIdFlag: cmtproto.BlockIDFlagCommit,
		})
	}
	state := startChain(b, vfs.NewMem(), genesis).state
	for b.Loop() {
		state.distributeRewards(votes)
	}
}
