//go:build integration

package admin_test

import (
	"io"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEarlierConfirmationDoesNotCoverRecovery(t *testing.T) {
	d := startDeployment(t, blockingPower)
	d.startCluster("next", "a")
	d.Run(migrateToNext + " --prepare")
	d.waitForOutput("haltsafe signer status --home $NEW_ADMIN --json | jq '.keys[0].node_count'", "^2$")
	d.Run("haltsafe signer confirm-moved --home $NEW_ADMIN")

	d.stop("main/a", "main/b", "main/w")
	d.Start("recover", recoverFromAdmin+"$NEW_ADMIN")
	screen := d.waitForOutput("haltsafe signer status --home $NEW_ADMIN", "confirm-moved|^1 of 1 keys")
	require.Regexp(t, `no\s+replica\s+of\s+cluster\s+main`, screen)
	require.NotContains(t, d.Run("cat logs/*-next-a"), "unfenced")
	d.Run("haltsafe signer confirm-moved --home $NEW_ADMIN")
	d.waitForPrecommit()
}

// startProxy forwards the connections to address until stop is called.
func startProxy(t *testing.T, address, targetAddress string) (stop func()) {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	copyAndClose := func(to, from net.Conn) {
		_, _ = io.Copy(to, from)
		_ = to.Close()
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			target, err := net.Dial("tcp", targetAddress)
			if err != nil {
				_ = client.Close()
				continue
			}
			go copyAndClose(client, target)
			go copyAndClose(target, client)
		}
	}()
	stop = func() { _ = listener.Close() }
	t.Cleanup(stop)
	return stop
}

func TestMovedWitnessVetoesItsFormerMachine(t *testing.T) {
	d := newDeployment(t)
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
	d.Start("moved-a", "haltsafe signer start --home moved/a")
	d.Start("moved-w", "haltsafe signer start --home moved/w")
	d.waitForStatus(`(?s)fenced on a, w.*confirm-moved`)
	d.runf("sed -i s/%s:26680/%[1]s:26681/ nodes/standby/config/signers/main.toml", former.host)
	const getLastEvent = "grep -h event= logs/*-moved-w | tail -1"

	// The former witness can displace the moved one at replica a before any veto. Both are then fenced, and the higher
	// random nonce wins. If that is the former's, the operator stops it and repeats the statement.
	const maxAttemptCount = 30
	for attemptCount := 1; attemptCount <= maxAttemptCount; attemptCount++ {
		d.Run("haltsafe signer confirm-moved --home $ADMIN")
		d.waitForOutput(getLastEvent, "halt proof at")
		d.start("main/w", "standby")
		d.waitForOutput("cat logs/*-main-w; "+getLastEvent, "another process is running with the identity")
		if _, err := d.Try("grep event=vetoed logs/*-main-w"); err == nil {
			return
		}
		d.logf("the former witness won attempt %d", attemptCount)
		displacementCount := strings.Count(d.Run("cat logs/*-moved-w"), "registered a later incarnation")
		require.GreaterOrEqual(t, displacementCount, attemptCount, "the moved witness lost without being displaced")
		d.stop("main/w", "standby")
	}
	t.Fatalf("the moved witness sent no veto in %d attempts", maxAttemptCount)
}
