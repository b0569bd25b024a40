package meshnet

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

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

func TestBlockedReceiverOfOutsidersPayloadDelaysNoValidator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state := chaintest.NewChain(1).State
		validator, outsider := state.Validators.At(0).Address, chain.Address{1}
		r := &router{
			network:        &Network{directory: &identity.Directory{State: state}},
			receivers:      map[routing.Topic]func(routing.Message) error{},
			memberMessages: newCallbackQueue(), outsiderMessages: newCallbackQueue(),
		}
		var isDelivered atomic.Bool
		r.RegisterReceiver(routing.RecoveryTopic, func(message routing.Message) error {
			if message.From == outsider {
				<-t.Context().Done()
			}
			isDelivered.Store(true)
			return nil
		})
		go func() { _ = r.runReceivers(t.Context()) }()
		r.deliverMessage(routing.Message{From: outsider})
		r.deliverMessage(routing.Message{From: validator})
		synctest.Wait()
		require.True(t, isDelivered.Load())
	})
}
