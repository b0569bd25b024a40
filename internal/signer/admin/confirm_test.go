package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

func TestTransientFenceDelaysConfirmation(t *testing.T) {
	clusterID := chain.Hash{1}
	newFencedStatus := func(sequence uint64, isHalted bool) *protocol.KeyStatus {
		status := &protocol.KeyStatus{Fence: &protocol.Fence{}, NodeCount: 2, Halted: isHalted}
		status.Replica.ClusterID = clusterID
		status.Claims.Latest = &chain.Claim{Sequence: sequence, ClusterID: clusterID}
		return status
	}
	requesting, unfenced := newFencedStatus(5, true), newFencedStatus(5, false)
	requesting.Fence.FormerClusterID, unfenced.Fence = clusterID, nil
	disconnected, foreign := newFencedStatus(5, false), newFencedStatus(5, false)
	disconnected.NodeCount, foreign.Claims.Latest.ClusterID = 0, chain.Hash{2}

	for name, test := range map[string]struct {
		statuses []*protocol.KeyStatus
		expected bool
	}{
		"no halt report":                {[]*protocol.KeyStatus{newFencedStatus(5, false)}, true},
		"request and outdated replica":  {[]*protocol.KeyStatus{requesting, newFencedStatus(4, false)}, true},
		"request from one replica":      {[]*protocol.KeyStatus{requesting, newFencedStatus(5, false)}, false},
		"halt report without a request": {[]*protocol.KeyStatus{newFencedStatus(5, true)}, false},
		"unfenced replica":              {[]*protocol.KeyStatus{unfenced}, false},
		"no node":                       {[]*protocol.KeyStatus{disconnected}, false},
		"claim of a different cluster":  {[]*protocol.KeyStatus{foreign}, false},
	} {
		require.Equal(t, test.expected, hasTransientFence(test.statuses), name)
	}
}
