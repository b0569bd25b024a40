package consensus

import (
	"github.com/haltsafe/haltsafe/internal/chain"
)

// Status is a snapshot of the machine for reports. Rounds are -1 and IDs nil where there is none.
type Status struct {
	Height int64
	Round  int32
	// Step is that of the node's last vote in Round with any key, and StepProposal before the first prevote.
	Step                 chain.Step
	Decided              bool
	ValidRound           int32
	ValidBlock, Proposal chain.BlockID
	// Prevotes and Precommits list the validators whose votes in Round have been counted.
	Prevotes, Precommits chain.Bitmap
}

// KeyStatus is the part of the machine's state that belongs to one key.
type KeyStatus struct {
	// Step is that of the key's last vote in the current round, and StepProposal before its prevote.
	Step        chain.Step
	LockedRound int32
	LockedBlock chain.BlockID
}

// Status returns the machine's current state.
func (m *Machine) Status() Status {
	status := Status{
		Height: m.height.number, Round: m.round.number, Step: chain.StepProposal, Decided: m.height.decision != nil,
		ValidRound: noRound,
	}
	for _, key := range m.keys {
		status.Step = max(status.Step, key.round.step)
	}
	if polka := m.height.validPolka; polka != nil {
		status.ValidRound, status.ValidBlock = polka.Round, polka.Block
	}
	if m.round.proposal != nil {
		status.Proposal = m.round.proposal.Block
	}
	if votes := m.round.votes; votes != nil {
		status.Prevotes, status.Precommits = votes.prevotes.voters.Clone(), votes.precommits.voters.Clone()
	}
	return status
}

// GetKeyStatus returns no step and no lock for a key that the node does not hold.
func (m *Machine) GetKeyStatus(publicKey chain.PublicKey) KeyStatus {
	key := m.keysByPublicKey[publicKey]
	if key == nil {
		return KeyStatus{LockedRound: noRound}
	}
	return KeyStatus{Step: key.round.step, LockedRound: key.lock.round, LockedBlock: key.lock.block}
}
