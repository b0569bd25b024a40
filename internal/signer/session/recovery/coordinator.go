// Package recovery gathers the attestations that a fenced replica needs during a halt. So that n validators that all
// need a proof cost 2n unicasts and two broadcasts, and not n broadcasts of n answers, a node has three roles:
//
//  1. Each requester sends its replicas' nonces to one collector.
//  2. The collector broadcasts one challenge with all of them.
//  3. Each attester has its replicas answer the challenge, and sends the collector that attestation.
//  4. The collector broadcasts the bundle, from which each requester assembles evidence for its replicas.
//
// Replicas verify the evidence, so any role can delay a proof, but none can forge one.
package recovery

import (
	"bytes"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/chain/chainpb"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session/base"
	"github.com/haltsafe/haltsafe/internal/signer/session/recovery/recoverypb"
)

// GetCollectionPeriod returns the time between two challenges of one collector.
func GetCollectionPeriod(state *chain.State) time.Duration {
	return 300*time.Millisecond + time.Duration(state.Validators.Len())*time.Millisecond
}

// Coordinator admits recovery messages, and passes each to its role.
type Coordinator struct {
	context   *base.Context
	shared    *Shared
	vetoes    vetoRelay
	announcer announcer
	early     earlyRequester
	// roles is nil until the current height needs one.
	roles   *roles
	decided decidedHeight
}

// roles is the state of one height.
type roles struct {
	*base.Context
	*sharedHeight
	// isDecided is set once the node has left the height.
	isDecided bool
	// period is GetCollectionPeriod, lengthened in an overload.
	period time.Duration
	// send delivers a message to a validator, or with a zero address to all, this node included.
	send      func(to chain.Address, message any)
	election  election
	requester requester
	grants    grantRequester
	collector collector
	attester  attester
}

// NewCoordinator returns a coordinator that needs a view before any other call.
func NewCoordinator(context *base.Context, shared *Shared) *Coordinator {
	return &Coordinator{
		context: context, shared: shared, vetoes: vetoRelay{Context: context}, announcer: announcer{Context: context},
		early: earlyRequester{Context: context, shared: shared},
	}
}

func (c *Coordinator) loadRoles() *roles {
	if c.roles == nil {
		state := c.context.View.State
		r := &roles{Context: c.context, sharedHeight: c.shared.loadHeight(state)}
		r.send = c.sendMessage
		r.election.roles = r
		r.requester = requester{roles: r, prover: newProver(c.context, r.sharedHeight, &c.context.View)}
		r.grants = grantRequester{roles: r, prover: newProver(c.context, r.sharedHeight, &c.context.View)}
		r.collector.roles = r
		r.attester.roles = r
		c.roles = r
	}
	c.roles.period = GetCollectionPeriod(c.context.View.State) + c.context.OverloadDelay/2
	c.roles.election.updateTerm()
	return c.roles
}

// StartHeight runs when the view has left the height of previous, which is zero at first.
func (c *Coordinator) StartHeight(previous protocol.View) {
	c.decided, c.roles = newDecidedHeight(previous, c.context.View, c.roles), nil
	// The bundles of a halt that has ended take megabytes.
	c.shared.heights = slices.DeleteFunc(c.shared.heights, func(cached *sharedHeight) bool {
		return cached.state.Height < c.context.View.State.Height && cached.state != c.decided.view.State
	})
	if previous.State != nil {
		c.early.observeView(previous)
	}
	c.early.observeCommit(c.context.View.LastCommit)
}

// ObservePassedView reports a height that catch-up passes.
func (c *Coordinator) ObservePassedView(view protocol.View) {
	if current := c.context.View; current.State != nil && current.State.Height+1 == view.State.Height {
		c.early.observeView(current)
	}
	c.early.observeCommit(view.LastCommit)
	c.early.observeView(view)
}

// GetProgress returns that of the proof which the replica at endpoint needs.
func (c *Coordinator) GetProgress(endpoint *base.Endpoint) Progress {
	if c.context.GetNodeCloneTime() != 0 {
		return Progress{Description: "another node has the node key of this one: stop it, and the proof follows within 30 s"}
	}
	if c.roles == nil {
		return Progress{}
	}
	return c.roles.requester.prover.progress[endpoint]
}

// HandlePayload handles a payload from a node of the validator origin, which is zero for any other sender.
func (c *Coordinator) HandlePayload(origin chain.Address, encoded []byte) {
	for _, message := range DecodeMessages([]chain.Address{origin}, encoded) {
		c.handleMessage(message)
	}
}

func (c *Coordinator) handleMessage(message Message) {
	if c.AdmitMessage(message) {
		c.RelayVetoes(message)
		c.RunRoles(message)
	}
}

// ListCandidates returns the collectors of the current term, best first. The caller must not change the result.
func (c *Coordinator) ListCandidates() []chain.Address { return c.loadRoles().election.candidates }

// AdmitMessage decides for all of the node's keys whether RelayVetoes and RunRoles get message.
func (c *Coordinator) AdmitMessage(message Message) bool {
	r, challenge := c.loadRoles(), message.GetChallenge()
	_, isAttester := r.attesters.FindIndex(message.Author)
	return isAttester && (challenge == nil || bytes.Equal(challenge.Collector, message.Author[:])) &&
		(!message.IsBroadcast() || c.shared.admission.admitBroadcast(r, message.Author, message.encoded))
}

// AwaitsAnswer reports whether message answers a challenge of this coordinator.
func (c *Coordinator) AwaitsAnswer(message Message) bool {
	isAnswered := func(attempt *collectionAttempt) bool {
		return bytes.Equal(attempt.digest[:], message.GetAnswer().GetChallengeDigest())
	}
	return slices.ContainsFunc([]*roles{c.roles, c.decided.roles}, func(r *roles) bool {
		return r != nil && slices.ContainsFunc(r.collector.attempts, isAnswered)
	})
}

// RelayVetoes handles what message says about the key's clones.
func (c *Coordinator) RelayVetoes(message Message) {
	switch isOwn := message.Author == c.context.Address; {
	case message.GetChallenge() != nil:
		c.vetoes.handleChallenge(message.GetChallenge())
	case message.GetRequest() != nil && isOwn:
		c.vetoes.inspectRequests(message.GetRequest())
	case message.GetVeto() != nil && isOwn:
		c.vetoes.deliverVeto(message.GetVeto())
	case message.GetAnnouncements() != nil && isOwn:
		c.announcer.handleAnnouncements(message.GetAnnouncements())
	case message.GetMemberVeto() != nil && isOwn:
		c.announcer.deliverVeto(message.GetMemberVeto())
	}
}

// RunRoles passes message to the requester, the collector or the attester.
func (c *Coordinator) RunRoles(message Message) {
	r, origin, payload, challenge := c.loadRoles(), message.Author, message.Payload, message.GetChallenge()
	switch {
	case payload.Height == r.GetHeight()-1 && concernsGrants(message):
		c.runAtDecidedHeight(func() { c.RunRoles(message) })
	case r.IsLive() && (!mayCollectGrants(c.context) || payload.Height != r.GetHeight()):
		// A node on a live chain takes part only for grants, so that fenced keys there use claims.
	case payload.Height > r.GetHeight():
		c.early.handlePayload(origin, payload)
	case payload.Height < r.GetHeight():
	case challenge != nil:
		r.election.noteCollector(origin)
		r.collector.observeChallenge(challenge)
		r.grants.observeChallenge(challenge)
		r.attester.handleChallenge(challenge)
	case payload.GetRequest() != nil:
		r.collector.handleRequest(origin, payload.GetRequest())
	case payload.GetAnswer() != nil:
		r.collector.handleAnswer(origin, payload.GetAnswer())
	case payload.GetBundle() != nil:
		r.requester.handleBundle(origin, payload.GetBundle())
		r.grants.handleBundle(origin, payload.GetBundle())
	}
}

func (c *Coordinator) sendMessage(to chain.Address, message any) {
	payload := NewPayload(c.context.GetHeight(), message)
	encoded := queuePayload(c.context, to, payload)
	if to == (chain.Address{}) || to == c.context.Address {
		c.handleMessage(Message{Author: c.context.Address, Payload: payload, encoded: encoded})
	}
}

func queuePayload(context *base.Context, to chain.Address, payload *recoverypb.Payload) []byte {
	encoded := chain.MustMarshal(payload)
	context.Output.Recovery = append(context.Output.Recovery, base.Recovery{To: to, Payload: encoded})
	return encoded
}

// HandleControl handles the attestation, the request for a grant and the vetoes of the replica at endpoint.
func (c *Coordinator) HandleControl(endpoint *base.Endpoint, control *protocol.ReplicaControl) {
	if control.GrantRequest != nil || control.Attestation != nil {
		c.passToRoles(endpoint, control)
		c.runAtDecidedHeight(func() { c.passToRoles(endpoint, control) })
	}
	for _, veto := range control.Vetoes {
		c.vetoes.addVeto(veto)
	}
	for _, veto := range control.MemberVetoes {
		c.announcer.sendVeto(veto)
	}
}

func (c *Coordinator) passToRoles(endpoint *base.Endpoint, control *protocol.ReplicaControl) {
	if control.GrantRequest != nil && c.roles != nil {
		c.roles.grants.handleSigned(endpoint, control.GrantRequest)
	}
	if control.Attestation != nil && c.roles != nil {
		c.roles.attester.sendAnswer(endpoint, control.Attestation)
	}
}

// Advance runs whatever is due.
func (c *Coordinator) Advance() {
	c.vetoes.repeatVetoes()
	c.announcer.repeatAnnouncements()
	c.early.provePassedHalt()
	c.runAtDecidedHeight(func() {
		c.roles.grants.advanceGrants()
		c.roles.collector.advanceAttempts()
	})
	isLive, needsGrants := c.context.IsLive(), mayCollectGrants(c.context)
	if !c.context.View.CaughtUp || isLive && !needsGrants {
		return
	}
	r := c.loadRoles()
	if !isLive {
		r.requester.advanceProofs(&c.early)
	}
	if needsGrants {
		r.grants.advanceGrants()
	}
	r.collector.advanceAttempts()
}

// decodePolka returns the valid polka of the height after state in wire if it is above known, and otherwise known.
func decodePolka(state *chain.State, wire *chainpb.VoteGroup, known *chain.VoteGroup) *chain.VoteGroup {
	if wire == nil {
		return known
	}
	polka, err := chain.VoteGroupFromProto(wire)
	if err != nil || polka.Round <= base.GetPolkaRound(known) || polka.Height != state.Height+1 ||
		polka.Step != chain.StepPrevote || polka.Block.IsNil() ||
		state.Validators.VerifyQuorum(state.ChainID, polka) != nil {
		return known
	}
	return polka
}
