//go:build integration

// Package upgrade continues what each release stored with the binary of this tree.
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

// The commits of releases 0.1.0 to 0.4.0.
const firstRelease, secondRelease, thirdRelease, fourthRelease = "229d78f", "2c8fdea", "a30c9c97", "7df23c41"

// fourthReleaseMesh names the build of 0.4.0 with the tag "mesh".
const fourthReleaseMesh = fourthRelease + "-mesh"

// binaryDirectory holds haltsafe and recorder of this tree, and a directory with those of each release.
var binaryDirectory string

const buildScript = `cd ../..
for release; do
	mkdir -p "$0/$release/source"
	IFS=- read -r commit tags <<<"$release"
	git archive "$commit" | tar -x -C "$0/$release/source"
	cp -r test/upgrade/recorder "$0/$release/source"
	go build -C "$0/$release/source" -trimpath -tags "$tags" -o "$0/$release" ./cmd/haltsafe ./recorder
done
go build -o "$0" ./cmd/haltsafe ./test/upgrade/recorder`

func TestMain(m *testing.M) {
	var err error
	if binaryDirectory, err = os.MkdirTemp("", "haltsafe-upgrade-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaryDirectory)
	if output, err := exec.Command("bash", "-euo", "pipefail", "-c", buildScript,
		binaryDirectory, firstRelease, secondRelease, thirdRelease, fourthRelease, fourthReleaseMesh,
	).CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build the releases and this tree: %v: %s", err, output))
	}
	m.Run()
}

func runForEachRelease(t *testing.T, test func(t *testing.T, release string)) {
	t.Parallel()
	for _, release := range []string{firstRelease, secondRelease, thirdRelease, fourthRelease} {
		t.Run(release, func(t *testing.T) { test(t, release) })
	}
}

// newShell returns a shell whose commands are those of release, until installUpgrade.
func newShell(t *testing.T, release string) *shell.Shell {
	t.Parallel()
	return shell.New(t, filepath.Join(binaryDirectory, release, "haltsafe"))
}

func installUpgrade(t *testing.T, user *shell.Shell) { installRelease(t, user, ".") }

func installRelease(t *testing.T, user *shell.Shell, release string) {
	user.Export("PATH", filepath.Join(binaryDirectory, release)+":"+os.Getenv("PATH"))
	require.Equal(t, filepath.Join(binaryDirectory, release, "haltsafe"), user.Run("command -v haltsafe"))
}

func initializeCluster(user *shell.Shell, name, host string) {
	user.Run(fmt.Sprintf("haltsafe signer init --dir %s --name %[1]s --replica a=%s:26680 --replica b=%[2]s:26681 "+
		"--witness w=%[2]s:26682", name, host))
}
