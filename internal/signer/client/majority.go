package client

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session"
)

// GetMajorityView returns what the node knows from a majority of its signer.
func (c *Client) GetMajorityView() session.MajorityView {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.session.GetMajorityView(time.Since(c.started))
}

// RequestRecord starts a read of the key's record.
func (c *Client) RequestRecord() { c.applyFromNode(c.session.RequestRecord) }

// HasConnectedMajority reports whether a majority of some cluster is connected, even if it is fenced. It does not ask
// the session, which knows no cluster while the node withholds its first view.
func (c *Client) HasConnectedMajority() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	connectedCounts := map[string]int{}
	for _, link := range c.links {
		if link.connection != nil {
			connectedCounts[link.path]++
			if protocol.IsMajority(connectedCounts[link.path], len(link.current.credential.Replicas)) {
				return true
			}
		}
	}
	return false
}
