//go:build integration

package admin_test

import (
	"fmt"
	"path"
	"testing"

	"github.com/stretchr/testify/require"
)

// The chain needs the key, so each new block shows that the key has signed.
func TestRunbookDrainsEachSite(t *testing.T) {
	t.Parallel()
	for _, isStock := range []bool{false, true} {
		t.Run(fmt.Sprint("stock=", isStock), func(t *testing.T) {
			d := newDeployment(t)
			d.isStock = isStock
			d.startCluster("main", replicaNames...)
			d.launchChain(blockingPower)
			sites := [][]string{{"main/a", "primary"}, {"main/b", "standby"}}
			formatFlags := func(site []string) string {
				if isStock {
					return fmt.Sprintf("--site %s,%s/32", d.processes[site[0]].host, d.processes[site[1]].host)
				}
				// All connections on the loopback interface come from one address.
				return fmt.Sprintf("--replica %s --node %s", path.Base(site[0]), site[1])
			}
			const checkStop = "haltsafe signer check-stop --home $ADMIN "
			for index, site := range sites {
				d.Export("SITE", formatFlags(site))
				require.Regexp(t, `^Yes: 1 keys keep signing without replica . and node `, d.runRunbook("Planned maintenance", 0))
				d.stop(site...)
				d.waitForPrecommit()
				otherSite := sites[1-index]
				d.requireFailure(checkStop+formatFlags(otherSite), "may cost blocks")
				d.start(site[0])
				d.runRunbook("Planned maintenance", 1)
				// The replicas are ready, but the key has only the other site's node.
				d.waitForOutput(checkStop+formatFlags(otherSite), "key validator: no node would be left")
				d.start(site[1])
			}
		})
	}
}

func TestNodeTakesOverWithKeyThatItGotWhileRunning(t *testing.T) {
	d := newDeployment(t)
	d.startCluster("main", replicaNames...)
	d.configureChain(blockingPower)
	d.Run("mv nodes/standby/config/signers credentials")
	d.start("outsider", "primary", "standby")
	d.waitForPrecommit()
	d.waitForOutput("curl -s "+d.getURL("standby")+"/status | jq .result.sync_info.catching_up", "false")
	const checkStop = "haltsafe signer check-stop --home $ADMIN --node primary"
	d.requireFailure(checkStop+" --wait 2s", "may cost blocks")
	d.Run("mv credentials nodes/standby/config/signers")
	d.waitForOutput(checkStop, "Yes: 1 keys keep signing")
	d.stop("primary")
	d.waitForPrecommit()
}
