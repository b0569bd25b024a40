package execution

import (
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
	hasFailure := slices.ContainsFunc(response.TxResults, (*abci.ExecTxResult).IsErr)
	isReproduced := slices.Equal(fingerprint, earlier.RejectedFingerprint)
	if isReproduced && earlier.IsFingerprintUnique || earlier.SeemsRestarted && (isReproduced || !hasFailure) {
		return nil
	}
	started.RejectedFingerprint, started.IsFingerprintUnique = fingerprint, true
	for index := 0; index < probeCount && started.IsFingerprintUnique; index++ {
		probe, err := e.finalizeBlock(ctx, state, decision.Block, decision.ID, nil)
		if err != nil {
			return err
		}
		started.IsFingerprintUnique = !slices.Equal(computeFingerprint(probe), fingerprint)
		if index == 0 && !started.IsFingerprintUnique && !hasFailure {
			return nil
		}
	}
	if err := e.config.Store.SaveStartedBlock(started); err != nil {
		return err
	}
	if hasFailure {
		return fmt.Errorf("a transaction has failed: %w", ErrRepetitionRejected)
	}
	return fmt.Errorf("two executions differ: %w", ErrRepetitionRejected)
}

// computeFingerprint covers the application hash and the result codes.
func computeFingerprint(response *abci.ResponseFinalizeBlock) []byte {
	return new(sha256.Sum256(fmt.Appendf(nil, "%x %d", response.AppHash, GetResultCodes(response))))[:]
}
