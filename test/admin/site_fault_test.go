//go:build integration

package admin_test

import (
	"bytes"
	"context"
	"net"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

// A recording replica has these faults while the files exist in its home. An address or adminPeer follows cutPrefix.
const (
	hungLogFile = "hung-log"
	cutPrefix   = "cut-"
	adminPeer   = "admin"
)

type faultyNetwork struct {
	platform.Network
	home string
}

func (n faultyNetwork) hasFault(name string) bool {
	_, err := os.Stat(filepath.Join(n.home, name))
	return err == nil
}

func (n faultyNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	socket, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return faultySocket{socket, n, address}, nil
}

func (n faultyNetwork) Listen(address string) (net.Listener, error) {
	listener, err := n.Network.Listen(address)
	return faultyListener{listener, n}, err
}

type faultyListener struct {
	net.Listener
	network faultyNetwork
}

func (l faultyListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	return faultySocket{Conn: socket, network: l.network}, err
}

type faultySocket struct {
	net.Conn
	network       faultyNetwork
	dialedAddress string
}

// Read recognizes a command by the protocol name in its TLS hello.
func (s faultySocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	isCommand := bytes.Contains(buffer[:count], []byte(transport.Administration.Name+"/"))
	if isCommand && s.network.hasFault(cutPrefix+adminPeer) {
		return 0, syscall.ECONNRESET
	}
	return count, err
}

func (s faultySocket) Write(buffer []byte) (int, error) {
	if s.dialedAddress != "" && s.network.hasFault(cutPrefix+s.dialedAddress) {
		return 0, syscall.ECONNRESET
	}
	return s.Conn.Write(buffer)
}

func injectSiteFaults(environment platform.Environment, home string) platform.Environment {
	network := faultyNetwork{environment.Network, home}
	environment.Network = network
	environment.FS = errorfs.Wrap(environment.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		for operation.Kind == errorfs.OpFileSyncData && network.hasFault(hungLogFile) {
			time.Sleep(10 * time.Millisecond)
		}
		return nil
	}))
	return environment
}

// cutSite leaves the cluster's replica b without a route to replica a or to the administrator.
func (d *deployment) cutSite(cluster string) (repair func()) {
	near, far := d.processes[cluster+"/a"], d.processes[cluster+"/b"]
	paths := d.runf("echo %[1]s/%[5]s%[4]s:26680 %[2]s/%[5]s{%[3]s:26680,%[6]s}",
		near.home, far.home, near.host, far.host, cutPrefix, adminPeer)
	d.Run("touch " + paths)
	return func() { d.Run("rm " + paths) }
}

func (d *deployment) lockRegistry(replica string) (unlock func()) {
	directory, err := os.Open(d.Join(d.processes[replica].home, "config"))
	require.NoError(d.t, err)
	require.NoError(d.t, syscall.Flock(int(directory.Fd()), syscall.LOCK_EX))
	unlock = sync.OnceFunc(func() { _ = directory.Close() })
	d.t.Cleanup(unlock)
	return unlock
}

// hangDisk blocks the replica's log and registry.
func (d *deployment) hangDisk(replica string) (repair func()) {
	path, unlock := filepath.Join(d.processes[replica].home, hungLogFile), d.lockRegistry(replica)
	d.Run("touch " + path)
	return func() {
		unlock()
		d.Run("rm " + path)
	}
}

// fillDisk fails each update of the replica's registry, even for root. The log is preallocated, so it keeps working.
func (d *deployment) fillDisk(replica string) (repair func()) {
	path := filepath.Join(d.processes[replica].home, "config/registry.json")
	defer d.lockRegistry(replica)()
	d.runf("mv %s{,.saved}; mkdir %[1]s", path)
	return func() { d.runf("rmdir %s; mv %[1]s{.saved,}", path) }
}
