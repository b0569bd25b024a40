//go:build integration

// Package spec_test checks the Promela models in /spec with spin.
package spec_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// What the verifier prints for each violated property.
const (
	holds              = ""
	conflictingVotes   = "released!=3"
	twoSignersAtHeight = "observed_signer==255"
	migrationUndone    = "cluster[listed["
	roundSignedTwice   = "!(is_signed)"
)

// modelCheck expects that the model, with the space-separated defines, violates exactly the named property.
type modelCheck struct{ name, defines, violation string }

func TestReplication(t *testing.T) {
	runChecks(t, "replication", []modelCheck{
		{"no double signature", "", holds},
		{"no broken lock", "LOCK_CONFLICT", holds},
		{"dropping acknowledgements suffices alone", "MERGE_ONLY_DURABLE", holds},
		{"merging writes in flight suffices alone", "NO_ACKNOWLEDGEMENT_DROP", holds},
		{"rejoined replicas can release", "PROBE_REJOINED_RELEASE", "_pid<3"},
		{"no mark", "NO_MARK", conflictingVotes},
		{"a mark without a lock", "NO_LOCK_RULE LOCK_CONFLICT", conflictingVotes},
		{"trust the disk at start", "TRUST_DISK", conflictingVotes},
		{"merge only durable records", "MERGE_ONLY_DURABLE NO_ACKNOWLEDGEMENT_DROP", conflictingVotes},
		{"merge adopts the peers' messages", "MERGE_ADOPTS_VOTES LOCK_CONFLICT", conflictingVotes},
		{"unordered incarnations", "NO_INCARNATION_ORDER", conflictingVotes},
		{"no cross-check of incarnation tables", "NO_TABLE_CROSS_CHECK", conflictingVotes},
		{"acknowledgement omits its sender", "NO_SENDER_INCARNATION", conflictingVotes},
		{"acknowledgement omits its receiver", "NO_RECEIVER_INCARNATION", conflictingVotes},
	})
}

func TestClaims(t *testing.T) {
	runChecks(t, "claims", []modelCheck{
		{"one signer per height", "", holds},
		{"a restored target can sign", "PROBE_RESTORED_TARGET_SIGNS", "self==3"},
		{"claims without a sequence number", "NO_SEQUENCE_CHECK", migrationUndone},
		{"migration only copies the record", "MIGRATE_BY_COPY", twoSignersAtHeight},
		{"claim is in force at once", "NO_CLAIM_DELAY", twoSignersAtHeight},
		{"claim commits before its predecessor is in force", "NO_CLAIM_SPACING", twoSignersAtHeight},
		{"claim names only the cluster", "NO_INCARNATION_IN_CLAIM", twoSignersAtHeight},
		{"request names no claim", "NO_CLAIM_IN_REQUEST", twoSignersAtHeight},
		{"restored source claims the key back", "AUTOMATIC_TAKE_OVER", migrationUndone},
	})
}

func TestHandover(t *testing.T) {
	runChecks(t, "handover", []modelCheck{
		{"three replicas and one target", "", holds},
		{"one replica and two targets", "SINGLE_REPLICA TARGETS=2", holds},
		{"target can sign without a halt proof", "PROBE_TARGET_SIGNS_AT_ONCE", "round>1"},
		{"halt proof burns nothing", "NO_BURN", roundSignedTwice},
		{"one replica retires", "MINORITY_RETIREMENT", roundSignedTwice},
		{"retirements at different times", "NO_SIMULTANEOUS_RETIREMENT", roundSignedTwice},
		{"retirement from a backup counts as complete", "TRUST_STORED_RETIREMENT SINGLE_REPLICA", roundSignedTwice},
		{"retirement of a fenced replica counts as complete", "TRUST_FENCED_RETIREMENT", roundSignedTwice},
		{"attesters ignore the pending claim", "NO_PENDING_CLAIM", roundSignedTwice},
		{"pending claim is ignored once it commits", "FORGET_COMMITTED_CLAIM", roundSignedTwice},
		{"target signs before the claim is stored", "NO_ACTIVATION", roundSignedTwice},
		{"earlier halt proofs are ignored", "NO_CONTEST_CHECK", roundSignedTwice},
		{"bundle is not bound to an incarnation", "NO_INCARNATION_IN_BUNDLE", roundSignedTwice},
		{"target keeps its nonce", "NO_NONCE_RENEWAL", roundSignedTwice},
		{"targets ignore each other", "IGNORE_OTHER_TARGET SINGLE_REPLICA TARGETS=2", roundSignedTwice},
	})
}

func runChecks(t *testing.T, model string, checks []modelCheck) {
	t.Parallel()
	source, err := os.ReadFile(filepath.Join("..", "..", "spec", model+".pml"))
	require.NoError(t, err)
	for _, check := range checks {
		t.Run(check.name, func(t *testing.T) {
			t.Parallel()
			output := runVerifier(t, source, strings.Fields(check.defines))
			if check.violation != holds {
				_, violated, _ := strings.Cut(output, "assertion violated")
				violated, _, _ = strings.Cut(violated, "\n")
				require.Contains(t, violated, check.violation, output)
				return
			}
			require.Contains(t, output, "errors: 0")
			require.NotContains(t, output, "Search not completed")
			require.NotContains(t, output, "max search depth too small")
		})
	}
}

// runVerifier searches the model's whole state space, up to the first violation.
func runVerifier(t *testing.T, source []byte, defines []string) string {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "model.pml"), source, 0o600))
	generate := []string{"spin"}
	for _, define := range defines {
		name, _, _ := strings.Cut(define, "=")
		require.Contains(t, string(source), name)
		generate = append(generate, "-D"+define)
	}
	var output []byte
	for _, arguments := range [][]string{
		append(generate, "-a", "model.pml"),
		{"gcc", "-O1", "-w", "-DSAFETY", "-DNOREDUCE", "-DMEMLIM=2048", "-o", "pan", "pan.c"},
		{filepath.Join(directory, "pan"), "-E", "-m100000", "-w22"},
	} {
		command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		command.Dir = directory
		var err error
		output, err = command.CombinedOutput()
		require.NoError(t, err, "%v (test/spec/install.sh installs spin): %s", arguments, output)
	}
	return string(output)
}
