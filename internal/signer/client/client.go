package client

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofenc"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session"
)

// Options configure a Client, as MultiplexerOptions describes.
type Options struct {
	Standby bool
	Deliver func(session.Output)
	Hooks   Hooks
	Links   proofenc.LinkSource
}

// Client is a Multiplexer of one key.
type Client struct {
	*Multiplexer
	key chain.PublicKey
}

// New reads the credentials in home. They must all be for the same key and chain.
func New(home string, environment platform.Environment, options Options) (*Client, error) {
	c := &Client{}
	multiplexer, err := NewMultiplexer(home, environment, MultiplexerOptions{
		Standby: options.Standby, MaxKeyCount: 1, Hooks: options.Hooks, Links: options.Links,
		Deliver: func(output Output) { options.Deliver(c.selectOutput(output)) },
	})
	if err != nil {
		return nil, err
	}
	c.Multiplexer, c.key = multiplexer, multiplexer.ListKeys()[0]
	return c, nil
}

func (c *Client) selectOutput(all Output) session.Output {
	output := session.Output{Claims: all.Claims}
	for _, result := range all.Results {
		output.Results = append(output.Results, result.SignResult)
	}
	for _, record := range all.Records {
		if record.Key == c.key {
			output.Record = record.Record
		}
	}
	for _, message := range all.Recovery {
		output.Recovery = append(output.Recovery, session.Recovery{To: message.To, Payload: message.Payload})
	}
	return output
}

// PublicKey returns the node's consensus key.
func (c *Client) PublicKey() chain.PublicKey { return c.key }

// Sign asks for a signature.
func (c *Client) Sign(request protocol.SignRequest) { c.Multiplexer.Sign(Request{c.key, request}) }

// HandleRecovery passes on a recovery message from a node of the validator origin.
func (c *Client) HandleRecovery(origin chain.Address, payload []byte) {
	c.Multiplexer.HandleRecovery([]chain.Address{origin}, payload)
}

// ObserveSignature reports a signature of the key that arrived from the network.
func (c *Client) ObserveSignature(signed chain.SignedMessage) {
	c.Multiplexer.ObserveSignature(c.key, signed)
}

// RequestRecord starts a read of the key's record.
func (c *Client) RequestRecord() { c.Multiplexer.RequestRecord(c.key) }

// GetStatus returns the state of every link.
func (c *Client) GetStatus() Status { return c.Multiplexer.GetStatus(c.key) }

// GetMajorityView returns Condition.Majority.
func (c *Client) GetMajorityView() session.MajorityView { return c.GetCondition(c.key).Majority }

// HasConnectedMajority returns Condition.IsConnected.
func (c *Client) HasConnectedMajority() bool { return c.GetCondition(c.key).IsConnected }

// IsUnresponsive returns Condition.IsUnresponsive.
func (c *Client) IsUnresponsive() bool { return c.GetCondition(c.key).IsUnresponsive }

// GetAnswerAge returns Condition.AnswerAge.
func (c *Client) GetAnswerAge() time.Duration { return c.GetCondition(c.key).AnswerAge }

// EndorseNode returns the key's endorsement, or nil.
func (c *Client) EndorseNode(nodeKey chain.PublicKey) *chain.Endorsement {
	if endorsements := c.ListEndorsements(nodeKey); len(endorsements) > 0 {
		return endorsements[0]
	}
	return nil
}
