package rpc

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/platform/indexdb"
	"github.com/haltsafe/haltsafe/internal/search"
	"github.com/haltsafe/haltsafe/internal/store"
)

const (
	// repairCheckInterval is how soon the indexer notices a repair while no block commits.
	repairCheckInterval = 500 * time.Millisecond
	// prunedHeightRetention bounds the time between two pages of one search.
	prunedHeightRetention = 2 * time.Minute
)

// eventIndexer makes the event index converge to the retained, published blocks whose events are complete. It compares
// the two sets of heights, so an upgrade, a crash, a snapshot and a repair need no code of their own. It runs on the
// workers of requests, one block at a time.
type eventIndexer struct {
	server   *Server
	database indexdb.Database
	// nextChange is closed and replaced after each step.
	nextChange atomic.Pointer[chan struct{}]
	// incompleteHeights are those found with errIncompleteEvents, which no repair ends.
	incompleteHeights atomic.Pointer[search.HeightSet]
	// prunedRetention is the least time for which a pruned height stays indexed, for checkPrunedMatches.
	prunedRetention time.Duration
	// openingTime is set before any read of database.
	openingTime atomic.Pointer[time.Time]
}

// newEventIndexer returns nil if the configuration disables the index.
func newEventIndexer(server *Server) *eventIndexer {
	isEnabled := server.blocks.interpreter == nil
	if server.config.IndexEvents != nil {
		isEnabled = *server.config.IndexEvents
	}
	if !isEnabled {
		return nil
	}
	indexer := &eventIndexer{server: server, prunedRetention: prunedHeightRetention}
	indexer.nextChange.Store(new(make(chan struct{})))
	indexer.incompleteHeights.Store(&search.HeightSet{})
	return indexer
}

func (x *eventIndexer) run(ctx context.Context) {
	backend := x.server.backend
	x.database.Run(ctx, indexdb.Options{
		FS: backend.IndexFS, Directory: backend.IndexDirectory, Logger: backend.Logger,
		Identity: fmt.Sprintf("events, version %d", search.FormatVersion),
		Verify: func(reader pebble.Reader) error {
			x.openingTime.Store(new(time.Now()))
			return x.verifyLastBlock(reader)
		},
	}, x.followStore)
}

// mayLackRecentlyPruned reports whether indexed may lack a height below base that was pruned within prunedRetention.
// An index that has just opened cannot tell an expired height from one that a crash has lost.
func (x *eventIndexer) mayLackRecentlyPruned(indexed search.HeightSet, base int64) bool {
	pruned := search.Range{First: x.server.backend.Genesis.GetInitialHeight(), Last: base - 1}
	return time.Since(*x.openingTime.Load()) < x.prunedRetention && !pruned.IsEmpty() &&
		len(indexed.ListMissing(pruned)) > 0
}

// verifyLastBlock detects an index of blocks that the store has lost or replaced. A block's hash covers all before it.
func (x *eventIndexer) verifyLastBlock(reader pebble.Reader) error {
	indexed, err := search.LoadHeights(reader)
	if err != nil || len(indexed) == 0 {
		return err
	}
	height := indexed[len(indexed)-1].Last
	fingerprint, err := search.LoadFingerprint(reader, height)
	if err != nil {
		return err
	}
	view, err := x.server.blocks.readBlock(height)
	if errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrDamaged) ||
		err == nil && view.computeFingerprint() != fingerprint {
		return fmt.Errorf("%w: the block store does not have its block %d", indexdb.ErrObsolete, height)
	}
	return err
}

func (v *blockView) computeFingerprint() search.Fingerprint {
	return sha256.Sum256(slices.Concat(v.id.Hash[:], v.results.AppHash))
}

func (x *eventIndexer) followStore(ctx context.Context, database *pebble.DB) error {
	// sampledBase is the store's base at sampleTime. The heights below expiredBase were pruned before the last sample.
	var expiredBase, sampledBase int64
	var sampleTime time.Time
	for ctx.Err() == nil {
		nextCommit := *x.server.nextCommit.Load()
		indexed, err := search.LoadHeights(database)
		if err != nil {
			return err
		}
		retained := x.server.getRetainedHeights()
		addedHeight := x.selectNextHeight(indexed, retained)
		if time.Since(sampleTime) >= x.prunedRetention {
			expiredBase, sampledBase, sampleTime = sampledBase, retained.First, time.Now()
		}
		hasPrunedHeight := len(indexed) > 0 && indexed[0].First < min(expiredBase, retained.First)
		if addedHeight == 0 && !hasPrunedHeight {
			x.announceChange()
			select {
			case <-ctx.Done():
			case <-nextCommit:
			case <-time.After(repairCheckInterval):
			}
			continue
		}
		if err := indexdb.WaitForCapacity(ctx, database); err != nil {
			return err
		}
		var workTime time.Duration
		if err := x.server.transport.RunOnWorker(ctx, "index events", func() (err error) {
			startTime := time.Now()
			if hasPrunedHeight {
				err = search.RemoveBlock(database, indexed[0].First)
			}
			if err == nil && addedHeight != 0 {
				err = x.addBlock(database, addedHeight)
			}
			workTime = time.Since(startTime)
			return err
		}); err != nil {
			return err
		}
		x.announceChange()
		// A backlog, such as that of an upgrade, takes at most half of a processor.
		if addedHeight != retained.Last {
			platform.Sleep(ctx, workTime)
		}
	}
	return nil
}

func (x *eventIndexer) announceChange() { close(*x.nextChange.Swap(new(make(chan struct{})))) }

func (s *Server) getRetainedHeights() search.Range {
	return search.Range{First: max(1, s.backend.Store.Base()), Last: s.getLatestHeight()}
}

// selectNextHeight returns a height of the highest gap that can be filled, or zero. It extends an indexed range, if
// there is one, so that the ranges stay few.
func (x *eventIndexer) selectNextHeight(indexed search.HeightSet, retained search.Range) int64 {
	// Blocks below the trusted one may yet be replaced.
	if getProblem := x.server.backend.GetTrustProblem; getProblem != nil && getProblem() != "" {
		return 0
	}
	missing := indexed.ListMissing(retained)
	for _, gap := range x.listUnreadableHeights() {
		missing = missing.Subtract(gap.heights)
	}
	if len(missing) == 0 {
		return 0
	}
	highest := missing[len(missing)-1]
	if indexed.Contains(highest.First - 1) {
		return highest.First
	}
	return highest.Last
}

// unreadableHeights cannot be indexed now.
type unreadableHeights struct {
	heights search.Range
	cause   error
}

func (x *eventIndexer) listUnreadableHeights() (gaps []unreadableHeights) {
	blockStore := x.server.backend.Store
	for _, damage := range slices.Concat(blockStore.ListDamage(), blockStore.ListUnconfirmedEvents()) {
		gaps = append(gaps, unreadableHeights{search.Range{First: damage.FirstHeight, Last: damage.LastHeight}, damage.Cause})
	}
	for _, heights := range *x.incompleteHeights.Load() {
		gaps = append(gaps, unreadableHeights{heights, errIncompleteEvents})
	}
	return gaps
}

// addBlock skips an unreadable block, which listUnreadableHeights has from then on.
func (x *eventIndexer) addBlock(database *pebble.DB, height int64) error {
	view, err := x.server.blocks.readBlock(height)
	// The built-in application flags only addresses, but a query may compare its amounts too. A peer's flags come from its
	// own configuration.
	indexesAll := x.server.blocks.interpreter != nil
	if err == nil && !indexesAll {
		indexesAll, err = x.server.backend.Store.MayHavePeerEvents(height)
	}
	switch {
	case errors.Is(err, store.ErrPruned) || errors.Is(err, store.ErrDamaged):
		return nil
	case err != nil:
		return err
	case errors.Is(view.eventsErr, errIncompleteEvents):
		x.incompleteHeights.Store(new(x.incompleteHeights.Load().Add(height)))
		return nil
	case view.eventsErr != nil:
		return nil
	}
	block := &search.Block{
		Height: height, Fingerprint: view.computeFingerprint(), Events: view.results.Events,
		IndexesAllAttributes: indexesAll,
	}
	for index, transaction := range view.Transactions {
		if view.isFinal(index) {
			block.Transactions = append(block.Transactions,
				abci.TxResult{Height: height, Index: uint32(index), Tx: transaction, Result: view.getResult(index)})
		}
	}
	return search.AddBlock(database, block)
}
