package gossip

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/votefeed/votestore"
)

const (
	// maxResendCount attempts with further aggregators follow the first. Inventories do the rest.
	maxResendCount = 3
	// maxUnconfirmedGroups bounds the votes that are being resent. A sentry resends those of all its validators.
	maxUnconfirmedGroups = 512
)

// forwardDelays is how long an aggregator batches votes. Each batch wakes every relay.
var forwardDelays = [...]time.Duration{
	votestore.UrgencyEarly:    150 * time.Millisecond,
	votestore.UrgencyLate:     40 * time.Millisecond,
	votestore.UrgencyDecisive: 10 * time.Millisecond,
}

type aggregation struct {
	unconfirmed []*ownVotes
	// forwardAt is when forwardTimer fires, or zero.
	forwardAt time.Duration
}

// ownVotes are votes that this node published and whose step has no quorum yet.
type ownVotes struct {
	group                 *chain.VoteGroup
	attemptCount          int
	publishedAt, resendAt time.Duration
}

// PublishVotes spreads this node's own votes, or a certificate read back from its signer. The votes
// are trusted, and reach the Handler only within a quorum. Repeating a call has no effect.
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
	recipients := g.router.listAggregators(state.Validators.Len(), group.Position, 0)
	delivery := votestore.DeliveryForwarded
	if slices.Contains(recipients, g.host.ID()) {
		delivery = votestore.DeliveryCollected
	}
	// A prevote adds nothing to a polka that is already spreading. A precommit is always recorded.
	isRedundant := group.Step == chain.StepPrevote && state.GetPolka(group.Round) != nil
	// A certificate that hundreds of restarted nodes read back is left to repair.
	if !state.AddOwnVotes(group, delivery) || isRedundant || group.Len() > 1 {
		return
	}
	var direct []p2p.ID
	if group.Step == chain.StepPrecommit && !group.Block.IsNil() {
		// No missing quorum will reveal that a precommit was lost, so it takes more paths.
		direct = g.listCollectorPeers(state)
		state.ownPrecommit = group
		state.precommitRecipients = slices.Clone(direct)
	}
	if g.router.hasFewPeers() { // It costs little here to save the hop through an aggregator.
		direct = g.ListPeers()
	}
	g.sendOwnVotes(group, recipients)
	direct = slices.DeleteFunc(direct, func(id p2p.ID) bool { return slices.Contains(recipients, id) })
	g.sendEnvelope(KindOwnVote, &gossippb.Envelope{Votes: []*chainpb.VoteGroup{group.ToProto()}}, direct...)
	if state.IsStepOpen(group.Position) && len(g.unconfirmed) < maxUnconfirmedGroups {
		own := &ownVotes{group: group, publishedAt: g.now(), resendAt: g.now() + g.getRepairDelay()}
		g.unconfirmed = append(g.unconfirmed, own)
		g.confirmOwnVotes()
	}
}

func (g *Gossip) sendOwnVotes(group *chain.VoteGroup, recipients []p2p.ID) {
	g.sendVotes(KindOwnVote, []*chain.VoteGroup{group}, recipients)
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
	var sources []p2p.ID
	for _, own := range g.unconfirmed {
		if own.resendAt <= now {
			own.attemptCount++
			own.resendAt = now + g.getRepairDelay()
			aggregators := g.router.listAggregators(g.current.Validators.Len(), own.group.Position, own.attemptCount)
			g.sendOwnVotes(own.group, aggregators)
			sources = aggregators
			if own.attemptCount == 1 { // The few aggregators cannot answer a whole network.
				sources = selectConsecutive(g.router.listUpstreamRelays(), 1, 1)
			}
		}
	}
	g.sendInventory(sources, 1)
	g.confirmOwnVotes()
}

func (g *Gossip) scheduleForwarding(state *heightState) {
	urgency := state.GetUrgency(int64(g.router.countAggregators(state.Validators.Len())/2 - 1))
	delay := forwardDelays[urgency]
	if urgency != votestore.UrgencyNone && (g.forwardAt == 0 || g.now()+delay < g.forwardAt) {
		g.forwardAt = g.now() + delay
		g.forwardTimer.Reset(delay)
	}
}

// forwardCollectedVotes passes on what this node has collected as an aggregator: to all relays, each of which forms
// its own quorum, and precommits also to the next proposers, who record them. It runs outside the mutex.
func (g *Gossip) forwardCollectedVotes() {
	g.runLocked(func() {
		for state := range g.iterateHeights {
			state.RequireUnforwardedVotes()
		}
	})
	g.verifyVotes()
	g.runLocked(func() {
		g.forwardAt = 0
		for state := range g.iterateHeights {
			for _, group := range state.TakeUnforwardedVotes() {
				var recipients []p2p.ID
				if !group.IsLate {
					recipients = g.host.Relays()
				}
				if group.Step == chain.StepPrecommit {
					recipients = mergeRecipients(recipients, g.listCollectorPeers(state))
				}
				g.sendVotes(KindForwardedVote, []*chain.VoteGroup{group.VoteGroup}, recipients)
			}
			g.scheduleForwarding(state)
		}
	})
}
