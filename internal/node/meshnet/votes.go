package meshnet

import (
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/votefeed"
)

// VoteHandler receives the events of a votefeed.Listener, outside the loop.
type VoteHandler interface {
	OnVotes(group *chain.VoteGroup)
	OnConflict(validatorIndex int, first, second chain.SignedMessage)
	OnPeerHeight(peer p2p.ID, height int64)
}

type votes struct {
	network *Network
	// protocol belongs to the loop.
	protocol *votefeed.Votes
}

func newVotes(network *Network) *votes {
	return &votes{network, votefeed.New(network.loop.Mesh, network.feeds, voteListener{network})}
}

// PublishVotes spreads this node's own votes, or a certificate read back from its signer. They are trusted.
func (v *votes) PublishVotes(group *chain.VoteGroup) {
	v.network.loop.Post(func() { v.protocol.PublishVotes(group) })
}

// GetCommit returns every known precommit for the decided block of the current or previous height, or nil. It waits
// for the loop, so the result includes all votes that were published before.
func (v *votes) GetCommit(height int64) (commit *chain.VoteGroup) {
	v.network.loop.Call(func() { commit = v.protocol.GetCommit(height) })
	return commit
}

// SendVotesTo sends votes to one peer as this node's own, without storing them. Test networks equivocate with it.
func (v *votes) SendVotesTo(id p2p.ID, group *chain.VoteGroup) {
	v.network.loop.Post(func() {
		if peer := v.network.loop.Mesh.FindPeer(mesh.NodeID(id)); peer != nil {
			v.protocol.SendVotesTo(peer, group)
		}
	})
}

// voteListener implements votefeed.Listener. The vote store bounds its callbacks, since it reports each vote once.
type voteListener struct{ *Network }

func (l voteListener) OnVotes(group *chain.VoteGroup) {
	l.callbacks.push(func() { l.options.Handler.OnVotes(group) })
}

func (l voteListener) OnConflict(validatorIndex int, first, second chain.SignedMessage) {
	l.callbacks.push(func() { l.options.Handler.OnConflict(validatorIndex, first, second) })
}

func (l voteListener) OnPeerHeight(peer mesh.NodeID, height int64) {
	l.callbacks.pushOptional(0, func() { l.options.Handler.OnPeerHeight(p2p.ID(peer), height) })
}
