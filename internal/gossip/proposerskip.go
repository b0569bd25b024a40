package gossip

import (
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
)

// spreadProposerSkip publishes a skip by the round's proposer like a completed threshold. That one vote
// ends every node's wait for the proposal.
func (g *Gossip) spreadProposerSkip(state *heightState, round *roundState, purpose gossippb.Purpose) {
	skips := round.findTally(chain.Message{Position: chain.Position{Height: state.height, Round: round.number, Step: chain.StepSkip}})
	if skips == nil || round.hasProposerSkip {
		return
	}
	proposer := state.validators.ProposerAt(round.number)
	g.verifyPending(state, round, skips, singleBit(proposer))
	if round.hasProposerSkip = skips.verified.Has(proposer); round.hasProposerSkip {
		g.publishBundle(round, []*threshold{skips.quorum}, purpose)
	}
}
