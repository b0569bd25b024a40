//go:build integration

package admin_test

import (
	"io"
	"net"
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

// A node that has just started reports no halt, so the replicas stop asking for the statement for its quiet period.
func TestConfirmMovedWaitsForHaltReportOfRestartedNode(t *testing.T) {
	d := newDeployment(t)
	confirmCommand := prepareConfirmMoved(d)
	d.stop("standby")
	d.start("standby")
	d.waitForOutput(`grep -c "connected to signer replica" "$(ls logs/*-standby | tail -1)"`, "^[3-9]$")
	require.Contains(t, d.Run(confirmCommand), "covers the 1 keys")
	d.waitForPrecommit()
}
