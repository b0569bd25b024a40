package consensus

import (
	"maps"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// decision is the commit of one height, with what is needed to complete it afterwards.
type decision struct {
	commit     *chain.VoteGroup
	validators *chain.ValidatorSet
	decidedAt  time.Duration
	// finished lists the validators that can add no precommit to the commit.
	finished voterSet
	// ownIndex is noValidator if the node's key has no late precommit to sign.
	ownIndex int
	// lastCommit is that of the height below, which every sign request carries.
	lastCommit *chain.VoteGroup
}

func (machine *Machine) newDecision(commit *chain.VoteGroup, validators *chain.ValidatorSet) *decision {
	decided := &decision{commit: commit, validators: validators, decidedAt: machine.now, ownIndex: noValidator}
	decided.addLateVotes(commit)
	return decided
}

func (decided *decision) addLateVotes(group *chain.VoteGroup) {
	if group.Round == decided.commit.Round && group.Step >= chain.StepPrecommit {
		decided.finished.add(decided.validators, group.Signers)
	}
}

// decide is line 49. A commit includes honest validators that have validated and stored the block,
// so the node does not wait for the block itself.
func (machine *Machine) decide(commit *chain.VoteGroup) {
	machine.fetchBlock(commit.Block)
	machine.recordDecision(commit)
	machine.emit(Decide{Commit: commit})
}

func (machine *Machine) recordDecision(commit *chain.VoteGroup) {
	height := &machine.height
	height.decision = machine.newDecision(commit, height.validators)
	height.decision.ownIndex, height.decision.lastCommit = height.ownIndex, machine.getLastCommit()
	height.decision.finished.add(height.validators, machine.getRoundVotes(commit.Round).precommitOrSkip.members)
}

func (machine *Machine) getLastCommit() *chain.VoteGroup {
	if machine.previous == nil {
		return nil
	}
	return machine.previous.commit
}

// startHeight is lines 52-54.
func (machine *Machine) startHeight(event StartHeight) {
	if event.Height <= machine.height.number {
		return
	}
	next := heightState{
		number: event.Height, validators: event.Validators, ownIndex: machine.findOwnIndex(event.Validators),
		votes: map[int32]*roundVotes{}, lock: lock{round: noRound}, schedule: schedule{interval: event.BlockInterval, dueAt: machine.now},
	}
	switch finished := &machine.height; {
	case event.LastCommit == nil:
		machine.previous = nil
	case finished.number == 0 || event.Height > finished.number+1:
		machine.previous = machine.newDecision(event.LastCommit, event.LastValidators)
	default:
		if finished.decision == nil {
			machine.recordDecision(event.LastCommit)
		}
		next.schedule.follow(finished.schedule, finished.blocks.get(event.LastCommit.Block).proposedAt)
		next.presence = machine.inheritPresence(event)
		machine.previous = finished.decision
		machine.previous.addLateVotes(event.LastCommit)
	}
	machine.height = next
	machine.enterRound(0, nil, nil)
	machine.applyRecord()
}

// advanceRound is line 67.
func (machine *Machine) advanceRound() {
	if machine.round.hasExpiredTimeout {
		machine.height.timeoutSteps = min(machine.height.timeoutSteps+1, maxTimeoutSteps)
	}
	machine.enterRound(machine.round.number+1, machine.round.votes.buildCertificate(chain.StepPrecommit), nil)
}

// skipToRound is line 56. The votes of trigger bring its round above 1/3.
func (machine *Machine) skipToRound(trigger *chain.VoteGroup) {
	machine.enterRound(trigger.Round, nil, trigger)
}

// enterRound is line 11. It has the certificate that closed the previous round, or the votes that
// trigger a skip, or neither in round 0.
func (machine *Machine) enterRound(number int32, certificate chain.Certificate, trigger *chain.VoteGroup) {
	height := &machine.height
	maps.DeleteFunc(height.votes, func(round int32, _ *roundVotes) bool { return round < number-retainedRounds })
	machine.round = roundState{number: number, startedAt: machine.now, step: chain.StepProposal, certificate: certificate}
	round := &machine.round
	round.votes = machine.getRoundVotes(number)

	// The announcement precedes the effects of the retained messages, although it may need them as its certificate.
	announcement := len(machine.effects)
	machine.emit(nil)
	proposals, groups := height.future.takeThrough(number-retainedRounds, number)
	for _, proposal := range proposals {
		machine.addProposal(proposal)
	}
	for _, group := range groups {
		machine.countVotes(group)
	}
	if trigger != nil {
		machine.countVotes(trigger)
		if closed := machine.getRoundVotes(number - 1); closed.hasClosingQuorum() {
			round.certificate = closed.buildCertificate(chain.StepPrecommit)
		} else {
			round.certificate = round.votes.buildCertificate(chain.StepPrevote)
		}
	}
	machine.effects[announcement] = EnterRound{
		Height: height.number, Round: number, IsProposer: machine.isProposer(), LastCommit: machine.getLastCommit(), Certificate: round.certificate,
	}
}

func (machine *Machine) setStep(step chain.Step) {
	round := &machine.round
	round.step, round.stepStartedAt, round.refusedAt = step, machine.now, instant{}
}

// adoptLock is lines 38-39, for a precommit of this node, of the key's other node or of an earlier run.
func (machine *Machine) adoptLock(round int32, block chain.BlockID) {
	if !block.IsNil() && round > machine.height.lock.round {
		machine.height.lock = lock{round: round, block: block}
		machine.fetchBlock(block)
	}
}
