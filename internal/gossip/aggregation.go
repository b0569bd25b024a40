package gossip

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
	"github.com/haltsafe/haltsafe/internal/gossip/votestore"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

const (
	// maxResendCount attempts with further aggregators follow the first. Inventories do the rest.
	maxResendCount = 3
	// forwardDelay batches the votes that an aggregator passes on outside bundles.
	forwardDelay = 30 * time.Millisecond
	// maxUnconfirmedGroups bounds the votes that are being resent. A sentry resends those of all its validators.
	maxUnconfirmedGroups = 512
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

// PublishVotes spreads this node's own votes, or a certificate read back from its signer. The votes
// are trusted and are not delivered to the Handler. Repeating a call has no effect.
func (g *Gossip) PublishVotes(group *chain.VoteGroup) {
	g.runLocked(func() {
		if state := g.getHeight(group.Height); state != nil {
			g.publishVotes(state, group)
			g.flushUpdates(state)
			if state.SelectBatch() != nil {
				g.scheduleVerification()
			}
		}
	})
}

func (g *Gossip) publishVotes(state *heightState, group *chain.VoteGroup) {
	recipients, delivery := g.router.listAggregators(group.Position, 0), votestore.DeliveryRepair
	if slices.Contains(recipients, g.host.ID()) {
		delivery = votestore.DeliveryCollected
	}
	// A prevote adds nothing to a polka that is already spreading. A precommit is always recorded.
	isRedundant := group.Step == chain.StepPrevote && state.GetPolka(group.Round) != nil
	// A certificate that hundreds of restarted nodes read back is left to repair.
	if !state.AddOwnVotes(group, delivery) || isRedundant || group.Len() > 1 {
		return
	}
	if state.IsCommit(group.Message) {
		// No missing quorum will reveal that a late precommit was lost, so it takes more paths.
		nearest := selectConsecutive(g.router.listUpstreamRelays(), 0, 1)
		recipients = mergeRecipients(recipients, nearest, g.listCollectorPeers(state))
		state.latePrecommit = group
	}
	if g.floodsVotes() {
		recipients = g.ListPeers()
	}
	g.sendOwnVotes(group, recipients)
	if state.IsStepOpen(group.Position) && len(g.unconfirmed) < maxUnconfirmedGroups {
		own := &ownVotes{group: group, publishedAt: g.now(), resendAt: g.now() + g.getRepairDelay()}
		g.unconfirmed = append(g.unconfirmed, own)
		g.confirmOwnVotes()
	}
}

func (g *Gossip) sendOwnVotes(group *chain.VoteGroup, recipients []p2p.ID) {
	g.sendVotes(gossippb.Purpose_PURPOSE_AGGREGATE, []*chain.VoteGroup{group}, recipients)
}

// confirmOwnVotes stops resending the votes whose step is over, and schedules the rest.
func (g *Gossip) confirmOwnVotes() {
	g.unconfirmed = slices.DeleteFunc(g.unconfirmed, func(own *ownVotes) bool {
		state := g.getHeight(own.group.Height)
		if state == nil || own.group.Round < state.GetRound() {
			return true
		}
		isFinished := !state.IsStepOpen(own.group.Position) || own.attemptCount == maxResendCount
		if isFinished {
			g.recordStep(g.now() - own.publishedAt)
		}
		return isFinished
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
// upstream relays with an inventory.
func (g *Gossip) resendOwnVotes() {
	g.confirmOwnVotes()
	now := g.now()
	var aggregators []p2p.ID
	for _, own := range g.unconfirmed {
		if own.resendAt <= now {
			own.attemptCount++
			own.resendAt = now + g.getRepairDelay()
			aggregators = g.router.listAggregators(own.group.Position, own.attemptCount)
			g.sendOwnVotes(own.group, aggregators)
		}
	}
	g.sendInventory(aggregators, 1)
	g.confirmOwnVotes()
}

func (g *Gossip) scheduleForwarding(state *heightState) {
	if !g.isForwardingScheduled && state.HasUnforwardedVotes() {
		g.isForwardingScheduled = true
		g.forwardTimer.Reset(forwardDelay)
	}
}

// forwardCollectedVotes passes on the collected votes that no bundle is sure to carry. Precommits of
// the decided block go to the next proposers, who record them. Minority votes go to the other
// aggregators, so that the two halves of an equivocation meet. It runs outside the mutex.
func (g *Gossip) forwardCollectedVotes() {
	g.runLocked(func() {
		for state := range g.iterateHeights {
			state.RequireUnforwardedVotes()
		}
	})
	g.verifyVotes()
	g.runLocked(func() {
		g.isForwardingScheduled = false
		for state := range g.iterateHeights {
			for _, group := range state.TakeUnforwardedVotes() {
				recipients := g.router.listAggregators(group.Position, 0)
				if state.IsCommit(group.Message) {
					recipients = g.listCollectorPeers(state)
				}
				g.sendVotes(gossippb.Purpose_PURPOSE_REPAIR, []*chain.VoteGroup{group}, recipients)
			}
			g.scheduleForwarding(state)
		}
	})
}
