//go:build known

// Package known_test holds an expected failure for each known issue and limit. See the README.md beside it.
package known_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
)

const fixedMessage = "the issue no longer shows: replace this test with an ordinary one, and update the manual"

type expectedFailure struct {
	// symptom is a regular expression for the text after "FAIL: " in the script's last line.
	symptom string
	// isRace allows a run in which the issue does not show.
	isRace bool
}

var expectedFailures = map[string]expectedFailure{
	"silent_rollback.py":        {symptom: `[1-9]\d* conflicting signatures and \d+ forks`},
	"target_restart.py":         {symptom: `the key missed heights \[\d`},
	"handover_without_claim.py": {symptom: `no block within 30 s with 80% online; the chain resumed after confirm-moved`},
	"false_launch.py":           {symptom: `[1-9]\d* slots were signed twice`},
	"restored_power.py":         {symptom: `no block within 30 s with 70% online; the chain resumed with 100%`},
	"moved_replica.py":          {symptom: `no block within 30 s with 100% online; the chain resumed after confirm-moved`},
	"slow_height.py":            {symptom: `a halt was reported after \d+ s, and the chain continued`},
	"block_in_flight.py":        {symptom: `block \d+ was applied with 90% of the power down`, isRace: true},
	"burst_in_outage.py":        {symptom: `the follower applied blocks \[.*\] s after`, isRace: true},

	"new_log_beside_absent_peer.py":    {symptom: `halted with 75% online; resumed after the witness started: True`},
	"stock_slow_election.py":           {symptom: `has_lease=False after \d+ blocks`, isRace: true},
	"many_certificates.py":             {symptom: `the peak memory is \d+ MiB`},
	"reset_without_record.py":          {symptom: `[1-9]\d* slots were signed twice`, isRace: true},
	"expired_root_after_pruning.py":    {symptom: `no signature within 30 s; .* a pin: True`, isRace: true},
	"released_store_memory.py":         {symptom: `the peak memory is \d+ MiB`},
	"rotation_at_bare_quorum.py":       {symptom: `the chain halted until the fourth validator returned`},
	"silent_replica.py":                {symptom: `with a and w running, the key missed heights`, isRace: true},
	"stock_copy_of_earlier_release.py": {symptom: `votes with two timestamps: `, isRace: true},
	"isolated_empty_nodes.py":          {symptom: `error: .* ABCI allows no snapshot after InitChain`, isRace: true},
	"replay_before_snapshot.py":        {symptom: `the node waits: .*OfferSnapshot returned REJECT`},
	"order_after_failover.py":          {symptom: `the last transaction executed before \d+ earlier`, isRace: true},
	"hung_proposers.py":                {symptom: `a block took \d+ s`, isRace: true},
	"stock_split_slot.py":              {symptom: `no progress within 45 s .* two connected replicas`, isRace: true},
	"stock_silent_replica.py":          {symptom: `no progress within 45 s .* all replicas running`, isRace: true},
	"stock_expired_lease.py":           {symptom: `the chain did not resume after block \d+ within 75 s`},
	"stock_three_holders.py":           {symptom: `no block \d+ after the third replica's return`, isRace: true},
	"stock_refused_prevote.py":         {symptom: `the key has no prevote in round 1`, isRace: true},
	"stock_lost_extension.py":          {symptom: `the other validator lacks the key's precommit`},
	"stock_partial_lock.py":            {symptom: `no block within 30 s of the refused prevote`, isRace: true},
	"stock_restart_in_lock.py":         {symptom: `no block within 30 s .* after a restart of the node`, isRace: true},
	"stock_unused_key_upgrade.py":      {symptom: `the upgrade retired the key`},
	"stock_reset_without_root.py":      {symptom: `[1-9]\d* slots were signed twice`, isRace: true},
	"stock_old_cluster.py":             {symptom: `recovered at height \d+; the old cluster has signed`, isRace: true},

	"stock_recovery_from_older_backup.py": {symptom: `the old cluster has the record of the recovery: False`},
}

// regressionScripts share the harness of the expected failures, but must pass.
var regressionScripts = []string{
	"ready_after_node_restart.py",
	"stock_vote_lost.py", "migrate_after_rotation.py", "recover_after_relaunch.py",
	"order_after_crash.py", "order_after_shared_transaction.py", "pending_lost_in_joint_crash.py",
	"write_after_refused_burst.py", "omitted_burst.py", "omitted_backlog.py",
}

func runScript(t *testing.T, script, binDirectory string) ([]byte, error) {
	// The script has its own timeout, and must live to stop its processes.
	output, err := exec.Command("python3", "-B", script, binDirectory).CombinedOutput()
	t.Logf("%s", output)
	return output, err
}

func TestKnownIssuesShow(t *testing.T) {
	binDirectory := t.TempDir()
	require.NoError(t, os.Symlink(testnettest.BuildBinary(t), filepath.Join(binDirectory, "haltsafe")))
	for name, version := range map[string]string{"cometbft": "v0.38.27", "cometbft-v1.0.1": "v1.0.1"} {
		cometBFT, err := filepath.Abs(filepath.Join("../../.tools/cometbft", version, "cometbft"))
		require.NoError(t, err)
		require.FileExists(t, cometBFT, "run test/stock/install.sh")
		require.NoError(t, os.Symlink(cometBFT, filepath.Join(binDirectory, name)))
	}
	for _, release := range []string{"229d78f", "2c8fdea", "a30c9c97"} {
		output, err := exec.Command("bash", "-euo", "pipefail", "-c",
			`git -C ../.. archive "$0" | tar -x -C "$1" && go build -C "$1" -trimpath -o "$2/$0" ./cmd/haltsafe`,
			release, t.TempDir(), binDirectory).CombinedOutput()
		require.NoError(t, err, "build %s: %s", release, output)
	}

	for _, script := range regressionScripts {
		t.Run(strings.TrimSuffix(script, ".py"), func(t *testing.T) {
			t.Parallel()
			output, err := runScript(t, script, binDirectory)
			require.NoError(t, err)
			require.Regexp(t, `(^|\n)PASS: .*\n$`, string(output))
		})
	}
	for script, expected := range expectedFailures {
		t.Run(strings.TrimSuffix(script, ".py"), func(t *testing.T) {
			t.Parallel()
			output, err := runScript(t, script, binDirectory)
			if err == nil && expected.isRace {
				t.Skip("the race did not occur")
			}
			require.Error(t, err, fixedMessage)
			require.Regexp(t, `(^|\n)FAIL: `+expected.symptom+`.*\n$`, string(output))
		})
	}
}

func TestEveryScriptRunsAndIsInTheManual(t *testing.T) {
	var manual []byte
	for _, name := range []string{"known-issues.md", "design/fault-model.md", "performance.md"} {
		page, err := os.ReadFile("../../docs/" + name)
		require.NoError(t, err)
		manual = append(manual, page...)
	}
	scripts, err := filepath.Glob("*.py")
	require.NoError(t, err)
	for _, script := range scripts {
		if slices.Contains(regressionScripts, script) {
			continue
		}
		assert.Contains(t, expectedFailures, script)
		assert.True(t, strings.Contains(string(manual), "/test/known/"+script+")"), "the manual does not link %s", script)
	}
}
