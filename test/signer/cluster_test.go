// Package signer_test drives real signer processes through the command line.
package signer_test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/client"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
	"github.com/haltsafe/haltsafe/internal/testnet/link"
	"github.com/haltsafe/haltsafe/internal/testnet/supervisor"
)

const (
	chainID     = "test-1"
	waitTimeout = time.Minute
	replicaPort = "26680"
	metricsPort = "26690"
)

var (
	executable   string
	replicaNames = []string{"a", "b", "w"}
)

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "haltsafe-signer-test-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	executable = filepath.Join(directory, "haltsafe")
	if output, err := exec.Command("go", "build", "-o", executable, "github.com/haltsafe/haltsafe/cmd/haltsafe").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("go build: %v: %s", err, output))
	}
	m.Run()
}

// cluster is two key holders and a witness, each with its own loopback address.
type cluster struct {
	t              testing.TB
	directory      string
	passphraseFile string
	subnet         *link.Subnet
	hosts          map[string]string
	processes      map[string]*supervisor.Process
}

// initCluster runs `signer init`. An empty passphraseFile stands for an identity, which unlocks faster.
func initCluster(t testing.TB, name, passphraseFile string) *cluster {
	subnet, err := link.ReserveSubnet()
	require.NoError(t, err)
	t.Cleanup(func() { subnet.Close() })
	c := &cluster{t: t, directory: t.TempDir(), passphraseFile: passphraseFile, subnet: subnet, hosts: map[string]string{}, processes: map[string]*supervisor.Process{}}
	if passphraseFile == "" {
		c.passphraseFile = c.join("identity")
		_, err := keystore.GenerateSecretFile(c.passphraseFile)
		require.NoError(t, err)
	}
	for index, replica := range replicaNames {
		c.hosts[replica] = subnet.GetAddress(index).String()
	}
	c.run("signer", "init", "--dir", c.directory, "--name", name,
		"--replica", "a="+c.getAddress("a"), "--replica", "b="+c.getAddress("b"), "--witness", "w="+c.getAddress("w"))
	return c
}

func startCluster(t *testing.T, name string) *cluster {
	c := initCluster(t, name, "")
	c.startAll()
	return c
}

func (c *cluster) join(names ...string) string {
	return filepath.Join(append([]string{c.directory}, names...)...)
}

func (c *cluster) getAddress(replica string) string {
	return net.JoinHostPort(c.hosts[replica], replicaPort)
}

func (c *cluster) getEnvironment() string {
	return keystore.PassphraseFileVariable + "=" + c.passphraseFile
}

func (c *cluster) startAll() {
	for _, replica := range replicaNames {
		c.startReplica(replica, c.join(replica))
	}
	c.waitUntilReady()
}

func (c *cluster) startReplica(replica, home string) {
	logPath := c.join(replica + ".log")
	process := supervisor.NewProcess(supervisor.Command{
		Executable: executable, Environment: []string{c.getEnvironment()}, LogPath: logPath,
		Arguments: []string{"signer", "start", "--home", home, "--metrics-listen", net.JoinHostPort(c.hosts[replica], metricsPort)},
	})
	require.NoError(c.t, process.Start())
	c.processes[replica] = process
	c.t.Cleanup(func() {
		process.Stop()
		if content, _ := os.ReadFile(logPath); c.t.Failed() {
			c.t.Logf("%s:\n%s", logPath, content[max(0, len(content)-3000):])
		}
	})
}

func (c *cluster) stopReplicas(replicas ...string) {
	for _, replica := range replicas {
		c.processes[replica].Stop()
	}
}

func (c *cluster) execute(arguments ...string) (output string, err error) {
	command := exec.CommandContext(c.t.Context(), executable, arguments...)
	command.Env = append(os.Environ(), c.getEnvironment())
	var diagnostics strings.Builder
	command.Stderr = &diagnostics
	content, err := command.Output()
	if err != nil {
		err = fmt.Errorf("haltsafe %s: %w\n%s%s", strings.Join(arguments, " "), err, content, diagnostics.String())
	}
	return string(content), err
}

func (c *cluster) run(arguments ...string) string {
	c.t.Helper()
	output, err := c.execute(arguments...)
	require.NoError(c.t, err)
	return output
}

func (c *cluster) runAdmin(arguments ...string) string {
	c.t.Helper()
	return c.run(append(arguments, "--home", c.join("admin"))...)
}

func (c *cluster) requireAdminFailure(expected string, arguments ...string) {
	c.t.Helper()
	_, err := c.execute(append(arguments, "--home", c.join("admin"))...)
	require.ErrorContains(c.t, err, expected)
}

func (c *cluster) waitUntilReady() {
	c.t.Helper()
	c.runAdmin("signer", "status", "--wait", waitTimeout.String())
}

func (c *cluster) generateKey(name string, flags ...string) client.Credential {
	c.t.Helper()
	c.runAdmin(append([]string{"key", "generate", name, "--chain-id", chainID}, flags...)...)
	return c.issueCredential("node-"+name, name)
}

func (c *cluster) issueCredential(node, key string) client.Credential {
	c.t.Helper()
	nodeHome := c.t.TempDir()
	c.runAdmin("signer", "credential", "issue", node, "--key", key, "--node-home", nodeHome)
	paths, err := filepath.Glob(client.CredentialPath(nodeHome, "*"))
	require.NoError(c.t, err)
	credential, err := client.ReadCredential(paths[0])
	require.NoError(c.t, err)
	return credential
}
