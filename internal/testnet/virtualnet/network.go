//go:build virtualtime

package virtualnet

import (
	"context"
	"math"
	"math/rand/v2"
	"net"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
	"github.com/haltsafe/haltsafe/internal/testnet/conditions"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/link"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

// operatorSignerCoreCount is that of the signer hosts in journal/decisions/multi-machine.md.
const operatorSignerCoreCount = 4

// Hardware describes the machines of a network.
type Hardware struct {
	// CoreCount applies to each node and to each outsider's signer.
	CoreCount int
	// SpeedSpread is the ratio of the fastest machine's speed to the slowest's. Speeds are log-uniform around 1.
	SpeedSpread float64
	Costs       virtual.Costs
}

// The named settings. docs/testing/virtual-time.md gives their sources.
var (
	ServerHardware = Hardware{CoreCount: 2, SpeedSpread: 1, Costs: virtual.ServerCosts}
	SmallHardware  = Hardware{CoreCount: 1, SpeedSpread: 2, Costs: virtual.SmallCosts}
)

// Network connects virtual processes. It must be created and used within one virtual.Run.
type Network struct {
	Layout *layout.Layout
	// Table holds the link rates and the faults in force.
	Table *conditions.Table
	// Client is the network of whatever is no process. Its traffic is not cut, delayed or capped.
	Client platform.Network

	hardware      Hardware
	networkSwitch link.Switch
	linkConfig    link.Config
}

// New returns the network of processes, which must have their addresses. RPC clients dial through it from then on.
func New(processes *layout.Layout, table *conditions.Table, hardware Hardware) (n *Network, err error) {
	n = &Network{Layout: processes, Table: table, hardware: hardware}
	n.Client = n.networkSwitch.NewClient()
	virtual.SetClientDialer(func(ctx context.Context, _, address string) (net.Conn, error) {
		return n.Client.Dial(ctx, address)
	})
	n.linkConfig, err = processes.NewLinkConfig(table)
	return n, err
}

// Run calls run in virtual time, with the network of definition and no process started. Work is charged from the
// start. The load and the timeline of definition are not applied.
func Run(definition *scenario.Scenario, hardware Hardware, run func(*Network)) error {
	processes, err := layout.New(definition)
	if err != nil {
		return err
	}
	processes.AssignLoopback(new(link.Subnet).GetAddress)
	table := conditions.NewPrivate(len(processes.Processes))
	for _, process := range processes.Processes {
		table.GetProcess(process.Index).BitsPerSecond.Store(processes.GetLinkRate(process).ToBitsPerSecond())
	}
	return virtual.Run(virtual.DefaultQuantum, func() error {
		network, err := New(processes, table, hardware)
		if err == nil {
			network.StartCharging()
			run(network)
		}
		return err
	})
}

// StartCharging applies the hardware's costs. Until then, work takes no time.
func (n *Network) StartCharging() { virtual.SetCosts(n.hardware.Costs) }

// OpenLinks returns the network as process sees it. The caller closes it.
func (n *Network) OpenLinks(process *layout.Process) *link.MemoryNetwork {
	config := n.linkConfig
	config.Self = process.Index
	return n.networkSwitch.NewNetwork(config)
}

// StartProcess calls run on the cores and links of process. Its files are real, and a flush takes no time unless run
// wraps the file system with disk.NewFS. The connections are reset when run returns or the result is killed.
func (n *Network) StartProcess(
	process *layout.Process, run func(ctx context.Context, environment platform.Environment) error,
) *virtual.Process {
	random := rand.New(rand.NewPCG(uint64(n.Layout.Scenario.Seed), uint64(process.Index)))
	machine := virtual.Machine{
		CoreCount: n.hardware.CoreCount, CostFactor: math.Pow(n.hardware.SpeedSpread, random.Float64()-0.5),
	}
	if process.Role == layout.RoleOperatorSigner {
		machine.CoreCount = operatorSignerCoreCount
	}
	return virtual.StartProcess(machine, func(ctx context.Context) error {
		links := n.OpenLinks(process)
		defer links.Close()
		context.AfterFunc(ctx, func() { _ = links.Close() })
		environment := platform.NewProduction()
		environment.Network, environment.FS = links, NewFS()
		return run(ctx, environment)
	})
}

// NewFS returns the real file system, in which every operation of a killed process fails.
func NewFS() vfs.FS {
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(errorfs.Op) error {
		if virtual.IsKilled() {
			return virtual.ErrKilled
		}
		return nil
	}))
}
