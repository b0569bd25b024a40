package scenario_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/link"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/internal/testnet/testnettest"
)

// Each "host" is a loopback address with its own directory, generator run and supervisor.
func TestHostsGenerateSeparatelyAndRunOneNetwork(t *testing.T) {
	t.Parallel()
	binary, root, collected := testnettest.BuildBinary(t), t.TempDir(), t.TempDir()
	subnet, err := link.ReserveSubnet()
	require.NoError(t, err)
	defer subnet.Close()
	var hosts []layout.Host
	for index, site := range []string{"dc-a", "dc-b", "third", "eu", "us"} {
		hosts = append(hosts, layout.Host{Name: site, Site: site, Address: subnet.GetAddress(index).String()})
	}
	hosts = append(hosts, layout.Host{Name: "client", Site: "eu", Runs: []string{layout.RunsLoad}})

	// The last window needs the operator's key, in the cluster that it has moved to.
	definition := scenario.NewUniform(4, 1)
	definition.Duration, definition.Transactions.PerSecond = 45, 20
	definition.Operator.Signers = append(definition.Operator.Signers, scenario.Cluster{
		Name: "next", Sites: []string{"dc-b"},
	})
	definition.Timeline = []scenario.Event{
		{At: 1, Do: scenario.Migrate, Source: "main", Target: "next", Tell: []string{"primary", "standby"}},
		{At: 20, Do: scenario.PowerLoss, Who: []string{"signer:main", "validator:2"}},
	}
	definition.Expect = []scenario.Expectation{{Check: scenario.CheckLive, From: 22, To: 45}}
	scenarioPath, hostsPath := writeJSONFile(t, definition), writeJSONFile(t, map[string]any{"hosts": hosts})

	genesisFiles := map[string]bool{}
	for _, host := range hosts {
		directory := layout.Directory(filepath.Join(root, host.Name))
		_, err := runCommand(t, binary, "network", "generate", scenarioPath, hostsPath, "--host", host.Name, "--dir",
			string(directory))
		require.NoError(t, err)
		content, err := os.ReadFile(directory.GetGenesisPath())
		require.NoError(t, err)
		genesisFiles[string(content)] = true
	}
	require.Len(t, genesisFiles, 1)
	require.NoDirExists(t, filepath.Join(root, "eu", "signers", "main", "a"))

	var runs errgroup.Group
	start := time.Now().Add(15 * time.Second)
	for _, host := range hosts {
		runs.Go(func() error {
			arguments := []string{
				"network", "run", "--host", host.Name, "--dir", filepath.Join(root, host.Name),
				"--start-at", strconv.FormatInt(start.Unix(), 10), "--history-dir", filepath.Join(root, host.Name+"-history"),
				"--history", filepath.Join(collected, host.Name+".jsonl.gz"), "--compact=" + strconv.FormatBool(host.Name != "eu"),
			}
			if host.Name == "us" { // This host crashes outside the timeline, and runs the same command again.
				ctx, cancel := context.WithDeadline(t.Context(), start.Add(15*time.Second))
				defer cancel()
				assert.ErrorContains(t, exec.CommandContext(ctx, binary, arguments...).Run(), "killed")
			}
			_, err := runCommand(t, binary, arguments...)
			return err
		})
	}
	require.NoError(t, runs.Wait())
	report := runForReport(t, binary, "scenario", "check", collected)
	require.NoError(t, report.WriteText(t.Output()))
	require.Empty(t, report.Failures)
	require.Zero(t, report.UnrecordedPrecommits)
	require.Positive(t, report.Transactions.Committed)
	require.Positive(t, report.Windows[0].BytesPerNodeBlock.Max)

	paths, err := filepath.Glob(filepath.Join(collected, "*"))
	require.NoError(t, err)
	require.Len(t, paths, len(hosts))
	for index, omitted := range paths {
		arguments := slices.Concat([]string{"scenario", "check"}, paths[:index], paths[index+1:])
		require.Regexp(t, "host .* is missing|lacks the run record", runForReport(t, binary, arguments...).Failures, omitted)
	}
}
