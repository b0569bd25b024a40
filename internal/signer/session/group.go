package session

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session/base"
	"github.com/haltsafe/haltsafe/internal/signer/session/recovery"
)

// KeyResult ends a request of Key.
type KeyResult struct {
	Key chain.PublicKey
	protocol.SignResult
}

// KeyRecord is the changed read-back of Key.
type KeyRecord struct {
	Key chain.PublicKey
	*protocol.Record
}

// GroupRecovery is a payload that the node sends as the validator From. A zero To means all nodes.
type GroupRecovery struct {
	From, To chain.Address
	Payload  []byte
	// IsVeto marks vetoes, and requests that a clone must see. The network must not delay them.
	IsVeto bool
}

// GroupOutput is the Output of all keys.
type GroupOutput struct {
	Frames     []base.Frame
	Results    []KeyResult
	Extensions []protocol.SignedExtension
	Records    []KeyRecord
	Claims     []*chain.Claim
	Recovery   []GroupRecovery
	Errors     []error
	// Deadline is the time of the next HandleTick, or zero if none is due.
	Deadline time.Duration
}

// Group runs a Session for each key of one node. An endpoint is a connection, which any number of keys may share. It is
// not safe for concurrent use.
type Group struct {
	config Config
	// members are ordered by public key.
	members          []*member
	membersByID      map[protocol.KeyID]*member
	membersByAddress map[chain.Address]*member
	proofs           *base.Shared
	recoveries       recovery.Shared
	// touched are the members that have had an input since the last Flush.
	touched       []*member
	roundTrips    map[int]time.Duration
	view          protocol.View
	overloadDelay time.Duration
	// now is the time of the latest input.
	now time.Duration
}

type member struct {
	*Session
	deadline  time.Duration
	isTouched bool
}

// NewGroup returns a group without keys. It ignores config.PublicKey.
func NewGroup(config Config) *Group {
	proofs := base.NewShared()
	proofs.NodeRandom = config.Random
	return &Group{
		config: config, membersByID: map[protocol.KeyID]*member{}, membersByAddress: map[chain.Address]*member{},
		proofs: proofs, roundTrips: map[int]time.Duration{},
	}
}

func (g *Group) searchMember(key chain.PublicKey) (index int, found bool) {
	return slices.BinarySearchFunc(g.members, key, func(m *member, key chain.PublicKey) int {
		return bytes.Compare(m.context.PublicKey[:], key[:])
	})
}

func (g *Group) findMember(key chain.PublicKey) *member {
	if index, found := g.searchMember(key); found {
		return g.members[index]
	}
	return nil
}

// FindSession returns the session of key, or nil. The caller may only read it.
func (g *Group) FindSession(key chain.PublicKey) *Session {
	if m := g.findMember(key); m != nil {
		return m.Session
	}
	return nil
}

// ListKeys returns the keys in ascending order.
func (g *Group) ListKeys() []chain.PublicKey {
	keys := make([]chain.PublicKey, len(g.members))
	for index, m := range g.members {
		keys[index] = m.context.PublicKey
	}
	return keys
}

// AddKey starts a session with the latest view and no endpoint, unless key has one.
func (g *Group) AddKey(now time.Duration, key chain.PublicKey) {
	index, found := g.searchMember(key)
	if found {
		return
	}
	config := g.config
	config.PublicKey = key
	// Keys that refreshed their statuses at the same height would delay its votes.
	config.Random += protocol.GetTag([32]byte(key))
	added := &member{Session: newSession(config, g.proofs, &g.recoveries)}
	g.members = slices.Insert(g.members, index, added)
	g.proofs.KeyCount++
	g.membersByID[added.context.KeyID] = added
	g.membersByAddress[added.context.Address] = added
	if g.view.State != nil {
		g.touchMember(now, added).SetView(now, g.view)
	}
}

// RemoveKey ends the session of key. Its open requests get no result.
func (g *Group) RemoveKey(key chain.PublicKey) {
	if index, found := g.searchMember(key); found {
		removed := g.members[index]
		g.proofs.KeyCount--
		delete(g.membersByID, removed.context.KeyID)
		delete(g.membersByAddress, removed.context.Address)
		g.members = slices.Delete(g.members, index, index+1)
		g.touched = slices.DeleteFunc(g.touched, func(m *member) bool { return m == removed })
	}
}

// touchMember prepares m for an input, and has the next Flush advance it.
func (g *Group) touchMember(now time.Duration, m *member) *Session {
	if !m.isTouched {
		m.isTouched = true
		g.touched = append(g.touched, m)
	}
	g.now = now
	m.HandleTick(now)
	m.SetOverloadDelay(g.overloadDelay)
	return m.Session
}

// SetOverloadDelay is Session.SetOverloadDelay for all keys.
func (g *Group) SetOverloadDelay(delay time.Duration) { g.overloadDelay = delay }

// SetNodeCloneTime says when another process has last proven that it has the node's key. Zero means that none runs.
func (g *Group) SetNodeCloneTime(provenAt time.Duration) { g.proofs.NodeCloneTime = provenAt }

// SetView is Session.SetView for all keys.
func (g *Group) SetView(now time.Duration, view protocol.View) {
	g.view = view
	for _, m := range g.members {
		g.touchMember(now, m).SetView(now, view)
	}
}

// ObservePassedView is Session.ObservePassedView for all keys.
func (g *Group) ObservePassedView(view protocol.View) {
	for _, m := range g.members {
		m.ObservePassedView(view)
	}
}

// Sign asks for a signature of key. An unknown key gets no result.
func (g *Group) Sign(now time.Duration, key chain.PublicKey, request protocol.SignRequest) {
	if m := g.findMember(key); m != nil {
		g.touchMember(now, m).Sign(now, request)
	}
}

// SignExtension asks each of keys to sign a vote extension.
func (g *Group) SignExtension(now time.Duration, keys []chain.PublicKey, precommit chain.Message, data []byte) {
	for _, key := range keys {
		if m := g.findMember(key); m != nil {
			g.touchMember(now, m).SignExtension(now, precommit, data)
		}
	}
}

// RequestRecord starts a read of the record of key.
func (g *Group) RequestRecord(now time.Duration, key chain.PublicKey) {
	if m := g.findMember(key); m != nil {
		g.touchMember(now, m).RequestRecord(now)
	}
}

// ObserveSignature reports a verified signature of key that the network has shown.
func (g *Group) ObserveSignature(key chain.PublicKey, signed chain.SignedMessage) {
	if m := g.findMember(key); m != nil {
		recordSignature(m.context, signed)
	}
}

// ObserveVotes is ObserveSignature for each key that has a vote in votes.
func (g *Group) ObserveVotes(validators *chain.ValidatorSet, votes *chain.VoteGroup) {
	for _, m := range g.members {
		m.observeGroup(validators, votes)
	}
}

// HandleConnected reports a new connection to a replica, whose credential covers keys.
func (g *Group) HandleConnected(now time.Duration, endpointID int, keys []chain.PublicKey) {
	g.HandleDisconnected(now, endpointID)
	for _, key := range keys {
		if m := g.findMember(key); m != nil {
			g.touchMember(now, m).HandleConnected(now, endpointID)
		}
	}
}

// HandleDisconnected reports that the connection has ended.
func (g *Group) HandleDisconnected(now time.Duration, endpointID int) {
	delete(g.roundTrips, endpointID)
	for _, m := range g.members {
		if m.context.FindEndpoint(endpointID) != nil {
			g.touchMember(now, m).HandleDisconnected(now, endpointID)
		}
	}
}

// HandleRoundTrip reports the shortest round trip that has been measured to the replica at endpointID.
func (g *Group) HandleRoundTrip(endpointID int, roundTrip time.Duration) {
	if g.roundTrips[endpointID] == roundTrip {
		return
	}
	g.roundTrips[endpointID] = roundTrip
	for _, m := range g.members {
		m.HandleRoundTrip(endpointID, roundTrip)
	}
}

// HandleFrame passes a frame from the replica at endpointID to the session of its key.
func (g *Group) HandleFrame(now time.Duration, endpointID int, frame *protocol.ReplicaFrame) {
	if m := g.membersByID[frame.Key]; m != nil {
		g.touchMember(now, m).HandleFrame(now, endpointID, frame)
	}
}

// HandleTick advances the clock of the sessions that have a timer due.
func (g *Group) HandleTick(now time.Duration) {
	for _, m := range g.members {
		if m.deadline != 0 && m.deadline <= now {
			g.touchMember(now, m)
		}
	}
}

// Flush advances the sessions that have had an input, and returns their output.
func (g *Group) Flush() (output GroupOutput) {
	var messages []queuedMessage
	for len(g.touched) > 0 {
		touched, deliveredCount := g.touched, len(messages)
		g.touched = nil
		for _, m := range touched {
			m.isTouched = false
			for _, queued := range m.flushInto(&output) {
				if len(g.members) == 1 {
					from := m.context.Address
					isVeto := queued.To == from && recovery.NewMessage(from, queued).IsForAuthor
					output.Recovery = append(output.Recovery, GroupRecovery{from, queued.To, queued.Payload, isVeto})
				} else {
					messages = append(messages, queuedMessage{recovery.NewMessage(m.context.Address, queued), queued})
				}
			}
		}
		for _, message := range messages[deliveredCount:] {
			g.deliverLocally(message)
		}
	}
	output.Recovery = append(output.Recovery, packMessages(slices.DeleteFunc(messages, g.isLocalAnswer))...)
	for _, m := range g.members {
		if m.deadline != 0 && (output.Deadline == 0 || m.deadline < output.Deadline) {
			output.Deadline = m.deadline
		}
	}
	return output
}

// flushInto returns the recovery messages, and adds the rest of the session's output to output.
func (m *member) flushInto(output *GroupOutput) []Recovery {
	own, key := m.Flush(), m.context.PublicKey
	m.deadline = own.Deadline
	output.Frames = append(output.Frames, own.Frames...)
	output.Claims = append(output.Claims, own.Claims...)
	output.Extensions = append(output.Extensions, own.Extensions...)
	for _, result := range own.Results {
		output.Results = append(output.Results, KeyResult{key, result})
	}
	if own.Record != nil {
		output.Records = append(output.Records, KeyRecord{key, own.Record})
	}
	for _, err := range own.Errors {
		output.Errors = append(output.Errors, fmt.Errorf("validator %v: %w", m.context.Address, err))
	}
	return own.Recovery
}
