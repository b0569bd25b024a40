package meshnet

import (
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/extension"
)

type extensions struct {
	network *Network
	// protocol and changed belong to the loop. changed is nil unless a caller of GetExtensions may wait for it.
	protocol *extension.Extensions
	changed  chan struct{}
}

func newExtensions(network *Network) *extensions {
	e := &extensions{network: network}
	e.protocol = extension.New(network.loop.Mesh, network.feeds, e.signalChange)
	return e
}

func (e *extensions) signalChange() {
	if e.changed != nil {
		close(e.changed)
		e.changed = nil
	}
}

func (e *extensions) setState(state *chain.State, lastCommit *chain.VoteGroup) {
	e.protocol.SetState(state, lastCommit)
	e.signalChange()
}

// PublishExtensions spreads vote extensions of this node's keys, or stored ones. They are trusted.
func (e *extensions) PublishExtensions(group chain.ExtensionGroup) {
	e.network.loop.Post(func() { e.protocol.Publish(group) })
}

// SetExtensionRound selects the round of commit, before the node has applied its block.
func (e *extensions) SetExtensionRound(commit *chain.VoteGroup) {
	e.network.loop.Post(func() { e.protocol.SetDecision(commit.Height, commit.Round) })
}

// GetExtensions returns the vote extensions for the round of commit, and a channel that is closed when there may be
// more. The channel is nil if the network does not track that height. It waits for the loop.
func (e *extensions) GetExtensions(commit *chain.VoteGroup) (group chain.ExtensionGroup, changed <-chan struct{}) {
	e.network.loop.Call(func() {
		var isTracked bool
		if group, isTracked = e.protocol.GetGroup(commit.Height, commit.Round); isTracked {
			if e.changed == nil {
				e.changed = make(chan struct{})
			}
			changed = e.changed
		}
	})
	return group, changed
}
