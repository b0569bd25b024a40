package admin

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/home"
)

func TestHungJournalDelaysNoCommand(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	c.admin.options.Invocation = control.Invocation{ID: "1", CommandLine: "first"}
	require.NoError(t, c.admin.SetOperator(t.Context(), "first"))
	// Opening a pipe for writing blocks until it has a reader.
	segmentPaths, err := filepath.Glob(c.join("w", home.JournalDirectory, "*.v2"))
	require.NoError(t, err)
	require.Len(t, segmentPaths, 1)
	pipePath, segmentPath := c.join("pipe"), segmentPaths[0]
	require.NoError(t, unix.Mkfifo(pipePath, 0o600))
	require.NoError(t, os.Rename(pipePath, segmentPath))
	defer func() {
		reader, err := os.OpenFile(segmentPath, os.O_RDWR, 0)
		require.NoError(t, err)
		c.stopReplicas("w")
		require.NoError(t, reader.Close())
	}()
	ctx, cancel := context.WithTimeout(t.Context(), callTimeout/2)
	defer cancel()
	c.admin.options.Invocation = control.Invocation{ID: "2", CommandLine: "second"}
	require.NoError(t, c.admin.SetOperator(ctx, "second"))
}

func TestStatusWaitsForBusyReplicas(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	for _, name := range testReplicaNames {
		time.AfterFunc(statusTimeout+time.Second, c.hangDisk(name))
	}
	require.True(t, c.admin.GetStatus(t.Context()).HasAnswer())
}

func TestStatusDoesNotCompareLateReplyWithEarlyOnes(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	credential, repair, results := c.issueCredential("node", "key"), c.hangDisk("a"), make(chan Status)
	go func() { results <- c.admin.getStatusWithin(t.Context(), testTimeout) }()
	time.Sleep(statusTimeout)
	require.NoError(t, c.connectNode(t.Context(), credential, "b", "b"))
	repair()
	require.Len(t, (<-results).Replicas[1].Nodes, 1)
}
