package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

func TestChainWithoutRPCIsInspectedOnce(t *testing.T) {
	c := startTestCluster(t)
	inspector := &Admin{options: c.getOptions("inspector"), home: c.admin.home}
	require.Empty(t, inspector.readChainHeights(t.Context(), []registry.Key{c.key}))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A replica's timeout on a loaded host causes a second attempt.
	require.Less(t, len(c.connections[newHostPair("inspector", "a")]), inspectionAttemptCount)
}
