package client

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

// listMembers returns the links of the credential file at path, in the order of their endpoint numbers.
func (m *Multiplexer) listMembers(path string) (members []*link) {
	for _, endpoint := range slices.Sorted(maps.Keys(m.links)) {
		if m.links[endpoint].path == path {
			members = append(members, m.links[endpoint])
		}
	}
	return members
}

// adoptAddresses replaces the credential's addresses with those that announcer has sent, once a majority has. A stolen
// witness could otherwise point the node away from both key holders, for good.
func (m *Multiplexer) adoptAddresses(ctx context.Context, now time.Duration, announcer *link) {
	credential, cluster, count := announcer.current.credential, announcer.announced, 0
	endpoints := cluster.ListEndpoints()
	for _, member := range m.listMembers(announcer.path) {
		if member.announced.Revision > credential.Revision && slices.Equal(member.announced.ListEndpoints(), endpoints) {
			count, cluster.Revision = count+1, min(cluster.Revision, member.announced.Revision)
		}
	}
	if cluster.Revision > credential.Revision && protocol.IsMajority(count, len(credential.Replicas)) &&
		!slices.Equal(endpoints, credential.Replicas) {
		credential.Revision, credential.Replicas = cluster.Revision, endpoints
		m.replaceLinks(ctx, now, announcer.path, credential)
		m.goroutines.Go(func() { saveAddresses(announcer.path, cluster, m.environment.Logger) })
	}
}

// selectEndpoint returns, in turn, the credential's address of target and each later one that some replica has
// announced. So the last replica of a cluster can lead the node to a successor, which then completes the majority.
func (m *Multiplexer) selectEndpoint(target *link, dialer *dialer) transport.Endpoint {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	candidates := []transport.Endpoint{dialer.replica}
	for _, member := range m.listMembers(target.path) {
		for _, endpoint := range member.announced.ListEndpoints() {
			if member.announced.Revision > dialer.credential.Revision && endpoint.Name == target.name &&
				!slices.Contains(candidates, endpoint) {
				candidates = append(candidates, endpoint)
			}
		}
	}
	return candidates[dialer.failureCount%len(candidates)]
}

// addressMutex orders the writes of saveAddresses, which runs off the vote's path.
var addressMutex sync.Mutex

// saveAddresses writes the cluster's addresses to the credential file at path, unless that has newer ones. After a
// restart, the replica that has announced them may be the one that is down.
func saveAddresses(path string, cluster registry.Cluster, logger *slog.Logger) {
	addressMutex.Lock()
	defer addressMutex.Unlock()
	credential, err := ReadCredential(path)
	if err == nil && credential.Revision < cluster.Revision {
		credential.Revision = cluster.Revision
		credential.Replicas = cluster.ListEndpoints()
		err = credential.Write(path)
	}
	if err != nil {
		logger.Error("cannot save the signer's new addresses: issue this node a new credential", "error", err)
	}
}
