package consensus

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// newRequest returns a request for the current round, with the certificates that led to it.
func (m *Machine) newRequest(key *ownKey, step chain.Step, block chain.BlockID) protocol.SignRequest {
	request := protocol.SignRequest{
		Message: chain.Message{
			Position: chain.Position{Height: m.height.number, Round: m.round.number, Step: step}, Block: block,
		},
		ProofOfLockRound: noRound, LastCommit: m.getLastCommit(), RoundCertificate: m.round.certificate,
	}
	// A signer that has taken the lock over from another cluster lacks its polka.
	if key.lock.round != noRound && block.IsNil() {
		request.Polka = m.height.blocks.get(key.lock.block).polka
	}
	return request
}

// sendRequest adds request to the last effect if that is a Sign, so that the requests of a step go out together.
func (m *Machine) sendRequest(key *ownKey, request protocol.SignRequest) {
	key.highestRequest = request.Message.Position
	var sign Sign
	if last := len(m.effects) - 1; last >= 0 {
		if previous, isSign := m.effects[last].(Sign); isSign {
			sign, m.effects = previous, m.effects[:last]
		}
	}
	if sign.Requests == nil {
		sign.Requests = slices.Grow(sign.Requests, len(m.keys))
	}
	sign.Requests = append(sign.Requests, KeyRequest{Key: key.publicKey, SignRequest: request})
	m.emit(sign)
}

func (m *Machine) requestProposal(key *ownKey, block *trackedBlock) {
	request := m.newRequest(key, chain.StepProposal, block.id)
	if request.Message.POLRound = m.getProofOfLockRound(block); request.Message.POLRound != noRound {
		request.Polka = block.polka
	}
	m.sendRequest(key, request)
}

func (m *Machine) requestPrevote(key *ownKey, id chain.BlockID) {
	request := m.newRequest(key, chain.StepPrevote, id)
	if !id.IsNil() {
		block := m.height.blocks.get(id)
		if request.ProofOfLockRound = m.getProofOfLockRound(block); request.ProofOfLockRound != noRound {
			request.Polka = block.polka
		}
	}
	m.setStep(key, chain.StepPrevote)
	m.sendRequest(key, request)
}

func (m *Machine) requestPrecommit(key *ownKey, id chain.BlockID) {
	request := m.newRequest(key, chain.StepPrecommit, id)
	if !id.IsNil() {
		request.Polka = m.height.blocks.get(id).polka
		m.adoptLock(key, m.round.number, id)
	}
	m.setStep(key, chain.StepPrecommit)
	m.sendRequest(key, request)
}

func (m *Machine) requestSkip(key *ownKey) {
	m.setStep(key, chain.StepSkip)
	m.sendRequest(key, m.newRequest(key, chain.StepSkip, chain.BlockID{}))
}

// precommitDecidedBlock adds each key whose slot is still open to a commit that formed without it.
// It runs before any request of the next height, which would close that slot.
func (m *Machine) precommitDecidedBlock() {
	decided := m.height.decision
	if decided == nil {
		decided = m.previous
	}
	if decided == nil || !decided.acceptsLatePrecommits {
		return
	}
	commit := decided.commit
	for _, key := range m.keys {
		index := m.getIndexAt(key, commit.Height)
		if index == noValidator || decided.finished.members.Has(index) || !key.mayPrecommitLate(commit.Position) {
			continue
		}
		request := protocol.SignRequest{
			Message: commit.Message, ProofOfLockRound: noRound, LastCommit: decided.lastCommit, Polka: commit,
		}
		if commit.Round > 0 {
			request.RoundCertificate = chain.Certificate{commit}
		}
		m.sendRequest(key, request)
	}
}

// mayPrecommitLate allows a mark at or just above slot: the key's other node may have had the precommit signed and died
// before spreading it.
func (k *ownKey) mayPrecommitLate(slot chain.Position) bool {
	return k.record != nil && k.highestRequest.Compare(slot) < 0 && k.record.HighWaterMark.Height <= slot.Height+1 &&
		!k.record.FencedRounds.Covers(slot.Height, slot.Round)
}
