//go:build integration

package admin_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// Release 0.3.0 could pin a reset under one chain ID, and undo it. The marks in its homes must keep their effect.

const pinWithRelease = "$RELEASED signer pin --stop-signing --home $ADMIN --genesis "

var buildRelease = sync.OnceValues(func() (string, error) {
	directory := filepath.Join(filepath.Dir(executable), "a30c9c97")
	output, err := exec.Command("bash", "-euo", "pipefail", "-c", `mkdir -p "$0"
		git -C ../.. archive a30c9c97 | tar -x -C "$0"
		go build -C "$0" -trimpath -o haltsafe ./cmd/haltsafe`, directory).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("build release 0.3.0: %w: %s", err, output)
	}
	return filepath.Join(directory, "haltsafe"), nil
})

// launchReleasedChain runs a chain that the command line of release 0.3.0, which is $RELEASED, has configured.
func launchReleasedChain(t *testing.T, power int, replicas ...string) *deployment {
	d := newDeployment(t)
	path, err := buildRelease()
	require.NoError(t, err)
	d.Export("RELEASED", path)
	d.isRecording = true
	d.startCluster("main", replicas...)
	d.Export("PATH", filepath.Dir(path)+":"+os.Getenv("PATH"))
	d.configureChain(power)
	d.Export("PATH", filepath.Dir(executable)+":"+os.Getenv("PATH"))
	d.start("outsider", "primary")
	d.waitForPrecommit()
	return d
}

// stopChainForReset replaces the genesis of a chain at which the key has signed height 40.
func stopChainForReset(t *testing.T) *deployment {
	d := launchReleasedChain(t, minorPower, "a")
	d.startCluster("next", "a")
	d.waitForHeight(40)
	d.replaceGenesis()
	// The outsider's key must start the chain again, so it forgets its record.
	d.stop("outside/a")
	d.Run("rm -r outside/a/data *.outside")
	d.start("outside/a")
	d.Run("$RELEASED signer pin --genesis genesis.json --stop-signing --home outside/admin --former-height 0")
	d.waitForOutput("haltsafe signer confirm-launch --home outside/admin --genesis genesis.json", "can start")
	return d
}

func TestKeySignsNoOldHeightAfterReset(t *testing.T) {
	t.Parallel()
	for name, moveKey := range map[string]func(*deployment){
		"migrate": func(d *deployment) { d.Run(migrateToNext) },
		"recover": func(d *deployment) {
			d.pinGenesis("main")
			d.stop("main/a")
			d.Run(recoverFromAdmin + "$NEW_ADMIN")
		},
		"wipe": func(d *deployment) {
			d.stop("main/a")
			d.Run("rm -r main/a/data")
			d.start("main/a")
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := stopChainForReset(t)
			d.Run(pinWithRelease + "genesis.json")
			d.start("outsider", "primary")
			d.waitForHeight(5)
			moveKey(d)
			d.waitForPrecommit()
			d.requireNoDoubleSignature()
		})
	}
}

// pinOnReleasedReplica lets a replica of release 0.3.0 follow each pin, and leaves it stopped.
func (d *deployment) pinOnReleasedReplica(pinArguments ...string) {
	d.stop("main/a")
	for _, arguments := range pinArguments {
		d.Run(pinWithRelease + arguments)
		stopReplica := d.Start("released", "$RELEASED signer start --home main/a")
		// key generate succeeds without a replica too.
		d.waitForOutput("$RELEASED signer status --home $ADMIN", `(?m)^a\s+\S+\s+up\b`)
		// The reply to a command follows the replica's first write to its log.
		d.Run("$RELEASED key generate other-$RANDOM$RANDOM --home $ADMIN --chain-id other-1")
		stopReplica()
	}
}

func TestHomeWithResetKeepsStatedHeight(t *testing.T) {
	d := stopChainForReset(t)
	d.Run("cp $ADMIN/config/registry.json earlier.json")
	d.pinOnReleasedReplica("genesis.json")
	d.Run("$RELEASED signer backup --home main/a --output a.backup")
	d.pinOnReleasedReplica("genesis.json --former-height 5000")
	d.requireFailure(recoverFromAdmin+"$NEW_ADMIN --prepare", "release 0.3.0 changed the genesis")
	d.requireFailure("haltsafe signer pin --home $ADMIN --genesis genesis.json", "start the replicas")
	requireClosedHeights := func() {
		d.start("main/a", "outsider", "primary")
		d.waitForOutput("haltsafe key export validator --home $ADMIN --format haltsafe --state-file state.json && "+
			"jq '[.. | .height? | values | tonumber] | max' state.json", "^5002$")
		d.waitForStatus(`not\s+signing\s+below\s+height\s+5002`)
	}
	requireClosedHeights()

	const restore = "haltsafe signer restore a.backup --home main/a"
	d.stop("main/a")
	d.Run("rm -r main/a")
	d.requireFailure(restore, "--registry FILE")
	d.requireFailure("haltsafe signer start --home main/a --restore a.backup", "--registry FILE")
	d.requireFailure(restore+" --registry earlier.json", "older than the backup")
	d.requireFailure(restore+" --registry outside/admin/config/registry.json", "has cluster ID")
	require.NoDirExists(t, d.Join("main/a"))
	d.Run(restore + " --registry $ADMIN/config/registry.json")
	requireClosedHeights()

	d.pinGenesis("main")
	d.Run("haltsafe signer backup --home main/a --output new.backup; haltsafe signer restore new.backup --home restored")
	requireClosedHeights()
}

func TestHomeWithUndoneResetSignsOnItsChain(t *testing.T) {
	// The chain resumes only if the record is intact, and the height that was stated for it closes nothing.
	d := launchReleasedChain(t, quorumPower, "a")
	d.stop("outsider", "primary")
	d.Run(writeDraft)
	d.pinOnReleasedReplica("draft.json --former-height 5000", "genesis.json")
	d.start("main/a", "outsider", "primary")
	d.waitForPrecommit()
	d.requirePermanentPin("main", "shows a block")
	d.requireNoDoubleSignature()
}
