package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/session"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

func TestConnectedMajorityIsOfOneClusterAndNeedsNoView(t *testing.T) {
	client := &Client{links: map[int]*link{}, session: session.New(session.Config{})}
	current := &dialer{credential: Credential{Replicas: make([]transport.Endpoint, 3)}}
	for index, path := range []string{"source", "target", "source"} {
		client.links[index] = &link{path: path, current: current}
		require.False(t, client.HasConnectedMajority())
		client.links[index].connection = &transport.Connection{}
	}
	require.True(t, client.HasConnectedMajority())
}
