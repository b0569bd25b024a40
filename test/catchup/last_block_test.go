package catchup_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// Both validators are needed. A restart in the halt seals the segment, so the damage is repaired and not truncated.
func TestResumeAfterRepairOfLastBlock(t *testing.T) {
	network := startNetwork(t, 2, 1)
	waitForBlocks(t, network, 10)
	damaged, rpc := selectNode(t, network, "node:2")
	endHalt := applyEvent(t, network, scenario.Kill, "signer")
	waitForHalt(t, damaged)
	last, err := rpc.Block(t.Context(), nil)
	require.NoError(t, err)
	require.NoError(t, applyEvent(t, network, scenario.Kill, "validator:2")())
	waitForHalt(t, damaged)
	restart := applyEvent(t, network, scenario.Kill, "validator:2")
	segments, err := filepath.Glob(filepath.Join(damaged.Home, "data", "blocks", "*.log"))
	require.NoError(t, err)
	content, err := os.ReadFile(segments[0])
	require.NoError(t, err)
	content[bytes.LastIndex(content, last.Block.AppHash)] ^= 1
	require.NoError(t, os.WriteFile(segments[0], content, 0o600))
	require.NoError(t, restart())
	require.NoError(t, endHalt())
	waitForBlocks(t, network, 3)
}
