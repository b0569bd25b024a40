package signer_test

import (
	"context"
	"log/slog"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/client"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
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
	require.Contains(t, node.GetStatus(credential.PublicKey).Replicas[replicaB].State, "haltsafe signer replace")

	stop()
	c.StopReplicas("a", "w")
	node, _ = runClient(t, nodeHome)
	waitForReplicaB(false, expectedError)
	c.StopReplicas("b")
	c.startReplica("b", c.Join("new-b"))
	waitForReplicaB(true, "")
}

func TestOneReplicaCannotRedirectNode(t *testing.T) {
	t.Parallel()
	c, nodeHome := startCluster(t, "main"), t.TempDir()
	credential := c.generateKey("hub")
	require.NoError(t, credential.Install(nodeHome))
	c.StopReplicas("a", "b", "w")
	var edited registry.Registry
	require.NoError(t, configfile.ReadJSON(c.Join("w", home.RegistryFile), &edited))
	edited.Cluster.Revision += 100
	for index := range 2 {
		host, _, err := net.SplitHostPort(edited.Cluster.Members[index].Address)
		require.NoError(t, err)
		edited.Cluster.Members[index].Address = net.JoinHostPort(host, "1")
	}
	require.NoError(t, configfile.WriteJSON(c.Join("w", home.RegistryFile), edited, 0o600))

	node, stop := runClient(t, nodeHome)
	for index, name := range slices.Backward(replicaNames) {
		c.startReplica(name, c.Join(name))
		require.Eventually(t, func() bool {
			replicas := node.GetStatus(credential.PublicKey).Replicas
			return len(replicas) > 0 && replicas[index].Connected
		}, waitTimeout, 20*time.Millisecond, "the node connects to replica %s", name)
	}
	stop()
	stored, err := client.ReadCredential(client.CredentialPath(nodeHome, "main"))
	require.NoError(t, err)
	require.Equal(t, credential, stored)
}

func TestNodeFindsSuccessorThatOnlyLastReplicaAnnounces(t *testing.T) {
	t.Parallel()
	c, nodeHome := startCluster(t, "main"), t.TempDir()
	require.NoError(t, c.generateKey("hub").Install(nodeHome))
	c.StopReplicas("a", "b")
	c.AssignNewHost("b")
	c.runAdmin("signer", "replace", "b", "--output", c.Join("new-b"), "--address", c.GetAddress("b"))
	c.startReplica("b", c.Join("new-b"))
	runClient(t, nodeHome)
	require.Eventually(t, func() bool {
		stored, err := client.ReadCredential(client.CredentialPath(nodeHome, "main"))
		return err == nil && stored.Replicas[replicaB].Address == c.GetAddress("b")
	}, waitTimeout, 20*time.Millisecond)
}
