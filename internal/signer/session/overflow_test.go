package session_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofenc"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session/recovery/recoverypb"
)

// The collector adds one entry with an invalid signature, whose round would overflow the burn.
func TestForgedRoundDoesNotReopenPassedHeight(t *testing.T) {
	network := newNetwork(t, 4, 3)
	network.runUntilReady(network.nodes...)
	first := network.nodes[0]
	staleView, backup := network.view, first.backUpSigner()
	network.commitBlocks(4)
	network.run(4 * time.Second)
	requireOutcome(t, protocol.OutcomeSigned, first.vote(0, chain.StepPrevote, blockX))
	haltedView := network.view
	network.view = staleView
	first.restartWithSigner("copied", backup...)
	network.view, network.editRecovery = haltedView, func(wire *recoverypb.Payload) {
		if bundle := wire.GetBundle(); len(bundle.GetEntries()) > 0 {
			forged := proto.CloneOf(bundle.Entries[0])
			forged.Attestation.HighMark = &chainpb.Position{Height: wire.Height, Round: math.MaxInt32}
			bundle.Entries = append(bundle.Entries, forged)
		}
	}
	network.nodes[1].restartWithSigner("")
	network.run(6 * time.Second)
	first.isDown = true
	network.editRecovery = nil
	network.runUntilReady(network.nodes[1])
	network.commitBlocks(2)
	// Any other key of the cluster that votes at a later height has the same effect.
	for _, link := range first.links {
		heightProofs := [][]byte{proofenc.EncodeHeight(network.view, true)}
		link.process.Send(link.connection, &protocol.NodeFrame{Key: first.key.ID(), HeightProofs: heightProofs})
	}
	network.settle()
	first.isDown = false
	first.ObservePassedView(haltedView)
	network.setView(network.view)

	// The key's other node is still at the halted height.
	network.view = haltedView
	first.restart(first.cluster.Replicas...)
	require.NotEqual(t, protocol.OutcomeSigned, first.vote(0, chain.StepPrevote, noBlock).Outcome, "burn is %+v",
		first.getStatus().FencedRounds)
}
