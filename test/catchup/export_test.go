package catchup_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
)

func TestExportIsRefusedUntilTruncatedNodeHasCaughtUp(t *testing.T) {
	network := startNetwork(t, 2, 0)
	waitForBlocks(t, network, 10)
	damaged, rpc := selectNode(t, network, "node:2")
	lost, err := rpc.Block(t.Context(), new(int64(6)))
	require.NoError(t, err)
	restartPeer := applyEvent(t, network, scenario.Kill, "node:1")
	restart := applyEvent(t, network, scenario.Kill, "node:2")
	segments, err := filepath.Glob(filepath.Join(damaged.Home, "data", "blocks", "*.log"))
	require.NoError(t, err)
	content, err := os.ReadFile(segments[0])
	require.NoError(t, err)
	content[bytes.Index(content, lost.Block.AppHash)] ^= 1
	require.NoError(t, os.WriteFile(segments[0], content, 0o600))

	exportAfterRestart := func(isReady func(problems string) bool) (string, error) {
		require.NoError(t, restart())
		require.Eventually(t, func() bool {
			status, err := rpcclient.New(damaged.GetURL()).GetStatus(t.Context())
			return err == nil && isReady(strings.Join(status.Problems, " "))
		}, waitTimeout, 50*time.Millisecond)
		restart = applyEvent(t, network, scenario.Kill, "node:2")
		output, err := exec.CommandContext(t.Context(), testnettest.BuildBinary(t), "genesis", "export",
			filepath.Join(t.TempDir(), "next.json"), "--home", damaged.Home, "--chain-id", "next").CombinedOutput()
		return string(output), err
	}
	for _, expectedProblem := range []string{"", "ended in damage"} {
		output, err := exportAfterRestart(func(problems string) bool { return strings.Contains(problems, expectedProblem) })
		require.Error(t, err, output)
		require.Contains(t, output, "may be lost")
	}
	require.NoError(t, restartPeer())
	output, err := exportAfterRestart(func(problems string) bool { return problems == "" })
	require.NoError(t, err, output)
}
