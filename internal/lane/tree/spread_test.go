package tree

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/mesh"
)

// The owner seals 160 KB/s, and has nine peers with equal power. Some of their links carry 20 KB/s.
func TestSpreadTipWaitsForLatePeers(t *testing.T) {
	for _, test := range []struct {
		thinCount          int
		areSigners         bool
		minDelay, maxDelay time.Duration
	}{
		{0, true, 0, 0},
		{2, false, 0, 0},
		{2, true, maxSignerDelay - sealInterval, maxSignerDelay + sealInterval},
		{4, false, maxQuorumDelay - sealInterval, maxQuorumDelay + sealInterval},
	} {
		var pairs [][2]int
		for index := 1; index < 10; index++ {
			pairs = append(pairs, [2]int{0, index})
		}
		c := newGraphCluster(t, 10, pairs...)
		owner := c.members[0]
		id := owner.startLane(20_000)
		c.Run(2 * time.Second)
		for _, thin := range c.members[1 : 1+test.thinCount] {
			thin.DownlinkRate = 20e3
		}
		c.Run(8 * time.Second)
		tip, _ := owner.GetSpreadTip(id, func(*mesh.Peer) bool { return test.areSigners })
		delay := time.Duration(c.tips[id].Sequence-tip) * sealInterval
		require.GreaterOrEqual(t, delay, test.minDelay, "thinCount=%d", test.thinCount)
		require.LessOrEqual(t, delay, test.maxDelay, "thinCount=%d", test.thinCount)
	}
}
