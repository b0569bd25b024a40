package gossip

import (
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

// MessageKind classifies an outgoing message for Hooks.
type MessageKind uint8

// The forwarded kinds include repair.
const (
	KindOther MessageKind = iota
	KindOwnVote
	KindForwardedVote
	KindOwnBlock
	KindForwardedBlock
	KindForwardedRouted
)

// Hooks lets a test network make a node misbehave. `node start` sets none. Nil functions are skipped.
type Hooks struct {
	// DropMessage is asked before each send.
	DropMessage func(kind MessageKind) bool
	// EditShards changes the shards of an own block before its parts hash is computed.
	EditShards func(shards [][]byte)
	// EditChunk replaces a copy of the block data in each message that is forwarded or served.
	EditChunk func(data []byte) []byte
	// ClaimsAllReachable makes the node answer each challenge with every validator's last statement, as if it were new.
	ClaimsAllReachable func() bool
}

// sender is the one way out to peers.
type sender struct {
	host  *p2p.Host
	hooks Hooks
}

type marshaler interface{ MarshalVT() ([]byte, error) }

// encodeMessage returns nil if a hook drops the message, which must not be empty.
func (s sender) encodeMessage(kind MessageKind, message marshaler) []byte {
	if s.hooks.DropMessage != nil && s.hooks.DropMessage(kind) {
		return nil
	}
	return chain.MustMarshal(message)
}

func (s sender) sendEncoded(channel p2p.Channel, payload []byte, recipients []p2p.ID) {
	if payload != nil {
		for _, recipient := range recipients {
			s.host.Send(recipient, channel, payload)
		}
	}
}

// sendMessage encodes message once and queues it for each recipient other than this node.
func (s sender) sendMessage(kind MessageKind, channel p2p.Channel, message marshaler, recipients ...p2p.ID) {
	if len(recipients) > 0 {
		s.sendEncoded(channel, s.encodeMessage(kind, message), recipients)
	}
}

// ListPeers returns the connected peers.
func (g *Gossip) ListPeers() []p2p.ID { return g.router.listPeers(func(p2p.Peer) bool { return true }) }

// SendVotesTo sends votes to one peer as this node's own, without storing them. Test networks equivocate with it.
func (g *Gossip) SendVotesTo(peer p2p.ID, group *chain.VoteGroup) {
	g.runLocked(func() { g.sendOwnVotes(group, []p2p.ID{peer}) })
}

// SendProposalTo is SendVotesTo for a proposal and its block.
func (g *Gossip) SendProposalTo(peer p2p.ID, proposal chain.SignedMessage, parts *Parts) {
	origin := g.signHeader(proposal.Message, parts.header)
	for _, chunk := range parts.chunks[:parts.header.CountDataChunks()] {
		message := newChunkMessage(parts.header, chunk, gossippb.Hop_HOP_REPAIR)
		message.Proposal = proposal.ToProto()
		message.Origin = origin
		g.sendChunk(KindOwnBlock, message, peer)
	}
}
