package meshnet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chaintest"
	"github.com/haltsafe/haltsafe/internal/mesh/identity"
	"github.com/haltsafe/haltsafe/internal/routing"
)

func TestFullQueueOfOtherValidatorsDropsNoVeto(t *testing.T) {
	state := chaintest.NewChain(1, 1, 1).State
	first, own, other := state.Validators.At(0).Address, state.Validators.At(1).Address, state.Validators.At(2).Address
	directory := &identity.Directory{State: state, Own: &identity.Identity{Validators: []chain.Address{own}}}
	r := &router{network: &Network{directory: directory}, receivers: map[routing.Topic]func(routing.Message) error{}}
	r.RegisterReceiver(routing.RecoveryTopic, func(routing.Message) error { return nil })
	payload := make([]byte, routing.MaxPayloadBytes)
	for range maxOptionalBytes / len(payload) {
		r.deliverMessage(routing.Message{From: other, Origins: []chain.Address{other}, Payload: payload, IsVeto: true})
	}
	require.Empty(t, r.ownMessages.callbacks)

	origins := []chain.Address{first, own}
	r.deliverMessage(routing.Message{From: own, To: own, Origins: origins, IsVeto: true})
	require.Len(t, r.ownMessages.callbacks, 1)
	r.deliverMessage(routing.Message{From: first, Origins: origins, IsVeto: true})
	require.Len(t, r.ownMessages.callbacks, 2, "the vetoes of several keys are addressed to all nodes")
}
