package replication_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

// After a failed sync, the next process can read a vote from the page cache that is not on the disk.
func TestReplayedVoteWaitsForFirstSnapshot(t *testing.T) {
	for _, key := range []signertest.Key{testKey, stockKey} {
		_, cluster := startCluster(t, 1, key)
		vote := newPrevote(1, 0, blockX)
		requireOutcome(t, protocol.OutcomeSigned, ask(cluster.Replicas[0], vote))
		restarted := cluster.Restart(0, nil, "")
		restarted.IsDiskStalled = true

		result := ask(restarted, vote)
		requireUnsigned(t, result)
		require.Nil(t, getStatus(restarted).LastIssued)

		restarted.IsDiskStalled = false
		restarted.Step()
		requireOutcome(t, protocol.OutcomeSigned, result)
		require.NotNil(t, getStatus(restarted).LastIssued)
	}
}
