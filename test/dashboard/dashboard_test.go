//go:build integration

// Package dashboard_test opens a localnet's dashboard in headless Chromium.
package dashboard_test

import (
	"bufio"
	"encoding/json"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
	"github.com/haltsafe/haltsafe/internal/testnet/homes"
	"github.com/haltsafe/haltsafe/internal/testnet/localnet"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
	"github.com/haltsafe/haltsafe/test/shell"
)

// openBrowser returns a function that runs one command of browser.js and requires its success.
func openBrowser(t *testing.T, url string) (runCommand func(words ...any)) {
	process := exec.Command("node", "browser.js", url)
	process.Stderr = os.Stderr
	input, err := process.StdinPipe()
	require.NoError(t, err)
	output, err := process.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, process.Start())
	t.Cleanup(func() {
		require.NoError(t, input.Close())
		require.NoError(t, process.Wait())
	})
	replies := bufio.NewScanner(output)
	return func(words ...any) {
		t.Helper()
		require.NoError(t, json.NewEncoder(input).Encode(words))
		require.True(t, replies.Scan(), "the browser exited; run install.sh first")
		require.Equal(t, "ok", replies.Text(), "command %v", words)
	}
}

func startEvent(t *testing.T, network *localnet.Network, event scenario.Event) (end func() error) {
	end, err := network.ApplyEvent(t.Context(), event)
	require.NoError(t, err)
	return end
}

func getNodeURL(network *localnet.Network, name string) string {
	return network.FilterMembers(func(member *localnet.Member) bool { return member.Name == name })[0].GetURL()
}

func TestDashboardShowsHaltAndRecovery(t *testing.T) {
	t.Parallel()
	const markupName = `<img src=x onerror=alert(1)>`
	network := testnettest.Start(t, localnet.Options{
		Scenario: scenario.NewUniform(5, 2),
		Edits:    homes.Edits{EditGenesis: func(genesis *chain.Genesis) { genesis.Validators[4].Name = markupName }},
	})
	killProcesses := func(selector string) (restart func() error) {
		return startEvent(t, network, scenario.Event{Do: scenario.Kill, Who: []string{selector}})
	}
	runCommand := openBrowser(t, getNodeURL(network, "primary-1")+"/dashboard")
	runCommand("waitForText", "#state", "Live")
	runCommand("waitForText", "#power-share", "100.0%")
	runCommand("waitForText", "#grid-summary", "2 keys of this signer cluster")
	runCommand("waitForCount", "#grid .key", 2)
	runCommand("waitForCount", "#replicas li.ready", 3)
	runCommand("waitForText", "#latency-p99", " ms")

	killProcesses("signer@third")
	runCommand("waitForText", "#replicas li", "unreachable")
	killProcesses("validator:5")
	runCommand("waitForText", "#missing td", markupName)
	runCommand("tabTo", "#show-all")
	runCommand("waitForChange", "#height") // The focus survives a refresh.
	runCommand("pressKey", "Space")
	runCommand("waitForCount", "#grid .key", 5)
	runCommand("waitForText", "#grid .key:has(.missed)", markupName)

	restart := killProcesses("validator:4")
	runCommand("waitForText", "#state", "Halted at height")
	runCommand("waitForText", "#power.below-quorum", "A commit needs 334: 34 more must return.")
	runCommand("waitForCount", "#missing tr", 2)
	runCommand("requireStableSelection", "#missing td:nth-child(2)")

	// A restart does not reset the age of the last commit.
	getCommitAge := func() (age float64) {
		shell.WaitUntil(t, "the node answers", func() bool {
			status, err := rpcclient.New(getNodeURL(network, "primary-1")).GetStatus(t.Context())
			if err == nil {
				age = status.Liveness.SecondsSinceCommit
			}
			return age > 0
		})
		return age
	}
	ageBeforeRestart := getCommitAge()
	require.NoError(t, killProcesses("primary")())
	require.Greater(t, getCommitAge(), ageBeforeRestart)
	require.NoError(t, restart())
	runCommand("waitForText", "#state", "Live")

	startEvent(t, network, scenario.Event{
		Do: scenario.Cut, A: []string{"node:3"}, B: []string{"primary", "standby", "node:4"},
	})
	openBrowser(t, getNodeURL(network, "validator-3")+"/dashboard")("waitForText", "#state", "This node may be isolated")

	killProcesses("primary")
	runCommand("waitForText", "#state", "Node unreachable")
	runCommand("waitForText", "#state-detail", "The node does not answer.")
	runCommand("waitForChange", "#commit-age")
}
