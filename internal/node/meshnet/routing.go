package meshnet

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/mesh/identity"
	"github.com/haltsafe/haltsafe/internal/routing"
)

type router struct {
	network   *Network
	protocol  *routing.Router
	receivers map[routing.Topic]func(routing.Message) error
	// Routed messages have their own queues, so that they cannot delay votes. Nor can those of outsiders delay a halt
	// proof, or those of other validators a veto.
	ownMessages, memberMessages, outsiderMessages callbackQueue
}

func newRouting(network *Network) *router {
	r := &router{
		network: network, receivers: map[routing.Topic]func(routing.Message) error{},
		ownMessages: newCallbackQueue(), memberMessages: newCallbackQueue(), outsiderMessages: newCallbackQueue(),
	}
	r.protocol = routing.New(network.loop.Mesh, network.feeds, network.directory, r.deliverMessage)
	return r
}

func (r *router) runReceivers(ctx context.Context) error {
	var tasks errgroup.Group
	for _, queue := range []*callbackQueue{&r.ownMessages, &r.memberMessages, &r.outsiderMessages} {
		tasks.Go(func() error { return queue.run(ctx) })
	}
	return tasks.Wait()
}

func (r *router) deliverMessage(message routing.Message) {
	queue, receive := &r.outsiderMessages, r.receivers[message.Topic]
	isOwn := func(key chain.Address) bool { return slices.Contains(r.network.directory.Own.Validators, key) }
	// The vetoes of several keys are addressed to all nodes.
	if slices.Contains(message.Origins, message.To) || message.IsVeto && slices.ContainsFunc(message.Origins, isOwn) {
		queue = &r.ownMessages
	} else if identity.IsMember(r.network.directory.State, message.From) {
		queue = &r.memberMessages
	}
	if receive != nil {
		queue.pushOptional(len(message.Payload), func() {
			if err := receive(message); err != nil {
				r.network.options.Logger.Debug("refused a routed payload", "topic", message.Topic, "reason", err)
			}
		})
	}
}

// SetEndorsements replaces the keys for which this node signs statements, and sends and receives messages.
func (r *router) SetEndorsements(endorsements []*chain.Endorsement) {
	r.network.loop.Post(func() {
		r.network.directory.SetEndorsements(endorsements)
		r.protocol.ReadDirectory()
	})
}

// RegisterReceiver installs the receiver of a topic, which must be safe for concurrent use. Forwarders do not inspect
// payloads, so an error is logged and blames no peer. It must precede Run.
func (r *router) RegisterReceiver(topic routing.Topic, receive func(routing.Message) error) {
	if r.receivers[topic] != nil {
		panic(fmt.Sprintf("topic %d is already registered", topic))
	}
	r.receivers[topic] = receive
}

// SendMessage takes over message, and passes it to routing.Router.Send. Delivery is best effort, so the caller repeats
// as needed.
func (r *router) SendMessage(message routing.Message) {
	r.network.loop.Post(func() {
		if err := r.protocol.Send(message); err != nil {
			r.network.options.Logger.Error("cannot send a routed message", "topic", message.Topic, "error", err)
		}
	})
}

// NewSender returns a function that sends payloads of topic from the node's first key.
func (r *router) NewSender(topic routing.Topic) func(to chain.Address, payload []byte) {
	return func(to chain.Address, payload []byte) {
		r.SendMessage(routing.Message{Topic: topic, To: to, Payload: payload})
	}
}
