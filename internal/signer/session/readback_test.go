package session_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

func TestReadBackReusesQuorumsThatTheNodeHolds(t *testing.T) {
	network, first := startLiveNetwork(t, 1)
	validators, view := network.view.State.Validators, network.view
	view.Polka = network.chain.SignGroup(validators, network.newMessage(0, chain.StepPrevote, blockX))
	network.setView(view)
	first.sign(protocol.SignRequest{Message: network.newMessage(0, chain.StepPrecommit, blockX), Polka: view.Polka})
	network.run(6 * time.Second)
	require.Same(t, view.LastCommit, first.record.Commit)
	require.Same(t, view.Polka, first.record.Polka)

	skips := chain.Certificate{network.chain.SignGroup(validators, network.newMessage(0, chain.StepSkip, noBlock))}
	laterPolka := network.chain.SignGroup(validators, network.newMessage(1, chain.StepPrevote, blockY))
	first.sign(protocol.SignRequest{Message: network.newMessage(1, chain.StepPrecommit, blockY), RoundCertificate: skips, Polka: laterPolka})
	network.run(6 * time.Second)
	require.Equal(t, validators.TrimToQuorum(laterPolka), first.record.Polka)
}
