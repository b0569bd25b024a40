package client

import (
	"encoding/json"

	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// PollTrustRoot asks the replicas for their trust roots, which needs no view. It returns the highest of the earlier
// answers, or nil. Replicas of earlier releases never answer.
func (m *Multiplexer) PollTrustRoot() (highest *proof.TrustRoot, isConnected bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, link := range m.links {
		if link.connection == nil {
			continue
		}
		isConnected = true
		m.sendFrames(link.connection, &protocol.NodeFrame{
			Key: link.current.credential.GetKeyID(), Control: &protocol.NodeControl{NeedsTrustRoot: true},
		})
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
