package chainwatch

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

// rootSaveInterval is the time between the renewals of a stored root.
const rootSaveInterval = 10 * time.Minute

const resetRemedy = "a chain that was reset under its ID needs a new key in a new cluster, or a new chain ID"

// otherChainError means that a server shows another chain than the root's, and is not merely behind or unreachable.
type otherChainError struct{ error }

// TrustRoot is the block from which a replica that starts verifies a chain. It is kept with the configuration, so that
// a restarted or restored replica does not take it from a node.
//
// A vote names only the chain ID, and a replica without logs has no mark. So the block is permanent: a chain that is
// below Height, or has another block there, is not followed, and no key gets a lease on it.
type TrustRoot struct {
	// Revision counts the times that the administrator has discarded the validators, or has moved a key here.
	Revision uint64 `json:"revision"`
	Height   int64  `json:"height,omitempty"`
	// BlockHash is zero for a chain's first block, and if a release up to 0.4.0 has written the root or was connected at
	// the time. Its JSON name sorts after that of Validators, so that it wins the merge against a copy from which that
	// release has dropped it.
	BlockHash chain.Hash `json:"verified_hash,omitzero"`
	// Validators is empty until an RPC has shown a block, whose validators are then trusted.
	Validators validatorSet `json:"validators,omitempty"`
}

// GetRank orders the roots of one chain, by revision and then by height.
func (r TrustRoot) GetRank() uint64 { return lease.CombineRank(r.Revision, r.Height) }

// SetTrustRoot gives the stored root. A new revision discards every verified header.
func (w *Watcher) SetTrustRoot(root TrustRoot) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if root.Revision != w.root.Revision {
		w.trusted = nil
		clear(w.earlierPrecommits)
		w.rootSaveTime = time.Time{}
	}
	w.root = root
}

func (w *Watcher) getTrustRoot() TrustRoot {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.root
}

// IsAwaitingRoot reports whether height is at most the root's, while no server shows the chain. A node at that height
// needs no signature, and its server is not followed before it has caught up.
func (w *Watcher) IsAwaitingRoot(height int64) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.published == nil && height <= w.root.Height
}

// takeNewTrustRoot returns the last verified block if it is above the stored one and a write is due, or nil. After
// an upgrade a root without a block hash is due at once, because the next backups must name a block.
func (w *Watcher) takeNewTrustRoot(isClusterUpgraded bool) *TrustRoot {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isDue := time.Since(w.rootSaveTime) >= rootSaveInterval || isClusterUpgraded && w.root.BlockHash.IsZero()
	if w.trusted.getHeight() <= w.root.Height || !isDue {
		return nil
	}
	root := &TrustRoot{Revision: w.root.Revision, Height: w.trusted.height, Validators: w.trusted.validators}
	// Every launch from one genesis file can have the same first block, so the next block replaces that at once.
	if !w.trusted.header.LastBlockID.IsZero() {
		root.BlockHash, w.rootSaveTime = chain.Hash(w.trusted.header.Hash()), time.Now()
	}
	return root
}

// checkHeight fails if a chain that ends at latestHeight lacks the root's block.
func (r TrustRoot) checkHeight(latestHeight int64) error {
	if latestHeight < r.Height {
		return fmt.Errorf("its chain ends at height %d, below the verified block %d: let the node catch up; %s",
			latestHeight, r.Height, resetRemedy)
	}
	return nil
}

// checkInitialHeight fails if a chain begins above the root's block, unless the operator has discarded the validators.
func (r TrustRoot) checkInitialHeight(initialHeight int64) error {
	if initialHeight > r.Height && len(r.Validators) > 0 {
		return otherChainError{fmt.Errorf("its chain was relaunched at height %d: only if no key here has signed that "+
			"height for the former chain, run `haltsafe signer resume --trust-rpc`", initialHeight)}
	}
	return nil
}

// checkChain fails if the chain of rpc lacks the root's block, unless it may have pruned that.
func (r TrustRoot) checkChain(ctx context.Context, rpc *client, status syncInfo) error {
	if err := r.checkHeight(status.LatestHeight); err != nil {
		return err
	}
	if status.EarliestHeight > r.Height && len(r.Validators) > 0 {
		first, err := rpc.getSignedHeader(ctx, status.EarliestHeight)
		if err == nil && first.LastBlockID.IsZero() {
			return r.checkInitialHeight(first.Height)
		}
		// An error from the node itself means that it has pruned that block too. Any other shows nothing.
		if errors.As(err, new(*rpctypes.RPCError)) {
			return nil
		}
		return err
	}
	if status.EarliestHeight > r.Height || r.BlockHash.IsZero() {
		return nil
	}
	signed, err := rpc.getSignedHeader(ctx, r.Height)
	if err == nil && !bytes.Equal(signed.Commit.BlockID.Hash, r.BlockHash[:]) {
		return otherChainError{fmt.Errorf("its block %d is not the verified one: %s", r.Height, resetRemedy)}
	}
	return err
}

// checkSources returns the name of each source, and its result of checkChain.
func (w *Watcher) checkSources(ctx context.Context, root TrustRoot) (names []string, errs []error) {
	w.mutex.Lock()
	endpoints := slices.Collect(maps.Values(w.endpoints))
	w.mutex.Unlock()
	names, errs = make([]string, len(endpoints)), make([]error, len(endpoints))
	var calls sync.WaitGroup
	for index, asked := range endpoints {
		calls.Go(func() {
			status, err := asked.rpc.getStatus(ctx)
			if err == nil {
				err = root.checkChain(ctx, asked.rpc, status)
			}
			names[index], errs[index] = RedactURLs(asked.name), err
		})
	}
	calls.Wait()
	return names, errs
}

// checkPrunedRoot is for a server that has pruned the root's block. It fails if any source shows another chain.
func (w *Watcher) checkPrunedRoot(ctx context.Context, root TrustRoot) error {
	names, errs := w.checkSources(ctx, root)
	for index, err := range errs {
		if errors.As(err, new(otherChainError)) {
			return fmt.Errorf("it has pruned block %d, and RPC %s disagrees: %w", root.Height, names[index], err)
		}
	}
	return nil
}

// CheckTrustRoot returns a report for each source, with an Error unless its chain has the block of root.
func (w *Watcher) CheckTrustRoot(ctx context.Context, root TrustRoot) []Report {
	names, errs := w.checkSources(ctx, root)
	reports := make([]Report, len(names))
	for index, err := range errs {
		if reports[index].Address = names[index]; err != nil {
			reports[index].Error = fmt.Sprintf("%.300v", err)
		}
	}
	return reports
}
