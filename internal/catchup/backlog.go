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
	builtInTableCount = 7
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
	// appliedCount and appliedBytes count the blocks since startTime.
	appliedCount, appliedBytes int64
	startTime                  time.Time
	// offers is fetched beside the blocks, and again at nextOfferTime.
	offers        *future[[]*offer]
	nextOfferTime time.Time
	verification  *future[*verifiedOffer]
}

// mayBlockChain reports whether the node has a key, for whose vote a halted chain may be waiting.
func (s *Syncer) mayBlockChain() bool {
	haltTimeout := haltedIntervalCount * s.config.Executor.State().Params.BlockInterval()
	return s.hasKey() && s.config.Now().Sub(s.peers.getHeadTime()) > haltTimeout
}

func (b *backlogSkipper) getMaxBacklogBytes() int64 {
	if b.mayBlockChain() {
		return min(b.config.MaxBacklogBytes, maxHaltedBacklogBytes)
	}
	return b.config.MaxBacklogBytes
}

// selectOffers counts an applied block, and returns the offers that would be worth restoring.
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
		if b.verification != nil {
			b.verification.cancel()
			b.verification = nil
		}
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

// findSnapshot runs after each applied block, and returns a verified snapshot that is worth restoring, or nil. A
// verification that takes longer than proofHedgeDelay continues beside the blocks.
func (b *backlogSkipper) findSnapshot(ctx context.Context, blockBytes int) *verifiedOffer {
	offers := b.selectOffers(ctx, blockBytes)
	if len(offers) > 0 && b.verification == nil {
		b.verification = startFuture(ctx, func(ctx context.Context) (*verifiedOffer, error) {
			return b.verifyAnyOffer(ctx, offers)
		})
		select {
		case <-b.verification.done:
		case <-time.After(proofHedgeDelay):
		}
	}
	if verified := b.verification.getValueIfReady(); verified != nil && slices.Contains(offers, verified.offer) {
		return verified
	}
	return nil
}

// skipBacklog gives up once the blocks would have been twice as fast, and then leaves them as much time.
func (b *backlogSkipper) skipBacklog(ctx context.Context, candidate *verifiedOffer) error {
	b.backfillTime.Store(int64(platform.ReadBootClock() + backfillDelay + rand.N(backfillDelay)))
	blockDuration := time.Since(b.startTime) / time.Duration(b.appliedCount)
	backlogDuration := blockDuration * time.Duration(candidate.checkpoint.State.Height-b.getHeight())
	ctx, cancel := context.WithTimeout(ctx, minStallTimeout+2*backlogDuration)
	defer cancel()
	restoreTime := time.Now()
	err := b.restoreOffer(ctx, candidate)
	b.offers = nil
	b.nextOfferTime = time.Now().Add(max(longSuspension, time.Since(restoreTime)))
	b.resetMeasurement()
	if !errors.Is(err, errNoSnapshot) {
		return err
	}
	b.config.Logger.Debug("continuing with blocks", "error", err)
	return nil
}

func (b *backlogSkipper) resetMeasurement() {
	b.startTime, b.appliedCount, b.appliedBytes = time.Now(), 0, 0
}
