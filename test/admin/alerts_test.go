//go:build integration

package admin_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const prometheusConfig = `
global: {scrape_interval: 1s, evaluation_interval: 500ms}
rule_files: [rules.yml]
scrape_configs:
  - job_name: haltsafe-signer
    static_configs: [{targets: [%s], labels: {cluster: main}}]
`

// startPrometheus runs the shipped rules with every duration cut to a few seconds, and returns the server's URL.
func (d *deployment) startPrometheus() string {
	prometheus, err := filepath.Abs("../../.tools/prometheus/usr/bin/prometheus")
	require.NoError(d.t, err)
	require.FileExists(d.t, prometheus, "run test/admin/install.sh")
	rules, err := os.ReadFile("../../deploy/prometheus/signer-alerts.yml")
	require.NoError(d.t, err)
	rules = regexp.MustCompile(`for: \d+[sm]`).ReplaceAll(rules, []byte("for: 1s"))
	rules = regexp.MustCompile(`\[\d+m\]`).ReplaceAll(rules, []byte("[5s]"))
	var targets []string
	for _, name := range replicaNames {
		targets = append(targets, strconv.Quote(d.processes["main/"+name].host+":26690"))
	}
	config := fmt.Appendf(nil, prometheusConfig, strings.Join(targets, ", "))
	require.NoError(d.t, os.WriteFile(d.Join("rules.yml"), rules, 0o600))
	require.NoError(d.t, os.WriteFile(d.Join("prometheus.yml"), config, 0o600))
	address := d.allocateHost() + ":9090"
	d.Start(
		"prometheus",
		prometheus+" --config.file prometheus.yml --storage.tsdb.path tsdb --web.listen-address "+address,
	)
	waitForHTTP(d.t, "http://"+address+"/-/ready")
	return "http://" + address
}

// waitForAlerts waits until the expected alerts, and no others, have been firing for three seconds. It disregards the
// latency alerts, which depend on the machine.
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
			if name := alert.Labels["alertname"]; !strings.HasSuffix(name, "Slow") {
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
		"warning SignerNodesDown":       {{"standby"}},
		"critical SignerKeysHaveNoNode": {operatorNodes},
		"critical SignerChainHalted":    {{"outsider"}},
	} {
		t.Run(expected, func(t *testing.T) {
			d := startDeployment(t, minorPower)
			prometheusURL := d.startPrometheus()
			waitForAlerts(t, prometheusURL)
			for _, names := range victims {
				d.stop(names...)
				waitForAlerts(t, prometheusURL, expected)
			}
			if victims[0][0] == "outsider" {
				d.stop("main/a", "main/b", "main/w")
				d.start("main/a", "main/b", "main/w")
				waitForAlerts(t, prometheusURL, "critical SignerKeysFenced")
			}
		})
	}
}
