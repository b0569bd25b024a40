//go:build integration

package promises_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/lane/tree"
	"github.com/haltsafe/haltsafe/internal/pool"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/localnet"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/test/shell"
)

// removeLog takes stopped nodes.
func (run *run) removeLog(selector, directoryName string) {
	members, err := run.network.SelectMembers([]string{selector})
	require.NoError(run.t, err)
	for _, member := range members {
		require.NoError(run.t, os.RemoveAll(filepath.Join(member.Home, "data", directoryName)))
	}
}

// The nonce gap keeps the transfer pending.
func TestBackupOutlastsTheOriginsDiskAndACrashOfEveryNode(t *testing.T) {
	t.Parallel()
	run := startIdleRun(t, 2, 200, nil)
	waiting := run.signTransfer(0, 1)
	run.submitUntilAccepted(run.nodes[0], waiting)
	restart := run.applyFault(scenario.Kill, "node:1-2")
	run.removeLog("node:1", pool.LogDirectoryName)
	restart()
	run.submitUntilAccepted(run.nodes[1], run.signTransfer(0, 0))
	run.requireCommitted(run.nodes[1], waiting)
}

// The holder's signer is paused, so it proposes nothing.
func TestFollowersCopyOutlastsTheOriginsDiskAndEveryProposer(t *testing.T) {
	t.Parallel()
	run := startIdleRun(t, 4, 100, nil)
	holder, waiting := run.nodes[3], run.signTransfer(0, 0)
	restartOthers := run.applyFault(scenario.Kill, "validator:2-3")
	shell.WaitUntil(t, "the chain halts", func() bool {
		status, err := run.nodes[0].status.GetStatus(t.Context())
		return err == nil && status.Liveness.Halted
	})
	run.submitUntilAccepted(run.nodes[0], waiting)
	shell.WaitUntil(t, "the holder has a copy", func() bool { return run.countPending(holder) == 1 })
	run.network.FilterMembers(func(member *localnet.Member) bool {
		return member.Role == layout.RoleOutsiderSigner && member.Validator == 4
	})[0].Supervised.Pause()
	restartOrigin := run.applyFault(scenario.Kill, "node:1")
	run.removeLog("node:1", pool.LogDirectoryName)
	time.Sleep(tree.JoinPeriod + time.Second) // The restarted nodes would otherwise get the original batch.
	restartOrigin()
	restartOthers()
	run.requireCommitted(holder, waiting)
}
