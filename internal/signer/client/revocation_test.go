package client

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

func TestRevocationNeedsMajorityOfItsOwnCluster(t *testing.T) {
	m := &Multiplexer{
		environment: platform.Environment{Logger: slog.New(slog.DiscardHandler)}, directory: t.TempDir(),
		links: map[int]*link{0: {path: "main"}, 1: {path: "main"}, 2: {path: "main"}, 3: {path: "former"}},
	}
	defer m.goroutines.Wait()
	m.loadRevocations()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	connection := &transport.Connection{Remote: pki.Subject{Serial: "A1"}}
	for range 2 {
		m.recordRevocations(m.links[2], []string{"A1", "A1"})
		m.recordRevocations(m.links[3], []string{"A1"})
	}
	require.NoError(t, m.checkReplica(m.links[0], connection))
	m.recordRevocations(m.links[1], []string{"B1", "A1"})
	require.ErrorContains(t, m.checkReplica(m.links[0], connection), "is revoked")
	m.recordRevocations(m.links[1], nil) // As after a restore.
	require.ErrorContains(t, m.checkReplica(m.links[0], connection), "is revoked")
}
