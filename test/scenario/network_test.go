package scenario_test

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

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
	definition.Operator.Signers = append(definition.Operator.Signers, scenario.Cluster{Name: "next", Sites: []string{"dc-b"}})
	definition.Timeline = []scenario.Event{
		{At: 1, Do: scenario.Migrate, Source: "main", Target: "next", Tell: []string{"primary", "standby"}},
		{At: 20, Do: scenario.PowerLoss, Who: []string{"signer:main", "validator:2"}},
	}
	definition.Expect = []scenario.Expectation{{Check: scenario.CheckLive, From: 22, To: 45}}
	scenarioPath, hostsPath := writeJSONFile(t, definition), writeJSONFile(t, map[string]any{"hosts": hosts})

	genesisFiles := map[string]bool{}
	for _, host := range hosts {
		directory := layout.Directory(filepath.Join(root, host.Name))
		_, err := runCommand(t, binary, "network", "generate", scenarioPath, hostsPath, "--host", host.Name, "--dir", string(directory))
		require.NoError(t, err)
		content, err := os.ReadFile(directory.GetGenesisPath())
		require.NoError(t, err)
		genesisFiles[string(content)] = true
	}
	require.Len(t, genesisFiles, 1)
	require.NoDirExists(t, filepath.Join(root, "eu", "signers", "main", "a"))

	var runs errgroup.Group
	start := strconv.FormatInt(time.Now().Add(15*time.Second).Unix(), 10)
	for _, host := range hosts {
		runs.Go(func() error {
			_, err := runCommand(t, binary, "network", "run", "--host", host.Name, "--dir", filepath.Join(root, host.Name), "--start-at", start,
				"--history-dir", filepath.Join(root, host.Name+"-history"), "--history", filepath.Join(collected, host.Name+".jsonl.gz"))
			return err
		})
	}
	require.NoError(t, runs.Wait())
	report := runForReport(t, binary, "scenario", "check", collected)
	require.NoError(t, report.WriteText(t.Output()))
	require.Empty(t, report.Failures)
	require.Zero(t, report.UnrecordedPrecommits)
	require.Positive(t, report.Transactions.Committed)
}
