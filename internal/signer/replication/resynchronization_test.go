package replication_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

const (
	heartbeatInterval = 250 * time.Millisecond
	// joinBatchSize is maxResynchronizedKeyCount, and repeatedJoinCount is stormJoinKeyCount.
	joinBatchSize     = 256
	repeatedJoinCount = 16
)

// startFencedCluster returns replica A after its first resynchronization. Each key is fenced, so it has a Join.
func startFencedCluster(t *testing.T, keys []signertest.Key) *signertest.Process {
	t.Helper()
	world := signertest.NewWorld(t)
	a := world.NewCluster("main", 3, false, keys...).Replicas[indexA]
	world.Advance(time.Duration(len(keys)/joinBatchSize+1) * heartbeatInterval)
	return a
}

// exchangeControl returns the control message of the next frame from a to replica B, and delivers all frames.
func exchangeControl(a *signertest.Process) *protocol.PeerControl {
	world := a.Cluster.World
	a.Step()
	defer world.Settle()
	return world.InFlight[0].Frame.Control
}

func reconnectPeer(a *signertest.Process) *protocol.PeerControl {
	a.HandlePeerConnected(a.Cluster.World.Now, indexB)
	return exchangeControl(a)
}

func exchangeHeartbeat(a *signertest.Process) *protocol.PeerControl {
	a.Cluster.World.Now += heartbeatInterval
	a.HandleTick(a.Cluster.World.Now)
	return exchangeControl(a)
}

func collectJoinedKeys(controls ...*protocol.PeerControl) map[protocol.KeyID]bool {
	isJoined := map[protocol.KeyID]bool{}
	for _, control := range controls {
		for _, join := range control.Joins {
			isJoined[join.Key] = true
		}
	}
	return isJoined
}

func countMemberKeys(process *signertest.Process, keys ...signertest.Key) (memberCount int) {
	for _, key := range keys {
		if groups := process.GetKeyStatus(process.Cluster.World.Now, key.ID()).Groups; groups[len(groups)-1].Member {
			memberCount++
		}
	}
	return memberCount
}

func TestRestartedReplicaRejoinsInBoundedBatches(t *testing.T) {
	keys := append(newKeys(2*joinBatchSize+100), stockKey)
	world, cluster := startCluster(t, 3, keys...)
	world.Advance(time.Second)
	b := cluster.Restart(indexB, nil, "")
	world.Settle()
	require.Equal(t, joinBatchSize, countMemberKeys(b, keys...))
	require.Equal(t, 1, countMemberKeys(b, stockKey), "stock keys are in the first batch")
	world.Advance(2 * heartbeatInterval)
	require.Len(t, keys, countMemberKeys(b, keys...))
}

func TestResynchronizationSkipsNoKeyWhenKeysChange(t *testing.T) {
	const removedCount = 100
	keys := newKeys(2 * joinBatchSize)
	a := startFencedCluster(t, keys)
	first := reconnectPeer(a)
	for _, key := range slices.Concat(keys[:removedCount], keys[len(keys)-1:]) {
		a.RemoveKey(key.ID())
	}
	require.NoError(t, a.AddKey(a.Cluster.World.Now, testKey.Key, nil))
	isJoined := collectJoinedKeys(first, exchangeHeartbeat(a))
	require.True(t, isJoined[testKey.ID()])
	for index, key := range keys {
		require.Equal(t, index < len(keys)-1, isJoined[key.ID()], "key %d", index)
	}
}

func TestRestartedResynchronizationStarvesNoKey(t *testing.T) {
	keys := newKeys(2 * joinBatchSize)
	a := startFencedCluster(t, keys)
	first, second, third := reconnectPeer(a), reconnectPeer(a), reconnectPeer(a)
	require.Len(t, collectJoinedKeys(first), joinBatchSize)
	require.Len(t, collectJoinedKeys(first, second), len(keys))
	require.Len(t, collectJoinedKeys(second, third), len(keys), "the first frame may have been lost")
}

func TestResynchronizationDoesNotDelayLeases(t *testing.T) {
	keys := newKeys(joinBatchSize + 1)
	for index := range keys {
		keys[index].Stock = true
	}
	require.Len(t, reconnectPeer(startFencedCluster(t, keys)).Leases, len(keys))
}

func TestResynchronizationDoesNotDelayOpenVote(t *testing.T) {
	world, cluster := startCluster(t, 3, append(newKeys(joinBatchSize), testKey)...)
	a := cluster.Replicas[indexA]
	result := sendFrame(a, testKey, justifyRequest(world, testKey, newPrevote(3, 0, blockX)))
	world.InFlight = nil
	requireUnsigned(t, result)
	reconnectPeer(a)
	requireOutcome(t, protocol.OutcomeSigned, result)
}
