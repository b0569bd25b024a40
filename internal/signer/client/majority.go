package client

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

// GetMajorityView returns what the node knows from a majority of its signer.
func (c *Client) GetMajorityView() session.MajorityView {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.session.GetMajorityView(time.Since(c.started))
}

// RequestRecord starts a read of the key's record.
func (c *Client) RequestRecord() { c.applyFromNode(c.session.RequestRecord) }

// HasConnectedMajority reports whether a majority of some cluster is connected, even if it is fenced. It counts
// links, since the session knows no cluster while the node withholds its first view.
func (c *Client) HasConnectedMajority() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.hasMajority(func(*transport.Connection) bool { return true })
}

// IsUnresponsive reports whether a connected replica's heartbeat is overdue, and no cluster has a responsive majority.
func (c *Client) IsUnresponsive() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, link := range c.links {
		if link.connection != nil && link.connection.IsUnresponsive() {
			return !c.hasMajority(func(connection *transport.Connection) bool { return !connection.IsUnresponsive() })
		}
	}
	return false
}

// hasMajority reports whether the connections that satisfy matches are a cluster's majority. A cluster without the
// key's custody would hide the outage of the one that signs, and does not count. It requires the mutex.
func (c *Client) hasMajority(matches func(*transport.Connection) bool) bool {
	connectedCounts := map[string]int{}
	for endpointID, link := range c.links {
		if link.connection != nil && matches(link.connection) && !c.session.IsCustodyElsewhere(endpointID) {
			connectedCounts[link.path]++
			if protocol.IsMajority(connectedCounts[link.path], len(link.current.credential.Replicas)) {
				return true
			}
		}
	}
	return false
}
