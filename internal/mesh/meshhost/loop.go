// Package meshhost runs a mesh.Mesh in one goroutine, over the connections of a p2p.Host.
package meshhost

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/p2p"
	"github.com/haltsafe/haltsafe/internal/p2p/overlay"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/platform/virtual"
)

const (
	packetChannel p2p.Channel = 6
	urgentChannel p2p.Channel = 7
	// maxBacklogBytes bounds the packets of one peer that wait for the socket, and those that wait for the loop. The
	// mesh's own limit is lower, but does not count statuses.
	maxBacklogBytes = mesh.MaxUnacknowledgedBytes + 1<<20
	// eventOverheadBytes is counted for each waiting packet, so that empty ones are bounded too.
	eventOverheadBytes = 64
	// sampleInterval spaces the updates of mesh.Self and of each mesh.Link.
	sampleInterval = time.Second
)

// Loop owns a mesh and its protocols.
type Loop struct {
	// Mesh may be used before Run, and afterwards only within the loop.
	Mesh *mesh.Mesh

	host      *p2p.Host
	startedAt time.Time
	events    queue
	jobs      queue
	// stopped is closed once no event will run.
	stopped chan struct{}
	// sampledSelf is a recent copy of Mesh.Self.
	sampledSelf atomic.Pointer[mesh.Self]

	// These belong to the loop.
	validators  *chain.ValidatorSet
	connections map[mesh.NodeID]p2p.Peer
	sampleTimer *mesh.Timer
	sampledAt   time.Duration
	sampledCPU  time.Duration
	// sentBytes counts from sampledAt.
	sentBytes     int
	slowdownMeter slowdownMeter
}

// New registers a mesh with host, which must not be running yet.
func New(host *p2p.Host, chainID string, validators *chain.ValidatorSet) *Loop {
	loop := &Loop{
		host: host, startedAt: time.Now(), events: newQueue(), jobs: newQueue(), validators: validators,
		connections: map[mesh.NodeID]p2p.Peer{}, sampledCPU: platform.ReadCPUTime(), stopped: make(chan struct{}),
	}
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // It never fails.
	self := mesh.Self{ID: mesh.NodeID(host.ID()), ChainID: chainID}
	loop.Mesh = mesh.New(self, driver{loop}, rand.New(rand.NewChaCha8(seed)))
	loop.sampleTimer = loop.Mesh.NewTimer(func() {
		loop.sampleLoad()
		loop.sampleHost()
	})
	loop.sampleHost()
	host.OnPeerChange(func(peer p2p.Peer, isConnected bool) {
		if isConnected || !loop.events.discardEarlyCalls(peer.ID) {
			loop.events.push(func() { loop.handlePeerChange(peer, isConnected) }, peer.ID, 0)
		}
	})
	host.RegisterPerConnection(packetChannel, p2p.Limits{
		Name: "mesh", Priority: p2p.PriorityNormal, MaxMessageBytes: maxBacklogBytes, MaxQueueBytes: maxBacklogBytes,
	}, loop.receivePacket)
	host.RegisterPerConnection(urgentChannel, p2p.Limits{
		Name: "mesh_urgent", Priority: p2p.PriorityHigh, MaxMessageBytes: maxBacklogBytes, MaxQueueBytes: maxBacklogBytes,
	}, loop.receivePacket)
	return loop
}

// Post runs event in the loop, after all that were posted before. It never blocks, so callers bound their events.
func (l *Loop) Post(event func()) { l.events.push(event, p2p.ID{}, 0) }

// Call is Post, and returns once event has run or the loop has stopped. The loop itself must not call it.
func (l *Loop) Call(event func()) {
	finished := make(chan struct{})
	l.Post(func() {
		event()
		close(finished)
	})
	select {
	case <-finished:
	case <-l.stopped:
	}
}

// SetValidators replaces the set from which the total power is read.
func (l *Loop) SetValidators(validators *chain.ValidatorSet) {
	l.Post(func() { l.validators = validators })
}

// ScaleBackgroundPeriod is that of mesh.Self, for any goroutine.
func (l *Loop) ScaleBackgroundPeriod(duration time.Duration) time.Duration {
	return l.sampledSelf.Load().ScaleBackgroundPeriod(duration)
}

// GetLoad is mesh.Self.Load for any goroutine.
func (l *Loop) GetLoad() float64 { return l.sampledSelf.Load().Load }

// Run handles events and jobs until ctx ends.
func (l *Loop) Run(ctx context.Context) {
	var worker sync.WaitGroup
	defer worker.Wait()
	defer close(l.stopped)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel() // A handler's panic would otherwise wait for the worker, and leave the node running without its mesh.
	worker.Go(func() {
		for l.jobs.waitForCalls(ctx, nil) {
			l.jobs.runCalls()
		}
	})
	timer := time.NewTimer(0)
	defer timer.Stop()
	for armedDeadline, idleAt := time.Duration(0), time.Duration(0); l.events.waitForCalls(ctx, timer.C); {
		l.Mesh.SetTime(time.Since(l.startedAt))
		l.slowdownMeter.recordWake(idleAt, armedDeadline, l.Mesh.Now())
		virtual.Charge(virtual.MeshEvent, 1+l.events.runCalls())
		deadline := l.Mesh.Flush()
		if idleAt = time.Since(l.startedAt); deadline != armedDeadline {
			armedDeadline = deadline
			timer.Reset(deadline - idleAt)
		}
	}
}

func (l *Loop) receivePacket(from *p2p.Peer, packet []byte) error {
	event := func() {
		if id := mesh.NodeID(from.ID); from.IsSameConnection(l.connections[id]) {
			l.Mesh.HandlePacket(id, packet)
		}
	}
	if backlogBytes := l.events.push(event, from.ID, len(packet)+eventOverheadBytes); backlogBytes > maxBacklogBytes {
		return fmt.Errorf("%d received bytes are unhandled, limit is %d", backlogBytes, maxBacklogBytes)
	}
	return nil
}

func (l *Loop) handlePeerChange(peer p2p.Peer, isConnected bool) {
	if id := mesh.NodeID(peer.ID); isConnected {
		l.connections[id] = peer
		l.Mesh.AddPeer(l.describeLink(peer))
	} else {
		delete(l.connections, id)
		l.Mesh.RemovePeer(id)
	}
}

func (l *Loop) describeLink(peer p2p.Peer) mesh.Link {
	service := l.host.GetSentryService(peer.ID)
	return mesh.Link{
		ID: mesh.NodeID(peer.ID), Power: l.host.GetPeerPower(peer.ID), RoundTrip: l.host.EstimateRoundTrip(peer.ID),
		IsGuarded: service != overlay.SentryServiceNone, HasReservedLanes: service == overlay.SentryServiceReserved,
	}
}

func (l *Loop) sampleHost() {
	self := &l.Mesh.Self
	self.Power, self.TotalPower = l.host.GetPower(), l.validators.TotalPower()
	self.Credential, self.IsPublic, self.UplinkRate = l.host.GetCredential(), l.host.IsPublic(), l.host.GetUplinkRate()
	for _, peer := range l.Mesh.GetPeers() {
		peer.Link = l.describeLink(l.connections[peer.ID])
	}
	l.sampledSelf.Store(new(*self))
	l.sampleTimer.Reset(sampleInterval)
}

func (l *Loop) sampleLoad() {
	cpuTime, seconds := platform.ReadCPUTime(), (l.Mesh.Now() - l.sampledAt).Seconds()
	cpuSeconds := (cpuTime - l.sampledCPU).Seconds() / float64(platform.GetProcessorCount())
	l.Mesh.Self.Load = min(max(cpuSeconds, float64(l.sentBytes)/l.Mesh.Self.UplinkRate)/seconds, 1)
	l.Mesh.Self.Slowdown = l.slowdownMeter.updateSlowdown()
	l.host.SetSchedulingDelay(l.Mesh.GetSchedulingDelay())
	l.host.SetUplinkDemand(l.Mesh.HasUplinkDemand)
	l.Mesh.HasUplinkDemand = false
	l.sampledAt, l.sampledCPU, l.sentBytes = l.Mesh.Now(), cpuTime, 0
}

// driver implements mesh.Driver.
type driver struct{ *Loop }

func (d driver) SendPacket(to mesh.NodeID, packet []byte, isUrgent bool) {
	// This stands for two copies: into the packet, and into the store of its receiver.
	virtual.Charge(virtual.MeshEvent, len(packet)>>12)
	d.sentBytes += len(packet)
	channel := packetChannel
	if isUrgent {
		channel = urgentChannel
	}
	d.host.SendOrClose(d.connections[to], channel, packet)
}

func (d driver) ClosePeer(id mesh.NodeID, reason error) {
	if errors.Is(reason, mesh.ErrUnresponsive) {
		d.host.CloseConnection(p2p.ID(id), reason)
	} else {
		d.host.Disconnect(p2p.ID(id), reason)
	}
}

func (d driver) StartJob(work, finish func()) {
	d.jobs.push(func() {
		work()
		d.Post(finish)
	}, p2p.ID{}, 0)
}

func (d driver) Sign(signBytes []byte) chain.Signature { return d.host.Sign(signBytes) }

func (driver) VerifySignature(signer mesh.NodeID, signBytes []byte, signature chain.Signature) bool {
	// A batch keeps larger tables for its keys than PublicKey.Verify, and these keys recur.
	isValid, _ := chain.VerifyBatch([]chain.SignatureCheck{
		{Key: chain.PublicKey(signer), SignBytes: signBytes, Signature: signature},
	})
	return isValid
}

func (d driver) ResolveStakes(node mesh.NodeID, credential []byte) (stakes []mesh.Stake, err error) {
	addresses, err := d.host.ResolveValidators(p2p.ID(node), credential)
	for _, address := range addresses {
		if index, isMember := d.validators.IndexOf(address); isMember {
			stakes = append(stakes, mesh.Stake{Validator: address, Power: d.validators.At(index).Power})
		}
	}
	return stakes, err
}
