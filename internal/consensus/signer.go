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
func (machine *Machine) canVote() bool {
	record := machine.signer.record
	return machine.height.ownIndex != noValidator && record != nil && record.Mark.Height <= machine.height.number
}

func (machine *Machine) isRoundBurned() bool {
	return machine.round.isBurned || machine.signer.record.Burn.Covers(machine.height.number, machine.round.number)
}

func (machine *Machine) isMarkInLaterRound() bool {
	record := machine.signer.record
	return record != nil && record.Mark.Height == machine.height.number && record.Mark.Round > machine.round.number
}

// newRequest returns a request for the current round, with the certificates that led to it.
func (machine *Machine) newRequest(step chain.Step, block chain.BlockID) protocol.SignRequest {
	request := protocol.SignRequest{
		Message:          chain.Message{Position: chain.Position{Height: machine.height.number, Round: machine.round.number, Step: step}, Block: block},
		ProofOfLockRound: noRound, LastCommit: machine.getLastCommit(), RoundCertificate: machine.round.certificate,
	}
	// A signer that has taken the lock over from another cluster lacks its polka.
	if lock := machine.height.lock; lock.round != noRound && block.IsNil() {
		request.Polka = machine.height.blocks.get(lock.block).polka
	}
	return request
}

func (machine *Machine) sendRequest(request protocol.SignRequest) {
	machine.signer.highestRequest = request.Message.Position
	machine.emit(Sign{Request: request})
}

func (machine *Machine) requestProposal(block *trackedBlock) {
	request := machine.newRequest(chain.StepProposal, block.id)
	if request.Message.POLRound = machine.getProofOfLockRound(block); request.Message.POLRound != noRound {
		request.Polka = block.polka
	}
	machine.sendRequest(request)
}

func (machine *Machine) requestPrevote(id chain.BlockID) {
	request := machine.newRequest(chain.StepPrevote, id)
	if !id.IsNil() {
		block := machine.height.blocks.get(id)
		if request.ProofOfLockRound = machine.getProofOfLockRound(block); request.ProofOfLockRound != noRound {
			request.Polka = block.polka
		}
	}
	machine.setStep(chain.StepPrevote)
	machine.sendRequest(request)
}

func (machine *Machine) requestPrecommit(id chain.BlockID) {
	request := machine.newRequest(chain.StepPrecommit, id)
	if !id.IsNil() {
		request.Polka = machine.height.blocks.get(id).polka
		machine.adoptLock(machine.round.number, id)
	}
	machine.setStep(chain.StepPrecommit)
	machine.sendRequest(request)
}

func (machine *Machine) requestSkip() {
	machine.setStep(chain.StepSkip)
	machine.sendRequest(machine.newRequest(chain.StepSkip, chain.BlockID{}))
}

// precommitDecidedBlock adds the key to a commit that formed without it, if the slot is still open.
// It runs before any request of the next height, which would close that slot.
func (machine *Machine) precommitDecidedBlock() {
	decided, record := machine.height.decision, machine.signer.record
	if decided == nil {
		decided = machine.previous
	}
	if decided == nil || record == nil || decided.ownIndex == noValidator || decided.finished.members.Has(decided.ownIndex) {
		return
	}
	commit := decided.commit
	// A mark at or just above the slot is no reason to stay silent: the key's other node may have had
	// the precommit signed and died before spreading it.
	if machine.signer.highestRequest.Compare(commit.Position) >= 0 || record.Mark.Height > commit.Height+1 || record.Burn.Covers(commit.Height, commit.Round) {
		return
	}
	request := protocol.SignRequest{Message: commit.Message, ProofOfLockRound: noRound, LastCommit: decided.lastCommit, Polka: commit}
	if commit.Round > 0 {
		request.RoundCertificate = chain.Certificate{commit}
	}
	machine.sendRequest(request)
}

func (machine *Machine) handleSignResult(result protocol.SignResult) {
	if result.Outcome == protocol.OutcomeSigned {
		machine.signer.isPrimarySilent = result.PrimarySilent
		machine.addOwnMessage(result.Signed)
		return
	}
	round, requested := &machine.round, result.Requested
	if requested.Height != machine.height.number || machine.height.decision != nil || result.Outcome == protocol.OutcomeExpired {
		return
	}
	if result.Outcome == protocol.OutcomeLocked {
		machine.adoptSignerLock(result.Lock)
	}
	if requested.Round != round.number {
		return
	}
	needsNil := result.Outcome == protocol.OutcomeLocked || result.Outcome == protocol.OutcomeNilOnly
	switch {
	case result.Outcome == protocol.OutcomeBurned:
		round.isBurned = true
	case requested.Step != round.step || requested.Step == chain.StepProposal:
	case needsNil && requested.Step == chain.StepPrevote && !requested.Block.IsNil():
		machine.requestPrevote(chain.BlockID{})
	default:
		round.refusedAt.setOnce(machine.now)
	}
}

// addOwnMessage counts and spreads a signature of the node's key. It need not be the message that
// this node asked for, and the node that did may have died before spreading it.
func (machine *Machine) addOwnMessage(signed chain.SignedMessage) {
	height := &machine.height
	if signed.Step == chain.StepProposal {
		machine.addOwnProposal(signed)
		return
	}
	index := noValidator
	if signed.Height == height.number {
		index = height.ownIndex
	} else if signed.Height == height.number-1 && machine.previous != nil {
		index = machine.findOwnIndex(machine.previous.validators)
	}
	if index == noValidator {
		return
	}
	if signed.Height == height.number && signed.Step == chain.StepPrecommit {
		machine.adoptLock(signed.Round, signed.Block)
	}
	machine.recoverVotes(chain.NewVoteGroup(index, signed))
}

func (machine *Machine) findOwnIndex(validators *chain.ValidatorSet) int {
	if machine.config.PublicKey != nil {
		if index, isValidator := validators.IndexOf(machine.ownAddress); isValidator {
			return index
		}
	}
	return noValidator
}

func (machine *Machine) recoverVotes(group *chain.VoteGroup) {
	machine.emit(PublishVotes{Group: group})
	machine.addVotes(group)
}

func (machine *Machine) adoptSignerLock(lock protocol.Lock) {
	if lock.Height == machine.height.number {
		machine.adoptLock(lock.Round, lock.Block)
	}
}

func (machine *Machine) handleRecord(record protocol.Record) {
	machine.signer.record = &record
	if machine.height.number > 0 {
		machine.applyRecord()
	}
}

// applyRecord restores what the signer holds for the current height. After a power loss its
// certificates can be the only proof of a commit, a round change or a polka.
func (machine *Machine) applyRecord() {
	record := machine.signer.record
	if record == nil {
		return
	}
	machine.adoptSignerLock(record.Lock)
	for _, group := range append(chain.Certificate{record.Commit, record.Polka}, record.RoundCertificate...) {
		if group != nil && group.Height == machine.height.number {
			machine.recoverVotes(group)
		}
	}
	if machine.height.decision == nil && machine.round.votes.hasClosingQuorum() && machine.isMarkInLaterRound() {
		machine.advanceRound()
	}
	for _, signed := range record.Issued {
		if signed.Height == machine.height.number {
			machine.addOwnMessage(signed)
		}
	}
}
