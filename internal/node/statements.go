package node

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/node/core"
	"github.com/haltsafe/haltsafe/internal/node/meshnet"
	"github.com/haltsafe/haltsafe/internal/routing"
)

// newStatementOptions returns functions that only a node with keys calls.
func (n *node) newStatementOptions() meshnet.StatementOptions {
	return meshnet.StatementOptions{
		GetAnswerAges: func() map[chain.Address]time.Duration {
			ages := map[chain.Address]time.Duration{}
			for _, signer := range n.signer.ListConditions() {
				ages[signer.Key.Address()] = signer.AnswerAge
			}
			return ages
		},
		RequestAnswers:     n.signer.RequestAnswers,
		ClaimsAllReachable: n.hooks.Gossip.ClaimsAllReachable,
	}
}

func (n *node) connectSignerToMesh() {
	n.mesh.RegisterReceiver(routing.RecoveryTopic, func(message routing.Message) error {
		gossipHandler{n}.handleRecovery(message.From, message.Origins, message.Payload)
		return nil
	})
}

func (h gossipHandler) OnStatements(statements []core.Statement) {
	h.dispatchEvent(core.Statements{Statements: statements})
}
