//go:build integration

package admin_test

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/test/shell"
)

// containerScript runs in new mount, PID and UTS namespaces, and sets up what Kubernetes does for a pod with an fsGroup
// and a read-only root. The image holds only the binary and its libraries. Each start has another user ID. The
// arguments are the pod's directory, the mount points of its secrets and of its volume, and the command.
const containerScript = `set -eu
pod=$1 secrets=$2 volume=$3 root=$1/root group=2000
shift 3
chgrp -R $group $pod/secrets $pod/volume
chmod -R g+rwX $pod/volume
find $pod/secrets -type f -exec chmod 440 {} +
find $pod/secrets $pod/volume -type d -exec chmod g+rxs {} +
hostname "${POD_HOST_NAME:-${pod##*/}}"
mount --mkdir -t tmpfs -o mode=755 tmpfs $root
for library in /lib /lib64; do [ ! -d $library ] || mount --mkdir --bind $library $root$library; done
install -D "$(command -v haltsafe)" $root/bin/haltsafe
mount --mkdir -t proc proc $root/proc
mount --mkdir --bind -o ro $pod/secrets $root$secrets
mount --mkdir --bind $pod/volume $root$volume
mkdir $root/etc
printf %s "$MACHINE_ID" > $root/etc/machine-id
mount -o remount,ro $root
# This shell stays process 1: a change of user would cancel the signal that ends the container with its parent.
env -i PATH=/bin HALTSAFE_PASSPHRASE_FILE=$secrets/passphrase \
  "$(command -v chroot)" --userspec=$((10000 + RANDOM)):65534 --groups=$group $root "$@"
exit`

// startInContainers returns once the operator's nodes and replicas sign in containers with an empty machine ID.
func startInContainers(t *testing.T, power int) (d *deployment, restart func()) {
	if os.Geteuid() != 0 {
		t.Skip("containers with their own user IDs need root")
	}
	d = startDeployment(t, power)
	require.NoError(t, os.WriteFile(d.Join("container.sh"), []byte(containerScript), 0o600))
	d.Export("MACHINE_ID", "")
	d.Export("VOLUME", "/volume")
	d.Export("BACKUP", "/secrets/backup")
	const enterContainer = "unshare --mount --uts --pid --kill-child bash container.sh pods/%s %s"
	for _, name := range replicaNames {
		d.runf(`mkdir -p pods/%s/{secrets,volume/lost+found}; cp passphrase pods/%[1]s/secrets
			haltsafe signer backup --home main/%[1]s --output pods/%[1]s/secrets/backup`, name)
		d.stop("main/" + name)
		d.Run("rm -r main/" + name)
		d.processes["main/"+name].commandLine = fmt.Sprintf(enterContainer, name,
			"/secrets /volume "+shell.ReadCodeBlocks(t, "runbooks.md", "Containers")[0])
		d.start("main/" + name)
		d.waitForReplicas("main")
	}
	for _, name := range operatorNodes {
		d.stop(name)
		d.runf("mkdir -p pods/%s/volume/lost+found; mv nodes/%[1]s/config pods/%[1]s/secrets", name)
		d.processes[name].commandLine = fmt.Sprintf(enterContainer, name,
			"/node/config /node/data haltsafe node start --home /node")
		d.start(name)
	}
	d.waitForPrecommit()
	d.waitForPrecommit()
	return d, func() {
		names := strings.Fields("main/a main/b main/w primary standby")
		d.stop(names...)
		d.waitForOutput("haltsafe signer status --home $ADMIN --json | jq '[.replicas[].reachable] | any'", "false")
		d.start(names...)
	}
}

func TestRunbookContainersSignAfterTheirIdentityChanges(t *testing.T) {
	d, restart := startInContainers(t, minorPower)
	for index, variable := range []string{"POD_HOST_NAME", "MACHINE_ID"} {
		d.Export(variable, fmt.Sprintf("%032x", index+1))
		restart()
		d.waitForPrecommit()
		d.waitForReplicas("main")
	}
}

func TestRunbookContainersResumeHaltedChain(t *testing.T) {
	d, restart := startInContainers(t, blockingPower)
	restart()
	d.waitForPrecommit()
	d.Export("POD_HOST_NAME", "rescheduled")
	restart()
	screen := d.waitForStatus(`\$ haltsafe signer confirm-moved`)
	d.Run(regexp.MustCompile(`haltsafe signer confirm-moved .*`).FindString(screen))
	d.waitForPrecommit()
}
