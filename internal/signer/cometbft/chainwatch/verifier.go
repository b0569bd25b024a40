package chainwatch

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	cmttypes "github.com/cometbft/cometbft/types"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	cacheSize = 2 * lease.WindowSize
	// maxBacklogLength is the most new blocks that a poll verifies without skipping any. A key whose node has been away
	// stays the incumbent only if every commit since is known.
	maxBacklogLength = 128
)

var errUntrusted = errors.New("too few trusted validators have signed it; if the chain was relaunched, or the " +
	"blocks between are pruned, run `haltsafe signer resume --trust-rpc`")

// tip is a verified header, with the canonical commits before it. It is immutable.
type tip struct {
	height int64
	// header is nil in a tip that is only the stored trust root.
	header     *cmttypes.Header
	validators validatorSet
	// commits are consecutive. They are the last lease.WindowSize, or more if the poll has verified more.
	commits []lease.Commit
	// revision is that of the trust root from which the tip was verified.
	revision uint64
}

// getHeight returns the height of the verified header, or zero.
func (t *tip) getHeight() int64 {
	if t == nil || t.header == nil {
		return 0
	}
	return t.height
}

// isTrusted reports whether the tip vouches for a header that signers have committed. Without a trusting
// period, the validators of the tip always count as punishable.
func (t *tip) isTrusted(header *cmttypes.Header, signers validatorSet) bool {
	return len(t.validators) == 0 || t.header != nil && bytes.Equal(header.ValidatorsHash, t.header.NextValidatorsHash) ||
		chain.IsTrustedPower(t.validators.sumPowerOf(signers), t.validators.sumPower(), true)
}

// verifier is a light client without a trusting period, which a long halt would outlast. Its caches let the RPCs of
// one chain share the work, without a slow one delaying the others.
type verifier struct {
	// sets are indexed by their hash, and signers by that of the header.
	sets, signers *lru.Cache[string, validatorSet]
	commitMutex   sync.Mutex
}

func newVerifier() *verifier {
	sets, _ := lru.New[string, validatorSet](cacheSize) // fails only for a size below 1
	signers, _ := lru.New[string, validatorSet](cacheSize)
	return &verifier{sets: sets, signers: signers}
}

// advanceTip verifies the latest blocks of an RPC, and returns how far it got.
func (v *verifier) advanceTip(ctx context.Context, rpc *client, trusted *tip, status syncInfo) (*tip, error) {
	if trusted.getHeight() >= status.LatestHeight {
		return trusted, nil
	}
	// The trusted height is read again, because its commit was not canonical while its block was the latest.
	startHeight := trusted.getHeight()
	firstHeight := max(1, startHeight, status.EarliestHeight)
	if startHeight == 0 || status.LatestHeight-startHeight > maxBacklogLength {
		firstHeight = max(firstHeight, status.LatestHeight-lease.WindowSize)
	}
	prefetched := v.prefetchHeights(ctx, rpc, firstHeight, status.LatestHeight)
	for trusted.getHeight() < status.LatestHeight {
		lowest := max(trusted.getHeight()+1, status.EarliestHeight)
		height := max(lowest, firstHeight)
		next, err := v.verifyHeight(ctx, prefetched, trusted, height, status.EarliestHeight)
		lowest = max(lowest, trusted.height)
		for errors.Is(err, errUntrusted) && height > lowest {
			height = lowest + (height-lowest)/2
			next, err = v.verifyHeight(ctx, prefetched, trusted, height, status.EarliestHeight)
		}
		if err != nil {
			return trusted, err
		}
		keptCount := max(lease.WindowSize, int(min(maxBacklogLength, next.height-startHeight)))
		next.commits = next.commits[max(0, len(next.commits)-keptCount):]
		trusted = next
	}
	return trusted, nil
}

func (v *verifier) verifyHeight(
	ctx context.Context, rpc *prefetchedClient, trusted *tip, height, earliestHeight int64,
) (*tip, error) {
	signed, err := rpc.getSignedHeader(ctx, height)
	if err != nil {
		return nil, err
	}
	validators, err := v.getValidators(ctx, rpc.client, height, signed.ValidatorsHash)
	if err != nil {
		return nil, err
	}
	signers, err := v.getSigners(signed, validators)
	if err != nil {
		return nil, err
	}
	if !trusted.isTrusted(signed.Header, signers) {
		return nil, fmt.Errorf("header %d does not follow from header %d: %w", height, trusted.height, errUntrusted)
	}
	next := &tip{height: height, header: signed.Header, validators: validators, revision: trusted.revision}
	// The first block of a chain that was relaunched at the next height holds no commit, and a pruned block's
	// commit is not served.
	if trusted.header == nil || height != trusted.height+1 || signed.LastBlockID.IsZero() || height <= earliestHeight {
		return next, nil
	}
	previous, err := rpc.getSignedHeader(ctx, height-1)
	if err != nil {
		return nil, err
	}
	commit, err := trusted.validators.readCommit(previous.Commit, signed.Header)
	next.commits = append(slices.Clone(trusted.commits), commit)
	return next, err
}

func (v *verifier) getValidators(ctx context.Context, rpc *client, height int64, hash []byte) (validatorSet, error) {
	if validators, found := v.sets.Get(string(hash)); found {
		return validators, nil
	}
	validators, err := rpc.getValidators(ctx, height)
	if err != nil {
		return nil, err
	}
	if !validators.matchesHash(hash) {
		return nil, fmt.Errorf("the validators of height %d do not have the hash %X", height, hash)
	}
	v.sets.Add(string(hash), validators)
	return validators, nil
}

func (v *verifier) getSigners(signed *cmttypes.SignedHeader, validators validatorSet) (validatorSet, error) {
	v.commitMutex.Lock()
	defer v.commitMutex.Unlock()
	hash := string(signed.Commit.BlockID.Hash)
	if signers, found := v.signers.Get(hash); found {
		return signers, nil
	}
	signers, err := validators.verifyCommit(signed.ChainID, signed.Commit)
	if err == nil {
		v.signers.Add(hash, signers)
	}
	return signers, err
}
