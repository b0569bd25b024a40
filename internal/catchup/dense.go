package catchup

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
	"github.com/haltsafe/haltsafe/internal/chain/protolimit"
)

// A block is dense if it has over minDenseElements transactions, of under denseElementBytes on average. With their
// hashes it takes up to 28 times its size in memory, so it is decoded only once it is known to be committed.
const (
	minDenseElements  = 1 << 16
	denseElementBytes = 32
)

// errUnverifiable blames no peer.
var errUnverifiable = errors.New("the commit of a dense block cannot be verified at this node's height")

// commitVerifier returns nil if the block of commit is in the chain, or errUnverifiable if that is unknown.
type commitVerifier func(commit *chain.VoteGroup) error

func isDenseBlock(encoded []byte) bool {
	limit := max(minDenseElements, len(encoded)/denseElementBytes)
	counts, _ := protolimit.CountElements(&chainpb.Block{}, encoded) // DecodeBlock refuses malformed bytes first.
	return counts.Strings > limit
}

// newHeadVerifier waits until the node's own state has the validators of height.
func (s *Syncer) newHeadVerifier(ctx context.Context, height int64) commitVerifier {
	return func(commit *chain.VoteGroup) error {
		for {
			switch state := s.config.Executor.State(); {
			case height == state.Height+1:
				return state.Validators.VerifyCommit(state.ChainID, height, commit)
			case height == state.Height+2:
				return state.NextValidators.VerifyCommit(state.ChainID, height, commit)
			case height <= state.Height || sleep(ctx, refillInterval) != nil:
				return errUnverifiable
			}
		}
	}
}

// newRepairVerifier knows only the block of lastHeight, from the state after it or the node's own next block.
func (s *Syncer) newRepairVerifier(height, lastHeight int64, after *chain.State) commitVerifier {
	return func(commit *chain.VoteGroup) error {
		if height < lastHeight {
			return errUnverifiable
		}
		state := cmp.Or(after, s.config.Executor.State())
		expected := state.LastBlockID
		if state.Height > height {
			next, _, err := s.config.Store.LoadBlockSummary(height + 1)
			if err != nil {
				return fmt.Errorf("%w: %w", errUnverifiable, err)
			}
			expected = next.LastCommit.Block
		}
		if commit.Block != expected {
			return fmt.Errorf("commit of height %d names block %v, expected %v", height, commit.Block, expected)
		}
		return nil
	}
}
