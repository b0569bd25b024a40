package load

import (
	"context"
	"fmt"
	"testing"
	"time"

	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
)

func TestCountOutcomesOfValidTransfers(t *testing.T) {
	valid := &submission{sender: &sender{}}
	submissions, dispatcher := []*submission{valid, valid, valid, {}}, newDispatcher(1, 1, 1)
	dispatcher.countOutcomes(&request{submissions: submissions, err: fmt.Errorf("call: %w", &rpctypes.RPCError{})})
	require.Equal(t, Counts{Refused: 3}, dispatcher.counts)
	dispatcher.countOutcomes(&request{submissions: submissions, err: context.DeadlineExceeded})
	require.Equal(t, Counts{Refused: 3, Unanswered: 3}, dispatcher.counts)
	dispatcher.countOutcomes(&request{
		submissions: submissions, codes: []uint32{0, rpcclient.CodeRetry, transaction.CodeNonceUsed, 0},
		sendTime: time.Unix(2, 0), latency: time.Second,
	})
	require.Equal(t, Counts{Refused: 4, Unanswered: 3}, dispatcher.counts)
	require.Equal(t, []Acceptance{{SentNs: 2e9, Latency: time.Second, TransferCount: 1}}, dispatcher.acceptances)
}
