package server

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/cometbft/chainwatch"
	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
	"github.com/haltsafe/haltsafe/internal/version"
)

// writeResult holds the error of one writer's last write.
type writeResult struct{ err atomic.Pointer[error] }

func (r *writeResult) store(err error) { r.err.Store(&err) }

// getError returns an empty string unless the last write has failed.
func (r *writeResult) getError() string {
	if err := r.err.Load(); err != nil && *err != nil {
		return fmt.Sprintf("%.300v", *err)
	}
	return ""
}

// getStatus takes keys as control.Request.StatusKeys defines them.
func (s *server) getStatus(keys []protocol.KeyID) *control.ReplicaStatus {
	status := &control.ReplicaStatus{
		Version: version.Get(), Uptime: time.Since(s.started), Serial: s.home.GetCredential().Subject.Serial,
		RestoreEvidence: s.restoreEvidence, PendingWrite: s.log.getPendingWrite(),
		TLSKey:     s.home.GetCredential().Subject.TLSKey,
		WriteError: cmp.Or(s.registryResult.getError(), s.journalResult.getError()),
		Location:   s.location, ControlVersion: control.Version, MetricsListen: s.settings.MetricsListen,
		Attachments: s.privval.GetStatus(),
		SyncLatency: s.metrics.syncLatency.summarize(), SignLatency: s.metrics.signLatency.summarize(),
	}
	for index, attachment := range status.Attachments {
		status.Attachments[index].RPCAddress = registry.RedactURL(attachment.RPCAddress)
		status.Attachments[index].Problem = chainwatch.RedactURLs(attachment.Problem)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if keys != nil {
		status.Status = s.replica.GetStatusOfKeys(time.Since(s.started), keys)
		return status
	}
	status.Status = s.replica.GetStatus(time.Since(s.started))
	for _, key := range status.Keys {
		for index, node := range key.Nodes {
			if link := s.nodes[replication.ConnectionID(node.Connection)]; link != nil {
				key.Nodes[index].Name = link.name
			}
		}
	}
	status.Activity = s.activity.listActivities()
	for connection := range s.connections {
		if connection.ServiceName != transport.Signing.Name {
			continue
		}
		link := control.Link{
			Subject:   connection.Remote,
			Address:   connection.RemoteAddress(),
			RoundTrip: connection.RoundTrip(),
		}
		switch link.Role {
		case pki.RoleReplica:
			status.Peers = append(status.Peers, link)
		case pki.RoleNode:
			status.Nodes = append(status.Nodes, link)
		}
	}
	return status
}
