//go:build integration

package upgrade

import (
	"os"
	"strings"
	"testing"

	"github.com/haltsafe/haltsafe/internal/signer/server"
	"github.com/haltsafe/haltsafe/test/shell"
)

func TestDiskImageFromBeforeUpgradeCountsAsMoved(t *testing.T) {
	if _, err := os.ReadFile("/sys/class/dmi/id/product_uuid"); err == nil {
		t.Skip("the release can read the platform UUID, which takes precedence over the test's")
	}
	n := newNetwork(t, secondRelease)
	n.startValidators()
	waitForHeight(t, n.getClient(0), 10)
	n.Run("mkdir image; cp -a signer1/a/{config,keys} image; mkdir image/data; cp signer1/a/data/log.? image/data")
	n.killProcesses()
	installUpgrade(t, n.Shell)
	n.startValidators()
	n.Run("for home in signer*/admin; do haltsafe signer status --wait 2m --home $home; done")
	n.waitUntilAllKeysSign()
	waitForHeight(t, n.getClient(0), getHeight(t, n.getClient(0))+20)

	for _, name := range []string{"node2", "signer1/a"} {
		n.kill[name]()
	}
	n.Run("rm -r signer1/a; mv image signer1/a")
	n.Export(server.PlatformUUIDVariable, "clone")
	n.startReplica("signer1/a")
	shell.WaitUntil(t, "the image needs a confirmation", func() bool {
		screen, _ := n.Try("haltsafe signer status --home signer1/admin")
		return strings.Contains(screen, "confirm-moved")
	})

	// A backup from before the upgrade has neither a log nor the former identity.
	n.kill["signer1/a"]()
	n.Run("rm -r signer1/a/{data,config/identity.json}")
	n.Export(server.PlatformUUIDVariable, "test")
	n.startReplica("signer1/a")
	waitForHeight(t, n.getClient(0), getHeight(t, n.getClient(0))+2)
	n.requireNoConflictingSignature()
}
