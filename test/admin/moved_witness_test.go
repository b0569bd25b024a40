//go:build integration

package admin_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const displacementNotice = "a peer has registered a later incarnation"

// startMovedCluster returns once copies of the replicas a and w have a halt proof. The original replicas and the
// standby are stopped, and the standby is configured for the moved a and the former w. After stopKeyHolderProxy, the
// former w cannot connect to the moved a.
func startMovedCluster(t *testing.T) (d *deployment, stopKeyHolderProxy func()) {
	d = newDeployment(t)
	replicas := d.initCluster("main", replicaNames...)
	// The former machine has an address of its own, so that it can run beside the moved one.
	former := d.processes["main/w"]
	former.commandLine = "haltsafe signer start --home main/w --listen " + former.host + ":26681"
	stopProxy := startProxy(t, former.host+":26680", former.host+":26681")
	d.start(replicas...)
	d.waitForReplicas("main")
	d.launchChain(blockingPower)

	d.stop("outsider")
	d.processes["outsider"].commandLine += " --halt-height " +
		d.Run("haltsafe signer status --home outside/admin --json | jq '.keys[0].mark.height + 2'")
	d.start("outsider")
	d.waitForOutput("curl -s "+d.getURL("outsider")+"/status | jq .result.liveness.at_halt_height", "true")
	d.stop(append(replicas, "standby")...)
	stopProxy()
	d.Run("cp -a main moved")
	keyHolderHost := d.processes["main/a"].host
	stopKeyHolderProxy = startProxy(t, keyHolderHost+":26680", keyHolderHost+":26681")
	d.Start("moved-a", "haltsafe signer start --home moved/a --listen "+keyHolderHost+":26681")
	d.processes["moved/w"] = &process{commandLine: "haltsafe signer start --home moved/w"}
	d.start("moved/w")
	d.waitForStatus(`(?s)fenced on a, w.*confirm-moved`)
	d.Run("haltsafe signer confirm-moved --home $ADMIN")
	d.waitForOutput("cat logs/*-moved-a", "halt proof at")
	d.waitForOutput("cat logs/*-moved-w", "halt proof at")

	for _, host := range []string{keyHolderHost, former.host} {
		d.runf("sed -i s/%s:26680/%[1]s:26681/ nodes/standby/config/signers/main.toml", host)
	}
	return d, stopKeyHolderProxy
}

// The two witnesses have no peer in common, so only the veto prevents a second majority.
func TestMovedWitnessVetoesItsFormerMachine(t *testing.T) {
	d, stopKeyHolderProxy := startMovedCluster(t)
	stopKeyHolderProxy()
	d.start("main/w", "standby")
	d.waitForOutput("cat logs/*-main-w", "event=vetoed")
	require.NotContains(t, d.Run("cat logs/*-moved-w"), displacementNotice)
}

// A former witness that reaches the moved key holder fences the moved witness. The higher random nonce then wins.
func TestOneWitnessIsVetoedAfterDisplacement(t *testing.T) {
	d, _ := startMovedCluster(t)
	d.start("main/w")
	d.waitForOutput("cat logs/*-moved-w", displacementNotice)
	d.start("standby")
	d.waitForOutput("cat logs/*-main-w logs/*-moved-w", "event=vetoed")
	isVetoed := func(name string) bool {
		return bytes.Contains(bytes.Join(d.readFiles("logs/*-"+name), nil), []byte("event=vetoed"))
	}
	// A node repeats a veto for less than this duration.
	require.Never(t, func() bool { return isVetoed("main-w") && isVetoed("moved-w") }, 5*time.Second, 100*time.Millisecond)
	// While it runs, even the vetoed witness can displace the other.
	if isVetoed("main-w") {
		d.stop("main/w")
	} else {
		d.stop("moved/w")
	}
	d.waitForOutput("haltsafe signer status --home $ADMIN --json", unfencedPattern)
	require.NotEqual(t, isVetoed("main-w"), isVetoed("moved-w"))
}
