package gossip

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
)

// scheduleRepair sets when the new current height counts as stalled. A node that has just started
// or caught up has missed whatever was sent before, so it repairs at once.
func (gossip *Gossip) scheduleRepair() {
	gossip.stalledAt = gossip.now()
	if gossip.previous != nil && gossip.previous.committedAt > 0 {
		gossip.stalledAt = max(gossip.stalledAt, gossip.previous.committedAt+gossip.blockInterval) + gossip.getRepairDelay()
	}
}

func (gossip *Gossip) isStalled() bool {
	return gossip.current.commit == nil && gossip.now() >= gossip.stalledAt
}

func summarize(tally *tally) *gossippb.VoteSummary {
	return &gossippb.VoteSummary{Message: tally.ToProto(), Signers: tally.verified}
}

// buildInventory verifies every pending vote first: an inventory must not hide a valid vote behind
// a forged one, and a stalled round may be waiting for any of them.
func (gossip *Gossip) buildInventory() *gossippb.Inventory {
	state := gossip.current
	inventory := &gossippb.Inventory{Round: state.enteredRound}
	for _, round := range slices.Backward(state.listRounds()) {
		gossip.verifyRound(state, round)
		inventory.HasProposal = inventory.HasProposal || round.number == state.enteredRound && len(round.proposals) > 0
		for _, tally := range round.tallies[:min(len(round.tallies), maxEnvelopeGroups-len(inventory.Votes))] {
			inventory.Votes = append(inventory.Votes, summarize(tally))
		}
	}
	return inventory
}

// answerInventory adds to reply what the peer lacks and, if this node lacks something in turn, its
// own inventory.
func (gossip *Gossip) answerInventory(peer *peerState, inventory *gossippb.Inventory, reply *gossippb.Envelope) error {
	held := make(map[chain.Message]chain.Bitmap, len(inventory.Votes))
	for _, summary := range inventory.Votes {
		message, err := chain.MessageFromProto(summary.Message)
		if err != nil {
			return err
		}
		held[message] = summary.Signers
	}
	if state := gossip.getHeight(peer.height); state != nil {
		gossip.appendMissing(state, inventory, held, reply)
	}
	if !inventory.IsReply && gossip.current.commit == nil && gossip.isPeerAhead(peer, inventory, held) {
		reply.Inventory = gossip.buildInventory()
		reply.Inventory.IsReply = true
	}
	return nil
}

func (gossip *Gossip) appendMissing(state *heightState, inventory *gossippb.Inventory, held map[chain.Message]chain.Bitmap, reply *gossippb.Envelope) {
	if commit := state.commit; commit != nil {
		if !state.validators.HasQuorum(state.validators.SumPower(held[commit.Message])) {
			// The whole quorum, since a peer in a distant round discards fewer than a third of the votes.
			appendVotes(reply, state.validators.TrimToQuorum(commit.selectVerified(commit.verified)))
		}
		return
	}
	for _, round := range state.listRounds() {
		for _, tally := range round.tallies {
			if round.number >= inventory.Round-1 || tally == round.findPolka() {
				gossip.appendMissingVotes(state, tally, held[tally.Message], reply)
			}
		}
	}
	if round := state.rounds[inventory.Round]; round != nil && !inventory.HasProposal {
		for _, proposal := range round.proposals {
			reply.Proposals = append(reply.Proposals, proposal.ToProto())
		}
	}
}

func (gossip *Gossip) appendMissingVotes(state *heightState, tally *tally, held chain.Bitmap, reply *gossippb.Envelope) {
	gossip.verifyPending(state, state.rounds[tally.Round], tally, tally.pending.Without(held))
	appendVotes(reply, tally.selectVerified(tally.verified.Without(held)))
}

// isPeerAhead reports whether the peer would answer this node's inventory with anything.
func (gossip *Gossip) isPeerAhead(peer *peerState, inventory *gossippb.Inventory, held map[chain.Message]chain.Bitmap) bool {
	state := gossip.current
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
		if signers.Count() > 0 && (message.Round >= state.enteredRound-1 || state.validators.HasQuorum(state.validators.SumPower(held[message])) && !message.Block.IsNil()) {
			return true
		}
	}
	return false
}
