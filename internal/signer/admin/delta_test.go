package admin

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// meteredNetwork counts the bytes that its connections send and receive.
type meteredNetwork struct {
	platform.Network
	byteCount atomic.Int64
}

type meteredConnection struct {
	net.Conn
	network *meteredNetwork
}

func (n *meteredNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return meteredConnection{connection, n}, nil
}

func (c meteredConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.network.byteCount.Add(int64(count))
	return count, err
}

func (c meteredConnection) Write(buffer []byte) (int, error) {
	c.network.byteCount.Add(int64(len(buffer)))
	return c.Conn.Write(buffer)
}

func TestLargeRegistryTravelsAsDeltasAndReachesEveryReplica(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	var nodes []NodeSpec
	for index := range 200 {
		nodes = append(nodes, NodeSpec{fmt.Sprint("node-", index), "key"})
	}
	credentials, err := c.admin.IssueNodeCredentials(t.Context(), nodes)
	require.NoError(t, err)

	options := c.getOptions(adminHost)
	network := &meteredNetwork{Network: options.Environment.Network}
	options.Environment.Network = network
	metered, err := Open(c.join(DirectoryName), options)
	require.NoError(t, err)
	require.NoError(t, metered.synchronize(t.Context(), noKeys).joinErrors())
	require.Less(t, int(network.byteCount.Load()), len(protocol.EncodeJSON(metered.GetRegistry())),
		"bytes of an exchange with all three replicas")

	// Replica b misses two changes, and then hears only the witness.
	c.stopReplicas("b")
	for _, node := range nodes[:2] {
		require.NoError(t, c.admin.RevokeCredentials(t.Context(), []string{node.Name}, true))
	}
	c.cutLinks(adminHost, "b")
	c.cutLinks("a", "b")
	c.startReplica("b", c.join("b"))
	isRevoked := func(index int) func() bool {
		return func() bool {
			err := c.checkAccess(credentials[index], "b")
			return err != nil && strings.Contains(err.Error(), "is revoked")
		}
	}
	c.waitUntil("b has the missed revocations", isRevoked(0))
	require.NoError(t, c.admin.RevokeCredentials(t.Context(), []string{nodes[2].Name}, true))
	c.waitUntil("b has the relayed revocation", isRevoked(2))
	require.NoError(t, c.checkAccess(credentials[3], "b"))
}
