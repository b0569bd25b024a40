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

// buildRelease also builds release 0.4.0, in the subdirectory "next".
var buildRelease = sync.OnceValues(func() (string, error) {
	directory := filepath.Join(filepath.Dir(executable), "a30c9c97")
	output, err := exec.Command("bash", "-euo", "pipefail", "-c", `mkdir -p "$0/next"
		git -C ../.. archive 7df23c41 | tar -x -C "$0/next"
		go build -C "$0/next" -trimpath -o haltsafe ./cmd/haltsafe
		git -C ../.. archive a30c9c97 | tar -x -C "$0"
		go build -C "$0" -trimpath -o haltsafe ./cmd/haltsafe
		go test -C "$0" -trimpath -vet=off -tags integration -c -o recorder ./test/admin`, directory).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("build releases 0.3.0 and 0.4.0: %w: %s", err, output)
	}
	return filepath.Join(directory, "haltsafe"), nil
})

// launchReleasedChain runs a chain on release 0.3.0, whose command line stays available as $RELEASED.
func launchReleasedChain(t *testing.T, power int, replicas ...string) *deployment {
	d := newDeployment(t)
	path, err := buildRelease()
	require.NoError(t, err)
	d.Export("RELEASED", path)
	d.Export("PREVIOUS_RELEASE", filepath.Join(filepath.Dir(path), "next", "haltsafe"))
	d.Export("PATH", filepath.Dir(path)+":"+os.Getenv("PATH"))
	d.isRecording, d.releasedRecorder = true, filepath.Join(filepath.Dir(path), "recorder")
	d.startCluster("main", replicas...)
	d.configureChain(power)
	d.start("outsider", "primary")
	d.waitForPrecommit()
	return d
}

// installUpgrade applies to commands and to every process, except a running replica of cluster main.
func (d *deployment) installUpgrade() {
	d.Export("PATH", filepath.Dir(executable)+":"+os.Getenv("PATH"))
	d.releasedRecorder = ""
	for _, name := range []string{"outside/a", "outsider", "primary"} {
		if d.processes[name].kill != nil {
			d.stop(name)
			d.start(name)
		}
	}
}

// stopChainForReset replaces the genesis of a chain at which the key has signed height 40.
func stopChainForReset(t *testing.T) *deployment {
	d := launchReleasedChain(t, minorPower, "a")
	d.resetChain()
	return d
}

// resetChain also installs the upgrade. The replica of cluster main keeps release 0.3.0.
func (d *deployment) resetChain() {
	d.waitForHeight(40)
	d.replaceGenesis()
	// The outsider's key must start the chain again, so it forgets its record.
	d.stop("outside/a")
	d.Run("rm -r outside/a/data *.outside")
	d.start("outside/a")
	d.Run("$RELEASED signer pin --genesis genesis.json --stop-signing --home outside/admin --former-height 0")
	d.installUpgrade()
	d.startCluster("next", "a")
	d.confirmPin("outside")
	d.waitForOutput("haltsafe signer confirm-launch --home outside/admin --genesis genesis.json", "can start")
}

// confirmPin repeats the command until the replicas have started, and have followed the pin.
func (d *deployment) confirmPin(cluster string) {
	d.waitForOutput("haltsafe signer pin --genesis genesis.json --latest-homes --home "+cluster+"/admin", "verify")
}

func TestKeySignsNoOldHeightAfterReset(t *testing.T) {
	t.Parallel()
	for name, moveKey := range map[string]func(*deployment){
		"migrate": func(d *deployment) { d.Run(migrateToNext) },
		"recover": func(d *deployment) {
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
			d.stop("main/a")
			// The confirmation precedes a rolling upgrade, so a replica of 0.4.0 must keep it.
			stopReplica := d.Start("previous", "$PREVIOUS_RELEASE signer start --home main/a")
			d.confirmPin("main")
			stopReplica()
			d.start("main/a", "outsider", "primary")
			d.waitForHeight(5)
			d.waitForStatus(`(?s)^0 of 1 keys signing.*not\s+signing\s+below\s+height`)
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
	d.requireFailure(recoverFromAdmin+"$NEW_ADMIN --prepare validator", "may have changed the genesis")
	d.requireFailure("haltsafe signer pin --home $ADMIN --genesis genesis.json --latest-homes", "start the replicas")
	requireClosedHeights := func() {
		d.start("main/a", "outsider", "primary")
		d.confirmPin("main")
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

	d.Run("haltsafe signer backup --home main/a --output new.backup; haltsafe signer restore new.backup --home restored")
	requireClosedHeights()
}

func TestHomeWithUndoneResetSignsOnItsChain(t *testing.T) {
	// The chain resumes only if the record is intact, and the height that was stated for it closes nothing.
	d := launchReleasedChain(t, quorumPower, "a")
	d.stop("outsider", "primary")
	d.Run(writeDraft)
	d.pinOnReleasedReplica("draft.json --former-height 5000", "genesis.json")
	d.installUpgrade()
	d.start("main/a", "outsider", "primary")
	// The node's requests in the meantime must not cost the halted chain a vote.
	d.waitForStatus(`(?s)NOT SIGNING.*--latest-homes`)
	d.waitForOutput("haltsafe signer status --home $ADMIN --json | jq '.keys[0].phase'", "below-mark|refused")
	d.confirmPin("main")
	d.waitForPrecommit()
	d.requirePermanentPin("main", "shows a block")
	d.requireNoDoubleSignature()
}

func TestSnapshotFromBeforeUndoSignsNoHeightAgain(t *testing.T) {
	d := launchReleasedChain(t, minorPower, "a")
	d.Run(writeDraft)
	d.pinOnReleasedReplica("draft.json")
	d.Run("mkdir snapshot; cp -a main/a $ADMIN snapshot")
	d.pinOnReleasedReplica("genesis.json")
	d.start("main/a")
	d.waitForPrecommit()
	undoHeight := d.getLastSignedHeight("main")
	d.waitForPrecommit()

	d.resetChain()
	d.stop("main/a")
	d.Run("rm -r main/a $ADMIN; mv snapshot/* main")
	d.start("main/a", "outsider", "primary")
	d.waitForHeight(undoHeight + 5)
	d.requireNoDoubleSignature()
	d.waitForStatus(`(?s)NOT SIGNING.*until\s+its\s+pin\s+is\s+confirmed`)
	for _, command := range []string{
		"haltsafe signer pin --home $ADMIN --genesis genesis.json", migrateToNext + " validator",
		"haltsafe key export validator --home $ADMIN --format haltsafe --state-file state.json",
	} {
		d.requireFailure(command, "--latest-homes")
	}
}

func (d *deployment) getLastSignedHeight(cluster string) (height int64) {
	for _, signature := range d.readSignatures(cluster) {
		height = max(height, signature.Message.Height)
	}
	return height
}
