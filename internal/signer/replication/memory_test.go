package replication_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/signertest"
)

func storeMemory(process *signertest.Process, memory protocol.Memory) []protocol.PendingClaim {
	control := &protocol.NodeControl{Hello: &protocol.Hello{GenesisHash: chain.Hash{1}}, Read: &protocol.Read{ID: 1, Memory: memory}}
	for _, frame := range sendFrame(process, testKey, protocol.NodeFrame{Control: control}).frames {
		if frame.Control.ReadID == 1 {
			return frame.Control.Pending
		}
	}
	return nil
}

// A stored an ask with one peer and then a claim with the other. After a wipe it must not report the claim as uncontested.
func TestPeerProofKeepsAskBeforeClaim(t *testing.T) {
	asker := chain.Address{7}
	ask := protocol.Memory{Asked: []protocol.Asked{{Height: 5, Validators: asker[:]}}}
	claim := protocol.Memory{Pending: []protocol.PendingClaim{{Validator: asker, Sequence: 2, Target: chain.Hash{2}}}}
	for _, peers := range [][2]int{{indexB, indexW}, {indexW, indexB}} {
		world, cluster := startCluster(t, 3, testKey)
		storeMemory(cluster.Replicas[peers[0]], ask)
		storeMemory(cluster.Replicas[peers[1]], claim)
		restarted := cluster.Restart(indexA, [][]byte{}, "empty")
		heal(world)
		require.True(t, isMember(restarted))
		require.EqualValues(t, 5, storeMemory(restarted, claim)[0].AskedHeight)
	}
}
