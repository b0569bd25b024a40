package statement

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/mesh/feed"
	"github.com/haltsafe/haltsafe/internal/mesh/identity/identitytest"
	"github.com/haltsafe/haltsafe/internal/mesh/meshtest"
	"github.com/haltsafe/haltsafe/internal/node/core"
)

// gateBound is the age at which statements stop opening the commit gate, at a block interval of 1 s.
const gateBound = 2500 * time.Millisecond

// testNode reads the network's clock, so that tests can compare the times of different nodes.
type testNode struct {
	*meshtest.Node
	*Protocol
	keys []chain.PublicKey
	// latest has the last statement of each validator, and votingTimes the highest SignedAfter of one with CanVote.
	latest      map[chain.Address]core.Statement
	votingTimes map[chain.Address]time.Duration
	// signerStopTimes has the keys whose signer has stopped answering.
	signerStopTimes map[chain.Address]time.Duration
	checkCount      int
	isLying         bool
	overloadDelay   time.Duration
}

type cluster struct {
	*meshtest.Network
	testing.TB
	state *chain.State
	nodes []*testNode
}

// newCluster has no nodes, and validators of equal power.
func newCluster(t testing.TB, seed uint64, validatorCount int) *cluster {
	state := chaintest.NewChain(slices.Repeat([]int64{10}, validatorCount)...).State
	c := &cluster{Network: meshtest.NewNetwork(seed), TB: t, state: state}
	c.Run(time.Minute) // A boot clock does not start at zero.
	return c
}

// newMesh has a node for each validator.
func newMesh(t testing.TB, seed uint64, validatorCount, dialCount int) *cluster {
	c := newCluster(t, seed, validatorCount)
	for index := range validatorCount {
		c.addNode(index)
	}
	c.ConnectRandomly(dialCount, identitytest.GetRoundTrip)
	return c
}

func (c *cluster) getAddress(index int) chain.Address { return c.state.Validators.At(index).Address }

func (c *cluster) addNode(validatorIndexes ...int) *testNode {
	n := &testNode{signerStopTimes: map[chain.Address]time.Duration{}}
	for _, index := range validatorIndexes {
		n.keys = append(n.keys, c.state.Validators.At(index).PublicKey)
	}
	n.Node = c.AddNode(meshtest.NodeOptions{Power: 10 * int64(len(n.keys))}, func(m *mesh.Mesh) {
		m.SetStatusInterval(time.Second)
		n.latest, n.votingTimes = map[chain.Address]core.Statement{}, map[chain.Address]time.Duration{}
		n.Protocol = New(m, feed.New(m), identitytest.NewDirectory(m, c.state, n.keys, &n.checkCount), Options{
			ReadClock: c.Now, GetOverloadDelay: func() time.Duration { return n.overloadDelay },
			RequestAnswers:     func() {},
			DrawNonce:          func() chain.Hash { return sha256.Sum256(fmt.Append(nil, m.Random.Uint64())) },
			GetAnswerAges:      func() map[chain.Address]time.Duration { return n.getAnswerAges(c.Now()) },
			OnStatements:       n.recordStatements,
			ClaimsAllReachable: func() bool { return n.isLying },
		})
		n.setStatements(core.Statement{Height: 7, PrecommitBound: 8, CanVote: true})
	})
	c.nodes = append(c.nodes, n)
	return n
}

func (n *testNode) setStatements(content core.Statement) {
	var statements []core.Statement
	for _, key := range n.keys {
		content.Validator = key.Address()
		statements = append(statements, content)
	}
	n.SetOwnStatements(statements)
}

func (n *testNode) getAnswerAges(now time.Duration) map[chain.Address]time.Duration {
	ages := map[chain.Address]time.Duration{}
	for _, key := range n.keys {
		ages[key.Address()] = 15 * time.Millisecond
		if stopTime, isStopped := n.signerStopTimes[key.Address()]; isStopped {
			ages[key.Address()] = now - stopTime
		}
	}
	return ages
}

func (n *testNode) recordStatements(statements []core.Statement) {
	for _, statement := range statements {
		n.latest[statement.Validator] = statement
		if statement.CanVote {
			n.votingTimes[statement.Validator] = max(n.votingTimes[statement.Validator], statement.SignedAfter)
		}
	}
}

func setDemand(nodes ...*testNode) {
	for _, n := range nodes {
		n.Call(func() { n.SetDemand(true) })
	}
}

// findOldestAge returns the highest age, at any of askers, of the last statement that a key of voters can vote.
func (c *cluster) findOldestAge(askers, voters []*testNode) (oldest time.Duration) {
	for _, asker := range askers {
		for _, voter := range voters {
			for _, key := range voter.keys {
				if !slices.Contains(asker.keys, key) {
					oldest = max(oldest, c.Now()-asker.votingTimes[key.Address()])
				}
			}
		}
	}
	return oldest
}

// waitForStatements fails unless, within timeout, every asker has recent statements of all voters.
func (c *cluster) waitForStatements(timeout time.Duration, askers, voters []*testNode) {
	c.Helper()
	if !c.RunUntil(timeout, func() bool { return c.findOldestAge(askers, voters) < gateBound }) {
		c.Fatalf("the oldest statement has age %v after %v, expected under %v; closures are %v",
			c.findOldestAge(askers, voters), timeout, gateBound, c.Closures)
	}
}

// measureLoad returns what the median node of nodes sends and verifies per second.
func (c *cluster) measureLoad(duration time.Duration, nodes []*testNode) (bytes, checks int) {
	var byteCounts, checkCounts []int
	for _, n := range nodes {
		n.SentBytes, n.checkCount = 0, 0
	}
	c.Run(duration)
	for _, n := range nodes {
		byteCounts, checkCounts = append(byteCounts, n.SentBytes), append(checkCounts, n.checkCount)
	}
	slices.Sort(byteCounts)
	slices.Sort(checkCounts)
	seconds := int(duration / time.Second)
	return byteCounts[len(nodes)/2] / seconds, checkCounts[len(nodes)/2] / seconds
}
