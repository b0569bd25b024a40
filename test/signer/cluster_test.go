// Package signer_test drives real signer processes through the command line.
package signer_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/client"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
	"github.com/haltsafe/haltsafe/internal/testnet/signercluster"
)

const (
	chainID     = "test-1"
	waitTimeout = time.Minute
)

var (
	executable   string
	replicaNames = signercluster.ReplicaNames
)

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "haltsafe-signer-test-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	executable = filepath.Join(directory, "haltsafe")
	if output, err := exec.Command("go", "build", "-o", executable,
		"github.com/haltsafe/haltsafe/cmd/haltsafe").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("go build: %v: %s", err, output))
	}
	m.Run()
}

// cluster fails its test if a command fails.
type cluster struct {
	*signercluster.Cluster
	t *testing.T
}

// initCluster runs `signer init`. An empty passphraseFile stands for an identity, which unlocks faster.
func initCluster(t *testing.T, name, passphraseFile string) *cluster {
	directory := t.TempDir()
	if passphraseFile == "" {
		passphraseFile = filepath.Join(directory, "identity")
		_, err := keystore.GenerateSecretFile(passphraseFile)
		require.NoError(t, err)
	}
	created, err := signercluster.Init(t.Context(), signercluster.Options{
		Name: name, Executable: executable, Directory: directory, PassphraseFile: passphraseFile,
	})
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, created.Close())
		for _, replica := range replicaNames {
			if content, _ := os.ReadFile(created.GetLogPath(replica)); t.Failed() {
				t.Logf("%s:\n%s", created.GetLogPath(replica), content[max(0, len(content)-3000):])
			}
		}
	})
	return &cluster{created, t}
}

func startCluster(t *testing.T, name string) *cluster {
	c := initCluster(t, name, "")
	c.startAll()
	return c
}

func (c *cluster) startAll() { require.NoError(c.t, c.StartAll(c.t.Context())) }

func (c *cluster) startReplica(replica, home string) {
	require.NoError(c.t, c.StartReplica(replica, home))
}

func (c *cluster) run(arguments ...string) {
	c.t.Helper()
	_, err := c.RunCommand(c.t.Context(), arguments...)
	require.NoError(c.t, err)
}

func (c *cluster) runAdmin(arguments ...string) string {
	c.t.Helper()
	output, err := c.RunAdminCommand(c.t.Context(), arguments...)
	require.NoError(c.t, err)
	return output
}

func (c *cluster) requireAdminFailure(expected string, arguments ...string) {
	c.t.Helper()
	_, err := c.RunAdminCommand(c.t.Context(), arguments...)
	require.ErrorContains(c.t, err, expected)
}

func (c *cluster) waitUntilReady() {
	c.t.Helper()
	require.NoError(c.t, c.WaitUntilReady(c.t.Context()))
}

// generateKey makes a stock key, which signs without a chain.
func (c *cluster) generateKey(name string) client.Credential {
	c.t.Helper()
	c.runAdmin("key", "generate", name, "--chain-id", chainID, "--stock")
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
