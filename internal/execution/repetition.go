package execution

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/store"
)

// probeCount bounds the executions that follow a doubtful one. With two, a state that alternates is not taken for one
// that a restart has reset.
const probeCount = 2

// ErrRepetitionRejected means that an execution of an unfinished block may have run on uncommitted state. The node must
// start again, with Config.HasRejectedRepetition.
var ErrRepetitionRejected = errors.New("the application may have executed the block on uncommitted state; " +
	"nothing was committed; restart the application")

// checkRepetition judges response, an execution of an unfinished block whose results nobody proves. An application that
// keeps uncommitted state either fails the transactions that it has already executed, or changes its hash again.
func (e *Executor) checkRepetition(
	ctx context.Context, state *chain.State, decision Decision, response *abci.ResponseFinalizeBlock,
	started store.StartedBlock,
) error {
	earlier, fingerprint := e.unfinished.StartedBlock, computeFingerprint(response)
	doubt, err := e.findDoubt(state, decision, response)
	if err != nil {
		return err
	}
	isReproduced := slices.Equal(fingerprint, earlier.RejectedFingerprint)
	if isReproduced && earlier.IsFingerprintUnique || earlier.SeemsRestarted && (isReproduced || doubt == "") {
		return nil
	}
	started.RejectedFingerprint, started.IsFingerprintUnique = fingerprint, true
	for index := 0; index < probeCount && started.IsFingerprintUnique; index++ {
		probe, err := e.finalizeBlock(ctx, state, decision.Block, decision.ID, nil)
		if err != nil {
			return err
		}
		started.IsFingerprintUnique = !slices.Equal(computeFingerprint(probe), fingerprint)
		if index == 0 && !started.IsFingerprintUnique && doubt == "" {
			return nil
		}
	}
	if err := e.config.Store.SaveStartedBlock(started); err != nil {
		return err
	}
	return fmt.Errorf("%s: %w", cmp.Or(doubt, "two executions differ"), ErrRepetitionRejected)
}

// findDoubt returns why response looks like a second execution, or an empty string. Reports of under a third of the
// power prove nothing, so they excuse a failed transaction only beside a sign of a restart.
func (e *Executor) findDoubt(
	state *chain.State, decision Decision, response *abci.ResponseFinalizeBlock,
) (string, error) {
	var agreeingPower, dissentingPower int64
	if e.unfinished.SumReports != nil {
		next, err := state.Advance(decision.Block, decision.ID, response, computeResultsHash(response.TxResults))
		if err != nil {
			return "", err
		}
		agreeingPower, dissentingPower = e.unfinished.SumReports(next)
	}
	isSupported := agreeingPower > dissentingPower
	switch {
	case dissentingPower > 0 && !isSupported:
		return "other validators report other results", nil
	case slices.ContainsFunc(response.TxResults, (*abci.ExecTxResult).IsErr) &&
		(!isSupported || !e.unfinished.SeemsRestarted):
		return "a transaction has failed", nil
	}
	return "", nil
}

// computeFingerprint covers the application hash and the result codes.
func computeFingerprint(response *abci.ResponseFinalizeBlock) []byte {
	return new(sha256.Sum256(fmt.Appendf(nil, "%x %d", response.AppHash, GetResultCodes(response))))[:]
}
