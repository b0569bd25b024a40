package catchup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"golang.org/x/sync/errgroup"

	"github.com/haltsafe/haltsafe/internal/catchup/catchuppb"
	"github.com/haltsafe/haltsafe/internal/execution"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/store"
)

const (
	repairInterval = 2 * time.Second
	// A node with a key repairs at most repairBytesPerSecond, so that its link and its peers stay free for votes.
	repairBytesPerSecond = 1 << 20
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
		for _, damage := range slices.Backward(ranges) {
			// The node has skipped these blocks in order to vote sooner.
			if errors.Is(damage.Cause, store.ErrSkipped) && int64(platform.ReadBootClock()) < s.backfillTime.Load() {
				continue
			}
			if err := s.repairLastBlocks(ctx, damage); errors.Is(err, execution.ErrFalseChain) {
				return err
			} else if err != nil {
				s.config.Logger.Debug("cannot repair blocks yet", "last_height", damage.LastHeight, "error", err)
			} else {
				hasProgressed = true
			}
		}
	}
	return ctx.Err()
}

// repairLastBlocks takes one batch from one peer, so that wrong data has a known source.
func (s *Syncer) repairLastBlocks(ctx context.Context, damage store.Damage) error {
	holders := s.peers.listPeers(hasBlock(damage.LastHeight))
	if len(holders) == 0 {
		return errNoPeer
	}
	peer, batchSize := holders[0], maxPipelineBytes/s.config.Executor.State().Params.MaxBlockBytes
	firstHeight := max(damage.FirstHeight, damage.LastHeight-batchSize+1)
	s.peers.updatePeer(peer, func(status *peerStatus) {
		firstHeight = min(max(firstHeight, status.base), damage.LastHeight)
	})
	proof, err := s.fetchStateProof(ctx, peer, firstHeight-1)
	if err != nil {
		return err
	}
	entries := make([]store.Entry, damage.LastHeight-firstHeight+1)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requestsPerPeer)
	for index := range entries {
		group.Go(func() (err error) {
			entries[index], err = s.fetchEntry(ctx, peer, firstHeight+int64(index))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	switch err = s.config.Executor.RepairBlocks(proof.state, entries); {
	case err == nil:
		s.config.Logger.Info("repaired blocks",
			"first_height", firstHeight, "last_height", damage.LastHeight, "peer", peer)
		for _, entry := range entries {
			if s.hasKey() && err == nil {
				err = sleep(ctx, time.Duration(len(entry.Encoded))*time.Second/repairBytesPerSecond)
			}
		}
	case errors.Is(err, execution.ErrInvalidBlock):
		s.rejectPeer(peer, err)
	}
	return err
}

// fetchEntry returns the block and results of height from peer. No hash covers events, so a second peer, if
// one holds the height, must report the same.
func (s *Syncer) fetchEntry(ctx context.Context, peer p2p.ID, height int64) (store.Entry, error) {
	isSource := func(status *peerStatus) bool { return status.id == peer }
	fetched, err := s.fetchBlock(ctx, isSource, height)
	if err != nil {
		return store.Entry{}, err
	}
	results, err := s.fetchResults(ctx, isSource, height)
	if err != nil {
		return store.Entry{}, err
	}
	switch confirmation, err := s.fetchResults(ctx, hasBlock(height).without(peer), height); {
	case errors.Is(err, errNoPeer):
	case err != nil:
		return store.Entry{}, err
	case !reflect.DeepEqual(listEvents(results), listEvents(confirmation)):
		return store.Entry{}, fmt.Errorf("two peers report different events for height %d", height)
	}
	return store.Entry{Block: fetched.block, Encoded: fetched.encoded, Commit: fetched.commit, Results: results}, nil
}

func (s *Syncer) fetchResults(
	ctx context.Context, filter peerFilter, height int64,
) (*abci.ResponseFinalizeBlock, error) {
	request := &catchuppb.Request{Kind: catchuppb.Request_RESULTS, Height: height}
	answer, err := s.client.fetchFromAny(ctx, filter, request)
	if err != nil {
		return nil, err
	}
	results := &abci.ResponseFinalizeBlock{}
	if err := results.Unmarshal(answer.Results); err != nil {
		s.rejectPeer(answer.peer, err)
		return nil, err
	}
	return results, nil
}

func listEvents(results *abci.ResponseFinalizeBlock) [][]abci.Event {
	events := [][]abci.Event{results.Events}
	for _, result := range results.TxResults {
		events = append(events, result.Events)
	}
	return events
}
