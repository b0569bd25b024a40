package execution

import (
	"cmp"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/store"
)

// CanVerifyEvents reports whether RepairBlocks verifies the events of a block that was executed under rules.
func (e *Executor) CanVerifyEvents(rules chain.RulesVersion) bool {
	_, isSupported := e.config.Application.(fastpath.EventDeriver)
	return isSupported && rules >= chain.RulesV3
}

// RepairBlocks stores a peer's copy of committed heights: the state before them, and entries with a block, its
// encoding, a commit that names both, and results. The copy is authentic if it leads to the verified state after,
// or if that is nil to the node's own next header or state, since each header covers the state before it.
// Otherwise the result is ErrInvalidBlock.
func (e *Executor) RepairBlocks(before, after *chain.State, entries []store.Entry) error {
	state := before
	for index := range entries {
		err := CompleteEntry(state, &entries[index])
		if err == nil && e.CanVerifyEvents(state.Rules) {
			err = e.config.Application.(fastpath.EventDeriver).VerifyEvents(entries[index].Results)
			entries[index].EventStatus = store.EventStatus{}
		}
		if err != nil {
			return fmt.Errorf("%w: height %d: %w", ErrInvalidBlock, state.Height+1, err)
		}
		state = entries[index].State
	}
	expected := cmp.Or(after, e.State())
	isAuthentic := IsSameState(expected, state)
	if state.Height < expected.Height {
		next, id, err := e.config.Store.LoadBlockSummary(state.Height + 1)
		if err != nil {
			return err
		}
		isAuthentic = CheckHeader(state, next, id) == nil
	}
	if !isAuthentic {
		return fmt.Errorf("%w: blocks %d to %d lead to a state other than this node's",
			ErrInvalidBlock, before.Height+1, state.Height)
	}
	if own, err := e.config.Store.LoadCommit(before.Height); err == nil && own.Block != before.LastBlockID {
		return fmt.Errorf("stored block %v of height %d is not the parent of the later blocks: %w", own.Block,
			before.Height, ErrFalseChain)
	}
	return e.config.Store.Repair(before, entries)
}

// CompleteEntry checks that entry follows state, and computes its remaining fields.
func CompleteEntry(state *chain.State, entry *store.Entry) (err error) {
	id, results := entry.Commit.Block, entry.Results.TxResults
	if err := CheckHeader(state, entry.Block, id); err != nil {
		return err
	}
	if err := state.Validators.VerifyCommit(state.ChainID, state.Height+1, entry.Commit); err != nil {
		return err
	}
	entry.TransactionHashes, err = hashBlockTransactions(entry.Block, nil)
	if err == nil {
		entry.State, err = state.Advance(entry.Block, id, entry.Results, computeResultsHash(results))
	}
	return err
}
