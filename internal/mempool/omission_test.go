package mempool

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
)

func TestResendExtendsBeyondOmittedTransactions(t *testing.T) {
	validators := chaintest.NewChain(slices.Repeat([]int64{1}, 12)...).State.Validators
	newTransaction := func(index int) []byte { return fmt.Appendf(nil, "%5000d", index) }
	for name, scenario := range map[string]struct {
		backlogCount, foreignBytes int
		commitsBacklog             bool
		expectedHeights            []int
	}{
		"idle chain":                    {backlogCount: 400, expectedHeights: []int{5, 10}},
		"busy chain":                    {backlogCount: 50, foreignBytes: 100_000, expectedHeights: []int{5, 10}},
		"busy chain, exceeding a share": {backlogCount: 400, foreignBytes: 100_000},
		"full chain":                    {backlogCount: 50, foreignBytes: int(newState(0).Params.MaxBlockBytes)},
		"backlog that commits":          {backlogCount: 50, foreignBytes: 300_000, commitsBacklog: true},
	} {
		t.Run(name, func(t *testing.T) {
			origin := newIdleMempool(t, &plainApplication{})
			var last []byte
			for index := range scenario.backlogCount {
				last = newTransaction(index)
				require.NoError(t, origin.admitTransactions(t.Context(), [][]byte{last}, sourceClient, 0)[0].Err)
			}
			origin.takeQueued()
			var resendHeights []int
			for height := 1; height <= 10; height++ {
				state := newState(int64(height))
				state.Validators = validators
				committed := [][]byte{make([]byte, scenario.foreignBytes)}
				if scenario.commitsBacklog {
					committed = append(committed, newTransaction(height-1))
				}
				origin.stallTime = time.Time{} // A pause of the host must not count as a stall.
				origin.Update(state, committed)
				excerpts, _ := origin.takeQueued()
				if resent := joinTransactions(excerpts); slices.Equal(resent[len(resent)-1], last) {
					resendHeights = append(resendHeights, height)
				}
			}
			require.Equal(t, scenario.expectedHeights, resendHeights)
		})
	}
}
