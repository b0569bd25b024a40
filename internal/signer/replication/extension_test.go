package replication_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

func newExtensionRequest(height int64, data []byte) protocol.VoteRequest {
	request := newPrecommit(height, 0, blockX)
	request.ExtensionSignBytes = chain.GetExtensionSignBytes(testKey.ChainID, height, 0, data)
	return request
}

func TestExtensionIsSignedWithoutAVote(t *testing.T) {
	_, cluster := startCluster(t, 1, testKey)
	replica := cluster.Replicas[0]
	mark := getStatus(replica).HighWaterMark
	for _, data := range []string{"primary", "standby", ""} {
		request := newExtensionRequest(1, []byte(data))
		reply := askUnjustified(replica, request).getReply()
		require.Equal(t, protocol.OutcomeExtended, reply.Outcome)
		require.True(t, testKey.PublicKey.Verify(request.ExtensionSignBytes, *reply.ExtensionSignature))
		require.Zero(t, reply.Signed)
	}
	require.Equal(t, mark, getStatus(replica).HighWaterMark)
}

func TestExtensionNeedsReachedHeightAndUnfencedReplica(t *testing.T) {
	_, cluster := startCluster(t, 1, testKey)
	replica := cluster.Replicas[0]
	requireOutcome(t, protocol.OutcomeFenced, askUnjustified(replica, newExtensionRequest(2, nil)))
	disguisedVote, otherHeight := newPrecommit(1, 0, blockX), newPrecommit(1, 0, blockX)
	disguisedVote.ExtensionSignBytes = newPrecommit(1, 0, blockY).SignBytes(testKey.ChainID)
	otherHeight.ExtensionSignBytes = newExtensionRequest(2, nil).ExtensionSignBytes
	for _, request := range []protocol.VoteRequest{
		disguisedVote, otherHeight, newExtensionRequest(1, make([]byte, chain.MaxExtensionBytes+1)),
	} {
		requireOutcome(t, protocol.OutcomeRefused, askUnjustified(replica, request))
	}
	restarted := restartAll(cluster, "")[0]
	showHeight(restarted)
	require.False(t, isMember(restarted))
	requireOutcome(t, protocol.OutcomeFenced, askUnjustified(restarted, newExtensionRequest(1, nil)))
}
