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

func (gossip *Gossip) isRelay() bool { return slices.Contains(gossip.host.Relays(), gossip.host.ID()) }

// PublishVotes spreads this node's own votes, or a certificate read back from its signer. The votes
// are trusted and are not delivered to the Handler. Repeating a call has no effect.
func (gossip *Gossip) PublishVotes(group *chain.VoteGroup) {
	gossip.runLocked(func() {
		state := gossip.getHeight(group.Height)
		if state == nil {
			return
		}
		state.advanceWindow(group.Round)
		if !state.admitsRound(group.Round) && (group.Block.IsNil() || !state.validators.HasQuorum(state.validators.SumPower(group.Signers))) {
			return
		}
		round := state.getOrCreateRound(group.Round)
		tally, _ := gossip.storeVotes(state, round, group, nil) // Trusted votes cause no error.
		if tally == nil || len(group.Signers.Without(tally.published)) == 0 {
			return
		}
		tally.published.Merge(group.Signers)
		// A prevote adds nothing to a quorum that is already spreading. A precommit is always recorded.
		if group.Step == chain.StepPrevote && tally.quorum.isMet {
			return
		}
		recipients := selectAggregators(gossip.host.Relays(), group.Position, 0)
		if slices.Contains(recipients, gossip.host.ID()) {
			tally.markCollected(group.Signers)
		}
		if tally == state.commit {
			// No missing quorum will reveal that a late precommit was lost, so it takes more paths.
			recipients = mergeRecipients(recipients, gossip.feeders[:1], gossip.listProposerPeers(state))
		}
		// A certificate that hundreds of restarted nodes read back is left to repair.
		if group.Len() == 1 {
			gossip.sendOwnVotes(group, recipients)
		}
		if state.commit != nil || group.Len() > 1 {
			gossip.evaluateRound(state, round, gossippb.Purpose_PURPOSE_AGGREGATE)
			return
		}
		gossip.unconfirmed = append(gossip.unconfirmed[max(0, len(gossip.unconfirmed)+1-maxUnconfirmedGroups):],
			&ownVotes{group: group, publishedAt: gossip.now(), resendAt: gossip.now() + gossip.getRepairDelay()})
		gossip.evaluateRound(state, round, gossippb.Purpose_PURPOSE_AGGREGATE)
		gossip.confirmOwnVotes()
	})
}

func (gossip *Gossip) sendOwnVotes(group *chain.VoteGroup, recipients []p2p.ID) {
	envelope := &gossippb.Envelope{Purpose: gossippb.Purpose_PURPOSE_AGGREGATE}
	appendVotes(envelope, group)
	gossip.sendEnvelope(envelope, recipients...)
}

// confirmOwnVotes stops resending the votes whose step is over, and schedules the rest.
func (gossip *Gossip) confirmOwnVotes() {
	gossip.unconfirmed = slices.DeleteFunc(gossip.unconfirmed, func(own *ownVotes) bool {
		state := gossip.getHeight(own.group.Height)
		if state == nil || state.rounds[own.group.Round] == nil || own.group.Round < state.enteredRound {
			return true
		}
		isConfirmed := state.commit != nil || state.rounds[own.group.Round].findQuorum(own.group.Step) != nil
		if isConfirmed || own.attemptCount == maxResendCount {
			gossip.recordStep(gossip.now() - own.publishedAt)
			return true
		}
		return false
	})
	if len(gossip.unconfirmed) == 0 {
		gossip.resendTimer.Stop()
		return
	}
	resendAt := gossip.unconfirmed[0].resendAt
	for _, own := range gossip.unconfirmed {
		resendAt = min(resendAt, own.resendAt)
	}
	gossip.resendTimer.Reset(resendAt - gossip.now())
}

// resendOwnVotes covers the loss of all aggregators with new ones, and the loss of this node's
// feeders with an inventory.
func (gossip *Gossip) resendOwnVotes() {
	gossip.confirmOwnVotes()
	now := gossip.now()
	var aggregators []p2p.ID
	for _, own := range gossip.unconfirmed {
		if own.resendAt <= now {
			own.attemptCount++
			own.resendAt = now + gossip.getRepairDelay()
			aggregators = selectAggregators(gossip.host.Relays(), own.group.Position, own.attemptCount)
			gossip.sendOwnVotes(own.group, aggregators)
		}
	}
	gossip.sendInventory(aggregators, 1)
	gossip.confirmOwnVotes()
}

// publishBundle sends the votes that have just met thresholds to this node's subscribers and, unless
// they came in a bundle, to the other relays.
func (gossip *Gossip) publishBundle(round *roundState, thresholds []*threshold, purpose gossippb.Purpose) {
	recipients := gossip.listSubscribers()
	if purpose != gossippb.Purpose_PURPOSE_BUNDLE && gossip.isRelay() {
		recipients = mergeRecipients(gossip.host.Relays(), recipients)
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
	gossip.sendEnvelope(envelope, recipients...)
}

// isMinority reports whether another message of the same step has more support than tally's.
func (round *roundState) isMinority(minority *tally) bool {
	return slices.ContainsFunc(round.tallies, func(other *tally) bool {
		return other.Step == minority.Step && other != minority && (other.quorum.isMet || other.quorum.candidatePower > minority.quorum.candidatePower)
	})
}

func (state *heightState) needsForwarding(round *roundState, tally *tally) bool {
	return len(tally.unforwarded) > 0 && (tally == state.commit || round.isMinority(tally))
}

func (gossip *Gossip) scheduleForwarding(state *heightState, round *roundState) {
	if !gossip.isForwardingScheduled && slices.ContainsFunc(round.tallies, func(tally *tally) bool { return state.needsForwarding(round, tally) }) {
		gossip.isForwardingScheduled = true
		gossip.forwardTimer.Reset(forwardDelay)
	}
}

// forwardCollectedVotes passes on the collected votes that no bundle is sure to carry. Precommits of
// the decided block go to the next proposers, who record them. Minority votes go to the other
// aggregators, so that the two halves of an equivocation meet.
func (gossip *Gossip) forwardCollectedVotes() {
	gossip.isForwardingScheduled = false
	for _, state := range [...]*heightState{gossip.previous, gossip.current, gossip.next} {
		if state == nil {
			continue
		}
		for _, round := range state.rounds {
			for _, tally := range round.tallies {
				if state.needsForwarding(round, tally) {
					gossip.forwardTally(state, round, tally)
				}
			}
		}
	}
}

func (gossip *Gossip) forwardTally(state *heightState, round *roundState, tally *tally) {
	gossip.verifyPending(state, round, tally, tally.unforwarded)
	envelope := &gossippb.Envelope{}
	appendVotes(envelope, tally.selectVerified(tally.unforwarded))
	tally.unforwarded = nil
	if tally == state.commit {
		gossip.sendEnvelope(envelope, gossip.listProposerPeers(state)...)
	} else {
		gossip.sendEnvelope(envelope, selectAggregators(gossip.host.Relays(), tally.Position, 0)...)
	}
}
