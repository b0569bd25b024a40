package replication_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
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
	config := replication.Config{Count: 1, Random: 1, Identity: chain.Hash{1}, SignAsReplica: func([]byte) chain.Signature { return chain.Signature{} }}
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
	_, cluster := startCluster(f, 1, testKey)
	status, testChain := getStatus(cluster.Replicas[0]), chaintest.NewChain(1)
	claim := &chain.Claim{Validator: testKey.PublicKey, Sequence: 1, ClusterID: status.Replica.ClusterID, Members: []chain.ClaimMember{status.Replica.Member}}
	claims := chain.ClaimEntry{Latest: claim, EffectiveHeight: 1}
	memory := protocol.Memory{Asked: []protocol.Asked{{Height: 1, Validators: make([]byte, 20)}}, Pending: []protocol.PendingClaim{{Sequence: 1}}}
	for _, control := range []protocol.NodeControl{
		{Report: &protocol.Report{Height: 1, Halted: true, Claims: claims}, Missed: &protocol.MissedBlocks{LastHeight: 1}},
		{HaltProof: &protocol.HaltProof{Nonce: status.Nonce, Height: 1}, LockProof: &protocol.LockProof{Height: 1}, Missing: chain.Position{Height: 1, Step: chain.StepPrevote}},
		{Read: &protocol.Read{ID: 1, Votes: true, Memory: memory}},
		{Attest: &protocol.Attestation{}, SignClaim: claim},
		{Command: &protocol.Command{Retire: &protocol.Retire{Claim: claim}}},
		{Command: &protocol.Command{Handover: &protocol.Handover{Claims: claims, Claim: claim, Retirements: []protocol.Retirement{{}}}}},
	} {
		f.Add((&protocol.NodeFrame{Control: &control}).Encode())
	}
	commit := testChain.SignGroup(testChain.State.Validators, newPrecommit(99, 0, blockX).Message)
	f.Add((&protocol.NodeFrame{
		Progress:     []protocol.ProgressProof{{Validators: testChain.State.Validators, Votes: chain.Certificate{commit}}},
		Certificates: []protocol.Certificate{{Rank: protocol.Rank{Height: 1}}}, Requests: []protocol.VoteRequest{newPrevote(1, 0, blockY)},
	}).Encode())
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
		replica.Send(connection, &protocol.NodeFrame{Key: frame.Key, Control: &protocol.NodeControl{Hello: &protocol.Hello{GenesisHash: chain.Hash{1}}}})
		replica.Send(connection, frame)
		ask(replica, newPrevote(1, 0, blockY))
		ask(cluster.Restart(0, nil, ""), newPrevote(1, 0, blockY))
	})
}
