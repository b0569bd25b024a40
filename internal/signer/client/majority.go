package client

import (
	"time"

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
