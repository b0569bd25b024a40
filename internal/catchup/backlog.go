package catchup

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/platform"
)

const (
	// These estimate the size of a built-in snapshot, in which the last chunk of each table may be tiny.
	builtInChunkBytes = 512 << 10
	builtInTableCount = 5
	// A halted chain may be waiting for this node's vote, which is worth a snapshot that saves maxHaltedBacklogBytes.
	maxHaltedBacklogBytes = 8 << 20
	// haltedIntervalCount block intervals after the peers' last block, the chain counts as halted.
	haltedIntervalCount = 5
	// minSkippedBlocks is the least lag at which a node asks for snapshots.
	minSkippedBlocks = 12
	// The skipped blocks are fetched after one to two times backfillDelay.
	backfillDelay = 10 * time.Second
)

// backlogSkipper restores a snapshot when the blocks before it would take much longer. Otherwise the time to return
// from an old backup would grow with the peers' retained window.
type backlogSkipper struct {
	*Syncer
	appliedCount, appliedBytes int64
	// offers is fetched beside the blocks, and again at nextOfferTime.
	offers        *future[[]*offer]
	nextOfferTime time.Time
}

func (b *backlogSkipper) getMaxBacklogBytes() int64 {
	haltTimeout := haltedIntervalCount * b.config.Executor.State().Params.BlockInterval()
	if b.hasKey() && b.config.Now().Sub(b.peers.getHeadTime()) > haltTimeout {
		return min(b.config.MaxBacklogBytes, maxHaltedBacklogBytes)
	}
	return b.config.MaxBacklogBytes
}

// selectOffers runs after each applied block, and returns the snapshots that are worth restoring.
func (b *backlogSkipper) selectOffers(ctx context.Context, blockBytes int) []*offer {
	b.appliedCount++
	b.appliedBytes += int64(blockBytes)
	height := b.getHeight()
	minHeight := height + minSkippedBlocks
	if b.config.MaxBacklogBytes == 0 || b.peers.getMaxHeight() <= minHeight {
		return nil
	}
	if !time.Now().Before(b.nextOfferTime) {
		b.nextOfferTime = time.Now().Add(longSuspension)
		b.offers = startFuture(ctx, func(ctx context.Context) ([]*offer, error) {
			return b.fetchOffers(ctx, isAbove(minHeight), minHeight, b.config.HaltHeight), nil
		})
	}
	return slices.DeleteFunc(slices.Clone(b.offers.getValueIfReady()), func(candidate *offer) bool {
		snapshotBytes := max(0, int64(candidate.description.Chunks)-builtInTableCount) * builtInChunkBytes
		skippedBytes := float64(int64(candidate.description.Height)-height) * float64(b.appliedBytes/b.appliedCount)
		return skippedBytes <= float64(snapshotBytes+b.getMaxBacklogBytes())
	})
}

func (b *backlogSkipper) skipBacklog(ctx context.Context, offers []*offer) error {
	b.backfillTime.Store(int64(platform.ReadBootClock() + backfillDelay + rand.N(backfillDelay)))
	err := b.restoreFirstOffer(ctx, offers)
	b.offers = nil
	b.nextOfferTime = time.Now().Add(longSuspension)
	if !errors.Is(err, errNoSnapshot) {
		return err
	}
	b.config.Logger.Debug("continuing with blocks", "error", err)
	return nil
}
