package tree

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/meshtest"
)

func newLineCluster(t testing.TB, nodeCount int) *cluster {
	var pairs [][2]int
	for index := range nodeCount - 1 {
		pairs = append(pairs, [2]int{index, index + 1})
	}
	return newGraphCluster(t, nodeCount, pairs...)
}

func (m *member) sendRawMessage(to *member, parts ...[]byte) {
	m.Call(func() { m.sendMessage(m.Mesh.FindPeer(to.ID), 0, parts...) })
}

func encodeBatchMessage(sealed *batch.Batch) []byte {
	return slices.Concat([]byte{kindBatch, 0}, make([]byte, pathBytes), sealed.Encoded)
}

func TestBoundRetention(t *testing.T) {
	c := newLineCluster(t, 1)
	owner := c.members[0]
	id := owner.openLane()
	first := owner.extendLane(id, 1)
	for range MaxRetainedBytes>>20 + 1 {
		owner.extendLane(id, 1<<20)
	}
	c.checkInvariants()
	if own := owner.lanesByID[id]; own.findRecord(first.Sequence) != nil || own.findRecord(c.tips[id].Sequence) == nil {
		t.Fatal("expected MaxRetainedBytes to remove the first batch, and not the last")
	}
	if c.Run(RetentionPeriod + time.Second); owner.store.byteCount != 0 || len(owner.store.queue) != 0 {
		t.Fatalf("%d bytes in %d records outlast RetentionPeriod", owner.store.byteCount, len(owner.store.queue))
	}
}

func TestDeliverBatchesLargerThanWindow(t *testing.T) {
	c := newLineCluster(t, 3)
	id := c.members[0].openLane()
	for range mesh.MaxUnacknowledgedBytes/batch.MaxBodyBytes + 2 {
		c.members[0].extendLane(id, batch.MaxBodyBytes)
	}
	c.requireDelivery(3 * time.Second)
}

func TestCloseLaneEverywhereAfterConflict(t *testing.T) {
	for name, sequence := range map[string]int{"same sequence": 1, "wrong link": 2} {
		t.Run(name, func(t *testing.T) {
			c := newLineCluster(t, 4)
			owner := c.members[0]
			id := owner.openLane()
			owner.extendLane(id, 1)
			c.requireDelivery(time.Second)
			conflicting := &batch.Batch{Reference: batch.Reference{Lane: id}}
			for range sequence {
				conflicting = owner.sealBatch(conflicting.Reference, 2)
			}
			owner.sendRawMessage(c.members[1], encodeBatchMessage(conflicting))
			c.Run(time.Second)
			for _, m := range c.members[1:] {
				if !errors.Is(m.laneFaults[id], ErrConflict) || len(m.lanes) != 0 || len(m.delivered[id]) != 1 {
					t.Errorf("%v has fault %v, %d lanes and %d batches, expected ErrConflict, 0 and 1", m, m.laneFaults[id],
						len(m.lanes), len(m.delivered[id]))
				}
			}
			c.checkInvariants()
		})
	}
}

func TestStopBatchThatListenerRejects(t *testing.T) {
	c := newLineCluster(t, 3)
	c.members[1].batchError = errors.New("invalid body")
	id := c.members[0].startLane(1)
	c.Run(2 * time.Second)
	if reason := c.members[1].laneFaults[id]; reason == nil || len(c.members[2].delivered[id]) > 0 {
		t.Fatalf("fault is %v and the child got %v, expected a fault and no batch", reason, c.members[2].delivered[id])
	}
	c.checkInvariants()
}

func TestIgnoreUnrequestedGap(t *testing.T) {
	c := newLineCluster(t, 2)
	owner := c.members[0]
	first := owner.extendLane(owner.openLane(), 1)
	c.requireDelivery(time.Second)
	owner.sendRawMessage(c.members[1], encodeBatchMessage(owner.sealBatch(owner.sealBatch(first, 1).Reference, 1)))
	if c.Run(time.Second); len(c.members[1].delivered[first.Lane]) != 1 {
		t.Fatalf("child got %v, expected only batch 1", c.members[1].delivered[first.Lane])
	}
}

func TestRouteSubmissionsWithoutCycles(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		c := newRandomCluster(t, seed, 24, 3)
		id := c.members[0].startLane(100)
		for step := range 300 {
			if step%30 == 29 {
				target := c.members[1+c.Random.IntN(len(c.members)-1)]
				target.Restart()
				target.DialRandomly(4, getRegionalRoundTrip)
			}
			c.Run(10 * time.Millisecond)
			for _, m := range c.members {
				for hopCount := 0; ; hopCount++ {
					nextHop := m.findNextHop(m.lanesByID[id])
					if nextHop == nil {
						break
					}
					m = c.members[slices.IndexFunc(c.members, func(other *member) bool { return other.ID == nextHop.ID })]
					if hopCount > len(c.members) {
						t.Fatalf("route has a cycle through %v at %v", m, c.Now())
					}
				}
			}
		}
		c.Run(2 * time.Second)
		for _, m := range c.members[1:] {
			m.Call(func() { m.SendSubmission(id, []byte(m.String())) })
		}
		c.Run(time.Second)
		for _, m := range c.members[1:] {
			if !slices.Equal(m.replies, []string{m.String()}) {
				t.Errorf("%v has replies %q, expected its own submission", m, m.replies)
			}
		}
	})
}

func TestDropSubmissionInForcedCycle(t *testing.T) {
	c := newLineCluster(t, 4)
	id := c.members[0].extendLane(c.members[0].openLane(), 1).Lane
	c.requireDelivery(time.Second)
	c.Run(time.Second)
	faulty, origin, arrivalCount := c.members[2], c.members[3], 0
	if delay, _, hasRoute := origin.GetPath(id); !hasRoute || delay != 3*(nearRoundTrip+2*hopDelay) {
		t.Fatalf("path delay is %v (hasRoute %t), expected that of three hops", delay, hasRoute)
	}
	faulty.lanes[0].upstream = faulty.neighbors[faulty.Mesh.FindPeer(origin.ID).Index].findEdge(id)
	faulty.interceptMessage = func(_ *mesh.Peer, message []byte) bool {
		arrivalCount += int(encodeBool(message[0] == kindSubmission))
		return false
	}
	origin.Call(func() { origin.SendSubmission(id, nil) })
	if c.Run(2 * time.Second); arrivalCount != maxRouteHopCount/2 || len(c.Closures) > 0 {
		t.Fatalf("submission arrived %d times with closures %v, expected %d and none", arrivalCount, c.Closures,
			maxRouteHopCount/2)
	}
}

func TestRaiseRemoteTipOnlyForOtherSite(t *testing.T) {
	c := newGraphCluster(t, 3, [2]int{0, 2}, [2]int{1, 2})
	owner, remote := c.members[0], c.members[2]
	c.Connect(c.Nodes[0], c.Nodes[1], time.Millisecond)
	id := owner.openLane()
	requireTips := func(expectedRemoteTip, expectedPeerTip uint64) {
		t.Helper()
		c.Run(3 * time.Second)
		for _, m := range c.members[:2] {
			if remoteTip, peerTip := m.GetReplicaTips(id); remoteTip != expectedRemoteTip || peerTip != expectedPeerTip {
				t.Fatalf("%v has remote tip %d and peer tip %d, expected %d and %d", m, remoteTip, peerTip,
					expectedRemoteTip, expectedPeerTip)
			}
		}
	}
	remote.SetSilent(true)
	owner.extendLane(id, 1)
	requireTips(0, 1)
	remote.SetSilent(false)
	requireTips(1, 1)
	remote.Kill()
	owner.extendLane(id, 1)
	requireTips(1, 2)
}

func TestDisconnectPeerForInvalidMessage(t *testing.T) {
	encodeConflict := func(first, second batch.Summary) []byte {
		return slices.Concat([]byte{kindConflict, 0}, first[:], second[:])
	}
	forgeBatch := func(sealed *batch.Batch) *batch.Batch {
		forged, _ := batch.Decode(sealed.Lane, append(bytes.Clone(sealed.Encoded), 1))
		return forged
	}
	for name, encodeMessage := range map[string]func(sealed *batch.Batch) []byte{
		"empty":          func(*batch.Batch) []byte { return nil },
		"unknown kind":   func(*batch.Batch) []byte { return []byte{kindCount, 0} },
		"unknown alias":  func(*batch.Batch) []byte { return []byte{kindRefusal, 1} },
		"truncated":      func(*batch.Batch) []byte { return []byte{kindSubscription, 0, 1} },
		"invalid route":  func(*batch.Batch) []byte { return []byte{kindSubmission, 0, routeHopBytes} },
		"large reply":    func(*batch.Batch) []byte { return append([]byte{kindReply}, make([]byte, 3+maxReplyBytes)...) },
		"repeated alias": func(*batch.Batch) []byte { return make([]byte, 2+laneIDBytes) },
		"large credential": func(*batch.Batch) []byte {
			return append([]byte{kindAnnouncement, 1}, make([]byte, laneIDBytes+MaxCredentialBytes+1)...)
		},
		"forged batch":    func(b *batch.Batch) []byte { return encodeBatchMessage(forgeBatch(b)) },
		"false conflict":  func(b *batch.Batch) []byte { return encodeConflict(b.GetSummary(), b.GetSummary()) },
		"forged conflict": func(b *batch.Batch) []byte { return encodeConflict(b.GetSummary(), forgeBatch(b).GetSummary()) },
	} {
		c := newLineCluster(t, 2)
		sender, receiver := c.members[0], c.members[1]
		id := sender.openLane()
		sender.sendRawMessage(receiver, encodeMessage(sender.sealBatch(c.tips[id], 1)))
		if c.Run(time.Second); len(c.Closures) != 1 || receiver.laneFaults[id] != nil {
			t.Errorf("%s: closures are %v and the fault is %v, expected one and nil", name, c.Closures, receiver.laneFaults[id])
		}
	}
}

// FuzzHandleMessages requires that no input of one peer stops the delivery from another.
func FuzzHandleMessages(f *testing.F) {
	for kind := range kindCount {
		for _, filler := range []byte{0, 1, 255} {
			message := append([]byte{kind, 0}, bytes.Repeat([]byte{filler}, minPayloadBytes[kind])...)
			f.Add(message, message, []byte{0, 0, 0, 1, filler, filler, filler, filler, 100})
		}
	}
	f.Fuzz(func(t *testing.T, firstMessage, secondMessage, status []byte) {
		c := newLineCluster(t, 3)
		c.startLanes(1, 1)
		c.Run(500 * time.Millisecond)
		faulty := c.members[2]
		faulty.rewriteStatus = func([]byte) []byte { return status }
		faulty.sendRawMessage(c.members[1], firstMessage)
		faulty.sendRawMessage(c.members[1], secondMessage)
		c.Run(time.Second)
		c.requireDelivery(time.Second)
	})
}

func TestReportOnlyAdvancingLanes(t *testing.T) {
	c := newLineCluster(t, 2)
	owner, follower := c.members[0], c.members[1]
	id := owner.extendLane(owner.openLane(), 1).Lane
	c.Run(stallTimeout)
	follower.Call(func() { follower.DropLane(id) })
	delete(follower.delivered, id)
	if c.Run(3 * reportInterval); len(follower.lanes) > 0 {
		t.Fatal("stalled lane is reported again")
	}
	owner.extendLane(id, 1)
	c.requireDelivery(2 * reportInterval)
}

func TestRouteSubmissionAroundCutLinkToOwner(t *testing.T) {
	c := newGraphCluster(t, 3, [2]int{0, 1}, [2]int{0, 2}, [2]int{1, 2})
	owner, origin := c.members[0], c.members[2]
	id := owner.startLane(100)
	c.Run(2 * time.Second)
	// The link loses each message, and counts as usable throughout.
	owner.interceptMessage = func(from *mesh.Peer, _ []byte) bool { return from.ID == origin.ID }
	origin.interceptMessage = func(from *mesh.Peer, _ []byte) bool { return from.ID == owner.ID }
	c.Run(600 * time.Millisecond)
	origin.Call(func() { origin.SendSubmission(id, []byte("payload")) })
	if c.Run(100 * time.Millisecond); len(origin.replies) != 1 {
		t.Fatalf("replies are %q, expected one", origin.replies)
	}
}

func TestFloodWithoutPowerDisplacesNoSubmissionOfAValidator(t *testing.T) {
	c := newGraphCluster(t, 3, [2]int{0, 1}, [2]int{1, 2})
	owner, relay, validator, flooder := c.members[0], c.members[1], c.members[2], c.addMember(meshtest.NodeOptions{})
	c.Connect(flooder.Node, relay.Node, nearRoundTrip)
	id := owner.startLane(100)
	c.Run(3 * time.Second)
	owner.DownlinkRate = 5e6
	const submissionCount = 50
	arrivalCount := 0
	owner.interceptMessage = func(_ *mesh.Peer, message []byte) bool {
		arrivalCount += int(encodeBool(bytes.HasSuffix(message, []byte("payload"))))
		return false
	}
	for range submissionCount {
		flooder.Call(func() { flooder.SendSubmission(id, make([]byte, 256<<10)) })
		validator.Call(func() { validator.SendSubmission(id, []byte("payload")) })
		c.Run(10 * time.Millisecond)
	}
	if c.Run(2 * time.Second); arrivalCount != submissionCount {
		t.Fatalf("arrivalCount is %d, expected %d", arrivalCount, submissionCount)
	}
}

func TestIgnoreAnnouncementOfDroppedLaneUntilItAdvances(t *testing.T) {
	c := newGraphCluster(t, 3, [2]int{0, 1}, [2]int{0, 2})
	owner, follower := c.members[0], c.members[1]
	id := owner.extendLane(owner.openLane(), 1).Lane
	c.requireDelivery(time.Second)
	follower.Call(func() { follower.DropLane(id) })
	delete(follower.delivered, id)
	c.Connect(follower.Node, c.members[2].Node, nearRoundTrip)
	if c.Run(3 * reportInterval); len(follower.lanes) > 0 {
		t.Fatal("dropped lane is followed again without a new batch")
	}
	owner.extendLane(id, 1)
	c.requireDelivery(2 * reportInterval)
}
