package catchup

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/execution/executiontest"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ptest"
)

func TestApplyOnlyOldBlocksInBackground(t *testing.T) {
	network, source := newSource(t, executiontest.Options{})
	hosts, node := p2ptest.NewHosts(t, 2), network.StartNode(t, executiontest.Options{})
	var lastBackgroundHeight atomic.Int64
	config := newConfig(hosts[0], node)
	config.Now = func() time.Time { return source.State().LastBlockID.Timestamp() }
	config.RunInBackground = func(work func()) {
		work()
		lastBackgroundHeight.Store(node.State().Height)
	}
	syncer := startSyncer(t, config)
	startSyncer(t, newConfig(hosts[1], source))
	p2ptest.Start(t, hosts...)
	waitForState(t, syncer, source, hosts[1])
	require.Positive(t, lastBackgroundHeight.Load())
	require.Less(t, lastBackgroundHeight.Load(), source.State().Height-minYieldingLag)
}

func TestYieldOnlyWhileFarBehindAndGaining(t *testing.T) {
	for name, test := range map[string]struct {
		laterCount            int64
		blockAge, coveredTime time.Duration
		isExpected            bool
	}{
		"gaining":         {5, 5 * time.Second, 9 * time.Second, true},
		"starved":         {100, time.Hour, 8 * time.Second, false},
		"on a fast chain": {100, 4 * time.Second, time.Hour, false},
		"on a slow chain": {4, time.Minute, time.Hour, false},
	} {
		current := progress{
			blockAge: test.blockAge, laterCount: test.laterCount, coveredTime: test.coveredTime, elapsedTime: 3 * time.Second,
		}
		require.Equal(t, test.isExpected, current.mayYield(), name)
	}
}
