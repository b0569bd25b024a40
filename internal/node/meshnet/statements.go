package meshnet

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/gossip"
)

// StatementHandler receives statements.
type StatementHandler interface {
	OnReachability(height int64, reachable chain.Bitmap)
}

// StatementOptions configures the protocol for statements.
type StatementOptions struct{}

type statements struct{ network *Network }

func newStatements(network *Network) *statements { return &statements{network: network} }

func (*statements) setState(*chain.State, *chain.VoteGroup) {}
func (*statements) setRound(int32)                          {}
func (*statements) setAppliedHeight(int64)                  {}

func (*statements) SetOwnStatement(gossip.Statement)                     {}
func (*statements) SetStatementDemand(bool)                              {}
func (*statements) ObserveCommits(_ *chain.State, _, _ *chain.VoteGroup) {}
func (*statements) GetReachable() chain.Bitmap                           { return nil }
func (*statements) GetPreviousPollTime() time.Duration                   { return 0 }
