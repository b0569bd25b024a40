package gossip

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
	"github.com/haltsafe/haltsafe/internal/gossip/gossippb"
	"github.com/haltsafe/haltsafe/internal/p2p"
)

const (
	// commitCollectorCount upcoming proposers receive the late precommits of a commit.
	commitCollectorCount   = 2
	maxRequestedPrecommits = 2048
	// maxProposerLookahead bounds the search for reachable proposers.
	maxProposerLookahead = 16
)

// selectProposers returns the distinct proposers from round on, up to the count-th reachable turn.
// The proposers of later heights follow the same sequence as those of later rounds. An unreachable
// one is included, because it may only just have returned. Consensus skips a congested one.
func (g *Gossip) selectProposers(validators *chain.ValidatorSet, round int32, count int) []chain.Address {
	var proposers []chain.Address
	for offset := int32(0); offset < maxProposerLookahead && count > 0; offset++ {
		address := validators.At(validators.ProposerAt(round + offset)).Address
		if g.isProposerSkipped(address) {
			continue
		}
		if !slices.Contains(proposers, address) {
			proposers = append(proposers, address)
		}
		if g.mayBeReachable(address) {
			count--
		}
	}
	return proposers
}

// GetUpcomingProposers returns the validators that are expected to build the next count blocks.
func (g *Gossip) GetUpcomingProposers(count int) (proposers []chain.Address) {
	g.runLocked(func() {
		state, firstRound := g.current, int32(0)
		if !state.IsDecided() && !state.isClosed() {
			// One failed round is often followed by another.
			proposers = g.selectProposers(state.Validators, state.GetRound(), min(count, 1+int(state.GetRound())))
			count--
		} else if !state.IsDecided() && state.GetRound() > 0 && count > 1 {
			proposers = g.selectProposers(state.Validators, state.GetRound()+1, 1)
		}
		if g.next.isClosed() {
			firstRound++
		}
		for _, address := range g.selectProposers(g.next.Validators, firstRound, count) {
			if !slices.Contains(proposers, address) {
				proposers = append(proposers, address)
			}
		}
	})
	return proposers
}

// listCommitCollectors returns the validators that may record the commit of state in their block.
func (g *Gossip) listCommitCollectors(state *heightState) []chain.Address {
	if following := g.getHeight(state.Height + 1); following != nil {
		return g.selectProposers(following.Validators, following.GetRound(), commitCollectorCount)
	}
	return g.selectProposers(state.Validators, 1, commitCollectorCount)
}

// collectsCommit reports whether this node, or one whose sentry it is, may record the commit of state.
func (g *Gossip) collectsCommit(state *heightState) bool {
	return slices.Contains(g.listCommitCollectors(state), g.host.GetValidator()) ||
		len(g.listGuardedCollectors(state)) > 0
}

func (g *Gossip) listGuardedCollectors(state *heightState) (peers []p2p.ID) {
	if len(g.guardedPeers) == 0 {
		return nil
	}
	collectors := g.listCommitCollectors(state)
	for id, validator := range g.guardedPeers {
		if slices.Contains(collectors, validator) {
			peers = append(peers, id)
		}
	}
	return peers
}

func (g *Gossip) listCollectorPeers(state *heightState) []p2p.ID {
	var peers []p2p.ID
	for _, address := range g.listCommitCollectors(state) {
		peers = append(peers, g.host.GetValidatorPeers(address)...)
	}
	return peers
}

// resendLastPrecommit supplies the proposers that failed rounds have brought near, so that no relay can keep this
// node's precommit from them.
func (g *Gossip) resendLastPrecommit() {
	state := g.previous
	if state == nil || state.ownPrecommit == nil {
		return
	}
	added := slices.DeleteFunc(g.listCollectorPeers(state), func(id p2p.ID) bool {
		return slices.Contains(state.precommitRecipients, id)
	})
	state.precommitRecipients = append(state.precommitRecipients, added...)
	g.sendEnvelope(KindOwnVote, &gossippb.Envelope{Votes: []*chainpb.VoteGroup{state.ownPrecommit.ToProto()}}, added...)
}

// completeLastCommit gives consensus the precommits of the previous height that this node holds,
// if it is about to propose, and asks the relays for the rest.
func (g *Gossip) completeLastCommit() {
	if state := g.previous; state != nil && state.IsDecided() && g.collectsCommit(state) {
		g.scheduleVerification()
		g.deliverVotes(state, state.GetCommit())
		g.requestLastCommit()
		g.probeRelays()
	}
}

// requestLastCommit recovers the late precommits that were forwarded while this node was down or
// cut off, or before it was known to be the next proposer.
func (g *Gossip) requestLastCommit() {
	state := g.previous
	if state == nil || !state.IsDecided() || g.current.IsDecided() || !g.collectsCommit(state) {
		return
	}
	if commit := state.GetCommit(); commit.Len() < state.Validators.Len() {
		request := &gossippb.VoteSummary{Message: commit.Message.ToProto(), Signers: commit.Signers}
		// Each relay may answer with all of them, so the more are missing, the fewer are asked.
		relayCount := max(1, maxRequestedPrecommits/(state.Validators.Len()-commit.Len()))
		g.sendEnvelope(KindOther, &gossippb.Envelope{CommitRequest: request}, selectRandom(g.host.Relays(), relayCount)...)
	}
}

func (g *Gossip) answerCommitRequest(peer p2p.ID, request *gossippb.VoteSummary) error {
	message, err := chain.MessageFromProto(request.Message)
	if err != nil {
		return err
	}
	if state := g.getHeight(message.Height); state != nil && state.IsCommit(message) {
		commit := state.GetCommit()
		missing := commit.Select(commit.Signers.Without(request.Signers))
		g.sendVotes(KindForwardedVote, []*chain.VoteGroup{missing}, []p2p.ID{peer})
	}
	return nil
}
