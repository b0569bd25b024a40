package consensus

import (
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// signerState is what the machine knows about its key, across heights.
type signerState struct {
	// record is nil until the first read-back.
	record *protocol.Record
	// highestRequest is the last slot that this node has asked for.
	highestRequest  chain.Position
	isPrimarySilent bool
}

// canVote is false until the key's votes have been read back, and while the key is known to have
// signed at a later height.
func (m *Machine) canVote() bool {
	record := m.signer.record
	return m.height.ownIndex != noValidator && record != nil && record.HighWaterMark.Height <= m.height.number
}

func (m *Machine) isRoundBurned() bool {
	return m.round.isBurned || m.signer.record.FencedRounds.Covers(m.height.number, m.round.number)
}

func (m *Machine) isMarkInLaterRound() bool {
	record := m.signer.record
	return record != nil && record.HighWaterMark.Height == m.height.number && record.HighWaterMark.Round > m.round.number
}

// newRequest returns a request for the current round, with the certificates that led to it.
func (m *Machine) newRequest(step chain.Step, block chain.BlockID) protocol.SignRequest {
	request := protocol.SignRequest{
		Message: chain.Message{
			Position: chain.Position{Height: m.height.number, Round: m.round.number, Step: step}, Block: block,
		},
		ProofOfLockRound: noRound, LastCommit: m.getLastCommit(), RoundCertificate: m.round.certificate,
	}
	// A signer that has taken the lock over from another cluster lacks its polka.
	if lock := m.height.lock; lock.round != noRound && block.IsNil() {
		request.Polka = m.height.blocks.get(lock.block).polka
	}
	return request
}

func (m *Machine) sendRequest(request protocol.SignRequest) {
	m.signer.highestRequest = request.Message.Position
	m.emit(Sign{Request: request})
}

func (m *Machine) requestProposal(block *trackedBlock) {
	request := m.newRequest(chain.StepProposal, block.id)
	if request.Message.POLRound = m.getProofOfLockRound(block); request.Message.POLRound != noRound {
		request.Polka = block.polka
	}
	m.sendRequest(request)
}

func (m *Machine) requestPrevote(id chain.BlockID) {
	request := m.newRequest(chain.StepPrevote, id)
	if !id.IsNil() {
		block := m.height.blocks.get(id)
		if request.ProofOfLockRound = m.getProofOfLockRound(block); request.ProofOfLockRound != noRound {
			request.Polka = block.polka
		}
	}
	m.setStep(chain.StepPrevote)
	m.sendRequest(request)
}

func (m *Machine) requestPrecommit(id chain.BlockID) {
	request := m.newRequest(chain.StepPrecommit, id)
	if !id.IsNil() {
		request.Polka = m.height.blocks.get(id).polka
		m.adoptLock(m.round.number, id)
	}
	m.setStep(chain.StepPrecommit)
	m.sendRequest(request)
}

func (m *Machine) requestSkip() {
	m.setStep(chain.StepSkip)
	m.sendRequest(m.newRequest(chain.StepSkip, chain.BlockID{}))
}

// precommitDecidedBlock adds the key to a commit that formed without it, if the slot is still open.
// It runs before any request of the next height, which would close that slot.
func (m *Machine) precommitDecidedBlock() {
	decided, record := m.height.decision, m.signer.record
	if decided == nil {
		decided = m.previous
	}
	if decided == nil || record == nil || decided.ownIndex == noValidator ||
		decided.finished.members.Has(decided.ownIndex) {
		return
	}
	commit := decided.commit
	// A mark at or just above the slot is no reason to stay silent: the key's other node may have had
	// the precommit signed and died before spreading it.
	if m.signer.highestRequest.Compare(commit.Position) >= 0 ||
		record.HighWaterMark.Height > commit.Height+1 || record.FencedRounds.Covers(commit.Height, commit.Round) {
		return
	}
	request := protocol.SignRequest{
		Message: commit.Message, ProofOfLockRound: noRound, LastCommit: decided.lastCommit, Polka: commit,
	}
	if commit.Round > 0 {
		request.RoundCertificate = chain.Certificate{commit}
	}
	m.sendRequest(request)
}

func (m *Machine) handleSignResult(result protocol.SignResult) {
	if result.Outcome == protocol.OutcomeSigned {
		m.signer.isPrimarySilent = result.PrimarySilent
		m.addOwnMessage(result.Signed)
		return
	}
	round, requested := &m.round, result.Requested
	if requested.Height != m.height.number || m.height.decision != nil || result.Outcome == protocol.OutcomeExpired {
		return
	}
	if result.Outcome == protocol.OutcomeLocked {
		m.adoptSignerLock(result.Lock)
	}
	if requested.Round != round.number {
		return
	}
	needsNil := result.Outcome == protocol.OutcomeLocked || result.Outcome == protocol.OutcomeNilOnly
	switch {
	case result.Outcome == protocol.OutcomeFencedRound:
		round.isBurned = true
	case requested.Step != round.step || requested.Step == chain.StepProposal:
	case needsNil && requested.Step == chain.StepPrevote && !requested.Block.IsNil():
		m.requestPrevote(chain.BlockID{})
	default:
		round.refusedAt.setOnce(m.now)
	}
}

// addOwnMessage counts and spreads a signature of the node's key. It need not be the message that
// this node asked for, and the node that did may have died before spreading it.
func (m *Machine) addOwnMessage(signed chain.SignedMessage) {
	height := &m.height
	if signed.Step == chain.StepProposal {
		m.addOwnProposal(signed)
		return
	}
	index := noValidator
	if signed.Height == height.number {
		index = height.ownIndex
	} else if signed.Height == height.number-1 && m.previous != nil {
		index = m.findOwnIndex(m.previous.validators)
	}
	if index == noValidator {
		return
	}
	if signed.Height == height.number && signed.Step == chain.StepPrecommit {
		m.adoptLock(signed.Round, signed.Block)
	}
	m.recoverVotes(chain.NewVoteGroup(index, signed))
}

func (m *Machine) findOwnIndex(validators *chain.ValidatorSet) int {
	if m.config.PublicKey != nil {
		if index, isValidator := validators.IndexOf(m.ownAddress); isValidator {
			return index
		}
	}
	return noValidator
}

func (m *Machine) recoverVotes(group *chain.VoteGroup) {
	m.emit(PublishVotes{Group: group})
	m.addVotes(group)
}

func (m *Machine) adoptSignerLock(lock protocol.Lock) {
	if lock.Height == m.height.number {
		m.adoptLock(lock.Round, lock.Block)
	}
}

func (m *Machine) handleRecord(record protocol.Record) {
	m.signer.record = &record
	if m.height.number > 0 {
		m.applyRecord()
	}
}

// applyRecord restores what the signer holds for the current height. After a power loss its
// certificates can be the only proof of a commit, a round change or a polka.
func (m *Machine) applyRecord() {
	record := m.signer.record
	if record == nil {
		return
	}
	m.adoptSignerLock(record.Lock)
	for _, group := range append(chain.Certificate{record.Commit, record.Polka}, record.RoundCertificate...) {
		if group != nil && group.Height == m.height.number {
			m.recoverVotes(group)
		}
	}
	if m.height.decision == nil && m.round.votes.hasClosingQuorum() && m.isMarkInLaterRound() {
		m.advanceRound()
	}
	for _, signed := range record.Issued {
		if signed.Height == m.height.number {
			m.addOwnMessage(signed)
		}
	}
}
