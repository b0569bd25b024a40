package replication_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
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
	const keyCount, heartbeatCount = 600, 38
	a := startFencedCluster(t, newKeys(keyCount))
	world := a.Cluster.World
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

func TestAnotherConnectionSendsNoStatusToUploaders(t *testing.T) {
	keys := newKeys(20)
	world, cluster := startCluster(t, 1, keys...)
	a, frameCount := cluster.Replicas[indexA], 0
	hello := &protocol.NodeControl{Hello: &protocol.Hello{GenesisHash: cluster.GetStatuses(keys[0])[0].GenesisHash}}
	for _, key := range keys {
		frameCount = 0
		connection := a.Open(func(*protocol.ReplicaFrame) { frameCount++ })
		a.Send(connection, &protocol.NodeFrame{Key: key.ID(), Control: hello})
		world.Settle()
	}
	require.NotZero(t, hello.Hello.GenesisHash)
	require.Equal(t, 1, frameCount)
}

func TestContentOfInterleavedChallengesReachesPeerOnce(t *testing.T) {
	keys := newKeys(5)
	world, cluster := startCluster(t, 3, keys...)
	a, contentCount := cluster.Replicas[indexA], 0
	status := cluster.GetStatuses(keys[0])[0]
	for _, key := range keys {
		connection := a.Open(func(*protocol.ReplicaFrame) {})
		for salt := range uint64(2) {
			a.Send(connection, &protocol.NodeFrame{Key: key.ID(), Control: &protocol.NodeControl{
				Hello: &protocol.Hello{GenesisHash: status.GenesisHash},
				Challenge: &protocol.ChallengeRequest{
					Height: status.ProvenHeight, Encoded: chain.MustMarshal(&proofpb.Challenge{Salt: salt}),
				},
			}})
		}
	}
	for _, sent := range world.InFlight {
		if control := sent.Frame.Control; control != nil {
			for _, request := range control.RecordRequests {
				if request.Content != nil {
					contentCount++
				}
			}
		}
	}
	require.Equal(t, 2*2, contentCount)
}

func TestFirstClaimOutlastsShortSilenceOfPeers(t *testing.T) {
	world := newWorld(t)
	a := world.NewCluster("main", 3, true, testKey).Replicas[indexA]
	expected := connectNode(a).status.FirstClaim
	require.NotNil(t, expected)
	require.Equal(t, expected, a.GetKeyStatus(world.Now+5*time.Second, testKey.ID()).FirstClaim)
	require.Nil(t, a.GetKeyStatus(world.Now+time.Minute, testKey.ID()).FirstClaim)
}
