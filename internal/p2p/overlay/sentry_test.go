package overlay

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// appointSentry connects a new node of the validator at index, and returns its ID.
func (n *testNetwork) appointSentry(sentry *testNode, index int) ID {
	description := n.addNode(n.validators.At(index).Address).description
	description.IsGuarded = true
	sentry.AddPeer(n.now, description)
	return description.ID
}

func countServices(sentry *testNode) map[SentryService]int {
	counts := map[SentryService]int{}
	for _, connected := range sentry.peers {
		counts[sentry.GetSentryService(connected.ID)]++
	}
	return counts
}

func TestServePrimariesAndStandbysOfSixtyKeys(t *testing.T) {
	// The stakes of scenarios/jisoo.json. The first validator stands for those of all other operators.
	powers := slices.Concat([]int64{21030, 1100}, slices.Repeat([]int64{520}, 4), slices.Repeat([]int64{210}, 15),
		slices.Repeat([]int64{80}, 20), slices.Repeat([]int64{25}, 20))
	runSeeds(t, powers, func(n *testNetwork) {
		sentry := n.addNode()
		for index := range 120 {
			n.appointSentry(sentry, 1+index%60)
		}
		require.Equal(n, map[SentryService]int{SentryServiceReserved: 8, SentryServiceBudgeted: 112}, countServices(sentry))
	})
}

func TestLimitGuardedPeersByStake(t *testing.T) {
	for name, test := range map[string]struct {
		otherPower    int64
		hasKeys       bool
		expectedCount int
	}{
		"a thousandth of the power": {otherPower: 299_700, expectedCount: 8},
		"nearly all power":          {otherPower: 2, expectedCount: 256},
		"a node with keys":          {otherPower: 2, hasKeys: true},
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, append([]int64{test.otherPower}, slices.Repeat([]int64{1}, 300)...), func(n *testNetwork) {
				sentry := n.addNode()
				sentry.SetHasKeys(test.hasKeys)
				for index := range 300 {
					n.appointSentry(sentry, 1+index)
				}
				counts := countServices(sentry)
				require.Equal(n, test.expectedCount, counts[SentryServiceReserved]+counts[SentryServiceBudgeted])
				require.LessOrEqual(n, counts[SentryServiceReserved], reservedGuardedCount)
				require.Len(n, sentry.peers, max(reservedGuardedCount, test.expectedCount)+maxStakedInboundCount)
			})
		})
	}
}

func TestLimitPeersThatPassOnTheirStake(t *testing.T) {
	runSeeds(t, []int64{10_000, 1}, func(n *testNetwork) {
		sentry := n.addNode()
		for range 200 {
			id := n.appointSentry(sentry, 1)
			require.Equal(n, SentryServiceReserved, sentry.GetSentryService(id))
			sentry.SetPeerValidators(id, nil)
			require.Equal(n, SentryServiceNone, sentry.GetSentryService(id))
		}
		require.Len(n, sentry.peers, maxInboundCount+1)
	})
}
