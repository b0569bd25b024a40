package gossip

import (
	"cmp"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

const (
	// aggregatorCount relays collect each step's votes. If 30% of the nodes fall silent at once,
	// under 1% of the steps lose them all before the silence is detected.
	aggregatorCount = 4
	// maxResendCount attempts with further aggregators follow the first. Inventories do the rest.
	maxResendCount = 3
	// forwardDelay batches the votes that an aggregator passes on outside bundles.
	forwardDelay = 30 * time.Millisecond
	// maxUnconfirmedGroups bounds the own votes that are being resent.
	maxUnconfirmedGroups = 8
)

type aggregation struct {
	unconfirmed []*ownVotes
	// isForwardingScheduled is set while forwardTimer runs.
	isForwardingScheduled bool
}

// ownVotes are votes that this node published and whose step has no quorum yet.
type ownVotes struct {
	group                 *chain.VoteGroup
	attemptCount          int
	publishedAt, resendAt time.Duration
}

// selectAggregators returns the relays that collect position's votes in the given attempt. It ranks
// them by a hash of the position, so voters whose relay sets differ in part still mostly agree.
func selectAggregators(relays []p2p.ID, position chain.Position, attempt int) []p2p.ID {
	// Skips count together with precommits, so they share aggregators.
	seed := mixBits(uint64(position.Height)<<24 ^ uint64(position.Round)<<2 ^ uint64(min(position.Step, chain.StepPrecommit)))
	ranked := slices.SortedFunc(slices.Values(relays), func(first, second p2p.ID) int {
		return cmp.Compare(mixBits(seed^hashID(first)), mixBits(seed^hashID(second)))
	})
	return selectConsecutive(ranked, uint64(attempt)*aggregatorCount, aggregatorCount)
}

func (g *Gossip) isRelay() bool { return slices.Contains(g.host.Relays(), g.host.ID()) }

// PublishVotes spreads this node's own votes, or a certificate read back from its signer. The votes
// are trusted and are not delivered to the Handler. Repeating a call has no effect.
func (g *Gossip) PublishVotes(group *chain.VoteGroup) {
	g.runLocked(func() {
		state := g.getHeight(group.Height)
		if state == nil {
			return
		}
		state.advanceWindow(group.Round)
		if !state.admitsRound(group.Round) && (group.Block.IsNil() || !state.validators.HasQuorum(state.validators.SumPower(group.Signers))) {
			return
		}
		round := state.getOrCreateRound(group.Round)
		tally, _ := g.storeVotes(state, round, group, nil) // Trusted votes cause no error.
		if tally == nil || len(group.Signers.Without(tally.published)) == 0 {
			return
		}
		tally.published.Merge(group.Signers)
		// A prevote adds nothing to a quorum that is already spreading. A precommit is always recorded.
		if group.Step == chain.StepPrevote && tally.quorum.isMet {
			return
		}
		recipients := selectAggregators(g.host.Relays(), group.Position, 0)
		if slices.Contains(recipients, g.host.ID()) {
			tally.markCollected(group.Signers)
		}
		if tally == state.commit {
			// No missing quorum will reveal that a late precommit was lost, so it takes more paths.
			recipients = mergeRecipients(recipients, g.feeders[:1], g.listProposerPeers(state))
		}
		// A certificate that hundreds of restarted nodes read back is left to repair.
		if group.Len() == 1 {
			g.sendOwnVotes(group, recipients)
		}
		if state.commit != nil || group.Len() > 1 {
			g.evaluateRound(state, round, gossippb.Purpose_PURPOSE_AGGREGATE)
			return
		}
		g.unconfirmed = append(g.unconfirmed[max(0, len(g.unconfirmed)+1-maxUnconfirmedGroups):],
			&ownVotes{group: group, publishedAt: g.now(), resendAt: g.now() + g.getRepairDelay()})
		g.evaluateRound(state, round, gossippb.Purpose_PURPOSE_AGGREGATE)
		g.confirmOwnVotes()
	})
}

func (g *Gossip) sendOwnVotes(group *chain.VoteGroup, recipients []p2p.ID) {
	envelope := &gossippb.Envelope{Purpose: gossippb.Purpose_PURPOSE_AGGREGATE}
	appendVotes(envelope, group)
	g.sendEnvelope(envelope, recipients...)
}

// confirmOwnVotes stops resending the votes whose step is over, and schedules the rest.
func (g *Gossip) confirmOwnVotes() {
	g.unconfirmed = slices.DeleteFunc(g.unconfirmed, func(own *ownVotes) bool {
		state := g.getHeight(own.group.Height)
		if state == nil || state.rounds[own.group.Round] == nil || own.group.Round < state.enteredRound {
			return true
		}
		isConfirmed := state.commit != nil || state.rounds[own.group.Round].findQuorum(own.group.Step) != nil
		if isConfirmed || own.attemptCount == maxResendCount {
			g.recordStep(g.now() - own.publishedAt)
			return true
		}
		return false
	})
	if len(g.unconfirmed) == 0 {
		g.resendTimer.Stop()
		return
	}
	resendAt := g.unconfirmed[0].resendAt
	for _, own := range g.unconfirmed {
		resendAt = min(resendAt, own.resendAt)
	}
	g.resendTimer.Reset(resendAt - g.now())
}

// resendOwnVotes covers the loss of all aggregators with new ones, and the loss of this node's
// feeders with an inventory.
func (g *Gossip) resendOwnVotes() {
	g.confirmOwnVotes()
	now := g.now()
	var aggregators []p2p.ID
	for _, own := range g.unconfirmed {
		if own.resendAt <= now {
			own.attemptCount++
			own.resendAt = now + g.getRepairDelay()
			aggregators = selectAggregators(g.host.Relays(), own.group.Position, own.attemptCount)
			g.sendOwnVotes(own.group, aggregators)
		}
	}
	g.sendInventory(aggregators, 1)
	g.confirmOwnVotes()
}

// publishBundle sends the votes that have just met thresholds to this node's subscribers and, unless
// they came in a bundle, to the other relays.
func (g *Gossip) publishBundle(round *roundState, thresholds []*threshold, purpose gossippb.Purpose) {
	recipients := g.listSubscribers()
	if purpose != gossippb.Purpose_PURPOSE_BUNDLE && g.isRelay() {
		recipients = mergeRecipients(g.host.Relays(), recipients)
	}
	if len(recipients) == 0 {
		return
	}
	envelope := &gossippb.Envelope{Purpose: gossippb.Purpose_PURPOSE_BUNDLE}
	for _, tally := range round.tallies {
		if slices.ContainsFunc(thresholds, func(threshold *threshold) bool { return threshold.matches(tally.Message) }) {
			appendVotes(envelope, tally.selectVerified(tally.verified))
		}
	}
	g.sendEnvelope(envelope, recipients...)
}

// isMinority reports whether another message of the same step has more support than tally's.
func (s *roundState) isMinority(minority *tally) bool {
	return slices.ContainsFunc(s.tallies, func(other *tally) bool {
		return other.Step == minority.Step && other != minority && (other.quorum.isMet || other.quorum.candidatePower > minority.quorum.candidatePower)
	})
}

func (s *heightState) needsForwarding(round *roundState, tally *tally) bool {
	return len(tally.unforwarded) > 0 && (tally == s.commit || round.isMinority(tally))
}

func (g *Gossip) scheduleForwarding(state *heightState, round *roundState) {
	if !g.isForwardingScheduled && slices.ContainsFunc(round.tallies, func(tally *tally) bool { return state.needsForwarding(round, tally) }) {
		g.isForwardingScheduled = true
		g.forwardTimer.Reset(forwardDelay)
	}
}

// forwardCollectedVotes passes on the collected votes that no bundle is sure to carry. Precommits of
// the decided block go to the next proposers, who record them. Minority votes go to the other
// aggregators, so that the two halves of an equivocation meet.
func (g *Gossip) forwardCollectedVotes() {
	g.isForwardingScheduled = false
	for _, state := range [...]*heightState{g.previous, g.current, g.next} {
		if state == nil {
			continue
		}
		for _, round := range state.rounds {
			for _, tally := range round.tallies {
				if state.needsForwarding(round, tally) {
					g.forwardTally(state, round, tally)
				}
			}
		}
	}
}

func (g *Gossip) forwardTally(state *heightState, round *roundState, tally *tally) {
	g.verifyPending(state, round, tally, tally.unforwarded)
	envelope := &gossippb.Envelope{}
	appendVotes(envelope, tally.selectVerified(tally.unforwarded))
	tally.unforwarded = nil
	if tally == state.commit {
		g.sendEnvelope(envelope, g.listProposerPeers(state)...)
	} else {
		g.sendEnvelope(envelope, selectAggregators(g.host.Relays(), tally.Position, 0)...)
	}
}
