//go:build integration

package dashboard_test

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/testnet/localnet"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

const (
	prometheusDirectory = "../../.tools/prometheus/usr/bin/"
	scrapeConfig        = `
global: {scrape_interval: 1s}
scrape_configs:
  - {job_name: haltsafe-node, static_configs: [{targets: [%s]}]}
  - {job_name: haltsafe-signer, static_configs: [{targets: [%s]}]}
`
)

// readPanelQueries returns the query of each panel by its title.
func readPanelQueries(t *testing.T) map[string]string {
	content, err := os.ReadFile("../../deploy/grafana/haltsafe.json")
	require.NoError(t, err)
	var dashboard struct {
		Panels []struct {
			Title   string
			Targets []struct{ Expr string }
		}
	}
	require.NoError(t, json.Unmarshal(content, &dashboard))
	queries := map[string]string{}
	for _, panel := range dashboard.Panels {
		require.Len(t, panel.Targets, 1, panel.Title)
		queries[panel.Title] = strings.ReplaceAll(panel.Targets[0].Expr, "$__rate_interval", "1m")
	}
	return queries
}

func TestEveryGrafanaPanelHasData(t *testing.T) {
	network, user := startOperatorNetwork(t, 10, 5000)
	formatTargets := func(isNode bool) string {
		var targets []string
		for _, member := range network.FilterMembers(func(member *localnet.Member) bool {
			return member.Cluster == "main" && member.IsNode() == isNode
		}) {
			targets = append(targets, strconv.Quote(member.HTTPAddress))
		}
		return strings.Join(targets, ", ")
	}
	config := fmt.Appendf(nil, scrapeConfig, formatTargets(true), formatTargets(false))
	require.NoError(t, os.WriteFile(user.Join("prometheus.yml"), config, 0o600))
	// No other test uses this network's loopback addresses.
	host, _, err := net.SplitHostPort(strings.TrimPrefix(getNodeURL(network, "standby-1"), "http://"))
	require.NoError(t, err)
	address := net.JoinHostPort(host, "9090")
	server, err := filepath.Abs(prometheusDirectory + "prometheus")
	require.NoError(t, err)
	user.Start("prometheus", server+" --config.file prometheus.yml --storage.tsdb.path tsdb --web.listen-address "+address)

	queries := readPanelQueries(t)
	waitForValue := func(title, pattern string) {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			command := exec.Command(prometheusDirectory+"promtool", "query", "instant", "http://"+address, queries[title])
			output, err := command.CombinedOutput()
			require.NoError(collect, err, "%s", output)
			require.Regexp(collect, "=> "+pattern+" @", string(output))
		}, 2*time.Minute, 250*time.Millisecond, title)
	}
	for title := range queries {
		waitForValue(title, `[0-9.]+`)
	}
	waitForValue("Keys that can sign", "3")
	restart := startEvent(t, network, scenario.Event{Do: scenario.Kill, Who: []string{"primary:1", "standby:1"}})
	waitForValue("Keys that cannot sign", "1")
	require.NoError(t, restart())
	waitForValue("Keys that cannot sign", "0")
	startEvent(t, network, scenario.Event{Do: scenario.Kill, Who: []string{"signer@dc-a", "signer@third"}})
	waitForValue("Keys that cannot sign", "3")
	waitForValue("Nodes and replicas down", "2")
}
