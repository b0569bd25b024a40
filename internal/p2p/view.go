package p2p

import (
	"maps"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// view is an immutable snapshot of the connections, rebuilt on the first use after a change.
type view struct {
	// connections and peers are in ascending ID.
	connections []*connection
	peers       []Peer
	byValidator map[chain.Address][]ID
}

func (host *Host) getView() *view {
	if current := host.view.Load(); current != nil {
		return current
	}
	host.mutex.RLock()
	defer host.mutex.RUnlock()
	current := &view{
		connections: slices.SortedFunc(maps.Values(host.connections), func(first, second *connection) int { return first.ID.Compare(second.ID) }),
		peers:       make([]Peer, 0, len(host.connections)),
		byValidator: make(map[chain.Address][]ID, len(host.connections)),
	}
	for _, conn := range current.connections {
		current.peers = append(current.peers, conn.Peer)
		current.byValidator[conn.Validator] = append(current.byValidator[conn.Validator], conn.ID)
	}
	host.view.Store(current)
	return current
}

// Peers returns the connected peers in ascending ID. Do not modify the slice.
func (host *Host) Peers() []Peer { return host.getView().peers }

// GetValidatorPeers returns the connected peers that say they vote for validator. Do not modify the slice.
func (host *Host) GetValidatorPeers(validator chain.Address) []ID {
	return host.getView().byValidator[validator]
}
