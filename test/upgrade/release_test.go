//go:build integration

// Package upgrade continues what the last release stored with the binary of this tree.
package upgrade

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/test/shell"
)

const releasedCommit = "229d78f"

// binaryDirectory holds haltsafe and recorder of this tree, and released/ holds those of releasedCommit.
var binaryDirectory string

const buildScript = `cd ../..
mkdir "$0/source" "$0/released"
git archive ` + releasedCommit + ` | tar -x -C "$0/source"
cp -r test/upgrade/recorder "$0/source"
go build -C "$0/source" -trimpath -o "$0/released" ./cmd/haltsafe ./recorder
go build -o "$0" ./cmd/haltsafe ./test/upgrade/recorder`

func TestMain(m *testing.M) {
	var err error
	if binaryDirectory, err = os.MkdirTemp("", "haltsafe-upgrade-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaryDirectory)
	if output, err := exec.Command("bash", "-euo", "pipefail", "-c", buildScript,
		binaryDirectory).CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build %s and this tree: %v: %s", releasedCommit, err, output))
	}
	m.Run()
}

// newShell returns a shell whose commands are the released ones, until installUpgrade.
func newShell(t *testing.T) *shell.Shell {
	t.Parallel()
	return shell.New(t, filepath.Join(binaryDirectory, "released", "haltsafe"))
}

func installUpgrade(t *testing.T, user *shell.Shell) {
	user.Export("PATH", binaryDirectory+":"+os.Getenv("PATH"))
	require.Equal(t, filepath.Join(binaryDirectory, "haltsafe"), user.Run("command -v haltsafe"))
}

func initializeCluster(user *shell.Shell, name, host string) {
	user.Run(fmt.Sprintf("haltsafe signer init --dir %s --name %[1]s --replica a=%s:26680 --replica b=%[2]s:26681 "+
		"--witness w=%[2]s:26682", name, host))
}
