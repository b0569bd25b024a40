package gossip

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

const (
	// commitCollectorCount upcoming proposers receive the late precommits of a commit.
	commitCollectorCount = 2
	// maxProposerLookahead bounds the search for reachable proposers.
	maxProposerLookahead = 16
)

// selectProposers returns the distinct proposers from round on, up to the count-th reachable turn.
// The proposers of later heights follow the same sequence as those of later rounds. An unreachable
// one is included, because it may only just have returned.
func (g *Gossip) selectProposers(validators *chain.ValidatorSet, round int32, count int) []chain.Address {
	var proposers []chain.Address
	for offset := int32(0); offset < maxProposerLookahead && count > 0; offset++ {
		address := validators.At(validators.ProposerAt(round + offset)).Address
		if !slices.Contains(proposers, address) {
			proposers = append(proposers, address)
		}
		if g.isReachable(address) {
			count--
		}
	}
	return proposers
}

// GetUpcomingProposers returns the validators that are expected to build the next count blocks.
func (g *Gossip) GetUpcomingProposers(count int) (proposers []chain.Address) {
	g.runLocked(func() {
		state := g.current
		if round := state.rounds[state.enteredRound]; state.commit == nil && (round == nil || len(round.proposals) == 0) {
			proposers = g.selectProposers(state.validators, state.enteredRound, 1)
			count--
		} else if state.commit == nil && state.enteredRound > 0 {
			proposers = g.selectProposers(state.validators, state.enteredRound+1, 1)
		}
		for _, address := range g.selectProposers(g.next.validators, 0, count) {
			if !slices.Contains(proposers, address) {
				proposers = append(proposers, address)
			}
		}
	})
	return proposers
}

// listCommitCollectors returns the validators that may record the commit of state in their block.
func (g *Gossip) listCommitCollectors(state *heightState) []chain.Address {
	if following := g.getHeight(state.height + 1); following != nil {
		return g.selectProposers(following.validators, following.enteredRound, commitCollectorCount)
	}
	return g.selectProposers(state.validators, 1, commitCollectorCount)
}

func (g *Gossip) isProposerAfter(state *heightState) bool {
	return slices.Contains(g.listCommitCollectors(state), g.Validator)
}

func (g *Gossip) listProposerPeers(state *heightState) []p2p.ID {
	var peers []p2p.ID
	for _, address := range g.listCommitCollectors(state) {
		peers = append(peers, g.host.GetValidatorPeers(address)...)
	}
	return peers
}

// completeLastCommit gives consensus the precommits of the previous height that this node holds,
// if it is about to propose, and asks the relays for the rest.
func (g *Gossip) completeLastCommit() {
	if state := g.previous; state != nil && state.commit != nil && g.isProposerAfter(state) {
		g.verifyCommit(state)
		g.deliverVotes(state, state.commit, state.commit.verified)
		g.requestLastCommit()
	}
}

// requestLastCommit recovers the late precommits that were forwarded while this node was down or
// cut off, or before it was known to be the next proposer.
func (g *Gossip) requestLastCommit() {
	state := g.previous
	if state == nil || state.commit == nil || g.current.commit != nil ||
		state.commit.verified.Count() == state.validators.Len() || !g.isProposerAfter(state) {
		return
	}
	g.sendEnvelope(&gossippb.Envelope{CommitRequest: summarize(state.commit)}, g.host.Relays()...)
}

func (g *Gossip) answerCommitRequest(request *gossippb.VoteSummary, reply *gossippb.Envelope) error {
	message, err := chain.MessageFromProto(request.Message)
	if err != nil {
		return err
	}
	if state := g.getHeight(message.Height); state != nil {
		if tally := state.findTally(message); tally != nil {
			g.appendMissingVotes(state, tally, request.Signers, reply)
		}
	}
	return nil
}
