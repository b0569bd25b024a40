package monitor

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/rpc/rpcclient"
)

// newNodePair returns the collector of a primary with keyCount keys. Each message reaches it and its standby.
func newNodePair(t *testing.T, keyCount int, getProblem func(index int) string) (*Collector, []chain.Address, *int) {
	keys, messageCount := make([]chain.Address, keyCount), new(0)
	for index := range keys {
		keys[index] = chain.Address{1, byte(index >> 8), byte(index)}
	}
	var collectors []*Collector
	for _, id := range []string{"primary", "standby"} {
		collectors = append(collectors, NewCollector(Config{
			Send: func(_ chain.Address, payload []byte) {
				*messageCount++
				for _, collector := range collectors {
					require.NoError(t, collector.HandleMessage(keys[0], keys, payload))
				}
			},
			ListKeys: func() []chain.Address { return keys },
			BuildReports: func() map[chain.Address]rpcclient.NodeReport {
				reports := map[chain.Address]rpcclient.NodeReport{}
				for index, key := range keys {
					reports[key] = rpcclient.NodeReport{ID: id, IsStandby: id == "standby", Problem: getProblem(index)}
				}
				return reports
			},
		}))
	}
	return collectors[0], keys, messageCount
}

func TestPollCostsOneMessagePerNode(t *testing.T) {
	getProblem := func(index int) string { return map[int]string{7: "fenced"}[index] }
	collector, keys, messageCount := newNodePair(t, 600, getProblem)
	collector.RequestReports(keys)
	require.Equal(t, 3, *messageCount)
	for index, key := range keys {
		require.Equal(t, []rpcclient.NodeReport{
			{ID: "primary", Problem: getProblem(index)}, {ID: "standby", IsStandby: true, Problem: getProblem(index)},
		}, collector.ListNodes(key))
	}
}

func TestKeyNeverShowsReportOfAnother(t *testing.T) {
	getProblem := func(index int) string { return fmt.Sprintf("%01000d", index) }
	collector, keys, _ := newNodePair(t, 1024, getProblem)
	collector.RequestReports(keys)
	for index, key := range keys {
		require.Contains(t, []string{getProblem(index), omittedProblem}, collector.ListNodes(key)[0].Problem)
	}
}

func TestReportOfForeignKeyIsIgnored(t *testing.T) {
	own, foreign := chain.Address{1}, chain.Address{2}
	payload, err := encodeReports(map[chain.Address]rpcclient.NodeReport{own: {}, foreign: {Problem: "forged"}})
	require.NoError(t, err)
	reports, err := decodeReports([]chain.Address{own}, payload)
	require.NoError(t, err)
	require.Equal(t, map[chain.Address]rpcclient.NodeReport{own: {}}, reports)
}
