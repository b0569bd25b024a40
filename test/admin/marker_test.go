//go:build integration

package admin_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHomeThatIsRenamedBackCountsAsRestored(t *testing.T) {
	d := newDeployment(t)
	d.startCluster("main", "a")
	d.launchChain(minorPower)
	d.stop("main/a")
	d.Run("mv main/a backup; cp -a backup main/a")
	d.start("main/a")
	d.waitForPrecommit()
	// A halt proof lets the copy sign earlier, but it counts as restored until its log has a vote under its claim.
	d.waitForOutput("haltsafe signer status --home $ADMIN --json | jq -r .keys[0].state", "^continuous$")
	d.waitForPrecommit()
	for _, step := range [][2]string{{"true", "intact"}, {"rm -r main/a; mv backup main/a", "restored"}} {
		d.stop("main/a", "primary", "standby")
		d.Run(step[0])
		_, err := d.Try("haltsafe key generate --home $ADMIN --chain-id other " + step[1])
		require.Equal(t, step[1] == "intact", err == nil, "only an intact log admits an offline change: %v", err)
		d.start("main/a")
		d.waitForOutput(`haltsafe signer status --home $ADMIN --json |
			jq -r '.keys[] | select(.name == "validator").state'`, "^"+step[1]+"$")
	}
}

func TestOfflineChangesDoNotHideRestoreFromUnknownMarker(t *testing.T) {
	d := newDeployment(t)
	d.startCluster("main", "a")
	d.generateKey("main")
	d.stop("main/a")
	// The home of an earlier release has no marker.json.
	d.Run("mv main/a backup; cp -a backup main/a; rm backup/marker.json")
	d.start("main/a")
	d.waitForReplicas("main")
	d.stop("main/a")
	d.Run(`rm -r main/a; mv backup main/a
		for index in 1 2 3 4 5 6; do
			XDG_STATE_HOME=$PWD/other-state haltsafe key generate spare$index --home $ADMIN --chain-id other
		done`)
	d.start("main/a")
	state := d.waitForOutput(`haltsafe signer status --home $ADMIN --json |
		jq -r '.keys[] | select(.name == "validator").state'`, "^(intact|restored)$")
	require.Equal(t, "restored", state)
}
