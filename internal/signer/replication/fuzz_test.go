package replication_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof/prooftest"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
)

func FuzzReplayLog(f *testing.F) {
	_, cluster := startCluster(f, 3, testKey)
	ask(cluster.Replicas[indexA], newPrecommit(1, 0, blockX))
	ask(cluster.Replicas[indexA], newPrevote(2, 0, blockX))
	for _, record := range cluster.Replicas[indexA].Disk {
		f.Add(record)
	}
	config := replication.Config{
		Count:         1,
		ProcessNonce:  1,
		Identity:      chain.Hash{1},
		SignAsReplica: func([]byte) chain.Signature { return chain.Signature{} },
	}
	f.Fuzz(func(t *testing.T, record []byte) {
		replica, err := replication.NewReplica(config, [][]byte{record}, "")
		if err != nil {
			return
		}
		_, err = replication.NewReplica(config, [][]byte{replica.TakeSnapshot()}, "")
		require.NoError(t, err, "a snapshot of a loaded log must load")
	})
}

// FuzzHandleNodeFrame checks that no frame crashes a replica, reopens a signed slot or leaves a log that does not load.
func FuzzHandleNodeFrame(f *testing.F) {
	world, cluster := startCluster(f, 1, testKey)
	claim, requester := newClaim(cluster, testKey), getRequester(cluster.Replicas[0])
	challenge := prooftest.NewChallenge(requester)
	for _, control := range []protocol.NodeControl{
		{Report: &protocol.Report{Height: 1, Halted: true}, Missed: &protocol.MissedBlocks{LastHeight: 1}},
		{Read: &protocol.Read{ID: 1, Votes: true}, Veto: &protocol.Veto{Nonce: requester.Nonce}},
		{Challenge: newChallengeRequest(world, challenge), SignClaim: claim},
		{Command: &protocol.Command{Retire: &protocol.Retire{Claim: claim}}},
		{Command: &protocol.Command{Handover: &protocol.Handover{Claim: claim, Retirements: []protocol.Retirement{{}}}}},
	} {
		f.Add((&protocol.NodeFrame{Control: &control}).Encode())
	}
	f.Add(new(newHaltFrame(world, challenge, requester.Nonce, 1)).Encode())
	f.Add(new(justifyRequest(world, testKey, newPrecommit(2, 1, blockY))).Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		frame, err := protocol.DecodeNodeFrame(encoded)
		if err != nil {
			return
		}
		_, cluster := startCluster(t, 1, testKey)
		replica := cluster.Replicas[0]
		requireSigned(t, replica, newPrevote(1, 0, blockX))
		connection := replica.Open(nil)
		frame.Key = testKey.ID()
		replica.Send(
			connection,
			&protocol.NodeFrame{Key: frame.Key, Control: &protocol.NodeControl{Hello: newHello(cluster.World)}},
		)
		replica.Send(connection, frame)
		ask(replica, newPrevote(1, 0, blockY))
		ask(cluster.Restart(0, nil, ""), newPrevote(1, 0, blockY))
	})
}
