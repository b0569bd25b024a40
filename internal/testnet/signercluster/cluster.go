// Package signercluster runs a signer cluster on loopback with an operator's commands, and no emulation.
package signercluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/keystore"
	"github.com/haltsafe/haltsafe/internal/signer/server"
	"github.com/haltsafe/haltsafe/internal/testnet/link"
	"github.com/haltsafe/haltsafe/internal/testnet/supervisor"
)

const (
	replicaPort  = "26680"
	metricsPort  = "26690"
	readyTimeout = time.Minute
)

// ReplicaNames lists the two key holders and the witness.
var ReplicaNames = []string{"a", "b", "w"}

// Options describe a cluster. Executable is the haltsafe binary, and Directory receives the homes and the logs.
type Options struct{ Name, Executable, Directory, PassphraseFile string }

// Cluster is two key holders and a witness, each with its own loopback address.
type Cluster struct {
	Options
	subnet *link.Subnet
	// hosts maps replica names to addresses of subnet, of which hostCount have been used.
	hosts     map[string]string
	hostCount int
	processes map[string][]*supervisor.Process
}

// Init runs `signer init`. The caller must Close the result.
func Init(ctx context.Context, options Options) (*Cluster, error) {
	subnet, err := link.ReserveSubnet()
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{
		Options: options, subnet: subnet, hosts: map[string]string{}, processes: map[string][]*supervisor.Process{},
	}
	for _, replica := range ReplicaNames {
		cluster.AssignNewHost(replica)
	}
	if _, err := cluster.RunCommand(ctx, "signer", "init", "--dir", options.Directory, "--name", options.Name,
		"--replica", "a="+cluster.GetAddress("a"),
		"--replica", "b="+cluster.GetAddress("b"), "--witness", "w="+cluster.GetAddress("w")); err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return cluster, nil
}

// Close kills the replicas and releases their addresses.
func (c *Cluster) Close() error {
	c.StopReplicas(ReplicaNames...)
	return c.subnet.Close()
}

// AssignNewHost gives replica an unused loopback address.
func (c *Cluster) AssignNewHost(replica string) {
	c.hosts[replica] = c.subnet.GetAddress(c.hostCount).String()
	c.hostCount++
}

// GetAddress returns the address at which replica listens.
func (c *Cluster) GetAddress(replica string) string {
	return net.JoinHostPort(c.hosts[replica], replicaPort)
}

// GetMetricsAddress returns the address of replica's HTTP server.
func (c *Cluster) GetMetricsAddress(replica string) string {
	return net.JoinHostPort(c.hosts[replica], metricsPort)
}

// Join returns a path below Directory.
func (c *Cluster) Join(names ...string) string {
	return filepath.Join(append([]string{c.Directory}, names...)...)
}

// GetLogPath returns the file that receives replica's output.
func (c *Cluster) GetLogPath(replica string) string { return c.Join(replica + ".log") }

func (c *Cluster) getEnvironment() string {
	return keystore.PassphraseFileVariable + "=" + c.PassphraseFile
}

// StartAll starts every replica, and waits until they are ready.
func (c *Cluster) StartAll(ctx context.Context) error {
	for _, replica := range ReplicaNames {
		if err := c.StartReplica(replica, c.Join(replica)); err != nil {
			return err
		}
	}
	return c.WaitUntilReady(ctx)
}

// StartReplica runs `signer start` for replica, from home.
func (c *Cluster) StartReplica(replica, home string) error {
	process := supervisor.NewProcess(supervisor.Command{
		Executable: c.Executable, LogPath: c.GetLogPath(replica),
		Environment: []string{
			c.getEnvironment(), server.PlatformUUIDVariable + "=test", server.StateHomeVariable + "=" + c.Join("state"),
		},
		Arguments: []string{"signer", "start", "--home", home, "--metrics-listen", c.GetMetricsAddress(replica)},
	})
	c.processes[replica] = append(c.processes[replica], process)
	return process.Start()
}

// StopReplicas kills every process of replicas.
func (c *Cluster) StopReplicas(replicas ...string) {
	for _, replica := range replicas {
		for _, process := range c.processes[replica] {
			process.Stop()
		}
	}
}

// WaitUntilReady runs `signer status --wait`.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	_, err := c.RunAdminCommand(ctx, "signer", "status", "--wait", readyTimeout.String())
	return err
}

// RunCommand runs haltsafe with the cluster's passphrase, and returns its standard output.
func (c *Cluster) RunCommand(ctx context.Context, arguments ...string) (output string, err error) {
	command := exec.CommandContext(ctx, c.Executable, arguments...)
	command.Env = append(os.Environ(), c.getEnvironment())
	var diagnostics strings.Builder
	command.Stderr = &diagnostics
	content, err := command.Output()
	if err != nil {
		err = fmt.Errorf("haltsafe %.500s: %w\n%s%s", strings.Join(arguments, " "), err, content, diagnostics.String())
	}
	return string(content), err
}

// RunAdminCommand is RunCommand with the cluster's admin home.
func (c *Cluster) RunAdminCommand(ctx context.Context, arguments ...string) (output string, err error) {
	return c.RunCommand(ctx, append(arguments, "--home", c.Join("admin"))...)
}

// GetMigrationArguments returns the admin command that moves all keys of another cluster to this one.
func (c *Cluster) GetMigrationArguments() []string {
	return []string{"key", "migrate", "--to", c.Join("admin"), "--to-passphrase-file", c.PassphraseFile}
}
