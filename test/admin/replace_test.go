//go:build integration

package admin_test

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/test/shell"
)

func TestKeySignsAfterBothKeyHoldersAreReplaced(t *testing.T) {
	t.Parallel()
	for name, isSecondDead := range map[string]bool{"one after the other": false, "with only the witness left": true} {
		t.Run(name, func(t *testing.T) {
			d := startDeployment(t, minorPower)
			d.waitForPrecommit()
			d.replaceReplica("main/a", false)
			d.stop("main/b")
			if !isSecondDead {
				d.stop(operatorNodes...)
				d.start("main/a")
			}
			d.replaceReplica("main/b", false)
			d.start("main/a", "main/b", "primary", "standby")
			d.waitForPrecommit()
		})
	}
}

func TestCommandsThatWouldStopSigningChangeNothing(t *testing.T) {
	t.Parallel()
	const serialOfA = `$(haltsafe signer credential list --home $ADMIN | awk '$3 == "a" {print $1}')`
	for name, test := range map[string]struct{ arguments, expected string }{
		"replace":        {"signer replace a --output new-a", "signing needs it, because replica b is unavailable"},
		"revoke replica": {"signer credential revoke " + serialOfA, "signing needs it"},
		"revoke nodes":   {"signer credential revoke primary standby", "would lose its last node"},
		"remove key":     {"key remove validator --yes", "is in use"},
	} {
		t.Run(name, func(t *testing.T) {
			d := startDeployment(t, minorPower)
			d.stop("main/b")
			const listState = "haltsafe key list --home $ADMIN; ls . main/*/keys; " +
				"grep -c 'serial\\|revoked' main/*/config/registry.json"
			before := d.Run(listState)
			_, err := d.Try("haltsafe " + test.arguments + " --home $ADMIN")
			require.Equal(t, before, d.Run(listState))
			require.ErrorContains(t, err, test.expected)
			d.waitForPrecommit()
		})
	}
}

func TestRestartedNodeDialsReplacedAddresses(t *testing.T) {
	d := startDeployment(t, minorPower)
	for _, name := range []string{"main/b", "main/w"} {
		d.replaceReplica(name, true)
		d.start(name)
		d.waitForReplicas("main")
		d.waitForPrecommit()
	}
	d.stop("main/a", "primary", "standby")
	d.start("standby")
	d.waitForPrecommit()
}

func (d *deployment) moveReplicas(names ...string) {
	d.stop(names...)
	for _, name := range names {
		d.processes[name].home += "-moved"
		d.runf("mv %s %[1]s-moved", name)
		d.start(name)
	}
}

func TestMovedReplicasResumeHaltedChain(t *testing.T) {
	d := startDeployment(t, blockingPower)
	d.waitForPrecommit()
	d.moveReplicas("main/a", "main/b")
	screen := d.waitForStatus(`\$ haltsafe signer confirm-moved`)
	d.Run(regexp.MustCompile(`\$ (haltsafe .*)`).FindStringSubmatch(screen)[1])
	d.waitForPrecommit()
}

func TestRunbookGrowsClusterInPlace(t *testing.T) {
	t.Parallel()
	for _, isStock := range []bool{false, true} {
		t.Run(fmt.Sprint("stock=", isStock), func(t *testing.T) {
			d := newDeployment(t)
			d.isStock = isStock
			d.startCluster("main", "a")
			d.launchChain(minorPower)
			for variable, name := range map[string]string{"B": "b", "W": "w"} {
				d.processes["main/"+name] = &process{home: "new/" + name, host: d.allocateHost()}
				d.Export(variable, d.processes["main/"+name].host+":26680")
			}
			const heading = "Growing from one replica to three"
			d.runRunbook(heading, 0)
			d.runRunbook(heading, 0)
			d.requireFailure(shell.ReadCodeBlocks(t, "runbooks.md", heading)[1], "replica b must be running")
			d.start("main/b", "main/w")
			d.waitForOutput("haltsafe signer status --home new/b", `(?s)\nb .* up .*witness.* up `)
			d.waitForPrecommit()
			d.runRunbook(heading, 1)
			d.runRunbook(heading, 1)
			if isStock {
				d.attachNode("standby", "b")
				d.stop("standby")
				d.start("standby")
			}
			d.stop("main/a")
			d.waitForPrecommit()
		})
	}
}

func TestReplicasRestoredWithRevokedCertificatesCanBeReplaced(t *testing.T) {
	d := startDeployment(t, minorPower)
	d.Run(`for replica in a b w; do
		haltsafe signer backup --home main/$replica --output $replica.backup
		haltsafe signer credential rotate $replica --home $ADMIN
	done`)
	names := []string{"main/a", "main/b", "main/w"}
	d.stop(names...)
	d.Run("for r in a b w; do rm -r main/$r; haltsafe signer restore $r.backup --home main/$r; done")
	d.start(names...)
	d.waitForStatus(`(?s)(is revoked.*){3}`)
	for _, name := range names {
		script, successor := d.planReplacement(name, false)
		d.waitForOutput(script, "Move ")
		d.stop(name)
		d.processes[name] = successor
		d.start(name)
	}
	d.waitForPrecommit()
	d.waitForReplicas("main")
}
