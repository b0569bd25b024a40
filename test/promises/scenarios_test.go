//go:build integration

package promises_test

import (
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
)

var scenarioPattern = flag.String("scenarios", "large-operator", "`glob` of the names in scenarios/adverse to run")

// TestAdverseScenariosPass runs scenario files as a user does, and judges each --history file again.
func TestAdverseScenariosPass(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("../../scenarios/adverse/" + *scenarioPattern + ".json")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	binary := testnettest.BuildBinary(t)
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".json"), func(t *testing.T) {
			t.Parallel()
			historyPath := filepath.Join(t.TempDir(), "history.jsonl")
			output, err := exec.CommandContext(t.Context(), binary, "scenario", "run", path, "--history", historyPath).CombinedOutput()
			require.NoError(t, err, "%s", output)
			t.Logf("%s", output)
			file, err := os.Open(historyPath)
			require.NoError(t, err)
			defer file.Close()
			var record record
			require.NoError(t, record.addHistory(file))
			require.NotEmpty(t, record.commits)
			require.Empty(t, checkForks(&record))
			require.Empty(t, checkPrecommitCounts(&record, getMinimumSignerCount(t, path)))
			if text, err := os.ReadFile(path); err == nil && strings.Contains(string(text), string(scenario.Equivocate)) {
				// Real conflicting votes, which the scenario's own checker exempts, show that this check can fail.
				require.Contains(t, strings.Join(checkSignatures(&record), "\n"), "double signature")
			} else {
				require.Empty(t, checkSignatures(&record))
			}
		})
	}
}

// getMinimumSignerCount returns the size of the smallest quorum in a scenario file.
func getMinimumSignerCount(t *testing.T, path string) (count int) {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	var file struct{ Stake [][2]int }
	require.NoError(t, json.Unmarshal(text, &file))
	var powers []int
	var totalPower, signedPower int
	for _, tier := range file.Stake {
		powers, totalPower = append(powers, slices.Repeat([]int{tier[1]}, tier[0])...), totalPower+tier[0]*tier[1]
	}
	slices.Sort(powers)
	for ; 3*signedPower <= 2*totalPower; count++ {
		signedPower += powers[len(powers)-1-count]
	}
	return count
}

// checkPrecommitCounts verifies that the history has enough precommits behind each commit, so that it is not
// free of double signatures merely because it lacks signatures. The two record types do not give each key's power.
func checkPrecommitCounts(record *record, minimumCount int) (found violations) {
	signers := map[string]map[string]bool{}
	for _, answer := range record.signatures {
		if position, blockHash, err := decodeSlot(answer); err == nil && position.step == cmtproto.PrecommitType {
			hash := hex.EncodeToString(blockHash)
			if signers[hash] == nil {
				signers[hash] = map[string]bool{}
			}
			signers[hash][position.publicKey] = true
		}
	}
	for _, commit := range record.commits {
		if count := len(signers[strings.ToLower(commit.BlockHash)]); count < minimumCount {
			found.addf("%s committed height %d with %d recorded precommits, expected at least %d", commit.Node, commit.Height, count, minimumCount)
		}
	}
	return found
}
