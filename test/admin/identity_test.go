//go:build integration

package admin_test

import "testing"

// The mock UUID has no permissions, and the replica has no capability that overrides them.
const machineWithUnreadableUUID = `unshare --mount sh -ec 'mount -t tmpfs tmpfs /sys/class
	install -D -m 0 /dev/null /sys/class/dmi/id/product_uuid
	exec setpriv --bounding-set=-all --inh-caps=-all "$@"' sh `

func TestReplicaRefusesToStartWithUnreadablePlatformUUID(t *testing.T) {
	d := newDeployment(t)
	if _, err := d.Try("unshare --mount true"); err != nil {
		t.Skipf("a mount namespace needs root: %v", err)
	}
	d.initCluster("main", "a")
	const startReplica = machineWithUnreadableUUID + "haltsafe signer start --home main/a"
	d.requireFailure("HALTSAFE_PLATFORM_UUID= timeout 60 "+startReplica, "chmod a+r")
	d.Start("main-a", startReplica)
	d.waitForReplicas("main")
}
