package app

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/chain"
)

func TestSustainedStateGrowthRaisesTheRecordFee(t *testing.T) {
	network := startChain(t, vfs.NewMem(), newTestGenesis())
	network.state.ExcessRecordCount = 3*recordsPerFeeDoubling - 1
	var transfers [][]byte
	for index := range 10 * targetRecordsPerBlock {
		transfer := newOperation(transaction.KindTransfer, 100+index, 1)
		transfer.Nonce, transfer.Fee = uint64(index), 4
		transfers = append(transfers, network.sign(4, transfer))
	}
	require.Equal(t, make([]uint32, len(transfers)), network.finalizeBlock(transfers...))
	require.EqualValues(t, 8, queryView[FeesView](network, QueryFees, 0).RecordFee)

	require.Equal(t, transaction.CodeRecordFeeTooLow, network.execute(5, transaction.KindTransfer, 99, 1))
	require.Equal(t, transaction.CodeRecordFeeTooLow, network.execute(0, transaction.KindUndelegate, 0, 1))
	require.Zero(t, network.execute(5, transaction.KindTransfer, 100, 1), "the account exists")
	require.Zero(t, network.execute(0, transaction.KindUndelegate, 0, 1000), "stake can always leave")
	network.finalizeBlocks(10)
	require.EqualValues(t, 4, queryView[FeesView](network, QueryFees, 0).RecordFee)

	network.state.ExcessRecordCount = 100 * recordsPerFeeDoubling
	require.EqualValues(t, MaxSupply, queryView[FeesView](network, QueryFees, 0).RecordFee)
}

func TestActivationKeepsTheDowntimeWindow(t *testing.T) {
	network := startChain(t, vfs.NewMem(), newTestGenesis())
	network.SetRulesVersion(chain.RulesV1)
	network.finalizeBlocks(3)
	network.absent[getAddress(0)] = true
	network.finalizeBlocks(3)
	clear(network.absent)
	network.SetRulesVersion(chain.RulesV2)
	network.finalizeBlocks(6)
	for _, expected := range []int64{3, 2, 1, 0} {
		network.finalizeBlock()
		require.Equal(t, expected, network.getValidator(0).MissedBlockCount)
	}
}

func TestHeaderOfUnknownRulesIsRefused(t *testing.T) {
	header := stateHeader{headerV1: headerV1{Rules: chain.NewestRules + 1, Params: NewDefaultParams()}}
	_, err := readHeader(bytes.NewReader(header.encodeHeader()))
	require.ErrorIs(t, err, chain.ErrUnknownRules)
}
