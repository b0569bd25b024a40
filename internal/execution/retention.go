package execution

import (
	"errors"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/store"
)

const (
	// maxPinnedBytes bounds the blocks that peers can keep from being pruned: two hours of full ones.
	maxPinnedBytes = 4 << 30
	// maxPowerDrift is the share of the voting power that may move between two links.
	maxPowerDrift = 0.1
)

// PinBlocks exempts the blocks from height on from pruning, until the next call. Zero exempts none.
func (e *Executor) PinBlocks(height int64) { e.pinnedHeight.Store(height) }

func (e *Executor) pruneBlocks(height, applicationRetainHeight int64) error {
	if e.config.RetainBlocks == 0 {
		return nil
	}
	// saveLinks reads the last two blocks.
	retainHeight := min(applicationRetainHeight, height-max(2, e.config.RetainBlocks)+1)
	if pinned := e.pinnedHeight.Load(); 0 < pinned && pinned < retainHeight {
		retainHeight = max(pinned, e.config.Store.FindHeightBefore(retainHeight, maxPinnedBytes))
	}
	if e.config.ReleaseBlocks != nil {
		retainHeight = e.config.ReleaseBlocks(retainHeight)
	}
	return e.config.Store.Prune(retainHeight)
}

// computePowerDrift returns the share of the total power that has moved between the two sets.
func computePowerDrift(before, after *chain.ValidatorSet) (drift float64) {
	for index := range before.Len() {
		validator := before.At(index)
		oldShare := float64(validator.Power) / float64(before.TotalPower())
		drift += max(0, oldShare-float64(after.GetPower(validator.Address))/float64(after.TotalPower()))
	}
	return drift
}

// saveLinks runs before block is stored. It keeps the invariant that more than 2/3 of every set since the last
// link signed each later commit, so the links lead from any height to every retained block. It adds one at each
// maxPowerDrift.
func (e *Executor) saveLinks(state *chain.State, block *chain.Block) error {
	blockStore := e.config.Store
	// A failed restore may have left links far above the state.
	last, err := blockStore.LoadLinkThrough(block.Header.Height)
	if errors.Is(err, store.ErrNotFound) {
		return e.saveLinkBefore(block)
	}
	if err != nil {
		return err
	}
	if last.Header.Height >= state.Height {
		return nil
	}
	if !e.powerRange.checkCommit(last, state, block.LastCommit) {
		previous, _, err := blockStore.LoadBlockSummary(state.Height)
		if err != nil {
			return ignoreUnavailable(err)
		}
		if err := e.saveLinkBefore(previous); err != nil {
			return err
		}
		if last, err = blockStore.LoadLinkThrough(state.Height); err != nil {
			return ignoreUnavailable(err)
		}
	}
	trusted := last.NextValidators
	if trusted.Hash() != state.Validators.Hash() && computePowerDrift(trusted, state.Validators) > maxPowerDrift {
		return e.saveLinkBefore(block)
	}
	return nil
}

func (e *Executor) saveLinkBefore(next *chain.Block) error {
	link, err := e.config.Store.BuildLink(next)
	if err != nil {
		return ignoreUnavailable(err)
	}
	return e.config.Store.SaveLink(link)
}

// ignoreUnavailable leaves a link to a later block if its own precedes genesis or a snapshot, or is damaged.
func ignoreUnavailable(err error) error {
	if errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrDamaged) {
		return nil
	}
	return err
}
