package testnettest

import (
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// sharedBinary exists while any test uses it. A link for each test would take the cores of those that already run.
var sharedBinary struct {
	mutex     sync.Mutex
	directory string
	userCount int
}

// BuildBinary returns the path of the haltsafe binary of this tree, which concurrent tests share.
func BuildBinary(t testing.TB) string {
	t.Helper()
	sharedBinary.mutex.Lock()
	defer sharedBinary.mutex.Unlock()
	if sharedBinary.userCount == 0 {
		directory, err := os.MkdirTemp("", "haltsafe-binary-") //nolint:usetesting // It outlives this test.
		require.NoError(t, err)
		output, err := exec.CommandContext(t.Context(), "go", "build", "-o", directory,
			"github.com/haltsafe/haltsafe/cmd/haltsafe").CombinedOutput()
		require.NoError(t, err, "go build: %s", output)
		sharedBinary.directory = directory
	}
	sharedBinary.userCount++
	t.Cleanup(func() {
		sharedBinary.mutex.Lock()
		defer sharedBinary.mutex.Unlock()
		if sharedBinary.userCount--; sharedBinary.userCount == 0 {
			require.NoError(t, os.RemoveAll(sharedBinary.directory))
		}
	})
	return filepath.Join(sharedBinary.directory, "haltsafe")
}
