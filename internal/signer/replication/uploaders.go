package replication

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// uploaderCount nodes per chain upload certificates unasked. One key has at most half of them.
const uploaderCount = 4

// chainNode is a connection with its subscriptions to the keys of one chain, of which it has at least one.
type chainNode struct{ subscriptions []*subscription }

// addChainNode makes added a part of its connection's chainNode.
func (r *Replica) addChainNode(added *subscription) {
	state := added.key.chain
	for _, other := range r.connections[added.connection] {
		if other.node != nil && other.key.chain == state {
			added.node = other.node
			added.node.subscriptions = append(added.node.subscriptions, added)
			return
		}
	}
	added.node = &chainNode{[]*subscription{added}}
	state.nodes = append(state.nodes, added.node)
	r.chooseUploaders(state)
}

// removeChainNode does nothing if node has been removed already.
func (r *Replica) removeChainNode(state *chainState, node *chainNode) {
	if node.subscriptions != nil {
		node.subscriptions = nil
		state.nodes = slices.DeleteFunc(state.nodes, func(other *chainNode) bool { return other == node })
		r.chooseUploaders(state)
	}
}

func (r *Replica) chooseUploaders(state *chainState) {
	previous := state.uploaders
	state.uploaders = nil
	counts := map[*keyState]int{}
	for _, node := range state.nodes {
		if len(state.uploaders) == uploaderCount {
			break
		}
		if key := node.subscriptions[0].key; counts[key] < uploaderCount/2 {
			counts[key]++
			state.uploaders = append(state.uploaders, node)
		}
	}
	// Most of the hundreds of nodes that connect at a start change no policy.
	if len(state.nodes) > uploaderCount+1 && slices.Equal(previous, state.uploaders) {
		return
	}
	for _, node := range slices.Concat(state.nodes[:min(len(state.nodes), uploaderCount)], state.uploaders) {
		for _, subscribed := range node.subscriptions {
			r.announceStatus(subscribed.key)
		}
	}
}

func getUploadPolicy(subscribed *subscription) protocol.UploadPolicy {
	switch state := subscribed.key.chain; {
	case len(state.nodes) <= uploaderCount:
		return protocol.UploadWithRequest
	case slices.Contains(state.uploaders, subscribed.node):
		return protocol.UploadAhead
	}
	return protocol.UploadOnDemand
}
