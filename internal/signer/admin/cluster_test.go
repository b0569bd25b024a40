package admin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/client"
	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
	"github.com/haltsafe/haltsafe/internal/signer/server"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
	"github.com/haltsafe/haltsafe/internal/testnet/link"
)

const (
	testChainID = "demo-1"
	testTimeout = time.Minute
	// adminHost runs the commands under test. No cut affects probeHost.
	adminHost, probeHost = "admin", "probe"
)

var testReplicaNames = []string{"a", "b", "w"}

// testCluster runs key holders a and b and witness w in this process, on loopback links that can be cut.
type testCluster struct {
	t         *testing.T
	directory string
	secret    keystore.Secret
	subnet    *link.Subnet
	admin     *Admin
	// key is a stock key called "key", which signs without a chain.
	key   registry.Key
	stops map[string]func()

	mutex sync.Mutex
	// hosts is indexed by address.
	hosts       map[string]string
	isCut       map[[2]string]bool
	connections map[[2]string][]net.Conn
}

func newHostPair(first, second string) [2]string {
	return [2]string{min(first, second), max(first, second)}
}

type hostNetwork struct {
	platform.Network
	cluster *testCluster
	host    string
}

func (n hostNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	c := n.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	pair := newHostPair(n.host, c.hosts[address])
	if c.hosts[address] == "" || c.isCut[pair] {
		return nil, fmt.Errorf("no route from %s to %s", n.host, address)
	}
	connection, err := n.Network.Dial(ctx, address)
	if err == nil {
		c.connections[pair] = append(c.connections[pair], connection)
	}
	return connection, err
}

func (c *testCluster) getOptions(host string) Options {
	environment := platform.NewProduction()
	environment.Network = hostNetwork{environment.Network, c, host}
	environment.Logger = slog.New(slog.DiscardHandler)
	return Options{Environment: environment, ReadSecret: func() (keystore.Secret, error) { return c.secret, nil }}
}

func (c *testCluster) allocateAddress(host string) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	address := net.JoinHostPort(c.subnet.GetAddress(len(c.hosts)).String(), "26680")
	c.hosts[address] = host
	return address
}

func initTestCluster(t *testing.T) *testCluster {
	c := &testCluster{
		t: t, directory: t.TempDir(), stops: map[string]func(){}, hosts: map[string]string{},
		isCut: map[[2]string]bool{}, connections: map[[2]string][]net.Conn{},
	}
	var err error
	c.subnet, err = link.ReserveSubnet()
	require.NoError(t, err)
	t.Cleanup(func() {
		c.stopReplicas(testReplicaNames...)
		require.NoError(t, c.subnet.Close())
	})
	c.secret, err = keystore.GenerateSecretFile(filepath.Join(c.directory, "secret"))
	require.NoError(t, err)
	var spec ClusterSpec
	for _, name := range testReplicaNames {
		spec.Replicas = append(spec.Replicas, ReplicaSpec{Name: name, Address: c.allocateAddress(name), Witness: name == "w"})
	}
	c.admin, err = InitCluster(c.directory, spec, c.getOptions(adminHost))
	require.NoError(t, err)
	return c
}

func startTestCluster(t *testing.T) *testCluster {
	c := initTestCluster(t)
	for _, name := range testReplicaNames {
		c.startReplica(name, c.join(name))
	}
	c.waitUntilReady()
	c.key = c.generateKey("key")
	c.waitUntilReady()
	return c
}

func (c *testCluster) join(names ...string) string {
	return filepath.Join(c.directory, filepath.Join(names...))
}

func (c *testCluster) startReplica(name, path string) {
	ctx, cancel := context.WithCancel(context.Background())
	options, result := c.getOptions(name), make(chan error, 1)
	go func() {
		result <- server.Run(ctx, path, options.Environment, server.Options{ReadSecret: options.ReadSecret})
	}()
	c.stops[name] = func() {
		cancel()
		require.NoError(c.t, <-result)
	}
}

func (c *testCluster) stopReplicas(names ...string) {
	for _, name := range names {
		if stop := c.stops[name]; stop != nil {
			delete(c.stops, name)
			stop()
		}
	}
}

func (c *testCluster) waitUntil(condition string, holds func() bool) {
	c.t.Helper()
	require.Eventually(c.t, holds, testTimeout, pollInterval, condition)
}

func (c *testCluster) waitUntilReady() {
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	defer cancel()
	require.NoError(c.t, c.admin.WaitUntilReady(ctx))
}

func (c *testCluster) generateKey(name string) registry.Key {
	keys, err := c.admin.GenerateKeys(c.t.Context(), []KeySpec{{Name: name, ChainID: testChainID, Stock: true}})
	require.NoError(c.t, err)
	return keys[0]
}

func (c *testCluster) issueCredential(node, key string) client.Credential {
	credentials, err := c.admin.IssueNodeCredentials(c.t.Context(), []NodeSpec{{node, key}})
	require.NoError(c.t, err)
	return credentials[0]
}

// openHome stands for another process that uses the home at path.
func (c *testCluster) openHome(path string) *Admin {
	opened, err := Open(path, c.getOptions(adminHost))
	require.NoError(c.t, err)
	return opened
}

func (c *testCluster) writeBackup(name string) (archivePath string) {
	source, err := home.Open(c.join(name), c.admin.options.ReadSecret)
	require.NoError(c.t, err)
	archivePath = filepath.Join(c.t.TempDir(), "backup")
	require.NoError(c.t, source.WriteBackup(archivePath))
	return archivePath
}

// copyHome backs up the home called name, and restores it to a new path.
func (c *testCluster) copyHome(name string) (path string) {
	directory, err := os.MkdirTemp(c.directory, "copy")
	require.NoError(c.t, err)
	path = filepath.Join(directory, name)
	require.NoError(c.t, home.RestoreBackup(c.writeBackup(name), path, c.admin.options.ReadSecret))
	return path
}

func (c *testCluster) readRegistry(name string) *registry.Registry {
	opened, err := home.Open(c.join(name), nil)
	require.NoError(c.t, err)
	return opened.GetRegistry()
}

// probeReplicas reads the statuses of all running replicas, and delivers no registry.
func (c *testCluster) probeReplicas() replies {
	probe := &Admin{options: c.getOptions(probeHost), home: c.admin.home}
	return probe.callEach(func(index int) (control.Response, error) {
		return probe.callReplica(c.t.Context(), index, control.Request{Status: true})
	})
}

func (c *testCluster) cutLinks(host string, others ...string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, other := range others {
		pair := newHostPair(host, other)
		c.isCut[pair] = true
		for _, connection := range c.connections[pair] {
			_ = connection.Close()
		}
		delete(c.connections, pair)
	}
}

// cutSite leaves replica b, and the nodes on its host, with a route only to the witness.
func (c *testCluster) cutSite() { c.cutLinks("b", "a", adminHost) }

func (c *testCluster) restoreLinks() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	clear(c.isCut)
}

// failDisk makes every update of the registry in the home called name fail, as a full disk does, even for root.
func (c *testCluster) failDisk(name string) (repair func()) {
	resume := c.hangDisk(name)
	defer resume()
	path, saved := c.join(name, home.RegistryFile), c.join(name, "saved")
	require.NoError(c.t, errors.Join(os.Rename(path, saved), os.Mkdir(path, 0o700)))
	return func() { require.NoError(c.t, errors.Join(os.Remove(path), os.Rename(saved, path))) }
}

// hangDisk makes every update of the registry in the home called name block.
func (c *testCluster) hangDisk(name string) (repair func()) {
	directory, err := os.Open(filepath.Dir(c.join(name, home.RegistryFile)))
	require.NoError(c.t, err)
	require.NoError(c.t, unix.Flock(int(directory.Fd()), unix.LOCK_EX))
	repair = func() { _ = directory.Close() }
	c.t.Cleanup(repair)
	return repair
}

// connectNode returns nil once the replica serves the credential's key to a node on host, and then stays connected
// until ctx ends.
func (c *testCluster) connectNode(ctx context.Context, credential client.Credential, host, replica string) error {
	endpoint := credential.Replicas[slices.Index(testReplicaNames, replica)]
	connection, err := client.Dial(ctx, c.getOptions(host).Environment.Network, credential, endpoint)
	if err != nil {
		return err
	}
	hello := protocol.NodeFrame{Key: credential.GetKeyID(), Control: &protocol.NodeControl{Hello: &protocol.Hello{}}}
	connection.Send(transport.KindMessage, hello.Encode())
	result := make(chan error, 2)
	reportSuccess := sync.OnceFunc(func() { result <- nil })
	go func() {
		result <- client.ServeFrames(ctx, connection, func(*protocol.ReplicaFrame) { reportSuccess() })
	}()
	return <-result
}

// checkAccess is connectNode for a moment.
func (c *testCluster) checkAccess(credential client.Credential, replica string) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	defer cancel()
	return c.connectNode(ctx, credential, probeHost, replica)
}
