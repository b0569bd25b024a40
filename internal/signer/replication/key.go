package replication

import (
	"fmt"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

// keyState is all that a replica holds for one key: its safety state, and what serves its nodes.
type keyState struct {
	id protocol.KeyID
	*safety.KeyState
	// leaseStop is stored with the safety state.
	leaseStop lease.Stop
	// recoveryHeight is stored too. It is the first height above the mark at a stock key's last recovery, and zero once
	// a commit from that height on has this cluster's precommit.
	recoveryHeight int64

	// Key, policy, signer and chain are set while the key is active. verifier is nil for a stock key.
	protocol.Key
	policy   policy
	signer   Signer
	chain    *chainState
	verifier *keyVerifier

	// durableRetirement is the one that the status shows: a handover must not outlive it.
	durableRetirement   *protocol.Retirement
	firstClaim          *protocol.FirstClaim
	firstClaimSignBytes []byte
	reads               []*majorityRead
	// unsavedRegistrationCount counts the effects with HasRegistered that are not durable yet.
	unsavedRegistrationCount int
	// parked holds the requests that wait for a certificate.
	parked     []*request
	closedSlot closedSlot

	nodes []*subscription
	// relayedReport stands in for the nodes' reports until one of them sends its own.
	relayedReport *protocol.Report
	// haltHeight is that of the last confirmed halt that a node has reported, and reportTime the time of any last report.
	haltHeight int64
	reportTime time.Duration
	// trustError says why the chain that a node of the key last showed does not follow from the trust root.
	trustError error
	// primaryHeight is the last height that a primary node has requested.
	primaryHeight int64
	missed        []protocol.MissedBlocks
	misses        missCounter
	// plannedStop outlasts the restart of the node that has reported it.
	plannedStop plannedStop
	stockKeyState

	// These say that the key is listed in the pending batch, in changedKeys and in its chain's parkedKeys.
	isDirty, isChanged, isParked bool
}

// getRecord returns the state of a key, and creates one with an unknown past if there is none.
func (s *logState) getRecord(id protocol.KeyID) *keyState {
	key := s.records[id]
	if key == nil {
		key = &keyState{id: id, KeyState: safety.NewKeyState(s.owner, id)}
		s.records[id] = key
	}
	return key
}

// findKey returns an active key, or nil.
func (r *Replica) findKey(id protocol.KeyID) *keyState {
	if key := r.records[id]; key != nil && key.isActive() {
		return key
	}
	return nil
}

func (k *keyState) isActive() bool { return k.chain != nil }

// apply passes event to the key's safety state, and carries out the effects.
func (r *Replica) apply(key *keyState, event safety.Event) error {
	effects, err := key.Apply(event)
	r.applyEffects(key, effects)
	return err
}

// mustApply is apply for an event that cannot be refused.
func (r *Replica) mustApply(key *keyState, event safety.Event) {
	if err := r.apply(key, event); err != nil {
		panic(fmt.Sprintf("apply %T to key %v: %v", event, key.id, err))
	}
}

func (r *Replica) applyEffects(key *keyState, effects safety.Effects) {
	for _, entry := range effects.Accepted {
		r.logVote(key, entry, safety.Effects{})
	}
	for _, certificate := range effects.Certificates {
		r.storeCertificate(key.chain, certificate)
	}
	if effects.MustSave {
		r.saveAttesterState(key.chain)
		r.saveKey(key)
		if retirement := key.GetMigration().Retirement; retirement != key.durableRetirement {
			r.runWhenDurable(func() {
				key.durableRetirement = retirement
				r.announceStatus(key)
			})
		}
	}
	if effects.HasRegistered {
		key.unsavedRegistrationCount++
		r.runWhenDurable(func() { key.unsavedRegistrationCount-- })
	}
	if effects.IsStatusChanged {
		r.announceStatus(key)
		key.publishView()
	}
	for _, notice := range effects.Notices {
		r.emitEvent(key, notice.Kind, notice.Detail)
	}
	if effects.MustJoin {
		r.sendJoins(key)
	}
}

func (k *keyState) publishView() {
	if k.verifier != nil {
		k.verifier.view.Store(&keyView{k.GetRequester(), k.GetCustody()})
	}
}
