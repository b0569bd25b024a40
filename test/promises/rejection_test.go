//go:build integration

package promises_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/test/shell"
)

// rejectingApplication asks shouldReject about each block that has a transaction.
type rejectingApplication struct {
	sequenceApplication
	shouldReject func() bool
}

func (a *rejectingApplication) ProcessProposal(
	ctx context.Context, request *abci.RequestProcessProposal,
) (*abci.ResponseProcessProposal, error) {
	if len(request.Txs) > 0 && a.shouldReject() {
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
	}
	return a.sequenceApplication.ProcessProposal(ctx, request)
}

// Of the four validators that process a block, the second crashes after its prevote, and the third rejects it. The
// fourth completes the polka, which locks half of the power on a block that needs the third's precommit.
func TestPolkaOverrulesRejectionByApplication(t *testing.T) {
	t.Parallel()
	var callCount, secondIndex atomic.Int64
	var applications [4]abci.Application
	crashed, reportCrash := context.WithCancel(t.Context())
	defer reportCrash()
	for index := range applications {
		applications[index] = &rejectingApplication{shouldReject: func() bool {
			callNumber := callCount.Add(1)
			switch callNumber {
			case 2:
				secondIndex.Store(int64(index))
			case 4:
				<-crashed.Done()
			}
			return callNumber == 3
		}}
	}
	run := startRunWithApplications(t, applications, [4]int64{3600, 3600, 3600, 3600})
	run.waitForBlocks(run.nodes[0], 8)
	run.submitUntilAccepted(run.nodes[0], []byte("0"))
	shell.WaitUntil(t, "every validator processes the block", func() bool { return callCount.Load() >= 4 })
	time.Sleep(300 * time.Millisecond) // The second validator's prevote reaches its peers.
	run.applyFault(scenario.Kill, fmt.Sprint("node:", secondIndex.Load()+1))
	reportCrash()
	run.requireCommitted(run.nodes[(secondIndex.Load()+1)%4], []byte("0"))
}
