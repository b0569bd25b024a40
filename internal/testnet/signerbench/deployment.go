package signerbench

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/privval"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/testnet/conditions"
	"github.com/haltsafe/haltsafe/internal/testnet/supervisor"
)

const (
	chainID      = "bench"
	setupTimeout = time.Minute
	// requestTimeout is CometBFT's read timeout for a remote signer. A later answer counts as none.
	requestTimeout = 5 * time.Second
)

// node asks one signer for the votes of one key, one at a time.
type node interface {
	signVote(message chain.Message) (chain.SignedMessage, error)
}

// validator is one key with its primary and, if it has one, its standby.
type validator struct {
	publicKey chain.PublicKey
	chainID   string
	nodes     []node
}

// deployment is a running signer with its connected nodes.
type deployment struct {
	options    Options
	directory  string
	validators []validator
	processes  []*supervisor.Process
	table      *conditions.Table
	// chain is nil unless the nodes are Haltsafe's.
	chain *benchChain
	// requestCount is that of one burst.
	requestCount int
	// isActivePassive means that a key is served as soon as one of its nodes is.
	isActivePassive bool
	// readSyncLatency, if set, describes the log writes of the replica that has made the most.
	readSyncLatency func(context.Context) control.Latency
	stockEndpoints  []*privval.SignerListenerEndpoint
	cleanups        []func()
	// exitReason is that of the first process that ended without being stopped.
	exitReason atomic.Pointer[error]
}

func newDeployment(options Options) (*deployment, error) {
	table, err := conditions.Create(replicaCount)
	if err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(options.Directory, "haltsafe-bench-")
	if err != nil {
		return nil, err
	}
	return &deployment{options: options, directory: directory, table: table}, nil
}

func (d *deployment) addCleanup(cleanup func()) {
	d.cleanups = append(d.cleanups, cleanup)
}

func (d *deployment) stop() {
	d.stopStockNodes()
	for _, process := range d.processes {
		process.Stop()
	}
	for _, cleanup := range slices.Backward(d.cleanups) {
		cleanup()
	}
	_ = d.table.File().Close()
	_ = os.RemoveAll(d.directory)
}

func (d *deployment) getLogPath() string { return filepath.Join(d.directory, "log") }

func (d *deployment) startProcess(executable string, arguments ...string) error {
	process := supervisor.NewProcess(supervisor.Command{
		Executable: executable, Arguments: arguments, Files: []*os.File{d.table.File()}, LogPath: d.getLogPath(),
		OnExit: func(reason error) { d.exitReason.CompareAndSwap(nil, &reason) },
	})
	d.processes = append(d.processes, process)
	return process.Start()
}

func (d *deployment) startChild(parameters childParameters) error {
	parameters.Directory = d.directory
	encoded, err := json.Marshal(parameters)
	if err != nil {
		return err
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	return d.startProcess(executable, append(slices.Clone(d.options.ChildArguments), string(encoded))...)
}

// findFreeAddress returns a port of host on which nothing listens at the moment.
func findFreeAddress(host string) (string, error) {
	listener, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
	if err != nil {
		return "", fmt.Errorf("find a free port: %w", err)
	}
	defer listener.Close()
	return listener.Addr().String(), nil
}
