package p2p

import "errors"

var errQueueFull = errors.New("the send queue is full")

// SendOrClose is Send for a protocol that keeps state for each connection, and so can lose no message. It closes the
// connection if the queue is full. peer is the argument of an OnPeerChange observer: once that connection has ended,
// nothing is sent, even if the node has connected again.
func (h *Host) SendOrClose(peer Peer, channel Channel, payload []byte) {
	conn := h.getConnection(peer.ID)
	if conn != nil && conn.IsSameConnection(peer) && !conn.send(h.channels[channel], payload) {
		conn.close(errQueueFull)
	}
}

// IsSameConnection reports whether two descriptions of one node are of one connection.
func (p *Peer) IsSameConnection(other Peer) bool {
	return p.ConnectedAt.Equal(other.ConnectedAt) && p.Outbound == other.Outbound
}
