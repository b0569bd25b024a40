package client

import (
	"encoding/json"

	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// PollTrustRoot asks the replicas for their trust roots, which needs no view. It returns the highest of the earlier
// answers, or nil. Replicas of earlier releases never answer.
func (c *Client) PollTrustRoot() (highest *proof.TrustRoot, isConnected bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	request := &protocol.NodeFrame{
		Key: protocol.NewKeyID(c.chainID, c.publicKey), Control: &protocol.NodeControl{NeedsTrustRoot: true},
	}
	for _, link := range c.links {
		if link.connection == nil {
			continue
		}
		isConnected = true
		c.sendFrame(link.connection, request)
		if root := link.trustRoot; root != nil && (highest == nil || root.Height > highest.Height) {
			highest = root
		}
	}
	return highest, isConnected
}

func (l *link) recordTrustRoot(control *protocol.ReplicaControl) {
	if control == nil || control.TrustRoot == nil {
		return
	}
	if root := new(proof.TrustRoot); json.Unmarshal(control.TrustRoot, root) == nil {
		l.trustRoot = root
	}
}
