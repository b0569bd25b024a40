package replication_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

func newKeys(count int) (keys []signertest.Key) {
	for index := range count {
		keys = append(keys, signertest.NewKey(fmt.Sprint(index), false))
	}
	return keys
}

func TestOtherNodesAreAskedToUploadWhenFirstOnesStaySilent(t *testing.T) {
	keys := newKeys(4)
	world, cluster := startCluster(t, 3, keys...)
	a := cluster.Replicas[indexA]
	frame := justifyRequest(world, keys[0], newPrecommit(3, 0, blockX))
	frame.Certificates = nil
	for _, key := range keys[:3] {
		requireOutcome(t, protocol.OutcomeNeedsCertificates, sendFrame(a, key, frame))
		require.Zero(t, sendFrame(a, key, frame).getReply(), "one key cannot use up the requests for all")
	}
	require.Zero(t, sendFrame(a, keys[3], frame).getReply())
	world.Advance(100 * time.Millisecond)
	requireOutcome(t, protocol.OutcomeNeedsCertificates, sendFrame(a, keys[3], frame))
}

func TestRepeatedJoinsAreSpreadOverHeartbeats(t *testing.T) {
	const keyCount, heartbeatCount = 600, 8
	world := signertest.NewWorld(t)
	a := world.NewCluster("main", 3, false, newKeys(keyCount)...).Replicas[indexA]
	world.Settle()
	joined := map[protocol.KeyID]bool{}
	for range heartbeatCount {
		world.Now += 250 * time.Millisecond
		a.HandleTick(world.Now)
		a.Step()
		joins := world.InFlight[0].Frame.Control.Joins
		require.LessOrEqual(t, len(joins), keyCount/heartbeatCount+1)
		for _, join := range joins {
			joined[join.Key] = true
		}
		world.Settle()
	}
	require.Len(t, joined, keyCount)
}

func TestStatusOfKeysHasOnlyThoseThatAreKnown(t *testing.T) {
	keys := newKeys(3)
	world, cluster := startCluster(t, 1, keys[:2]...)
	status := cluster.Replicas[indexA].GetStatusOfKeys(world.Now, []protocol.KeyID{keys[2].ID(), keys[1].ID()})
	require.Len(t, status.Keys, 1)
	require.Equal(t, keys[1].Key, status.Keys[0].Key)
}
