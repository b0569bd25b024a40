package localnet

import (
	"io"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/testnet/child"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/link"
	"github.com/haltsafe/haltsafe/internal/testnet/supervisor"
)

// Backend is what differs between real processes and virtual time.
type Backend interface {
	reserveSubnet(*Network) (*link.Subnet, error)
	// prepareLinks is called once Network.Manifest and Network.Table are set, and before the methods below.
	prepareLinks(*Network) error
	// newStarter returns the supervisor.Command.StartInstance of a child.
	newStarter(*Network, child.Parameters) supervisor.Starter
	// getClientNetwork returns a network to which no cut or delay applies.
	getClientNetwork() platform.Network
	// openLinks returns the network as a process sees it.
	openLinks(*Network, *layout.Process) (closableNetwork, error)
	// handleReady is called when WaitUntilReady succeeds.
	handleReady(*Network)
	// exposeFiles lets the supervisor copy the home of a paused or stopped member, and replace that of a stopped one.
	exposeFiles(*Member) error
}

type closableNetwork interface {
	platform.Network
	io.Closer
}

// processBackend runs each child as an operating-system process.
type processBackend struct{}

func (processBackend) reserveSubnet(network *Network) (*link.Subnet, error) {
	subnet, err := link.ReserveSubnet()
	if err == nil {
		network.cleanups = append(network.cleanups, subnet.Close)
	}
	return subnet, err
}

func (processBackend) prepareLinks(*Network) error                              { return nil }
func (processBackend) newStarter(*Network, child.Parameters) supervisor.Starter { return nil }
func (processBackend) exposeFiles(*Member) error                                { return nil }
func (processBackend) handleReady(*Network)                                     {}

func (processBackend) getClientNetwork() platform.Network { return platform.NewProduction().Network }

func (processBackend) openLinks(network *Network, process *layout.Process) (closableNetwork, error) {
	return child.NewLinkNetwork(network.Manifest.Layout, process, network.Table)
}
