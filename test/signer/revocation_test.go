package signer_test

import (
	"context"
	"log/slog"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/client"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
)

// runClient returns a function that stops the client.
func runClient(t *testing.T, nodeHome string) (node *client.Multiplexer, stop func()) {
	environment := platform.NewProduction()
	environment.Logger = slog.New(slog.DiscardHandler)
	node, err := client.NewMultiplexer(nodeHome, environment, client.MultiplexerOptions{Deliver: func(client.Output) {}})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- node.Run(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(t, <-result)
	})
	t.Cleanup(stop)
	return node, stop
}

func TestNodeRefusesRevokedReplicaEvenAfterRestart(t *testing.T) {
	t.Parallel()
	c, nodeHome := startCluster(t, "main"), t.TempDir()
	credential := c.generateKey("hub")
	require.NoError(t, credential.Install(nodeHome))
	node, stop := runClient(t, nodeHome)
	waitForReplicaB := func(isConnected bool, expectedError string) {
		require.Eventually(t, func() bool {
			replicas := node.GetStatus(credential.PublicKey).Replicas
			return len(replicas) > 0 && replicas[replicaB].Connected == isConnected &&
				strings.Contains(replicas[replicaB].Error, expectedError)
		}, waitTimeout, 20*time.Millisecond)
	}
	waitForReplicaB(true, "")

	// A rotation revokes the certificate of the open connection, and the node connects again.
	c.runAdmin("signer", "credential", "rotate", "b")
	requireSignature(t, credential, replicaB, newPrevote(1, 1))
	waitForReplicaB(true, "")

	c.StopReplicas("b")
	text, err := os.ReadFile(c.Join("b", home.CredentialFile))
	require.NoError(t, err)
	former, err := pki.ParseCredential(text)
	require.NoError(t, err)
	expectedError := former.Subject.String() + " is revoked"
	c.runAdmin("signer", "replace", "b", "--output", c.Join("new-b"))
	c.startReplica("b", c.Join("b"))
	waitForReplicaB(false, expectedError)

	stop()
	c.StopReplicas("a", "w")
	node, _ = runClient(t, nodeHome)
	waitForReplicaB(false, expectedError)
	c.StopReplicas("b")
	c.startReplica("b", c.Join("new-b"))
	waitForReplicaB(true, "")
}
