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
	if errors.Is(err, store.ErrNotFound) {
		results, _, err = s.fetchResults(ctx, isPeer(peer), fetched.block)
		if err == nil && !s.config.Executor.CanVerifyEvents(minRules) {
			err = s.confirmEvents(ctx, fetched, results)
		}
	}
	return fetched.toEntry(results), err
}

func (b *fetchedBlock) toEntry(results *abci.ResponseFinalizeBlock) store.Entry {
	return store.Entry{Block: b.block, Encoded: b.encoded, Commit: b.commit, Results: results}
}

// confirmEvents sets the events of results, which no hash covers, to those that two peers and most of those asked
// report. One peer suffices only if all others are known to lack them.
func (s *Syncer) confirmEvents(ctx context.Context, fetched *fetchedBlock, results *abci.ResponseFinalizeBlock) error {
	header := &fetched.block.Header
	deriver, isDeriver := s.config.Application.(fastpath.EventDeriver)
	// The recorded height of a peer may be old.
	remaining := peerFilter(func(status *peerStatus) bool { return status.base <= header.Height })
	counts, totalCount, selected := map[chain.Hash]int{}, 0, results
	for candidate, peer := results, fetched.peer; ; {
		if !isDeriver || deriver.HasAllEvents(header, candidate) {
			hash := chain.HashEvents(candidate.Events, candidate.TxResults)
			counts[hash]++
			totalCount++
			if selected = candidate; counts[hash] > max(1, totalCount/2) {
				break
			}
		}
		var err error
		remaining = remaining.without(peer)
		if candidate, peer, err = s.fetchResults(ctx, remaining, fetched.block); err == nil {
			continue
		}
		if totalCount > 1 {
			return fmt.Errorf("peers report different events for height %d: %w", header.Height, errUnconfirmedEvents)
		}
		if !errors.Is(err, errNoPeer) {
			return fmt.Errorf("a second peer fails to report the events of height %d: %w", header.Height,
				errUnconfirmedEvents)
		}
		break
	}
	results.Events = selected.Events
	for index, result := range selected.TxResults {
		results.TxResults[index].Events = result.Events
	}
	return nil
}
