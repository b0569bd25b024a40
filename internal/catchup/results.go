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

// eventTally describes the holders that report one hash of events.
type eventTally struct {
	weight int64
	// texts are those of the last report.
	texts []resultTexts
}

// selectEvents asks the holders of block in order of weight, until two agree that have over half the weight of those
// asked. It then returns one's report with the other's texts. Otherwise confirmingTexts is nil, and selected is the
// report of the heaviest holder, or first.
func (s *Syncer) selectEvents(
	ctx context.Context, block *chain.Block, first resultsReport,
) (selected resultsReport, confirmingTexts []resultTexts, err error) {
	deriver, isDeriver := s.config.Application.(fastpath.EventDeriver)
	hasEvents := func(report resultsReport) bool {
		return !report.lacksEvents && (!isDeriver || deriver.HasAllEvents(&block.Header, report.results))
	}
	holders, tallies := s.listEventHolders(block.Header.Height, first.peer), map[chain.Hash]eventTally{}
	reportCount, failureCount, askedWeight := 0, 0, int64(0)
	selected, selected.lacksEvents = first, !hasEvents(first)
	for len(holders.remaining) > 0 && reportCount+failureCount < maxEventReports {
		peer, weight := holders.takeNextHolder()
		if askedWeight+weight == 0 {
			break
		}
		report, err := first, error(nil)
		if peer.ID != first.peer {
			report, err = s.fetchResults(ctx, isPeer(peer.ID), block)
		}
		if errors.Is(err, errNoPeer) || err == nil && !hasEvents(report) {
			continue
		}
		// A holder that fails may disagree.
		if askedWeight += weight; err != nil {
			failureCount++
			continue
		}
		hash := chain.HashEvents(report.results.Events, report.results.TxResults)
		tally, isRepeated := tallies[hash]
		if isRepeated && tally.weight+weight > askedWeight/2 {
			return report, tally.texts, nil
		}
		tallies[hash] = eventTally{tally.weight + weight, listResultTexts(report.results)}
		if holders.hasReported[peer.Validator], reportCount = true, reportCount+1; reportCount == 1 {
			selected = report
		}
	}
	switch {
	case reportCount > 1:
		err = fmt.Errorf("%w for height %d", errDisputedEvents, block.Header.Height)
	case failureCount > 0:
		err = fmt.Errorf("a second peer fails to report the events of height %d: %w", block.Header.Height,
			errUnconfirmedEvents)
	}
	return selected, nil, err
}

// confirmEvents sets the events of first, which no hash covers, to the result of selectEvents. Without a confirmation,
// the error is nil if too few holders are connected.
func (s *Syncer) confirmEvents(
	ctx context.Context, block *chain.Block, first resultsReport,
) (status store.EventStatus, err error) {
	selected, otherTexts, err := s.selectEvents(ctx, block, first)
	if errors.Is(err, errUnconfirmedEvents) {
		return status, err
	}
	if status.IsUnconfirmed = otherTexts == nil; !selected.lacksEvents {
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
