package gossip

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/votefeed/votestore"
)

const (
	// A peer gets no second inventory before it has answered, or inventoryTimeout has passed. An
	// overloaded relay would otherwise answer a queue of stale inventories, each in full.
	inventoryTimeout = 5 * time.Second
	// overdueMargin is how much longer than a block interval a height lasts before its messages are flooded.
	overdueMargin = time.Second
	// These bound the votes in one node's answers. An inventory beyond them gets an empty answer.
	repairBytesPerSecond = 4 << 20
	repairBurstBytes     = 2 * maxEnvelopeBytes
)

type repair struct {
	// stalledAt is when the current height starts to need repair.
	stalledAt time.Duration
	// overdueAt is when its decision is late enough for flooding.
	overdueAt     time.Duration
	answerLimiter *rate.Limiter
}

// sendInventory sends this node's inventory to up to count of candidates that owe no answer.
func (g *Gossip) sendInventory(candidates []p2p.ID, count int) {
	var recipients []p2p.ID
	now := g.now()
	for _, id := range selectRandom(candidates, len(candidates)) {
		peer := g.peers[id]
		isIdle := peer != nil && (peer.inventorySentAt == 0 || now-peer.inventorySentAt > inventoryTimeout)
		if isIdle && len(recipients) < count {
			peer.inventorySentAt = now
			recipients = append(recipients, id)
		}
	}
	if len(recipients) > 0 {
		g.sendEnvelope(KindOther, &gossippb.Envelope{Inventory: g.buildInventory()}, recipients...)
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
	g.overdueAt = g.now()
	if g.previous != nil && g.previous.decidedAt > 0 && g.findUpstreamAhead() == nil {
		g.stalledAt = max(g.stalledAt, g.previous.decidedAt+g.params.BlockInterval()) + g.getRepairDelay()
		g.overdueAt += g.params.BlockInterval() + overdueMargin
	}
}

// findUpstreamAhead returns the nearest upstream relay that has left the current height, if there is one.
func (g *Gossip) findUpstreamAhead() []p2p.ID {
	for _, relay := range g.router.listUpstreamRelays() {
		if peer := g.peers[relay]; peer != nil && peer.height > g.current.Height {
			return []p2p.ID{relay}
		}
	}
	return nil
}

// requestMissedCommit does not wait for a timer, or a node that is one height behind would stay there.
func (g *Gossip) requestMissedCommit() {
	if !g.current.IsDecided() && !g.current.hasRequestedCommit && g.findUpstreamAhead() != nil {
		g.current.hasRequestedCommit = true
		g.sendInventory(g.findUpstreamAhead(), 1)
	}
}

func (g *Gossip) isStalled() bool { return !g.current.IsDecided() && g.now() >= g.stalledAt }

func (g *Gossip) isOverdue() bool { return !g.current.IsDecided() && g.now() >= g.overdueAt }

// buildInventory lists only verified votes, so that a forged one cannot hide the valid one. It has the others
// verified, since a stalled round may be waiting for any of them.
func (g *Gossip) buildInventory() *gossippb.Inventory {
	g.current.RequireAllVotes()
	g.scheduleVerification()
	inventory := g.current.BuildInventory(maxEnvelopeGroups)
	wire := &gossippb.Inventory{Round: inventory.Round, HasProposal: inventory.HasProposal}
	for message, signers := range inventory.Signers {
		wire.Votes = append(wire.Votes, &gossippb.VoteSummary{Message: message.ToProto(), Signers: signers})
	}
	return wire
}

// answerInventory sends what the peer lacks at height and, if this node lacks something in turn, its own inventory.
func (g *Gossip) answerInventory(peer p2p.ID, height int64, wire *gossippb.Inventory) error {
	inventory := votestore.Inventory{
		Round: wire.Round, HasProposal: wire.HasProposal, Signers: map[chain.Message]chain.Bitmap{},
	}
	for _, summary := range wire.Votes {
		message, err := chain.MessageFromProto(summary.Message)
		if err != nil {
			return err
		}
		inventory.Signers[message] = summary.Signers
	}
	reply, state := &gossippb.Envelope{AnswersInventory: !wire.IsReply}, g.getHeight(height)
	if state != nil && g.answerLimiter.Tokens() > 0 {
		appendVotes(reply, state.ListMissingVotes(inventory)...)
		for _, proposal := range state.ListProposals(inventory.Round) {
			if !inventory.HasProposal && !state.IsDecided() {
				reply.Proposals = append(reply.Proposals, proposal.ToProto())
			}
		}
		g.answerLimiter.ReserveN(time.Now(), reply.SizeVT())
	}
	isPeerAhead := state == g.next || state == g.current && state.LacksMessagesOf(inventory)
	if !wire.IsReply && !g.current.IsDecided() && isPeerAhead {
		reply.Inventory = g.buildInventory()
		reply.Inventory.IsReply = true
	}
	if reply.SizeVT() > 0 {
		g.sendEnvelope(KindForwardedVote, reply, peer)
	}
	return nil
}
