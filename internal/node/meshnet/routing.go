package meshnet

import (
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/gossip"
)

// RoutingHandler receives routing.
type RoutingHandler interface {
}

// RoutingOptions configures the protocol for routing.
type RoutingOptions struct{}

type router struct{ network *Network }

func newRouting(network *Network) *router { return &router{network: network} }

func (*router) setState(*chain.State, *chain.VoteGroup) {}
func (*router) setRound(int32)                          {}
func (*router) setAppliedHeight(int64)                  {}

func (*router) RegisterTopic(gossip.Topic, func(chain.Address, []byte) error) {}
func (*router) SendToValidator(gossip.Topic, chain.Address, []byte)           {}
func (*router) SendRecovery(chain.Address, []byte)                            {}
