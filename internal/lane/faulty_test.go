package lane

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/lane/batch"
	"github.com/haltsafe/haltsafe/internal/lane/tree"
	"github.com/haltsafe/haltsafe/internal/mesh"
	"github.com/haltsafe/haltsafe/internal/stream"
)

// replaceLane gives the node a new lane whatever its rank, in which it seals only through publishBatch.
func (n *testNode) replaceLane() {
	n.Call(func() {
		n.tickTimer.Stop()
		n.owner.timer.Stop()
		if n.table.findView(n.owner.tip.Lane) != nil {
			n.table.dropLane(n.owner.tip.Lane)
		}
		n.isCensoring = true
		n.owner.tip = batch.Reference{Lane: batch.LaneID{Owner: n.ID, Epoch: n.Mesh.Random.Uint64()}}
		n.table.followLane(n.owner.tip.Lane, n.owner.candidacy)
	})
}

func (n *testNode) publishBatch(header batchHeader, entries ...Entry) {
	n.Call(func() {
		header.Height = n.chain.commit.Height
		sealed := batch.Seal(n.Mesh, n.owner.tip, encodeBatchBody(header, entries))
		n.owner.tip = sealed.Reference
		n.table.transport.PublishBatch(sealed)
	})
}

// sealJunk publishes one entry of byteCount bytes.
func (n *testNode) sealJunk(byteCount int, isClosing bool) {
	junk := n.chain.addRecord(n, byteCount, 1)
	n.publishBatch(batchHeader{SealedAt: n.chain.Now(), IsClosing: isClosing}, encodeEntry(stream.Entry{
		Transactions: [][]byte{junk.content},
	}))
}

func TestFaultyOwnerSealsOnlyItsBurstBeyondItsShare(t *testing.T) {
	const capacityBytes, batchBytes, secondCount = 400_000, 300_000, 40
	const backlogBytes = 10 * capacityBytes * maxConcentration / 4
	const burstBytes = maxSavedBlockCount*capacityBytes + batch.MaxBodyBytes + backlogBytes
	for name, test := range map[string]struct {
		isHalted, replacesLane     bool
		batchesPerSecond, maxBytes int
	}{
		"in a halt":    {true, false, 1, burstBytes + (maxSavedBlockCount+1)*capacityBytes},
		"in new lanes": {false, true, 6, burstBytes + secondCount*capacityBytes},
	} {
		t.Run(name, func(t *testing.T) {
			c := startChain(t, chainOptions{powers: listEqualPowers(4), capacityBytes: capacityBytes})
			faulty := c.nodes[1]
			faulty.replaceLane()
			c.isHalted = test.isHalted
			for range secondCount {
				for index := range test.batchesPerSecond {
					faulty.sealJunk(batchBytes, test.replacesLane && index == test.batchesPerSecond-1)
					c.Run(time.Second / time.Duration(test.batchesPerSecond))
				}
				if test.replacesLane {
					faulty.replaceLane()
				}
			}
			requireWithin(t, "delivered bytes", c.nodes[0].deliveredBytes, capacityBytes, test.maxBytes)
			c.isHalted = false
			c.requireAcceptance(2*time.Second, c.nodes[2].submitNew(testTransactionBytes, 1))
		})
	}
}

// Clients offer 300 KB/s. The last faultyCount validators open a lane each, and describe it as late and full.
func TestFalseReportsOfAMinorityRefuseNothing(t *testing.T) {
	for name, test := range map[string]struct {
		powers      []int64
		faultyCount int
	}{
		"most lanes":    {slices.Concat(slices.Repeat([]int64{1000}, 4), slices.Repeat([]int64{1}, 12)), 12},
		"powers of one": {slices.Repeat([]int64{1}, 47), 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := startChain(t, chainOptions{seed: 1, powers: test.powers})
			honest, faulty := c.nodes[:len(c.nodes)-test.faultyCount], c.nodes[len(c.nodes)-test.faultyCount:]
			for _, node := range faulty {
				node.replaceLane()
			}
			full := queueState{DelayMillis: math.MaxUint16, MinPrice: math.MaxUint64}
			var records []*record
			for range 50 {
				for _, node := range faulty { // A constant SealedAt is a growing lag.
					node.publishBatch(batchHeader{LagPercent: math.MaxUint8, Queues: [classCount]queueState{full, full}})
				}
				records = append(records, c.offerLoad(honest, 1500, 200*time.Millisecond)...)
			}
			require.Equal(t, len(records), countAdmitted(records))
		})
	}
}

// 1,000 validators have equal power. 24 honest ones have won the draw, and 16 faulty ones open further lanes.
func TestLanesBeyondTheDrawCountOnlyTheirOwnKeysAndEachOnce(t *testing.T) {
	table := startChain(t, chainOptions{powers: []int64{10}}).nodes[0].table
	table.views, table.mesh.Self.TotalPower = nil, 10_000
	var faultyStakes []mesh.Stake
	for index := range byte(100) {
		faultyStakes = append(faultyStakes, mesh.Stake{Validator: chain.Address{targetLaneCount + index}, Power: 10})
	}
	for index := range byte(maxFollowedCount) {
		view := &laneView{heardAt: table.mesh.Now(), heartbeat: busyHeartbeat}
		view.validator = chain.Address{index}
		if view.stakes = []mesh.Stake{{Validator: view.validator, Power: 10}}; index >= targetLaneCount {
			view.stakes, view.header.LagPercent = faultyStakes[index-targetLaneCount:], math.MaxUint8
		}
		table.views = append(table.views, view)
	}
	table.updateWeights()
	require.Zero(t, table.findQuorumLag())
}

// A new subscription starts with the batches of several seconds, which are many blocks.
func TestBacklogOfAnHonestLaneIsNoExcessAtAShortInterval(t *testing.T) {
	const interval, capacityBytes = 200 * time.Millisecond, 500_000
	table := startChain(t, chainOptions{powers: []int64{10, 0}, capacityBytes: capacityBytes}).nodes[1].table
	table.capacity.commit.BlockInterval = interval
	for blockIndex := range tree.RetentionPeriod / interval {
		entries := []Entry{{Encoded: make([]byte, capacityBytes)}}
		require.NoError(t, table.recordBatch(table.views[0], batchHeader{}, entries), "blockIndex=%d", blockIndex)
	}
}
