//go:build virtualtime

package p2p_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/overlay/graph"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
	"github.com/haltsafe/haltsafe/internal/testnet/conditions"
	"github.com/haltsafe/haltsafe/internal/testnet/layout"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
	"github.com/haltsafe/haltsafe/internal/testnet/virtualnet"
)

const (
	statusChannel  p2p.Channel = 1
	statusInterval             = 2 * time.Second
	phaseDuration              = 30 * time.Second
	// readyDegree is the number of peers that each node needs for the mesh to count as ready.
	readyDegree = 6
)

type virtualNode struct {
	*layout.Process
	key        p2p.Key
	fileSystem vfs.FS
	host       atomic.Pointer[p2p.Host]
	// processes has one entry per start.
	processes []*virtual.Process
}

// virtualMesh runs hosts that send only a status, with the first as their only seed.
type virtualMesh struct {
	*virtualnet.Network
	b          *testing.B
	chain      *chaintest.Chain
	nodes      []*virtualNode
	indexes    map[p2p.ID]int
	closeCount atomic.Int64
}

func (m *virtualMesh) startNode(node *virtualNode) {
	m.Table.GetProcess(node.Index).PoweredOff.Store(false)
	process := m.StartProcess(node.Process, func(ctx context.Context, environment platform.Environment) error {
		environment.Logger, environment.FS = slog.New(slog.DiscardHandler), node.fileSystem
		options := p2p.Options{
			Config: p2p.DefaultConfig(), Key: node.key, ChainID: chaintest.ChainID, Environment: environment,
			Validators: m.chain.State.Validators, AddressBookPath: "peers",
		}
		options.Listen, options.Seeds = node.Address, []string{p2p.FormatAddress(m.nodes[0].key.ID(), m.nodes[0].Address)}
		p2ptest.Endorse(&options, m.chain.Keys[m.chain.Genesis.Validators[node.Validator-1].PublicKey])
		host, err := p2p.New(options)
		if !assert.NoError(m.b, err) {
			return err
		}
		host.Register(statusChannel, p2p.Limits{MaxMessageBytes: 100}, func(p2p.ID, []byte) error { return nil })
		host.OnPeerChange(func(peer p2p.Peer, isConnected bool) {
			if !isConnected && !peer.Outbound && ctx.Err() == nil {
				m.closeCount.Add(1)
			}
		})
		go func() {
			for platform.Sleep(ctx, statusInterval) {
				for _, peer := range host.Peers() {
					host.Send(peer.ID, statusChannel, make([]byte, 100))
				}
			}
		}()
		node.host.Store(host)
		return host.Run(ctx)
	})
	node.processes = append(node.processes, process)
}

func (m *virtualMesh) powerOffNode(node *virtualNode) {
	m.Table.GetProcess(node.Index).PoweredOff.Store(true)
	node.host.Store(nil)
	node.processes[len(node.processes)-1].Kill()
}

// buildGraph returns the links up to maxRoundTrip that both ends have.
func (m *virtualMesh) buildGraph(maxRoundTrip time.Duration) graph.Graph {
	links := graph.Graph{}
	for index, node := range m.nodes {
		if host := node.host.Load(); host != nil {
			links[index] = nil
			for _, peer := range host.Peers() {
				if host.EstimateRoundTrip(peer.ID) <= maxRoundTrip {
					links[index] = append(links[index], m.indexes[peer.ID])
				}
			}
		}
	}
	links.DeleteOneWayLinks()
	return links
}

func (m *virtualMesh) listCPUTimes() (times []time.Duration) {
	for _, node := range m.nodes {
		times = append(times, virtual.SumUsage(node.processes...).CPU)
	}
	return times
}

// measurePhase prints a row about the next phaseDuration.
func (m *virtualMesh) measurePhase(name string) {
	startedAt, previousTimes, readyAfter := time.Now(), m.listCPUTimes(), "never"
	m.closeCount.Store(0)
	for time.Since(startedAt) < phaseDuration {
		if time.Sleep(100 * time.Millisecond); readyAfter != "never" {
			continue
		}
		if links := m.buildGraph(time.Hour); links.ListDegrees()[0] >= readyDegree && links.IsConnected() {
			readyAfter = time.Since(startedAt).Round(100 * time.Millisecond).String()
		}
	}
	links, times := m.buildGraph(time.Hour), m.listCPUTimes()
	for index := range times {
		times[index] = (times[index] - previousTimes[index]).Round(time.Millisecond)
	}
	degrees, nearDegrees := links.ListDegrees(), m.buildGraph(30*time.Millisecond).ListDegrees()
	slices.Sort(times[1:])
	fmt.Printf("%-14s ready %-5s degree %d/%d/%d diameter %d near %d/%d closed %-5d CPU median %v busiest %v seed %v\n",
		name, readyAfter, degrees[0], degrees[len(degrees)/2], slices.Max(degrees), links.ComputeDiameter(),
		nearDegrees[0], nearDegrees[len(nearDegrees)/2], m.closeCount.Load(),
		times[len(times)/2], slices.Max(times[1:]), times[0])
}

func (m *virtualMesh) measurePhases() {
	var third []*virtualNode
	rule := conditions.LinkRule{Cut: true}
	for _, node := range m.nodes {
		m.startNode(node)
		if node.Validator%20 >= 13 {
			third = append(third, node)
		}
		if node.Site == "us" || node.Site == "asia" {
			rule.A = append(rule.A, node.Index)
		} else {
			rule.B = append(rule.B, node.Index)
		}
	}
	runPhase := func(name string, nodes []*virtualNode, change func(*virtualNode)) {
		for _, node := range nodes {
			change(node)
		}
		m.measurePhase(name)
	}
	m.measurePhase("cold start")
	m.measurePhase("steady")
	runPhase("35% off", third, m.powerOffNode)
	runPhase("35% return", third, m.startNode)
	heal, err := m.Table.AddLinkRule(rule)
	if assert.NoError(m.b, err) {
		m.measurePhase("partition")
		heal()
	}
	m.measurePhase("heal")
	m.measurePhase("after healing")
	m.measurePhase("steady")
	for _, node := range m.nodes {
		m.powerOffNode(node)
	}
	time.Sleep(phaseDuration)
	runPhase("all return", m.nodes, m.startNode)
	for _, node := range m.nodes {
		m.powerOffNode(node)
	}
	time.Sleep(phaseDuration)
}

// BenchmarkMeshTopology prints the figures of journal/decisions/mesh-topology.md.
func BenchmarkMeshTopology(b *testing.B) {
	for _, name := range []string{"peak", "thousand-internet"} {
		b.Run(name, func(b *testing.B) {
			definition, err := scenario.Read(filepath.Join("../../scenarios/pace", name+".json"))
			require.NoError(b, err)
			require.NoError(b, virtualnet.Run(definition, virtualnet.SmallHardware, func(network *virtualnet.Network) {
				m := &virtualMesh{
					Network: network, b: b, chain: chaintest.NewChain(definition.ListPowers()...), indexes: map[p2p.ID]int{},
				}
				for index, process := range network.Layout.Filter((*layout.Process).IsNode) {
					key := p2p.NewKeyFromSeed(sha256.Sum256([]byte(process.Name)))
					m.nodes = append(m.nodes, &virtualNode{Process: process, key: key, fileSystem: vfs.NewMem()})
					m.indexes[key.ID()] = index
				}
				m.measurePhases()
			}))
		})
	}
}
