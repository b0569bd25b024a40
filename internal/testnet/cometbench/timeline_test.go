package cometbench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/testnet/checker"
	"github.com/haltsafe/haltsafe/internal/testnet/scenario"
)

func TestTimelineEndsAtFirstRestore(t *testing.T) {
	workload, err := scenario.ReadPreset("seventy-return")
	require.NoError(t, err)
	plan, err := newTimeline(workload)
	require.NoError(t, err)
	require.Equal(t, 78*time.Second, plan.duration)
	require.Equal(t, []time.Duration{35 * time.Second}, plan.haltEnds)
	require.Equal(t, 15*time.Second, plan.outages[0].start)
	require.Equal(t, 35*time.Second, plan.outages[0].end)
	require.Len(t, plan.listUnaffectedNodes(make([]node, 200)), 130)
}

func TestResumeCountsOnlyCommitsAfterHalt(t *testing.T) {
	log := commitLog{
		times: []time.Duration{time.Second, 12 * time.Second, 13 * time.Second, 14 * time.Second, 16 * time.Second},
	}
	require.Equal(t, checker.Resume{First: new(2.0), Fourth: new(6.0)}, log.measureResume(10*time.Second))
	require.Equal(t, checker.Resume{First: new(1.0)}, log.measureResume(15*time.Second))
}
