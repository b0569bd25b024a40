package chainwatch

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

// searchStrideDivisor gives the step of a search as a fraction of the distance that it has covered. A million blocks
// then take about 200 requests.
const searchStrideDivisor = 16

// maxSearchInterval bounds the backoff after failed searches.
const maxSearchInterval = 8 * time.Second

type earlierPrecommits = map[chain.PublicKey]lease.EarlierPrecommit

// searchSkippedHeights looks for the last precommit of each key that the latest commits lack, at the heights that the
// observations have skipped. Another signer may have had the key there.
func (e *endpoint) searchSkippedHeights(ctx context.Context, watcher *Watcher) {
	var searchedHeight int64
	for interval := pollInterval; platform.Sleep(ctx, interval); {
		watcher.mutex.Lock()
		observation, isBehind, keys := e.result.observation, e.result.isBehind, slices.Clone(watcher.keys)
		watcher.mutex.Unlock()
		if observation == nil || isBehind || len(observation.Commits) == 0 {
			continue
		}
		for _, commit := range observation.Commits {
			keys = slices.DeleteFunc(keys, func(key chain.PublicKey) bool { return commit.Precommits[key].IsTagged() })
		}
		found, err := e.rpc.searchPrecommits(ctx, keys, searchedHeight+1, observation.Commits[0].Height-1)
		if err == nil {
			searchedHeight, interval = observation.Height-1, pollInterval
		} else {
			interval = min(2*interval, maxSearchInterval)
		}
		watcher.mutex.Lock()
		maps.Copy(watcher.earlierPrecommits, found)
		watcher.mutex.Unlock()
	}
}

// searchPrecommits goes down from lastHeight, and ends without an error at a block that the node has pruned.
func (c *client) searchPrecommits(
	ctx context.Context, keys []chain.PublicKey, firstHeight, lastHeight int64,
) (earlierPrecommits, error) {
	found := earlierPrecommits{}
	var lastErr error
	getStride := func(height int64) int64 { return 1 + (lastHeight-height)/searchStrideDivisor }
	for height := lastHeight; height >= firstHeight && len(keys) > 0; height -= getStride(height) {
		signed, err := c.getSignedHeader(ctx, height)
		if err != nil {
			if status, err := c.getStatus(ctx); err != nil || height <= status.EarliestHeight {
				return found, err
			}
			lastErr = err
			continue
		}
		keys = slices.DeleteFunc(keys, func(key chain.PublicKey) bool {
			precommit := findPrecommit(signed.Commit, key)
			if precommit.IsTagged() {
				found[key] = lease.EarlierPrecommit{Height: height, Timestamp: precommit.Timestamp}
			}
			return precommit.IsTagged()
		})
	}
	return found, lastErr
}

func findPrecommit(commit *cmttypes.Commit, key chain.PublicKey) lease.Precommit {
	address := key.Address()
	for _, entry := range commit.Signatures {
		if bytes.Equal(entry.ValidatorAddress, address[:]) {
			return convertPrecommit(entry)
		}
	}
	return lease.Precommit{}
}

func convertPrecommit(entry cmttypes.CommitSig) lease.Precommit {
	return lease.Precommit{
		IsPresent: entry.BlockIDFlag != cmttypes.BlockIDFlagAbsent, Timestamp: entry.Timestamp.UnixNano(),
		IsNil: entry.BlockIDFlag == cmttypes.BlockIDFlagNil,
	}
}
