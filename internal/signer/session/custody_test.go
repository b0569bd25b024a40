package session_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
)

func TestOnlyClustersThatHaveOrTakeCustodySpeakForKey(t *testing.T) {
	const sourceEndpoint, targetEndpoint = 0, 1
	network, first := startLiveNetwork(t, 1)
	requireElsewhere := func(expected ...bool) {
		t.Helper()
		require.Equal(t, expected, []bool{first.IsCustodyElsewhere(sourceEndpoint), first.IsCustodyElsewhere(targetEndpoint)})
	}
	source, target := first.cluster, network.addConnectedTarget("target", 1, first)
	network.run(time.Second)
	requireElsewhere(false, true)
	network.runMigrationUntilTargetSigns(source, target)
	requireElsewhere(false, false)
	network.run(time.Second)
	network.commitBlocks(chain.ClaimDelay + 2)
	requireElsewhere(true, false)
	source.OrderTakeOver(target)
	network.run(time.Second)
	requireElsewhere(false, false)
}
