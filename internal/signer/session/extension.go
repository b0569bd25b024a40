package session

import (
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session/base"
)

// maxPendingExtensions bounds the unsigned vote extensions. The oldest is dropped.
const maxPendingExtensions = 4

// extensionClient asks every key holder to sign a vote extension, until one has or its height has passed.
type extensionClient struct {
	*base.Context
	requests []*pendingExtension
}

type pendingExtension struct {
	protocol.VoteRequest
	data     []byte
	nextSend time.Duration
}

// SignExtension asks for a signature of data, as an extension of precommit. It signs no vote.
func (s *Session) SignExtension(now time.Duration, precommit chain.Message, data []byte) {
	s.context.Now = now
	c := &s.extender
	if slices.ContainsFunc(c.requests, func(pending *pendingExtension) bool { return pending.Message == precommit }) {
		return
	}
	pending := &pendingExtension{data: data}
	pending.ID, pending.Message, pending.ProofOfLockRound = c.NewID(), precommit, -1
	pending.ExtensionSignBytes = chain.GetExtensionSignBytes(c.ChainID, precommit.Height, precommit.Round, data)
	c.requests = base.AppendBounded(c.requests, pending, maxPendingExtensions)
}

func (c *extensionClient) advanceRequests() {
	c.requests = slices.DeleteFunc(c.requests, func(pending *pendingExtension) bool {
		return pending.Height < c.View.State.Height
	})
	for _, pending := range c.requests {
		if !c.TryPoll(&pending.nextSend, base.RetryInterval) {
			continue
		}
		for _, endpoint := range c.Endpoints {
			if endpoint.Status != nil && endpoint.Status.HoldsKey {
				c.SendFrame(endpoint, protocol.NodeFrame{Requests: []protocol.VoteRequest{pending.VoteRequest}})
			}
		}
	}
}

func (c *extensionClient) handleReply(reply *protocol.VoteReply) {
	index := slices.IndexFunc(c.requests, func(pending *pendingExtension) bool { return pending.ID == reply.ID })
	switch {
	case index < 0:
	case reply.ExtensionSignature != nil:
		pending := c.requests[index]
		c.requests = slices.Delete(c.requests, index, index+1)
		c.Output.Extensions = append(c.Output.Extensions, protocol.SignedExtension{
			Key: c.PublicKey, Position: pending.Position,
			Extension: chain.Extension{Data: pending.data, Signature: *reply.ExtensionSignature},
		})
	case reply.Outcome == protocol.OutcomeRefused:
		c.ReportError(fmt.Errorf("a replica refused a vote extension, which needs release 0.5.0: %s", reply.Reason))
	}
}
