package lane

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/lane/tree"
	"github.com/haltsafe/haltsafe/internal/mesh/meshtest"
)

// isolateSites ends every connection between two sites.
func (c *testChain) isolateSites() {
	for _, first := range c.Nodes {
		for _, second := range c.Nodes {
			if c.getRoundTrip(first, second) > time.Millisecond {
				c.Disconnect(first, second)
			}
		}
	}
}

// addGuardedNode returns a follower in the site of its only peer.
func (c *testChain) addGuardedNode(sentry *testNode) *testNode {
	guarded := &testNode{chain: c}
	guarded.Node = c.AddNode(meshtest.NodeOptions{IsGuarded: true}, guarded.buildProtocols)
	c.nodes = append(c.nodes, guarded)
	c.Connect(guarded.Node, sentry.Node, time.Millisecond)
	c.Run(3 * time.Second)
	return guarded
}

func requireCutOff(t *testing.T, nodes ...*testNode) {
	t.Helper()
	for _, node := range nodes {
		if err := node.submitNew(testTransactionBytes, 1).refusal; !errors.Is(err, ErrCutOff) {
			t.Fatalf("%v has refusal %v, expected ErrCutOff", node, err)
		}
	}
}

func TestIsolatedSiteAcceptsOnlyWhileChainCommits(t *testing.T) {
	c := startChain(t, chainOptions{powers: listEqualPowers(6)})
	guarded, restarted := c.addGuardedNode(c.nodes[2]), c.nodes[4]
	c.isHalted = true
	admitted := []*record{c.nodes[2].submitNew(testTransactionBytes, 1), guarded.submitNew(testTransactionBytes, 1)}
	c.isolateSites()
	restarted.Restart()
	c.Connect(restarted.Node, c.Nodes[0], time.Millisecond)
	// The handshake of a new connection within the site takes as long as a path to another site.
	c.Connect(c.Nodes[0], c.Nodes[2], 10*time.Millisecond)
	c.Run(2500 * time.Millisecond)
	c.Connect(c.Nodes[0], c.Nodes[2], time.Millisecond)
	for range 2 {
		c.Run(dropTimeout)
		requireUnaccepted(t, admitted...)
		requireCutOff(t, c.nodes[0], c.nodes[2], guarded, restarted)
	}
	c.isHalted = false
	c.waitForCommits((forgetCommitCount+3)*time.Second, admitted...)
	c.requireAcceptance(time.Second, c.offerLoad([]*testNode{c.nodes[2], guarded, restarted}, 50, time.Second)...)
}

func TestHaltedChainWithOneSiteAccepts(t *testing.T) {
	c := startChain(t, chainOptions{powers: listEqualPowers(4), siteCount: 1})
	c.isHalted = true
	// A busy machine overestimates the round trip of a new connection.
	c.Connect(c.Nodes[1], c.Nodes[2], 50*time.Millisecond)
	c.Run(time.Second)
	c.nodes[2].Kill()
	c.nodes[3].Kill()
	for _, isRestarted := range []bool{false, true} {
		if isRestarted {
			c.nodes[0].Restart()
			c.nodes[1].Restart()
			c.ConnectRandomly(1, c.getRoundTrip)
		}
		c.Run(2 * dropTimeout)
		submitted := c.nodes[1].submitNew(testTransactionBytes, 1)
		c.waitUntil(time.Second, "acceptance", func() bool { return submitted.acceptedAt != 0 })
	}
}

func TestGuardedNodeWaitsForAnotherSite(t *testing.T) {
	// Only the sentry's lane takes submissions.
	c := startChain(t, chainOptions{powers: listEqualPowers(2)})
	guarded := c.addGuardedNode(c.nodes[0])
	for _, view := range guarded.table.views {
		if view.Lane.Owner != c.nodes[0].ID {
			view.avoidedUntil = c.Now() + time.Minute
		}
	}
	c.nodes[1].SetSilent(true)
	submitted := guarded.submitNew(testTransactionBytes, 1)
	c.Run(3 * time.Second)
	c.requireOrder(submitted)
	requireUnaccepted(t, submitted)
	c.nodes[1].SetSilent(false)
	c.waitForCommits(time.Second, submitted)
	c.requireAcceptance(400*time.Millisecond, c.offerLoad([]*testNode{guarded}, 50, time.Second)...)
}

func TestHopCannotForgeAcknowledgement(t *testing.T) {
	for name, rewritePayload := range map[string]func(*testNode, batch.LaneID, batch.Route, []byte){
		"foreign signature": func(owner *testNode, lane batch.LaneID, route batch.Route, payload []byte) {
			header, entries, _ := decodeMessage[submissionHeader](payload)
			reply := replyHeader{Digest: computeDigest(lane, header, entries)}
			reply.Signature = meshtest.ComputeSignature(owner.chain.Nodes[4].ID, reply.getSignBytes(owner.Mesh))
			owner.table.transport.SendReply(lane, route, encodeMessage(reply, nil))
		},
		"omitted entries": func(owner *testNode, lane batch.LaneID, route batch.Route, payload []byte) {
			header, _, _ := decodeMessage[submissionHeader](payload)
			owner.Lanes.HandleSubmission(lane, true, route, encodeMessage(header, nil))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startChain(t, chainOptions{powers: followerPowers, siteCount: 5, roundTrip: 100 * time.Millisecond})
			for _, node := range c.nodes {
				node.interceptSubmission = rewritePayload
			}
			submitted := c.nodes[4].submitNew(testTransactionBytes, 1)
			c.Run(2 * time.Second)
			requireUnaccepted(t, submitted)
			for _, node := range c.nodes {
				node.interceptSubmission = nil
			}
			c.waitForCommits(5*time.Second, submitted)
		})
	}
}

func TestOwnerOfForgedBatchGetsNoLane(t *testing.T) {
	c := startChain(t, chainOptions{powers: listEqualPowers(6), sharedKeyCount: 2})
	isSharing := func(node *testNode) bool { return node.Index >= 4 }
	forger := c.listOwners()[slices.IndexFunc(c.listOwners(), isSharing)]
	for _, node := range c.nodes[:4] {
		node.Call(func() { node.ReportForgedBatch(forger.owner.tip.Lane) })
	}
	// The validator's other node takes over.
	forger.Kill()
	c.Run(2 * dropTimeout)
	if owners := c.listOwners(); len(owners) != 4 || slices.ContainsFunc(owners, isSharing) {
		t.Fatalf("owners are %v, expected nodes 0 to 3", owners)
	}
	c.requireAcceptance(600*time.Millisecond, c.offerLoad(c.nodes[:4], 50, time.Second)...)
}

func TestSkippedBatchIsNoCopy(t *testing.T) {
	c := startChain(t, chainOptions{powers: listEqualPowers(6)})
	origin := c.nodes[1]
	for _, view := range origin.table.views {
		if view.Lane.Owner != c.nodes[3].ID {
			view.avoidedUntil = c.Now() + time.Second
		}
	}
	// A lane of the origin's site seals the entry, and that batch expires before the other site returns.
	for index := 0; index < len(c.nodes); index += 2 {
		c.nodes[index].SetSilent(true)
	}
	submitted := origin.submitNew(testTransactionBytes, 1)
	c.Run(300 * time.Millisecond)
	c.isHalted = true
	c.isolateSites()
	c.Run(2 * tree.RetentionPeriod)
	for _, node := range c.nodes {
		node.SetSilent(false)
	}
	c.Connect(c.Nodes[0], c.Nodes[3], c.getRoundTrip(c.Nodes[0], c.Nodes[3]))
	origin.SetSilent(true)
	c.Run(2 * laneTimeout)
	origin.SetSilent(false)
	c.ConnectRandomly(6, c.getRoundTrip)
	c.waitUntil(6*time.Second, "acceptance", func() bool { return submitted.acceptedAt != 0 })
	c.Run(500 * time.Millisecond)
	c.requireOrder(submitted)
}
