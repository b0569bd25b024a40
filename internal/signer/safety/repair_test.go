package safety_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

func TestRecordsThatLackDifferentVotesRepairEachOther(t *testing.T) {
	const complete, intact, restored = protocol.ProvenanceComplete, protocol.StateIntact, protocol.StateRestored
	for name, testCase := range map[string]struct {
		ownMark, peerMissing chain.Position
		peerProvenance       protocol.Provenance
		expected             protocol.KeyState
	}{
		"each holds the other's vote": {atHeight(4), atHeight(4), complete, intact},
		"both lack the earlier vote":  {atHeight(3), atHeight(4), complete, restored},
		"both lack the later vote":    {atHeight(6), atHeight(5), complete, restored},
		"the peer is restored":        {atHeight(4), atHeight(4), protocol.ProvenanceRestored, restored},
		"the peer is no custodian":    {atHeight(4), chain.Position{}, complete, restored},
	} {
		f := newClaimedFixture(t, ownCluster, restartedMembers)
		f.noteMissing(atHeight(5))
		f.applyEvent(safety.MarkRaised{Mark: testCase.ownMark})
		reply := f.newReply(1)
		reply.ProtectionState.HighWaterMark, reply.Missing = atHeight(6), testCase.peerMissing
		reply.State, reply.Provenance = restored, testCase.peerProvenance
		f.applyEvent(reply)
		require.Equal(t, testCase.expected, f.describeLatest().State, name)
	}
}
