package server

import (
	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

// recordPeerRegistry lets an administrator who has no route to a peer learn whether a change has reached it.
func (s *server) recordPeerRegistry(connection *transport.Connection, contents *registry.Registry) {
	if own := s.home.GetRegistry(); contents != nil && contents.Contains(own) {
		contents = own // Saves the memory of a copy.
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.peerRegistries[connection] = contents
}

func (s *server) deletePeerRegistry(connection *transport.Connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.peerRegistries, connection)
}

// getPeerState compares update, which may be nil, with the registry on the newest connection of the replica at index.
func (s *server) getPeerState(index int, update *home.Update) control.PeerState {
	s.mutex.Lock()
	links := s.peers[index]
	if len(links) == 0 {
		s.mutex.Unlock()
		return control.PeerAbsent
	}
	stored := s.peerRegistries[links[len(links)-1].connection]
	s.mutex.Unlock()
	if stored != nil && update != nil && update.Registry != nil && stored.Contains(update.Registry) {
		return control.PeerUpdated
	}
	return control.PeerRunning
}
