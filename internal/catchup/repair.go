package catchup

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/store"
)

const (
	repairInterval = 2 * time.Second
	// A node with a key repairs at most repairBytesPerSecond, so that its link and its peers stay free for votes.
	repairBytesPerSecond = 1 << 20
	// A batch ends at maxRepairBlocks, or once it has maxRepairBytes.
	maxRepairBlocks = 64
	maxRepairBytes  = 32 << 20
	// A scrub reads scrubBytesPerSecond, and counts a height as at least minScrubbedBytes.
	scrubInterval       = 24 * time.Hour
	scrubBytesPerSecond = 4 << 20
	minScrubbedBytes    = 8 << 10
)

// scrubStore reads every retained block after the start and then daily, so that damage is found while peers
// still hold the blocks. The store records what it finds.
func (s *Syncer) scrubStore(ctx context.Context) error {
	for {
		budget := 0
		for height := s.config.Store.Height(); height >= s.config.Store.Base(); height-- {
			for budget <= 0 || s.isCatchingUp.Load() {
				if err := sleep(ctx, time.Second); err != nil {
					return err
				}
				budget = scrubBytesPerSecond
			}
			size, _ := s.config.Store.CheckHeight(height)
			budget -= max(size, minScrubbedBytes)
		}
		if err := sleep(ctx, scrubInterval); err != nil {
			return err
		}
	}
}

// repairDamage reports damaged heights and fetches them again. It works downward, because the header above
// a range authenticates it.
func (s *Syncer) repairDamage(ctx context.Context) error {
	var reported []store.Damage
	for hasProgressed := false; hasProgressed || sleep(ctx, repairInterval) == nil; {
		ranges := s.config.Store.ListDamage()
		for _, damage := range ranges {
			if !slices.ContainsFunc(reported, func(d store.Damage) bool { return errors.Is(d.Cause, damage.Cause) }) {
				level := slog.LevelError
				if errors.Is(damage.Cause, store.ErrSkipped) {
					level = slog.LevelInfo
				}
				s.config.Logger.Log(ctx, level, "blocks are damaged or missing; fetching them from peers",
					"first_height", damage.FirstHeight, "last_height", damage.LastHeight, "error", damage.Cause)
			}
		}
		reported = ranges
		if len(ranges) > 0 && !hasProgressed {
			s.client.refreshPeers(ctx)
		}
		hasProgressed = false
		var problem string
		for _, damage := range slices.Backward(ranges) {
			// The node has skipped these blocks in order to vote sooner.
			if errors.Is(damage.Cause, store.ErrSkipped) && int64(platform.ReadBootClock()) < s.backfillTime.Load() {
				continue
			}
			if err := s.repairRange(ctx, damage); errors.Is(err, execution.ErrFalseChain) {
				return err
			} else if err != nil {
				if errors.Is(err, errUnconfirmedEvents) {
					problem = err.Error()
				}
				s.config.Logger.Debug("cannot repair blocks yet", "last_height", damage.LastHeight, "error", err)
			} else {
				hasProgressed = true
			}
		}
		s.repairProblem.Store(problem)
	}
	return ctx.Err()
}

// repairRange stores the highest batch of damage that a peer supplies.
func (s *Syncer) repairRange(ctx context.Context, damage store.Damage) error {
	isFinal := func(err error) bool {
		return err == nil || errors.Is(err, errUnconfirmedEvents) || errors.Is(err, execution.ErrFalseChain)
	}
	err := s.repairLastBlocks(ctx, damage)
	if isFinal(err) {
		return err
	}
	mayHoldPart := func(status *peerStatus) bool {
		return status.base <= damage.LastHeight && status.height >= damage.FirstHeight
	}
	replies := s.client.pollPeers(ctx, mayHoldPart, newRangeRequest(damage), isAnyReply)
	slices.SortFunc(replies, func(a, b *reply) int { return cmp.Compare(b.IntactLastHeight, a.IntactLastHeight) })
	for _, answer := range replies {
		if peerErr := s.repairBatch(ctx, answer, damage); isFinal(peerErr) {
			return peerErr
		}
	}
	return err
}

func newRangeRequest(damage store.Damage) *catchuppb.Request {
	return &catchuppb.Request{Kind: catchuppb.Request_STATUS, Height: damage.LastHeight}
}

// repairLastBlocks asks the fastest peer that may hold the last block of damage.
func (s *Syncer) repairLastBlocks(ctx context.Context, damage store.Damage) error {
	answer, err := s.client.fetchFromAny(ctx, hasBlock(damage.LastHeight), newRangeRequest(damage))
	if err != nil {
		return err
	}
	return s.repairBatch(ctx, answer, damage)
}

// fetchStateInGap returns the state of a height within damage. The next header must satisfy the trust rule for the
// node's last block, or for the one below damage. A gap can outlast any stake, so that one counts only within the
// evidence period.
func (s *Syncer) fetchStateInGap(
	ctx context.Context, peer p2p.ID, height int64, damage store.Damage,
) (*chain.State, error) {
	proof, err := s.fetchStateProof(ctx, peer, height)
	if err != nil {
		return nil, err
	}
	now := s.config.Now()
	err = newTrustAnchor(s.config.Executor.State()).checkTrust(proof.toLink(), now)
	if below, loadErr := s.config.Store.LoadState(damage.FirstHeight - 1); err != nil && loadErr == nil {
		if anchor := newTrustAnchor(below); anchor.isPunishable(now) {
			err = anchor.checkTrust(proof.toLink(), now)
		}
	}
	return proof.state, err
}

// getHeldRange returns the heights of damage that the answer to a range request offers.
func getHeldRange(answer *reply, damage store.Damage) (firstHeight, lastHeight int64, isUsable bool) {
	firstHeight, lastHeight = answer.Base, answer.Height
	if answer.IntactFirstHeight > 0 {
		firstHeight, lastHeight = answer.IntactFirstHeight, answer.IntactLastHeight
	}
	firstHeight, lastHeight = max(firstHeight, damage.FirstHeight), min(lastHeight, damage.LastHeight)
	isUsable = firstHeight < lastHeight || firstHeight == lastHeight && lastHeight == damage.LastHeight
	return firstHeight, lastHeight, isUsable
}

// repairBatch takes one batch from the peer that has answered a range request, so that wrong data has a known source.
func (s *Syncer) repairBatch(ctx context.Context, answer *reply, damage store.Damage) (err error) {
	peer := answer.peer
	firstHeight, lastHeight, isUsable := getHeldRange(answer, damage)
	var after *chain.State
	switch {
	case !isUsable:
		return errNoPeer
	case lastHeight < damage.LastHeight:
		lastHeight-- // No header proves the results of the peer's last block.
		if after, err = s.fetchStateInGap(ctx, peer, lastHeight, damage); err != nil {
			return err
		}
	}
	firstHeight = max(firstHeight, lastHeight+1-maxRepairBlocks)
	if err = s.repairHeights(ctx, peer, firstHeight, lastHeight, after); errors.Is(err, errUnverifiable) {
		return s.repairHeights(ctx, peer, lastHeight, lastHeight, after)
	}
	return err
}

// fetchEntries returns the entries that end at lastHeight, as far down to before as maxRepairBytes allows. The size
// limit of those heights is unknown, since votes change it.
func (s *Syncer) fetchEntries(
	ctx context.Context, peer p2p.ID, before *chain.State, lastHeight int64, after *chain.State,
) ([]store.Entry, error) {
	entries := make([]store.Entry, lastHeight-before.Height)
	group, groupContext := errgroup.WithContext(ctx)
	slots, firstIndex := semaphore.NewWeighted(requestsPerPeer), len(entries)
	var fetchedBytes atomic.Int64
	for firstIndex > 0 && slots.Acquire(groupContext, 1) == nil && fetchedBytes.Load() < maxRepairBytes {
		firstIndex--
		entry, height := &entries[firstIndex], before.Height+1+int64(firstIndex)
		group.Go(func() (err error) {
			defer slots.Release(1)
			*entry, err = s.fetchEntry(groupContext, peer, height, before.Rules, s.newRepairVerifier(height, lastHeight, after))
			fetchedBytes.Add(int64(len(entry.Encoded) + entry.Results.Size()))
			return err
		})
	}
	return entries[firstIndex:], cmp.Or(group.Wait(), ctx.Err())
}

// repairHeights stores the heights up to lastHeight that fetchEntries returns.
func (s *Syncer) repairHeights(
	ctx context.Context, peer p2p.ID, firstHeight, lastHeight int64, after *chain.State,
) error {
	proof, err := s.fetchStateProof(ctx, peer, firstHeight-1)
	if err != nil {
		return err
	}
	entries, err := s.fetchEntries(ctx, peer, proof.state, lastHeight, after)
	if fetchedHeight := lastHeight + 1 - int64(len(entries)); err == nil && fetchedHeight > firstHeight {
		firstHeight = fetchedHeight
		proof, err = s.fetchStateProof(ctx, peer, firstHeight-1)
	}
	if err != nil {
		return err
	}
	switch err = s.config.Executor.RepairBlocks(proof.state, after, entries); {
	case err == nil:
		s.config.Logger.Info("repaired blocks",
			"first_height", firstHeight, "last_height", lastHeight, "peer", peer)
		for _, entry := range entries {
			// During a mismatch the node cannot vote, and may need these blocks first.
			if s.hasKey() && err == nil && s.config.Executor.GetMismatch() == nil {
				err = sleep(ctx, time.Duration(len(entry.Encoded))*time.Second/repairBytesPerSecond)
			}
		}
	case errors.Is(err, execution.ErrInvalidBlock):
		s.rejectPeer(peer, err)
	}
	return err
}
