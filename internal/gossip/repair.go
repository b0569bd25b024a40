package gossip

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

const (
	// A peer gets no second inventory before it has answered, or inventoryTimeout has passed. An
	// overloaded relay would otherwise answer a queue of stale inventories, each in full.
	inventoryTimeout = 5 * time.Second
	// These bound the votes in one node's answers. An inventory beyond them gets an empty answer.
	repairBytesPerSecond = 4 << 20
	repairBurstBytes     = 2 * maxEnvelopeBytes
)

type repair struct {
	// stalledAt is when the current height starts to need repair.
	stalledAt     time.Duration
	answerLimiter *rate.Limiter
}

// sendInventory sends this node's inventory to up to count of candidates that owe no answer.
func (g *Gossip) sendInventory(candidates []p2p.ID, count int) {
	var recipients []p2p.ID
	now := g.now()
	for _, id := range selectRandom(candidates, len(candidates)) {
		if peer := g.peers[id]; len(recipients) < count && peer != nil && (peer.inventorySentAt == 0 || now-peer.inventorySentAt > inventoryTimeout) {
			peer.inventorySentAt, recipients = now, append(recipients, id)
		}
	}
	if len(recipients) > 0 {
		g.sendEnvelope(&gossippb.Envelope{Inventory: g.buildInventory()}, recipients...)
	}
}

// postponeRepair is called when a bundle completes a threshold, which shows that the usual path works.
func (g *Gossip) postponeRepair() {
	g.stalledAt = max(g.stalledAt, g.now()+g.getRepairDelay())
}

// scheduleRepair sets when the new current height counts as stalled. A node that has just started
// or caught up has missed whatever was sent before, so it repairs at once.
func (g *Gossip) scheduleRepair() {
	g.stalledAt = g.now()
	if g.previous != nil && g.previous.committedAt > 0 {
		g.stalledAt = max(g.stalledAt, g.previous.committedAt+g.params.BlockInterval()) + g.getRepairDelay()
	}
}

func (g *Gossip) isStalled() bool {
	return g.current.commit == nil && g.now() >= g.stalledAt
}

func summarize(tally *tally) *gossippb.VoteSummary {
	return &gossippb.VoteSummary{Message: tally.ToProto(), Signers: tally.verified}
}

// buildInventory verifies every pending vote first: an inventory must not hide a valid vote behind
// a forged one, and a stalled round may be waiting for any of them.
func (g *Gossip) buildInventory() *gossippb.Inventory {
	state := g.current
	inventory := &gossippb.Inventory{Round: state.enteredRound}
	for _, round := range slices.Backward(state.listRounds()) {
		g.verifyRound(state, round)
		inventory.HasProposal = inventory.HasProposal || round.number == state.enteredRound && len(round.proposals) > 0
		for _, tally := range round.tallies[:min(len(round.tallies), maxEnvelopeGroups-len(inventory.Votes))] {
			inventory.Votes = append(inventory.Votes, summarize(tally))
		}
	}
	return inventory
}

// answerInventory adds to reply what the peer lacks and, if this node lacks something in turn, its
// own inventory.
func (g *Gossip) answerInventory(peer *peerState, inventory *gossippb.Inventory, reply *gossippb.Envelope) error {
	held := make(map[chain.Message]chain.Bitmap, len(inventory.Votes))
	for _, summary := range inventory.Votes {
		message, err := chain.MessageFromProto(summary.Message)
		if err != nil {
			return err
		}
		held[message] = summary.Signers
	}
	reply.AnswersInventory = !inventory.IsReply
	if state := g.getHeight(peer.height); state != nil && g.answerLimiter.Tokens() > 0 {
		g.appendMissing(state, inventory, held, reply)
		g.answerLimiter.ReserveN(time.Now(), reply.SizeVT())
	}
	if !inventory.IsReply && g.current.commit == nil && g.isPeerAhead(peer, inventory, held) {
		reply.Inventory = g.buildInventory()
		reply.Inventory.IsReply = true
	}
	return nil
}

func (g *Gossip) appendMissing(state *heightState, inventory *gossippb.Inventory, held map[chain.Message]chain.Bitmap, reply *gossippb.Envelope) {
	if commit := state.commit; commit != nil {
		if !state.validators.HasQuorum(state.validators.SumPower(held[commit.Message])) {
			// The whole quorum, since a peer in a distant round discards fewer than a third of the votes.
			appendVotes(reply, state.validators.TrimToQuorum(commit.selectVerified(commit.verified)))
		}
		return
	}
	// The precommits and skips of the last ended round take the peer past every round before it.
	lastEnded := int32(-1)
	for _, round := range state.rounds {
		if round.ended.isMet {
			lastEnded = max(lastEnded, round.number)
		}
	}
	for _, round := range state.listRounds() {
		for _, tally := range round.tallies {
			endsRound := round.number == lastEnded && round.number >= inventory.Round && round.ended.matches(tally.Message)
			if endsRound || isUseful(tally.Message, tally.quorum.isMet, max(inventory.Round, lastEnded+1)) {
				g.appendMissingVotes(state, tally, held[tally.Message], reply)
			}
		}
	}
	if round := state.rounds[inventory.Round]; round != nil && !inventory.HasProposal {
		for _, proposal := range round.proposals {
			reply.Proposals = append(reply.Proposals, proposal.ToProto())
		}
	}
}

// isUseful reports whether votes for message can affect a node that has reached round.
func isUseful(message chain.Message, hasQuorum bool, round int32) bool {
	return message.Round >= round || !message.Block.IsNil() && (hasQuorum || message.Round == round-1)
}

func (g *Gossip) appendMissingVotes(state *heightState, tally *tally, held chain.Bitmap, reply *gossippb.Envelope) {
	g.verifyPending(state, state.rounds[tally.Round], tally, tally.pending.Without(held))
	appendVotes(reply, tally.selectVerified(tally.verified.Without(held)))
}

// isPeerAhead reports whether the peer would answer this node's inventory with anything.
func (g *Gossip) isPeerAhead(peer *peerState, inventory *gossippb.Inventory, held map[chain.Message]chain.Bitmap) bool {
	state := g.current
	if peer.height != state.height {
		return peer.height == state.height+1
	}
	if round := state.rounds[state.enteredRound]; inventory.HasProposal && inventory.Round == state.enteredRound && (round == nil || len(round.proposals) == 0) {
		return true
	}
	for message, signers := range held {
		if tally := state.findTally(message); tally != nil {
			signers = signers.Without(tally.verified).Without(tally.pending)
		}
		if signers.Count() > 0 && isUseful(message, state.validators.HasQuorum(state.validators.SumPower(held[message])), state.enteredRound) {
			return true
		}
	}
	return false
}
