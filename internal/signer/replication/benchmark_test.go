package replication_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

// BenchmarkReplicatedVote measures the state machines and the peer and log encodings of all three
// replicas, per vote that both key holders release. It leaves out ed25519, sockets and disks.
func BenchmarkReplicatedVote(b *testing.B) {
	keys := make([]signertest.Key, 600)
	ids := make([]protocol.KeyID, len(keys))
	for index := range keys {
		keys[index] = signertest.NewKey(fmt.Sprint(index), false)
		ids[index] = keys[index].ID()
	}
	world, cluster := startCluster(b, 3, keys...)
	holders := cluster.Replicas[:indexW]
	advanceChain(world, 3)
	showHeight(holders...)
	for _, process := range holders {
		for index, id := range ids {
			process.Send(
				replication.ConnectionID(index),
				&protocol.NodeFrame{Key: id, Control: &protocol.NodeControl{Hello: &protocol.Hello{}}},
			)
		}
	}
	b.ReportAllocs()
	b.ResetTimer()
	for burst := range (b.N + len(keys) - 1) / len(keys) {
		b.StopTimer()
		proofs := justifyRequest(world, keys[0], newVote(int64(burst/2+3), 0, chain.StepPrevote+chain.Step(burst%2), blockX))
		requests := proofs.Requests
		proofs.Key = ids[0]
		proofs.Requests = nil
		for _, process := range holders {
			verified := process.VerifyNodeFrame(world.Now, &proofs)
			b.StartTimer()
			process.HandleVerifiedFrame(world.Now, 0, verified)
			b.StopTimer()
		}
		b.StartTimer()
		for _, process := range holders {
			for index, id := range ids {
				process.HandleNodeFrame(
					world.Now,
					replication.ConnectionID(index),
					&protocol.NodeFrame{Key: id, Requests: requests},
				)
			}
		}
		require.Equal(b, len(holders)*len(keys), exchangeFrames(b, cluster))
	}
}

// exchangeFrames runs the replicas until they are idle, and returns the number of replies.
func exchangeFrames(b *testing.B, cluster *signertest.Cluster) (replyCount int) {
	now := cluster.World.Now
	for hasWork := true; hasWork; {
		hasWork = false
		var outputs [3]replication.Output
		for index, process := range cluster.Replicas {
			outputs[index] = process.Flush()
			replyCount += len(outputs[index].Replies)
			if process.TakeBatch() != nil {
				hasWork = true
				process.HandleDurable(now)
			}
		}
		for from, output := range outputs {
			for to, frame := range output.Peers {
				if frame != nil {
					decoded, err := protocol.DecodePeerFrame(frame.Encode())
					require.NoError(b, err)
					cluster.Replicas[to].HandlePeerFrame(now, from, decoded)
					hasWork = true
				}
			}
		}
	}
	return replyCount
}
