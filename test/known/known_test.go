//go:build known

// Package known_test holds an expected failure for each known issue and limit. See the README.md beside it.
package known_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
)

const fixedMessage = "the issue no longer shows: replace this test with an ordinary one, and update the manual"

// expectedFailurePattern matches the first line of a script that shows an open issue. "(race)" allows a run in which
// the issue does not show. The rest of the line is a regular expression for the text after "FAIL: "
// in the last line of output.
var expectedFailurePattern = regexp.MustCompile(`^# Expected failure( \(race\))?: (.+)\n`)

var setupErrorPattern = regexp.MustCompile(`(^|\n)SETUP ERROR: .*\n$`)

type script struct {
	name string
	// symptom is empty for the script of a fixed issue, which must pass.
	symptom string
	isRace  bool
}

func readScripts(t *testing.T) []script {
	names, err := filepath.Glob("*.py")
	require.NoError(t, err)
	require.NotEmpty(t, names)
	scripts := make([]script, len(names))
	for index, name := range names {
		source, err := os.ReadFile(name)
		require.NoError(t, err)
		scripts[index].name = name
		if match := expectedFailurePattern.FindStringSubmatch(string(source)); match != nil {
			scripts[index].isRace, scripts[index].symptom = match[1] != "", match[2]
		}
	}
	return scripts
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
	for _, release := range []string{"229d78f", "2c8fdea", "a30c9c97", "7df23c41"} {
		output, err := exec.Command("bash", "-euo", "pipefail", "-c",
			`git -C ../.. archive "$0" | tar -x -C "$1" && go build -C "$1" -trimpath -o "$2/$0" ./cmd/haltsafe`,
			release, t.TempDir(), binDirectory).CombinedOutput()
		require.NoError(t, err, "build %s: %s", release, output)
	}

	// Each group ends before the next starts, so the load of the expected failures cannot fail the guard of a fix.
	scripts := readScripts(t)
	t.Run("fixed", func(t *testing.T) {
		for _, script := range scripts {
			if script.symptom == "" {
				t.Run(script.name, func(t *testing.T) {
					t.Parallel()
					output, err := runScript(t, script.name, binDirectory)
					require.NoError(t, err)
					require.Regexp(t, `(^|\n)PASS: .*\n$`, string(output))
				})
			}
		}
	})
	// A set-up or a race depends on timing, so only many unexpected results show a defect of the harness or the product.
	var unexpectedCount atomic.Int64
	t.Run("open", func(t *testing.T) {
		for _, script := range scripts {
			if script.symptom != "" {
				t.Run(script.name, func(t *testing.T) { requireSymptom(t, script, binDirectory, &unexpectedCount) })
			}
		}
	})
	require.LessOrEqual(t, unexpectedCount.Load(), int64(len(scripts)/10), "scripts with an unexpected result")
}

func requireSymptom(t *testing.T, script script, binDirectory string, unexpectedCount *atomic.Int64) {
	t.Parallel()
	output, err := runScript(t, script.name, binDirectory)
	symptom := regexp.MustCompile(`(^|\n)FAIL: ` + script.symptom + `.*\n$`)
	switch {
	case err == nil && script.isRace:
		t.Skip("the race did not occur")
	case setupErrorPattern.Match(output), script.isRace && !symptom.Match(output):
		unexpectedCount.Add(1)
		t.Skip("the script did not reach its symptom")
	}
	require.Error(t, err, fixedMessage)
	require.Regexp(t, symptom, string(output))
}

func TestEveryExpectedFailureIsInTheManual(t *testing.T) {
	var manual []byte
	for _, name := range []string{"known-issues.md", "design/fault-model.md", "performance.md"} {
		page, err := os.ReadFile("../../docs/" + name)
		require.NoError(t, err)
		manual = append(manual, page...)
	}
	for _, script := range readScripts(t) {
		if script.symptom != "" {
			isLinked := strings.Contains(string(manual), "/test/known/"+script.name+")")
			assert.True(t, isLinked, "the manual does not link %s", script.name)
		}
	}
}
