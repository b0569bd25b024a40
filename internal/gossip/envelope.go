package gossip

import (
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

const (
	// maxEnvelopeGroups bounds the vote groups, and the vote summaries, of one envelope.
	maxEnvelopeGroups = 256
	// maxEnvelopeVotes keeps an envelope within maxEnvelopeBytes.
	maxEnvelopeVotes = 4 * chain.MaxValidators
)

// sendEnvelope encodes envelope once and queues it for each recipient other than this node.
func (g *Gossip) sendEnvelope(envelope *gossippb.Envelope, recipients ...p2p.ID) {
	if len(recipients) == 0 {
		return
	}
	envelope.Height, envelope.IsVoting, envelope.IsWitness = g.current.height, g.isVoting, g.isWitness
	payload := chain.MustMarshal(envelope)
	for _, recipient := range recipients {
		g.host.Send(recipient, voteChannel, payload)
	}
}

// appendVotes adds group to envelope, unless it is empty or the envelope is full.
func appendVotes(envelope *gossippb.Envelope, group *chain.VoteGroup) {
	voteCount := group.Len()
	for _, included := range envelope.Votes {
		voteCount += len(included.Signatures) / len(chain.Signature{})
	}
	if group.Len() > 0 && len(envelope.Votes) < maxEnvelopeGroups && voteCount <= maxEnvelopeVotes {
		envelope.Votes = append(envelope.Votes, group.ToProto())
	}
}

func (g *Gossip) handleEnvelope(peer *peerState, payload []byte) error {
	// The fields alias payload. Every conversion below copies what it keeps.
	var envelope gossippb.Envelope
	if err := envelope.UnmarshalVTUnsafe(payload); err != nil {
		return err
	}
	if groupCount := max(len(envelope.Votes), len(envelope.Inventory.GetVotes())); groupCount > maxEnvelopeGroups {
		return fmt.Errorf("envelope has %d vote groups, limit is %d", groupCount, maxEnvelopeGroups)
	}
	if len(envelope.Proposals) > maxProposalsPerRound {
		return fmt.Errorf("envelope has %d proposals, limit is %d", len(envelope.Proposals), maxProposalsPerRound)
	}
	peer.height, peer.lag, peer.heardAt = envelope.Height, g.current.height-envelope.Height, g.now()
	g.markSender(peer, &envelope)
	if err := g.acceptContent(peer, &envelope); err != nil {
		return err
	}
	g.checkConfirmation(peer)
	// A peer one ahead is the normal state while this node executes the block that both have decided.
	if peer.height > g.next.height || peer.height == g.next.height && g.current.commit == nil {
		id, committedHeight := peer.ID, peer.height-1
		g.events.pushOptional(0, func() { g.Handler.OnPeerHeight(id, committedHeight) })
	}
	return g.answerRequests(peer, &envelope)
}

func (g *Gossip) acceptContent(peer *peerState, envelope *gossippb.Envelope) error {
	groups := make([]*chain.VoteGroup, len(envelope.Votes))
	for index, wire := range envelope.Votes {
		var err error
		if groups[index], err = chain.VoteGroupFromProto(wire); err != nil {
			return err
		}
	}
	if err := g.acceptVotes(peer, groups, envelope.Purpose); err != nil {
		return err
	}
	for _, wire := range envelope.Proposals {
		if _, _, err := g.acceptProposal(wire); err != nil {
			return err
		}
	}
	if envelope.AnswersInventory {
		peer.inventorySentAt = 0
	}
	if envelope.Presence != nil {
		peer.unansweredSince = 0
		g.acceptPresence(peer, envelope.Presence)
	}
	return nil
}

func (g *Gossip) answerRequests(peer *peerState, request *gossippb.Envelope) error {
	reply := &gossippb.Envelope{}
	if request.Heartbeat != nil {
		g.answerHeartbeat(peer, request.Heartbeat, reply)
	}
	if request.Inventory != nil {
		if err := g.answerInventory(peer, request.Inventory, reply); err != nil {
			return err
		}
	}
	if request.CommitRequest != nil {
		if err := g.answerCommitRequest(request.CommitRequest, reply); err != nil {
			return err
		}
	}
	if reply.SizeVT() > 0 {
		g.sendEnvelope(reply, peer.ID)
	}
	if request.BlockRequest != nil {
		return g.answerBlockRequest(peer, request.BlockRequest)
	}
	return nil
}
