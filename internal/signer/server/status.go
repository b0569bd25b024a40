package server

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/version"
)

// getStatus takes keys as control.Request.StatusKeys defines them.
func (server *server) getStatus(keys []protocol.KeyID) *control.ReplicaStatus {
	status := &control.ReplicaStatus{
		Version: version.Get(), Uptime: time.Since(server.started), Serial: server.home.GetCredential().Subject.Serial,
		RestoreSign: server.restoreSign, PendingWrite: server.log.getPendingWrite(),
		Attachments: server.privval.GetStatus(),
		SyncLatency: server.metrics.syncLatency.summarize(), SignLatency: server.metrics.signLatency.summarize(),
	}
	server.mutex.Lock()
	defer server.mutex.Unlock()
	if keys != nil {
		status.Status = server.replica.GetStatusOfKeys(time.Since(server.started), keys)
		return status
	}
	status.Status = server.replica.GetStatus(time.Since(server.started))
	for connection := range server.connections {
		link := control.Link{Subject: connection.Remote, Address: connection.RemoteAddress(), RoundTrip: connection.RoundTrip()}
		switch link.Role {
		case pki.RoleReplica:
			status.Peers = append(status.Peers, link)
		case pki.RoleNode:
			status.Nodes = append(status.Nodes, link)
		}
	}
	return status
}
