package signer_test

import (
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/client"
)

func TestNodeAppliesIgnoredCredentialWithoutAChangeOfItsFile(t *testing.T) {
	t.Parallel()
	c, nodeHome := startCluster(t, "main"), t.TempDir()
	first, second := c.generateKey("first"), c.generateKey("second")
	require.NoError(t, first.Install(nodeHome))
	environment, log := platform.NewProduction(), &searchedLog{expected: "would give this node 2 keys"}
	environment.Logger = slog.New(slog.NewTextHandler(log, nil))
	node, err := client.NewMultiplexer(nodeHome, environment,
		client.MultiplexerOptions{MaxKeyCount: 1, Deliver: func(client.Output) {}})
	require.NoError(t, err)
	stopped := make(chan error, 1)
	go func() { stopped <- node.Run(t.Context()) }()
	t.Cleanup(func() { require.NoError(t, <-stopped) })

	require.NoError(t, second.Write(client.CredentialPath(nodeHome, "second")))
	require.Eventually(t, log.isFound.Load, waitTimeout, 20*time.Millisecond)
	require.NoError(t, os.Remove(client.CredentialPath(nodeHome, "main")))
	require.Eventually(t, func() bool { return slices.Equal(node.ListKeys(), second.ListKeys()) },
		waitTimeout, 20*time.Millisecond)
}
