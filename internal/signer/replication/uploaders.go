package replication

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// uploaderCount nodes per chain upload certificates unasked. One key has at most half of them.
const uploaderCount = 4

// chainNode is a connection with its attachments to the keys of one chain, of which it has at least one.
type chainNode struct{ attachments []*attachment }

// addChainNode makes added a part of its connection's chainNode.
func (r *Replica) addChainNode(added *attachment) {
	state := added.key.chain
	for _, other := range r.connections[added.connection] {
		if other.node != nil && other.key.chain == state {
			added.node = other.node
			added.node.attachments = append(added.node.attachments, added)
			return
		}
	}
	added.node = &chainNode{[]*attachment{added}}
	state.nodes = append(state.nodes, added.node)
	r.chooseUploaders(state)
}

// removeChainNode does nothing if node has been removed already.
func (r *Replica) removeChainNode(state *chainState, node *chainNode) {
	if node.attachments != nil {
		node.attachments = nil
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
		if key := node.attachments[0].key; counts[key] < uploaderCount/2 {
			counts[key]++
			state.uploaders = append(state.uploaders, node)
		}
	}
	// Most of the hundreds of nodes that connect at a start change no policy.
	if len(state.nodes) > uploaderCount+1 && slices.Equal(previous, state.uploaders) {
		return
	}
	for _, node := range slices.Concat(state.nodes[:min(len(state.nodes), uploaderCount)], state.uploaders) {
		for _, attached := range node.attachments {
			r.announceStatus(attached.key)
		}
	}
}

func getUploadPolicy(attached *attachment) protocol.UploadPolicy {
	switch state := attached.key.chain; {
	case len(state.nodes) <= uploaderCount:
		return protocol.UploadWithRequest
	case slices.Contains(state.uploaders, attached.node):
		return protocol.UploadAhead
	}
	return protocol.UploadOnDemand
}
