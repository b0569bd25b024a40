package catchup

import (
	"context"
	"errors"
	"fmt"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/haltsafe/haltsafe/internal/app/fastpath"
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/store"
)

var errUnconfirmedEvents = errors.New("connect another peer that holds that block")

// fetchEntry returns the block of height from peer, with the node's own results if it still has them. The block's
// rules are at least minRules.
func (s *Syncer) fetchEntry(
	ctx context.Context, peer p2p.ID, height int64, minRules chain.RulesVersion, verify commitVerifier,
) (store.Entry, error) {
	fetched, err := s.fetchBlockWithVerifier(ctx, isPeer(peer), height, verify)
	if err != nil {
		return store.Entry{}, err
	}
	results, err := s.config.Store.SalvageResults(height, fetched.commit.Block)
	if !errors.Is(err, store.ErrNotFound) {
		return fetched.toEntry(results), err
	}
	report, err := s.fetchResults(ctx, isPeer(peer), fetched.block)
	entry := fetched.toEntry(report.results)
	if err == nil && !s.config.Executor.CanVerifyEvents(minRules) {
		entry.EventStatus, err = s.confirmEvents(ctx, fetched.block, report)
	}
	return entry, err
}

func (b *fetchedBlock) toEntry(results *abci.ResponseFinalizeBlock) store.Entry {
	return store.Entry{Block: b.block, Encoded: b.encoded, Commit: b.commit, Results: results}
}

// confirmEvents sets the events of first, which no hash covers, to those that two peers and most of those asked
// report. If all peers but one are known to lack them, they stay unconfirmed.
func (s *Syncer) confirmEvents(
	ctx context.Context, block *chain.Block, first resultsReport,
) (status store.EventStatus, err error) {
	header := &block.Header
	deriver, isDeriver := s.config.Application.(fastpath.EventDeriver)
	// The recorded height of a peer may be old.
	remaining := peerFilter(func(peer *peerStatus) bool { return peer.base <= header.Height })
	counts, totalCount, selected := map[chain.Hash]int{}, 0, first
	for candidate := first; ; {
		if !candidate.lacksEvents && (!isDeriver || deriver.HasAllEvents(header, candidate.results)) {
			hash := chain.HashEvents(candidate.results.Events, candidate.results.TxResults)
			counts[hash]++
			totalCount++
			if selected = candidate; counts[hash] > max(1, totalCount/2) {
				break
			}
		}
		remaining = remaining.without(candidate.peer)
		if candidate, err = s.fetchResults(ctx, remaining, block); err == nil {
			continue
		}
		if totalCount > 1 {
			return status, fmt.Errorf("peers report different events for height %d: %w", header.Height, errUnconfirmedEvents)
		}
		if !errors.Is(err, errNoPeer) {
			return status, fmt.Errorf("a second peer fails to report the events of height %d: %w", header.Height,
				errUnconfirmedEvents)
		}
		status.IsUnconfirmed = true
		if totalCount == 1 {
			status.Source = selected.peer[:]
		}
		break
	}
	first.results.Events = selected.results.Events
	for index, result := range selected.results.TxResults {
		// Stored results may share a pointer.
		updated := *first.results.TxResults[index]
		updated.Events, updated.Log, updated.Info, updated.Codespace = result.Events, result.Log, result.Info,
			result.Codespace
		first.results.TxResults[index] = &updated
	}
	return status, nil
}
