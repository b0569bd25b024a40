package layout

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
)

// The ports of a localnet's processes, each of which has its own IP. They are below the ephemeral range.
const (
	loopbackPeerPort = 16001
	loopbackHTTPPort = 16002
)

// AssignLoopback gives each process its own loopback IP.
func (l *Layout) AssignLoopback(getIP func(index int) netip.Addr) {
	for _, process := range l.Processes {
		process.Address = netip.AddrPortFrom(getIP(process.Index), loopbackPeerPort).String()
		process.HTTPAddress = netip.AddrPortFrom(getIP(process.Index), loopbackHTTPPort).String()
	}
}

// The values of Host.Runs.
const (
	RunsNodes   = "nodes"
	RunsSigners = "signers"
	RunsLoad    = "load"
)

// Host is one machine of a network.
type Host struct {
	// Name identifies the host. It is also its address, unless Address is set.
	Name    string `json:"name"`
	Address string `json:"address,omitempty"`
	Site    string `json:"site"`
	// Runs restricts the host to nodes (with the signers of outsiders), the operator's signers, or the load.
	// An empty list allows nodes and signers.
	Runs []string `json:"runs,omitempty"`
	// FirstPort overrides the first of the host's ports, two per process.
	FirstPort int `json:"first_port,omitempty"`
}

// DefaultFirstPort is the default of Host.FirstPort.
const DefaultFirstPort = 10000

// Accepts reports whether the host may run the given kind of work.
func (h Host) Accepts(kind string) bool {
	return slices.Contains(h.Runs, kind) || (len(h.Runs) == 0 && kind != RunsLoad)
}

// AssignHosts spreads the processes of each site evenly over that site's hosts.
// An outsider's signer runs on the host of its node.
func (l *Layout) AssignHosts(hosts []Host) error {
	processCounts, hostIndexes := make([]int, len(hosts)), map[int]int{}
	for _, process := range l.Processes {
		var hostIndex int
		if process.Role == RoleOutsiderSigner {
			hostIndex = hostIndexes[process.Validator]
		} else if hostIndex = findLeastLoadedHost(hosts, processCounts, process); hostIndex < 0 {
			return fmt.Errorf("no host at site %q can run %s", process.Site, process.Name)
		}
		host := hosts[hostIndex]
		address, port := cmp.Or(host.Address, host.Name), cmp.Or(host.FirstPort, DefaultFirstPort)+2*processCounts[hostIndex]
		if port < 1 || port >= 65535 {
			return fmt.Errorf("host %q would need port %d for %s, expected 1 to 65534", host.Name, port, process.Name)
		}
		process.Host = host.Name
		process.Address = net.JoinHostPort(address, strconv.Itoa(port))
		process.HTTPAddress = net.JoinHostPort(address, strconv.Itoa(port+1))
		hostIndexes[process.Validator] = hostIndex
		processCounts[hostIndex]++
	}
	return nil
}

// findLeastLoadedHost returns -1 if no host can run process.
func findLeastLoadedHost(hosts []Host, processCounts []int, process *Process) int {
	kind, best := RunsSigners, -1
	if process.IsNode() {
		kind = RunsNodes
	}
	for index, host := range hosts {
		if host.Site == process.Site && host.Accepts(kind) && (best < 0 || processCounts[index] < processCounts[best]) {
			best = index
		}
	}
	return best
}

// FindHost returns the host with the given name.
func FindHost(hosts []Host, name string) (Host, error) {
	index := slices.IndexFunc(hosts, func(host Host) bool { return host.Name == name })
	if index < 0 {
		return Host{}, fmt.Errorf("host %q is not among the network's %d hosts", name, len(hosts))
	}
	return hosts[index], nil
}

// FormatListenAddress returns address with its host replaced by listenIP, unless that is empty.
func FormatListenAddress(address, listenIP string) string {
	_, port, err := net.SplitHostPort(address)
	if err != nil || listenIP == "" {
		return address
	}
	return net.JoinHostPort(listenIP, port)
}
