package client

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"

	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

// revocationFile is in the credential directory, and holds revocationTable.serials.
const revocationFile = "revoked-replicas.json"

// revocationTable has the replica certificates that a majority of their cluster has reported as revoked. The word of
// one replica would let a stolen one disconnect the node from the others. Multiplexer.mutex guards it.
type revocationTable struct {
	// serials are sorted, and indexed by the name of the credential file.
	serials map[string][]string
	// fileMutex orders the writes of saveRevocations, which runs off the vote's path.
	fileMutex sync.Mutex
}

// loadRevocations ignores a damaged file, since the replicas repeat its content.
func (m *Multiplexer) loadRevocations() {
	var stored map[string][]string
	err := configfile.ReadJSON(filepath.Join(m.directory, revocationFile), &stored)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		m.environment.Logger.Warn("ignoring the list of revoked replicas", "error", err)
	}
	m.revocations.serials = map[string][]string{}
	for name, serials := range stored {
		m.revocations.serials[name] = slices.Sorted(slices.Values(serials))
	}
}

func (m *Multiplexer) saveRevocations() {
	m.revocations.fileMutex.Lock()
	defer m.revocations.fileMutex.Unlock()
	m.mutex.Lock()
	encoded := protocol.EncodeJSON(m.revocations.serials)
	m.mutex.Unlock()
	if err := configfile.WriteFile(filepath.Join(m.directory, revocationFile), encoded, 0o600); err != nil {
		m.environment.Logger.Warn("cannot save the list of revoked replicas", "error", err)
	}
}

// revokedReplicaError means that a replica runs with a certificate from before a rotation or a replacement.
type revokedReplicaError struct{ subject pki.Subject }

func (e revokedReplicaError) Error() string {
	return fmt.Sprintf("the certificate of %v is revoked", e.subject)
}

// checkReplica fails if the certificate at the other end of connection is revoked.
func (m *Multiplexer) checkReplica(link *link, connection *transport.Connection) error {
	serials := m.revocations.serials[filepath.Base(link.path)]
	if _, isRevoked := slices.BinarySearch(serials, connection.Remote.Serial); isRevoked {
		return revokedReplicaError{connection.Remote}
	}
	return nil
}

// recordRevocations takes the serials that the replica of reporter has sent, and closes the revoked connections.
func (m *Multiplexer) recordRevocations(reporter *link, reported []string) {
	reporter.revokedSerials = slices.Compact(slices.Sorted(slices.Values(reported)))
	members, reportCounts := m.listMembers(reporter.path), map[string]int{}
	for _, member := range members {
		for _, serial := range member.revokedSerials {
			reportCounts[serial]++
		}
	}
	name := filepath.Base(reporter.path)
	serials := slices.Clone(m.revocations.serials[name])
	for serial, count := range reportCounts {
		if protocol.IsMajority(count, len(members)) {
			serials = append(serials, serial)
		}
	}
	slices.Sort(serials)
	if serials = slices.Compact(serials); slices.Equal(serials, m.revocations.serials[name]) {
		return
	}
	m.revocations.serials[name] = serials
	m.goroutines.Go(m.saveRevocations)
	for _, member := range members {
		if member.connection == nil {
			continue
		}
		if err := m.checkReplica(member, member.connection); err != nil {
			member.announced, member.revokedSerials = registry.Cluster{}, nil
			member.connection.Close(err)
		}
	}
}
