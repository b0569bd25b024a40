//go:build integration

package admin_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/app"
	"github.com/haltsafe/haltsafe/test/shell"
)

const prometheusConfig = `
global: {scrape_interval: 1s, evaluation_interval: 500ms}
rule_files: [signer-alerts.yml, node-alerts.yml]
scrape_configs:
  - job_name: haltsafe-signer
    static_configs: [{targets: [%s], labels: {cluster: main}}]
  - job_name: haltsafe-node
    static_configs: [{targets: [%s]}]
`

// startPrometheus runs the shipped rules with every duration cut to a few seconds, and returns the server's URL.
func (d *deployment) startPrometheus() string {
	prometheus, err := filepath.Abs("../../.tools/prometheus/usr/bin/prometheus")
	require.NoError(d.t, err)
	require.FileExists(d.t, prometheus, "run test/admin/install.sh")
	for _, name := range []string{"signer-alerts.yml", "node-alerts.yml"} {
		rules, err := os.ReadFile("../../deploy/prometheus/" + name)
		require.NoError(d.t, err)
		rules = regexp.MustCompile(`for: \d+[sm]`).ReplaceAll(rules, []byte("for: 1s"))
		rules = regexp.MustCompile(`\[\d+m\]`).ReplaceAll(rules, []byte("[8s]"))
		require.NoError(d.t, os.WriteFile(d.Join(name), rules, 0o600))
	}
	formatTargets := func(port string, names ...string) string {
		var targets []string
		for _, name := range names {
			targets = append(targets, strconv.Quote(d.processes[name].host+port))
		}
		return strings.Join(targets, ", ")
	}
	config := fmt.Appendf(nil, prometheusConfig,
		formatTargets(":26690", "main/a", "main/b", "main/w"), formatTargets(":26657", operatorNodes...))
	require.NoError(d.t, os.WriteFile(d.Join("prometheus.yml"), config, 0o600))
	address := d.allocateHost() + ":9090"
	d.Start(
		"prometheus",
		prometheus+" --config.file prometheus.yml --storage.tsdb.path tsdb --web.listen-address "+address,
	)
	// Before the first scrape no alert could fire.
	d.waitForOutput("curl -s 'http://"+address+"/api/v1/query?query=sum(up)' | jq -r '.data.result[0].value[1]'", "^5$")
	return "http://" + address
}

// waitForAlerts waits until the expected alerts, and no others, have been firing for three seconds. It disregards the
// alerts about latency and disk space, which depend on the machine.
func waitForAlerts(t *testing.T, prometheusURL string, expected ...string) {
	t.Helper()
	matchingSince := time.Now()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		var body bytes.Buffer
		var response struct {
			Data struct {
				Alerts []struct{ Labels map[string]string }
			}
		}
		require.NoError(collect, fetchURL(prometheusURL+"/api/v1/alerts", &body))
		require.NoError(collect, json.Unmarshal(body.Bytes(), &response))
		var active []string
		for _, alert := range response.Data.Alerts {
			if name := alert.Labels["alertname"]; !strings.HasSuffix(name, "Slow") && name != "SignerDiskFilling" {
				active = append(active, alert.Labels["severity"]+" "+name)
			}
		}
		if !assert.ElementsMatch(collect, expected, active) {
			matchingSince = time.Now()
		}
		assert.Greater(collect, time.Since(matchingSince), 3*time.Second)
	}, 2*time.Minute, 250*time.Millisecond)
}

func TestEachCauseRaisesOneAlert(t *testing.T) {
	t.Parallel()
	for expected, victims := range map[string][][]string{
		"critical SignerHasNoMajority":  {{"main/a", "main/b"}, {"main/w"}},
		"warning SignerReplicaDown":     {{"main/b"}},
		"warning NodeDown":              {{"standby"}},
		"critical SignerKeysHaveNoNode": {operatorNodes},
		"critical SignerChainHalted":    {{"outsider"}},
		"critical SignerKeysIsolated":   {{"outsider"}},
	} {
		t.Run(expected, func(t *testing.T) {
			// Only nodes that reach a third of the power can tell a halt from their own isolation.
			power := minorPower
			if expected == "critical SignerChainHalted" {
				power = blockingPower
			}
			d := startDeployment(t, power)
			prometheusURL := d.startPrometheus()
			waitForAlerts(t, prometheusURL)
			for _, names := range victims {
				d.stop(names...)
				waitForAlerts(t, prometheusURL, expected)
			}
			if victims[0][0] == "outsider" && power == minorPower {
				d.stop("main/a", "main/b", "main/w")
				d.start("main/a", "main/b", "main/w")
				waitForAlerts(t, prometheusURL, "critical SignerKeysFenced")
			}
		})
	}
}

func TestNodeWithoutItsSignerRaisesOneAlert(t *testing.T) {
	d := startDeployment(t, minorPower)
	prometheusURL := d.startPrometheus()
	d.stop("standby")
	d.Run("rm nodes/standby/config/signers/*")
	d.start("standby")
	waitForAlerts(t, prometheusURL, "warning SignerNodesDown")
}

func TestIsolatedNodeRaisesOneAlert(t *testing.T) {
	d := startDeployment(t, minorPower)
	d.startSentry("sentry")
	d.moveBehindSentries("standby", "sentry")
	prometheusURL := d.startPrometheus()
	waitForAlerts(t, prometheusURL)
	d.stop("sentry")
	waitForAlerts(t, prometheusURL, "warning NodeBehind")
}

func TestEvictionRaisesOneAlert(t *testing.T) {
	d := configureFundedChain(t, app.NewDefaultParams())
	d.Run("sed -i 's/^max_transactions = .*/max_transactions = 1/' nodes/primary/config/node.toml")
	d.startNodes()
	prometheusURL := d.startPrometheus()
	waitForAlerts(t, prometheusURL)
	// A block may take the cheap transfer before the other arrives.
	d.waitForOutput(`haltsafe tx transfer $OWNER 1 --key-file owner.json --fee 1 --no-wait --node $RPC
		haltsafe tx transfer $OWNER 1 --key-file other.json --fee 9 --node $RPC
		curl -s $RPC/metrics`, `dropped_total\{reason="evicted"\} [1-9]`)
	waitForAlerts(t, prometheusURL, "warning NodeDropsTransactions")
}

func TestRunbookEndsJailAlert(t *testing.T) {
	params := app.NewDefaultParams()
	params.MaxMissedBlocks, params.JailBlocks = 80, 1
	d := configureFundedChain(t, params)
	d.startNodes()
	prometheusURL := d.startPrometheus()
	query := "haltsafe query validator $VALIDATORS --json --node " + d.getURL("outsider")
	for _, outage := range []struct{ endPattern, alert string }{
		{`"missed_block_count": *(4[1-9]|[5-7]\d)`, "warning KeyNearJail"}, {`"jailed": *true`, "critical KeyJailed"},
	} {
		d.stop(operatorNodes...)
		d.waitForOutput(query, outage.endPattern)
		d.start(operatorNodes...)
		waitForAlerts(t, prometheusURL, outage.alert)
	}
	d.waitForOutput("haltsafe node status --node $RPC", "can unjail it")
	d.Run(shell.ReadCodeBlocks(t, "chain-operations.md", "Keys are jailed")[0])
	d.waitForPrecommit()
	waitForAlerts(t, prometheusURL)
}

func TestOneCauseHidesNoOther(t *testing.T) {
	t.Parallel()
	output, err := exec.CommandContext(t.Context(),
		"../../.tools/prometheus/usr/bin/promtool", "test", "rules", "testdata/alerts.yml").CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestHaltHeightIsPlannedStopUntilChainResumes(t *testing.T) {
	d := newDeployment(t)
	d.startCluster("main", replicaNames...)
	d.configureChain(blockingPower)
	for _, name := range operatorNodes {
		d.processes[name].commandLine += " --halt-height 12"
	}
	d.start("outsider", "primary", "standby")
	d.waitForStatus("PLANNED STOP")
	d.Run("haltsafe signer check-stop --home $ADMIN --node primary,standby")
	d.stop(operatorNodes...)
	require.Regexp(t, `key_stop_planned\{.*\} 1`, d.runf("curl -s %s:26690/metrics", d.processes["main/a"].host))
	require.NotContains(t, d.waitForStatus("PLANNED STOP"), "CRITICAL")
	for _, name := range operatorNodes {
		d.processes[name].commandLine += " --halt-height 0"
	}
	d.start(operatorNodes...)
	d.waitForStatus("Cluster main: ready")
}

func TestHaltHeightThatChainPassesIsNoPlannedStop(t *testing.T) {
	d := newDeployment(t)
	d.startCluster("main", replicaNames...)
	d.configureChain(minorPower)
	for _, name := range operatorNodes {
		d.processes[name].commandLine += " --halt-height 12"
	}
	d.start("outsider", "primary", "standby")
	d.waitForOutput("haltsafe node status --node "+d.getURL("primary"), "continued past halt_height")
	d.waitForOutput("haltsafe signer status --home $ADMIN --json | jq '.keys[0].phase == \"planned-stop\"'", "false")
}
