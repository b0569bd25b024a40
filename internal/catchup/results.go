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

// maxEventReports bounds the holders whose events are compared, since they may differ at every node.
const maxEventReports = 7

var (
	errUnconfirmedEvents = errors.New("connect another peer that holds that block")
	errDisputedEvents    = errors.New("peers report different events")
)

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
		entry.EventStatus, err = s.resolveEvents(ctx, fetched.block, report)
	}
	return entry, err
}

// resolveEvents is confirmEvents for a block that the node lacks. ABCI lets events differ between nodes, so a dispute
// only leaves them unconfirmed.
func (s *Syncer) resolveEvents(
	ctx context.Context, block *chain.Block, first resultsReport,
) (store.EventStatus, error) {
	status, err := s.confirmEvents(ctx, block, first)
	if errors.Is(err, errDisputedEvents) {
		return status, ctx.Err()
	}
	return status, err
}

func (b *fetchedBlock) toEntry(results *abci.ResponseFinalizeBlock) store.Entry {
	return store.Entry{Block: b.block, Encoded: b.encoded, Commit: b.commit, Results: results}
}

// confirmEvents sets the events of first, which no hash covers, to those that two peers and most of those asked
// report. If all peers but one are known to lack them, they stay unconfirmed. So they do with errDisputedEvents.
func (s *Syncer) confirmEvents(
	ctx context.Context, block *chain.Block, first resultsReport,
) (status store.EventStatus, err error) {
	header := &block.Header
	deriver, isDeriver := s.config.Application.(fastpath.EventDeriver)
	// The recorded height of a peer may be old.
	remaining := peerFilter(func(peer *peerStatus) bool { return peer.base <= header.Height })
	counts, totalCount, selected := map[chain.Hash]int{}, 0, first
	// reportedTexts has the texts of the previous report with each hash.
	reportedTexts, otherTexts := map[chain.Hash][]resultTexts{}, []resultTexts(nil)
	for candidate := first; ; {
		if !candidate.lacksEvents && (!isDeriver || deriver.HasAllEvents(header, candidate.results)) {
			hash := chain.HashEvents(candidate.results.Events, candidate.results.TxResults)
			counts[hash]++
			totalCount++
			if selected = candidate; counts[hash] > max(1, totalCount/2) {
				otherTexts = reportedTexts[hash]
				break
			}
			reportedTexts[hash] = listResultTexts(candidate.results)
		}
		remaining = remaining.without(candidate.peer)
		if totalCount < maxEventReports {
			if candidate, err = s.fetchResults(ctx, remaining, block); err == nil {
				continue
			}
		}
		switch {
		case totalCount > 1:
			err = fmt.Errorf("%w for height %d", errDisputedEvents, header.Height)
		case errors.Is(err, errNoPeer):
			err = nil
		default:
			return status, fmt.Errorf("a second peer fails to report the events of height %d: %w", header.Height,
				errUnconfirmedEvents)
		}
		status.IsUnconfirmed = true
		break
	}
	if totalCount > 0 {
		status.Source = selected.peer[:]
	}
	first.results.Events = selected.results.Events
	for index, texts := range listResultTexts(selected.results) {
		if otherTexts != nil {
			texts = texts.keepCommon(otherTexts[index])
		}
		// Stored results may share a pointer.
		updated := *first.results.TxResults[index]
		updated.Events = selected.results.TxResults[index].Events
		updated.Log, updated.Info, updated.Codespace = texts[0], texts[1], texts[2]
		first.results.TxResults[index] = &updated
	}
	return status, err
}

// resultTexts are the log, info and codespace of a result. No hash covers them, and they may differ between nodes.
type resultTexts [3]string

func listResultTexts(results *abci.ResponseFinalizeBlock) []resultTexts {
	list := make([]resultTexts, len(results.TxResults))
	for index, result := range results.TxResults {
		list[index] = resultTexts{result.Log, result.Info, result.Codespace}
	}
	return list
}

// keepCommon empties each text that differs in other.
func (t resultTexts) keepCommon(other resultTexts) resultTexts {
	for index := range t {
		if t[index] != other[index] {
			t[index] = ""
		}
	}
	return t
}
