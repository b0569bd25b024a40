package signerbench

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/client"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// sharedNode asks for the votes of all keys through the client that a real node uses.
type sharedNode struct {
	*client.Multiplexer
	chain      *benchChain
	validators map[chain.PublicKey]*validator
	current    atomic.Pointer[burst]
}

// startSharedNodes starts a primary and, if there is a second network, a standby. Both have every key of credential.
func (d *deployment) startSharedNodes(
	lifetime context.Context, credential client.Credential, networks []platform.Network,
) error {
	validators := map[chain.PublicKey]*validator{}
	d.validators = make([]validator, len(credential.ListKeys()))
	for index, key := range credential.ListKeys() {
		d.validators[index] = validator{publicKey: key, chainID: chainID}
		validators[key] = &d.validators[index]
	}
	nodeHome := filepath.Join(d.directory, "node")
	if err := credential.Install(nodeHome); err != nil {
		return err
	}
	for site, network := range networks {
		environment, node := platform.NewProduction(), &sharedNode{chain: d.chain, validators: validators}
		environment.Network, environment.Logger = network, slog.New(slog.DiscardHandler)
		var err error
		node.Multiplexer, err = client.NewMultiplexer(nodeHome, environment,
			client.MultiplexerOptions{Standby: site > 0, Deliver: node.handleOutput})
		if err != nil {
			return err
		}
		node.SetView(d.chain.chain.GetView())
		go func() { _ = node.Run(lifetime) }() // It returns no error.
		d.chain.sharedNodes = append(d.chain.sharedNodes, node)
	}
	return nil
}

func (n *sharedNode) requestVotes(next burst) {
	n.current.Store(&next)
	request := protocol.SignRequest{Message: next.message, ProofOfLockRound: -1, Polka: n.chain.justification.Load().polka}
	requests := make([]client.Request, 0, len(n.validators))
	for _, key := range n.ListKeys() {
		requests = append(requests, client.Request{Key: key, SignRequest: request})
	}
	n.Sign(requests...)
}

func (n *sharedNode) handleOutput(output client.Output) {
	current, now := n.current.Load(), time.Now()
	for _, result := range output.Results {
		if result.Requested != current.message {
			continue
		}
		received := answer{n.validators[result.Key], result.Signed, current.message, now.Sub(current.started), nil}
		if result.Outcome != protocol.OutcomeSigned {
			received.err = fmt.Errorf("%v: %s", result.Outcome, result.Reason)
		}
		// A signature that follows a refusal is one answer too many.
		select {
		case current.answers <- received:
		default:
		}
	}
}
