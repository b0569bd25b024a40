package gossip

import (
	"bytes"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/gossip/blockfetch"
)

// maxBodiesPerHeight admits one from each node of the proposer.
const maxBodiesPerHeight = 2

// newBodyAnnouncement stands in for the proposal in the chunks of a body. Only the proposer's node key signs it.
func newBodyAnnouncement(height int64, id chain.BlockID) chain.SignedMessage {
	position := chain.Position{Height: height, Step: chain.StepProposal}
	return chain.SignedMessage{Message: chain.Message{Position: position, Block: id}}
}

// PublishBody spreads the bytes with which this node's block for round 0 of height will probably end. That may be
// the next height. A proposal whose block does end with them then sends only the rest.
func (g *Gossip) PublishBody(height int64, encoded []byte) {
	header, chunks := blockfetch.Encode(encoded)
	g.runLocked(func() {
		if state := g.getHeight(height); state != nil && !state.isClosed() {
			state.ownBodyID = header.GetBodyID()
			state.bodyIDs = append(state.bodyIDs, state.ownBodyID)
			g.publishChunks(state, newBodyAnnouncement(height, state.ownBodyID), encoded, header, chunks)
		}
	})
}

// SplitBlock is the function SplitBlock for this node's new block at height. It leaves out a published body.
func (g *Gossip) SplitBlock(height int64, encoded []byte) *Parts {
	coded := encoded
	g.runLocked(func() {
		if state := g.getHeight(height); state != nil {
			body := state.FindBlock(state.ownBodyID)
			if body != nil && body.Encoded != nil && bytes.HasSuffix(encoded, body.Encoded) {
				coded = blockfetch.EncodeHead(encoded, body)
			}
		}
	})
	return splitBlock(encoded, coded, g.Hooks.EditShards)
}

// isClosed reports whether the proposer of the current round is known to have chosen its transactions.
func (s *heightState) isClosed() bool {
	return len(s.ListProposals(s.GetRound())) > 0 || s.GetRound() == 0 && len(s.bodyIDs) > 0
}

func (s *heightState) admitsBody(id chain.BlockID) bool {
	return len(s.bodyIDs) < maxBodiesPerHeight || slices.Contains(s.bodyIDs, id)
}

// trackSignedBlock is TrackBlock for the subject of a verified origin.
func (s *heightState) trackSignedBlock(id chain.BlockID) *blockfetch.Block {
	if blockfetch.IsBodyID(id) && !slices.Contains(s.bodyIDs, id) {
		s.bodyIDs = append(s.bodyIDs, id)
	}
	return s.TrackBlock(id)
}

func (g *Gossip) announceBody(state *heightState) {
	if state == g.current && len(state.bodyIDs) > 0 && g.OnBody != nil {
		g.events.push(func() { g.OnBody(state.Height) })
	}
}
