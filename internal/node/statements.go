package node

import (
	"maps"
	"slices"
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
			return map[chain.Address]time.Duration{n.address: n.signer.GetAnswerAge()}
		},
		RequestAnswers:     func() { n.signer.RequestAnswers() },
		ClaimsAllReachable: n.hooks.Gossip.ClaimsAllReachable,
	}
}

func (n *node) connectSignerToMesh() {
	n.mesh.SetEndorsements(slices.Collect(maps.Values(n.endorsements)))
	n.mesh.RegisterReceiver(routing.RecoveryTopic, func(message routing.Message) error {
		gossipHandler{n}.handleRecovery(message.From, message.Payload)
		return nil
	})
}

func (h gossipHandler) OnStatements(statements []core.Statement) {
	h.dispatchEvent(core.Statements{Statements: statements})
}
