// Package consensus is the Tendermint state machine: events in, effects out, with no goroutine,
// clock or I/O. It trusts its inputs, so the caller verifies signatures and blocks.
//
// Line numbers in comments cite Algorithm 1 of "The latest gossip on BFT consensus" (Buchman, Kwon
// and Milosevic, 2018). An event only records facts. The rules are then evaluated on the whole
// state until none applies, so the order of arrival does not matter.
//
// A machine votes for any number of keys, as one machine per key would if all of them received every message at once.
//
// The machine persists nothing. Its write-ahead log is the signer, which stores the lock and the
// certificates of every request and returns them after a restart.
package consensus

import (
	"fmt"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	noRound     int32 = -1
	noValidator int   = -1
)

// Role orders two nodes that share a key.
type Role uint8

// A key with a single node uses RolePrimary. A standby delays its proposals and nil votes.
const (
	RolePrimary Role = iota
	RoleStandby
)

// Config is the configuration of a machine.
type Config struct {
	// Keys are distinct, and empty for a node that only follows the chain. SetKeys replaces them.
	Keys     []chain.PublicKey
	Role     Role
	Timeouts Timeouts
}

// Machine runs consensus for one node. It is not safe for concurrent use.
type Machine struct {
	config          Config
	keys            []*ownKey
	keysByPublicKey map[chain.PublicKey]*ownKey
	reputation      reputation
	resumption      resumption
	// These are moving averages of the time from when a block was due to its proposal, and from there to its decision.
	proposalTime, roundTime time.Duration
	overloadDelay           time.Duration
	// closingDelay is how long the last round outlasted this node's first request for a precommit or skip.
	closingDelay time.Duration
	// previous is the decision of the height below the current one, or nil.
	previous *decision
	height   heightState
	round    roundState

	now                    time.Duration
	effects                []Effect
	nextDeadline, timerSet instant
}

// heightState is reset by StartHeight.
type heightState struct {
	number     int64
	startedAt  time.Duration
	validators *chain.ValidatorSet
	// votes holds the current round and the retainedRounds below it.
	votes  map[int32]*roundVotes
	future futureMessages
	blocks blockTable
	// validPolka proves the paper's validValue and validRound.
	validPolka                     *chain.VoteGroup
	validPolkaAt                   time.Duration
	decision                       *decision
	timeoutSteps, silentRoundCount int
	timedOutRoundCount             int
	// failedProposalCount counts the earlier rounds that had a proposal, the last of which arrived at lastProposedAt.
	failedProposalCount int
	lastProposedAt      time.Duration
	// refusedRoundCount counts the rounds in which others prevoted nil for a block that this node found timely.
	refusedRoundCount int
	// blockDuration is the time from the last block's proposal until this node had applied it, or half the previous
	// value if that is more. The proposer may lag behind this node by as much, and the next block may take as long.
	blockDuration time.Duration
	schedule      schedule
	presence      presence
	lateness      lateness
}

// roundState is reset when a round begins.
type roundState struct {
	number      int32
	votes       *roundVotes
	certificate chain.Certificate
	startedAt   time.Duration
	proposal    *chain.SignedMessage
	proposedAt  instant
	// proposalDelay counts from when the block was due, and omits the proposer's wait for precommits.
	proposalDelay time.Duration
	// progressAt is the time of the last BlockProgress.
	progressAt time.Duration
	proposer   proposerState
	// anyQuorumAt and closingQuorumAt start the timeouts of lines 34 and 47.
	anyQuorumAt, closingQuorumAt instant
	hasExpiredTimeout            bool
}

// NewMachine returns a machine that waits for StartHeight.
func NewMachine(config Config) *Machine {
	machine := &Machine{config: config, reputation: reputation{}}
	machine.proposalTime = config.Timeouts.Propose * 4 / 5
	machine.roundTime = config.Timeouts.Propose
	machine.setKeys(config.Keys)
	return machine
}

// Handle processes event at the monotonic time now, and returns the effects in a new slice.
func (m *Machine) Handle(now time.Duration, event Event) []Effect {
	m.now, m.effects = now, nil
	if m.height.number > 0 {
		m.recordEvent(event)
	} else {
		m.recordEventBeforeStart(event)
	}
	if m.height.number > 0 {
		m.applyRules()
		if m.nextDeadline.isSet && m.nextDeadline != m.timerSet {
			m.timerSet = m.nextDeadline
			m.emit(ScheduleTimer{At: m.timerSet.at})
		}
	}
	return m.effects
}

func (m *Machine) recordEventBeforeStart(event Event) {
	switch event.(type) {
	case StartHeight, SetKeys, SignerRecords:
		m.recordEvent(event)
	}
}

func (m *Machine) recordEvent(event Event) {
	switch event := event.(type) {
	case StartHeight:
		m.startHeight(event)
	case Proposal:
		m.addProposal(event.Proposal)
	case Votes:
		m.addVotes(event.Group)
	case BlockBuilt:
		m.proposeBuiltBlock(event)
	case SlowBuild:
		m.observeSlowBuild(event)
	case BlockValidated:
		m.markBlockValidated(event)
	case BlockUnavailable:
		m.markBlockUnavailable(event)
	case BlockProgress:
		if event.Height == m.height.number && event.Round == m.round.number {
			m.round.progressAt = m.now
		}
	case BlockStored:
		m.markBlockStored(event)
	case BlockDiscarded:
		m.markBlockDiscarded(event)
	case Timer:
		m.timerSet = instant{}
	case SetKeys:
		m.setKeys(event.Keys)
	case SignResults:
		m.handleSignResults(event.Results)
	case SignerRecords:
		m.handleRecords(event.Records)
	case Reachability:
		m.updateReachability(event)
	default:
		panic(fmt.Sprintf("consensus: event has type %T, expected one of the package's event values", event))
	}
}

func (m *Machine) emit(effect Effect) { m.effects = append(m.effects, effect) }
