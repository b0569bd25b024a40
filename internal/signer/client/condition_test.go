package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/session"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

func TestConnectedMajorityIsOfOneClusterAndNeedsNoView(t *testing.T) {
	signer := keySigner{session: session.New(session.Config{})}
	current := &dialer{credential: Credential{Replicas: make([]transport.Endpoint, 3)}}
	matchAll := func(*link) bool { return true }
	for index, path := range []string{"source", "target", "source"} {
		signer.links = append(signer.links, &link{endpoint: index, path: path, current: current})
		require.False(t, signer.hasMajority(matchAll))
		signer.links[index].connection = &transport.Connection{}
		require.False(t, signer.hasMajority(matchAll), "the connection does not cover the key yet")
		signer.session.HandleConnected(0, index)
	}
	require.True(t, signer.hasMajority(matchAll))
}
