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
// keeps uncommitted state either fails the transactions that it has already executed, or changes its results again.
func (e *Executor) checkRepetition(
	ctx context.Context, state *chain.State, decision Decision, response *abci.ResponseFinalizeBlock,
	next *chain.State, started store.StartedBlock,
) error {
	earlier, fingerprint, doubt := e.unfinished.StartedBlock, computeFingerprint(next), e.findDoubt(response, next)
	isReproduced := slices.Equal(fingerprint, earlier.RejectedFingerprint)
	if isReproduced && earlier.IsFingerprintUnique || earlier.SeemsRestarted && (isReproduced || doubt == "") {
		return nil
	}
	// An application may exit at a probe, which is then the restart that the next attempt needs.
	started.RejectedFingerprint = fingerprint
	if err := e.config.Store.SaveStartedBlock(started); err != nil {
		return err
	}
	started.IsFingerprintUnique = true
	for index := 0; index < probeCount && started.IsFingerprintUnique; index++ {
		_, probe, err := e.executeDecision(ctx, state, decision)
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
func (e *Executor) findDoubt(response *abci.ResponseFinalizeBlock, next *chain.State) string {
	var agreeingPower, dissentingPower int64
	if e.unfinished.SumReports != nil {
		agreeingPower, dissentingPower = e.unfinished.SumReports(next)
	}
	isSupported := agreeingPower > dissentingPower
	switch {
	case dissentingPower > 0 && !isSupported:
		return "other validators report other results"
	case slices.ContainsFunc(response.TxResults, (*abci.ExecTxResult).IsErr) &&
		(!isSupported || !e.unfinished.SeemsRestarted):
		return "a transaction has failed"
	}
	return ""
}

// computeFingerprint covers every result on which nodes must agree, through next, the state after the block.
func computeFingerprint(next *chain.State) []byte {
	return new(sha256.Sum256(chain.MustMarshal(next.ToProto())))[:]
}
