package chainwatch

import (
	"context"

	cmttypes "github.com/cometbft/cometbft/types"
	"golang.org/x/sync/errgroup"
)

// maxConcurrentRequestCount limits one poll's requests to a server. It exceeds lease.WindowSize, so a poll that follows
// the chain needs one round trip for its commits.
const maxConcurrentRequestCount = 16

// headerResult is the outcome of one commit request.
type headerResult struct {
	signed *cmttypes.SignedHeader
	err    error
}

// prefetchedClient answers getSignedHeader from results, which begin at firstHeight, and other heights from client.
type prefetchedClient struct {
	*client
	firstHeight int64
	results     []headerResult
}

func (c *prefetchedClient) getSignedHeader(ctx context.Context, height int64) (*cmttypes.SignedHeader, error) {
	index := height - c.firstHeight
	if index >= 0 && index < int64(len(c.results)) && c.results[index] != (headerResult{}) {
		return c.results[index].signed, c.results[index].err
	}
	return c.client.getSignedHeader(ctx, height)
}

// prefetchHeights requests the headers from firstHeight to lastHeight concurrently, and then their validator sets. It
// verifies no header, and starts no request after one has failed.
func (v *verifier) prefetchHeights(ctx context.Context, rpc *client, firstHeight, lastHeight int64) *prefetchedClient {
	results := make([]headerResult, max(0, lastHeight-firstHeight+1))
	requests, failure := errgroup.WithContext(ctx)
	requests.SetLimit(maxConcurrentRequestCount)
	for index := range results {
		requests.Go(func() error {
			if failure.Err() == nil {
				results[index].signed, results[index].err = rpc.getSignedHeader(ctx, firstHeight+int64(index))
			}
			return results[index].err
		})
	}
	prefetched := &prefetchedClient{rpc, firstHeight, results}
	if requests.Wait() != nil || ctx.Err() != nil {
		return prefetched
	}
	// Only the last sets are requested, because the cache would not hold all those of a long backlog.
	heightsBySetHash := map[string]int64{}
	for _, result := range results[max(0, len(results)-maxConcurrentRequestCount):] {
		heightsBySetHash[string(result.signed.NextValidatorsHash)] = result.signed.Height + 1
		heightsBySetHash[string(result.signed.ValidatorsHash)] = result.signed.Height
	}
	for hash, height := range heightsBySetHash {
		requests.Go(func() error {
			_, err := v.getValidators(ctx, rpc, height, []byte(hash))
			return err
		})
	}
	_ = requests.Wait() // this only fills the cache: verifyHeight repeats a failed request, and reports its error
	return prefetched
}
