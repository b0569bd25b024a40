package lane

import (
	"slices"
	"testing"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/mesh"
)

func (c *testChain) waitForOwners(timeout time.Duration) {
	c.t.Helper()
	c.waitUntil(timeout, "targetLaneCount open lanes", func() bool { return len(c.listOwners()) == targetLaneCount })
}

func TestTicketsSampleByPower(t *testing.T) {
	const termCount = 2000
	winCount := 0
	for term := range int64(termCount) {
		commit := &Commit{Height: term * termBlockCount}
		heavyTicket, isWinner := drawTicket(mesh.Stake{Validator: chain.Address{255}, Power: 30}, commit), true
		for index := range byte(70) {
			isWinner = isWinner && heavyTicket < drawTicket(mesh.Stake{Validator: chain.Address{index}, Power: 1}, commit)
		}
		if isWinner {
			winCount++
		}
	}
	if winCount < termCount*27/100 || winCount > termCount*33/100 {
		t.Fatalf("30%% of the power has the best ticket in %d of %d terms", winCount, termCount)
	}
}

func TestOwnersRotateWithoutDelayingClients(t *testing.T) {
	c := startChain(t, chainOptions{seed: 1, powers: listEqualPowers(40)})
	c.waitForOwners(0)
	before := c.listOwners()
	c.commit.Height += maxHeightLag / 2
	var records []*record
	for range 25 {
		c.commit.Height += maxHeightLag / 4
		records = append(records, c.offerLoad(c.nodes, 50, time.Second)...)
	}
	c.requireAcceptance(600*time.Millisecond, records...)
	c.commit.Height += termBlockCount
	c.Run(10 * time.Second)
	c.waitForOwners(10 * time.Second)
	if newCount := len(excludeNodes(c.listOwners(), before...)); newCount < 4 {
		t.Fatalf("%d owners are new after a term, expected at least 4", newCount)
	}
}

func TestValidatorWithManyNodesOwnsOneLane(t *testing.T) {
	c := startChain(t, chainOptions{powers: listEqualPowers(12), sharedKeyCount: 8})
	listSharingOwners := func() []*testNode {
		return slices.DeleteFunc(slices.Clone(c.nodes[4:]), func(node *testNode) bool {
			return node.Mesh == nil || !node.GetStatus().IsOwner
		})
	}
	for range 2 {
		requireWithin(t, "number of the validator's lanes", len(listSharingOwners()), 1, 1)
		requireWithin(t, "number of open lanes", c.nodes[0].GetStatus().OpenCount, 5, 5)
		listSharingOwners()[0].Kill()
		c.Run(4 * laneTimeout)
	}
}

func TestLostOwnersAreReplaced(t *testing.T) {
	c := startChain(t, chainOptions{seed: 2, powers: listEqualPowers(40)})
	lost := excludeNodes(c.listOwners(), c.nodes[0])[:10]
	survivors := excludeNodes(c.nodes, lost...)
	records := c.offerLoad(survivors, 100, time.Second)
	for _, node := range lost {
		node.SetSilent(true)
	}
	c.requireAcceptance(3*time.Second, append(records, c.offerLoad(survivors, 100, 3*time.Second)...)...)
	c.requireAcceptance(600*time.Millisecond, c.offerLoad(survivors, 100, 2*time.Second)...)
	c.waitForOwners(10 * time.Second)
	if slices.ContainsFunc(c.listOwners(), func(node *testNode) bool { return slices.Contains(lost, node) }) {
		t.Fatal("a silent node still counts as an owner")
	}
}

func TestBestRankedThirdCannotCensor(t *testing.T) {
	c := startChain(t, chainOptions{seed: 3, powers: listEqualPowers(40)})
	censors := c.listOwners()[:13]
	for _, node := range censors {
		node.isCensoring = true
	}
	honest := excludeNodes(c.nodes, censors...)
	c.requireAcceptance(5*time.Second, c.offerLoad(honest, 200, 6*time.Second)...)
	c.requireAcceptance(600*time.Millisecond, c.offerLoad(honest, 200, 2*time.Second)...)
}

func TestDistantOriginIsAcceptedByAcknowledgement(t *testing.T) {
	const roundTrip = 300 * time.Millisecond
	c := startChain(t, chainOptions{powers: followerPowers, siteCount: 5, roundTrip: roundTrip})
	c.requireAcceptance(roundTrip+submitPeriod+10*time.Millisecond, c.offerLoad(c.nodes[4:], 5000, 2*time.Second)...)
}

func TestChosenKeyCannotWinDraw(t *testing.T) {
	oldKey, _ := chaintest.NewKey("old")
	validators, err := chain.NewValidatorSet([]chain.Validator{{PublicKey: oldKey, Power: 1}})
	if err != nil {
		t.Fatal(err)
	}
	old, draws := mesh.Stake{Validator: oldKey.Address(), Power: 1}, [3]Draw{}
	for index := range draws {
		draws[index] = Draw{chain.Hash{byte(index)}, validators}
	}
	// The ticket changes once in each term, although the pair of Draws moves on at another height.
	var tickets []float64
	for height := int64(termBlockCount); height < 3*termBlockCount; height++ {
		tickets = append(tickets, drawTicket(old, &Commit{Height: height, Draws: [2]Draw(draws[height/termBlockCount-1:])}))
	}
	requireWithin(t, "number of tickets", len(slices.Compact(tickets)), 3, 3)
	commit := &Commit{Height: termBlockCount, Draws: [2]Draw{draws[2], draws[2]}}
	if drawTicket(old, commit) == tickets[0] {
		t.Fatal("the ticket does not depend on the seed")
	}
	for index := range byte(255) {
		if drawTicket(mesh.Stake{Validator: chain.Address{index}, Power: 1}, commit) < drawTicket(old, commit) {
			t.Fatalf("new key %d outranks one that precedes the seed", index)
		}
	}
}

func TestNodeThatIsBehindFollowsNoLane(t *testing.T) {
	c := startChain(t, chainOptions{powers: listEqualPowers(6)})
	behind := c.nodes[5]
	behind.isBehind = true
	records := c.offerLoad(c.nodes[:5], 100, (maxCatchUpLag+2)*time.Second)
	deliveredBytes := behind.deliveredBytes
	records = append(records, c.offerLoad(c.nodes[:5], 100, 5*time.Second)...)
	requireWithin(t, "delivered bytes", behind.deliveredBytes, deliveredBytes, deliveredBytes)
	requireCutOff(t, behind)
	c.waitForCommits(5*time.Second, records...)
	behind.isBehind = false
	c.waitUntil(3*time.Second, "a lane", func() bool { return !behind.GetStatus().IsCutOff })
	c.requireAcceptance(time.Second, c.offerLoad(c.nodes[5:], 100, time.Second)...)
	if c.RunUntil(recoveryPeriod/2, behind.owner.hasOpenLane) {
		t.Fatal("the node has opened a lane within recoveryPeriod")
	}
	c.waitUntil(recoveryPeriod, "the node's own lane", behind.owner.hasOpenLane)
}

func TestNodeThatStartsBehindDownloadsNoBatch(t *testing.T) {
	c := startChain(t, chainOptions{powers: listEqualPowers(6)})
	site, others := c.nodes[4:], c.nodes[:4]
	for _, node := range site {
		node.Kill()
	}
	c.offerLoad(others, 100, 2*time.Second)
	height := c.commit.Height
	c.commit.Height = 1
	for _, node := range site {
		node.isBehind, node.deliveredBytes = true, 0
		node.Restart()
	}
	c.commit.Height = height
	restarted := site[0]
	c.Connect(restarted.Node, site[1].Node, time.Millisecond)
	c.Run(10 * time.Millisecond)
	restarted.DialRandomly(4, c.getRoundTrip)
	c.offerLoad(others, 100, 2*time.Second)
	requireWithin(t, "delivered bytes", restarted.deliveredBytes, 0, 0)
}

// stakeResolver knows only the stakes of one credential.
type stakeResolver struct {
	mesh.Services
	stakes []mesh.Stake
}

func (r stakeResolver) ResolveStakes(mesh.NodeID, []byte) ([]mesh.Stake, error) { return r.stakes, nil }

func TestNewValidatorOpensALaneAtOnce(t *testing.T) {
	var own candidacy
	for height, stakes := range [][]mesh.Stake{nil, {{Power: 1}}} {
		if err := own.updateTicket(stakeResolver{stakes: stakes}, &Commit{Height: int64(height)}); err != nil ||
			len(own.stakes) != len(stakes) {
			t.Fatalf("stakes are %v with error %v at height %d, expected %v", own.stakes, err, height, stakes)
		}
	}
}

func TestStandbyReplacesTheOnlyLaneAtOnce(t *testing.T) {
	c := startChain(t, chainOptions{powers: []int64{0, 10, 10}, sharedKeyCount: 2, siteCount: 1})
	c.listOwners()[0].Kill()
	c.Run(1500 * time.Millisecond)
	c.requireAcceptance(600*time.Millisecond, c.nodes[0].submitNew(testTransactionBytes, 1))
}
