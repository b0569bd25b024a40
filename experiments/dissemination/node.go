package main

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/gossip"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/testnet/link"
)

const (
	warmupHeights = 6
	peerPort      = 26656
	// A node moves to a height this long before it begins.
	heightLead = 100 * time.Millisecond
	// The channels of the designs that the product does not use.
	directVoteChannel, transactionGossipChannel p2p.Channel = 10, 11
)

var experimentLimits = p2p.Limits{MaxMessageBytes: 4 << 20, MaxQueueBytes: 16 << 20}

// design is one side of a comparison. Its methods run under the mutex of node.
type design interface {
	// beginHeight is called at the start of the height.
	beginHeight()
}

// node is the part that all designs share. It implements gossip.Handler with methods that do nothing.
type node struct {
	parameters
	*chaintest.Chain
	host           *p2p.Host
	gossip         *gossip.Gossip
	validatorIndex int

	mutex  sync.Mutex
	state  *chain.State
	result measurement
}

func (*node) OnProposal(chain.SignedMessage)                           {}
func (*node) OnBlock(int64, chain.BlockID, []byte)                     {}
func (*node) OnVotes(*chain.VoteGroup)                                 {}
func (*node) OnConflict(int, chain.SignedMessage, chain.SignedMessage) {}
func (*node) OnPeerHeight(p2p.ID, int64)                               {}
func (*node) OnReachability(int64, chain.Bitmap)                       {}
func (*node) LoadBlock(int64, chain.BlockID) []byte                    { return nil }

// listPowers returns the stake of scenarios/jisoo.json for 200 validators, and equal stake otherwise.
func listPowers(validatorCount int) (powers []int64) {
	if validatorCount != 200 {
		return slices.Repeat([]int64{1}, validatorCount)
	}
	for _, tier := range [][2]int{{2, 2200}, {5, 1100}, {13, 520}, {30, 210}, {50, 80}, {100, 25}} {
		powers = append(powers, slices.Repeat([]int64{int64(tier[1])}, tier[0])...)
	}
	return powers
}

func (n *node) createHost() error {
	options := p2p.Options{
		Config: p2p.DefaultConfig(), ChainID: chaintest.ChainID, Validators: n.state.Validators,
		Environment: platform.NewProduction(),
	}
	emulation := link.Config{
		Self: n.Index, RoundTrips: [][]time.Duration{
			{time.Millisecond, 88 * time.Millisecond}, {88 * time.Millisecond, time.Millisecond},
		},
	}
	var addresses []string
	for index, ip := range n.Addresses {
		key, hostPort := p2p.NewKeyFromSeed(sha256.Sum256(fmt.Append(nil, index))), netip.AddrPortFrom(ip, peerPort).String()
		if index == n.Index {
			options.Key, options.Listen = key, hostPort
		}
		addresses = append(addresses, p2p.FormatAddress(key.ID(), hostPort))
		emulation.Endpoints = append(emulation.Endpoints, link.Endpoint{IP: ip, Site: index % 3 % 2})
	}
	options.Seeds = addresses[:min(len(addresses), 2*p2p.ComputeRelayCount(n.ValidatorCount))]
	if n.Design == "direct" {
		options.Private, options.Seeds, options.PersistentPeers = true, addresses[:1], addresses[:n.Index]
	}
	p2ptest.Endorse(&options, n.Keys[n.state.Validators.At(n.validatorIndex).PublicKey])
	var err error
	if n.IsWideArea {
		if options.Environment.Network, err = link.NewNetwork(emulation); err != nil {
			return err
		}
	}
	n.host, err = p2p.New(options)
	return err
}

func (n *node) startGossip(ctx context.Context, handler gossip.Handler) {
	n.gossip = gossip.New(n.host, gossip.Options{
		ChainID: chaintest.ChainID, Handler: handler, Logger: slog.Default(),
	})
	n.gossip.SetState(n.state, nil)
	go n.gossip.Run(ctx) //nolint:errcheck // It returns nil.
}

func (n *node) getHeight() int64 { return n.state.Height + 1 }

func (n *node) getStartTime(height int64) time.Time {
	return n.StartTime.Add(time.Duration(height) * n.Interval)
}

// recordCompletion notes that this node has decided height, or holds its block.
func (n *node) recordCompletion(height int64) {
	if height > warmupHeights {
		n.result.Latencies = append(n.result.Latencies, time.Since(n.getStartTime(height)))
	}
}

func (n *node) advanceHeight() (err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	next := *n.state
	next.Height, next.LastValidators, next.Validators = n.getHeight(), n.state.Validators, n.state.NextValidators
	if next.NextValidators, err = next.Validators.Advance(nil); err != nil {
		return err
	}
	n.state = &next
	if n.gossip != nil {
		n.gossip.SetState(n.state, n.gossip.GetCommit(next.Height))
	}
	return nil
}

func (n *node) readUsage() (usage measurement) {
	var rusage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &rusage) // It fails only for invalid arguments.
	usage.CPU, usage.PeakResidentKiB = time.Duration(rusage.Utime.Nano()+rusage.Stime.Nano()), rusage.Maxrss
	for _, counters := range n.host.Counters() {
		usage.Messages = usage.Messages + counters.MessagesReceived
		usage.Bytes = usage.Bytes + counters.BytesReceived
		usage.SentBytes = usage.SentBytes + counters.BytesSent
	}
	return usage
}

func runNode(input parameters) error {
	node := &node{
		parameters: input, Chain: chaintest.NewChain(listPowers(input.ValidatorCount)...), validatorIndex: input.Index,
	}
	if input.Index >= input.ValidatorCount {
		node.validatorIndex = input.Index * 3 % input.ValidatorCount
	}
	node.state = node.State
	node.state.Params.BlockIntervalMs = input.Interval.Milliseconds()
	if err := node.createHost(); err != nil {
		return err
	}
	construct := map[string]func(context.Context) design{
		"aggregated": node.newAggregatedVotes, "direct": node.newDirectVotes, "erasure": node.newErasureBlocks,
		"compact": node.newCompactBlocks,
	}[input.Design]
	if construct == nil {
		return fmt.Errorf("design %q is unknown", input.Design)
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	selected := construct(ctx)
	go node.host.Run(ctx) //nolint:errcheck // It returns nil.
	var before measurement
	for height := int64(1); height <= warmupHeights+int64(input.HeightCount); height++ {
		if height == warmupHeights+1 {
			before = node.readUsage()
		}
		time.Sleep(time.Until(node.getStartTime(height)))
		node.mutex.Lock()
		selected.beginHeight()
		node.mutex.Unlock()
		time.Sleep(time.Until(node.getStartTime(height + 1).Add(-heightLead)))
		if err := node.advanceHeight(); err != nil {
			return err
		}
	}
	after := node.readUsage()
	time.Sleep(time.Second) // Lets the other nodes finish before connections close.
	node.mutex.Lock()
	node.result.CPU, node.result.PeakResidentKiB = after.CPU-before.CPU, after.PeakResidentKiB
	node.result.Messages = after.Messages - before.Messages
	node.result.Bytes = after.Bytes - before.Bytes
	node.result.SentBytes = after.SentBytes - before.SentBytes
	return json.NewEncoder(os.Stdout).Encode(node.result)
}
