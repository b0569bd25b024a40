package simulator

import (
	"cmp"
	"fmt"
	"hash/crc64"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/testnet/forgery"
)

// FailureKind names the property that a run violated.
type FailureKind string

const (
	failureDoubleSignature FailureKind = "double signature"
	failureFork            FailureKind = "fork"
	failureBrokenLock      FailureKind = "broken lock"
	failureTwoSigners      FailureKind = "two signers"
	failureNotDurable      FailureKind = "release before durability"
	failureCommitInHalt    FailureKind = "commit during a halt"
	failureInvariant       FailureKind = "invariant"
	failureStall           FailureKind = "stall"
	failureMissedBlock     FailureKind = "missed block"
	failurePanic           FailureKind = "panic"
)

var digestTable = crc64.MakeTable(crc64.ECMA)

// Failure is the first violation of a run.
type Failure struct {
	Kind    FailureKind `json:"kind"`
	Message string      `json:"message"`
}

func (f *Failure) Error() string { return fmt.Sprintf("%s: %s", f.Kind, f.Message) }

// failf ends the run. runWorld recovers the panic.
func (w *world) failf(kind FailureKind, format string, arguments ...any) {
	panic(w.newFailure(kind, format, arguments...))
}

func (w *world) newFailure(kind FailureKind, format string, arguments ...any) *Failure {
	return &Failure{Kind: kind, Message: fmt.Sprintf("at %v: ", w.now) + fmt.Sprintf(format, arguments...)}
}

func (w *world) requireNoError(action string, err error) {
	if err != nil {
		w.failf(failureInvariant, "%s: %v", action, err)
	}
}

// issuedMessages is everything that any replica or clone has released for one key.
type issuedMessages struct {
	bySlot map[chain.Position]chain.Message
	// recent lists them in the order of release.
	recent []chain.Message
	// blockVotes has the non-nil prevotes and precommits of each height.
	blockVotes map[int64][]chain.Message
	// droppedLocks are the precommits from before a halt proof that followed a rollback. The key then takes its lock from
	// the other validators, which drops one that nobody can have committed on.
	droppedLocks map[chain.Position]bool
}

// checker judges from released signatures and decisions alone, which no fault can erase.
type checker struct {
	// voters and closers index the validator set of their height. closers has the authors of a round's
	// precommits and skips, under a position without a step.
	voters  map[chain.Message]chain.Bitmap
	closers map[chain.Position]chain.Bitmap
	// committable has, by height, the block that a quorum has precommitted.
	committable map[int64]chain.BlockID
	// committedHeight is the highest that has passed a node's commit gate.
	committedHeight int64
	// digest covers every release and its time, to compare two runs.
	digest uint64
	// deferredFailure lets the run continue, so that it reports the fork which may follow.
	deferredFailure *Failure
}

// hasQuorum reports whether signers, with every Byzantine validator, hold more than 2/3 at height.
func (w *world) hasQuorum(height int64, signers chain.Bitmap) bool {
	validators := w.ledger.states[height-1].Validators
	power := validators.SumPower(signers)
	for _, adversary := range w.adversaries {
		if index, isValidator := validators.IndexOf(adversary.validator.address); isValidator {
			power += validators.At(index).Power
		}
	}
	return validators.HasQuorum(power)
}

func (w *world) hasPolka(height int64, round int32, block chain.BlockID) bool {
	prevote := chain.Message{
		Position: chain.Position{Height: height, Round: round, Step: chain.StepPrevote}, Block: block,
	}
	return w.hasQuorum(height, w.checker.voters[prevote])
}

// checkRelease sees every signature at the moment when it leaves a replica.
func (w *world) checkRelease(process *replicaProcess, validator *validator, message chain.Message) {
	issued, checker := &validator.issued, &w.checker
	if earlier, found := issued.bySlot[message.Position]; found {
		if earlier != message {
			w.failf(failureDoubleSignature, "%s released %v for %s, after %v", process.name, message, validator.name,
				earlier)
		}
		w.checkDurability(process.cluster, validator, message)
		return
	}
	if issued.bySlot == nil {
		issued.bySlot = map[chain.Position]chain.Message{}
		issued.droppedLocks = map[chain.Position]bool{}
		issued.blockVotes = map[int64][]chain.Message{}
	}
	issued.bySlot[message.Position] = message
	issued.recent = append(issued.recent, message)
	w.count(counterSignatures)
	if message.Step == chain.StepSkip {
		w.count(counterSkips)
	}
	checker.digest = crc64.Update(checker.digest^uint64(w.now), digestTable, message.Block.Hash[:])
	if w.trace != nil {
		w.tracef(process.name, "releases %v for %s", message, validator.name)
	}

	w.checkJustification(validator, message)
	w.checkLock(validator, message)
	w.checkDurability(process.cluster, validator, message)
	w.recordVote(validator, message)
	if w.onRelease != nil {
		w.onRelease(validator, message)
	}
}

// checkJustification checks the round invariant, on which the halt proof rests, and that a lock has its polka.
func (w *world) checkJustification(validator *validator, message chain.Message) {
	switch {
	case message.Height > w.ledger.getHeight()+1:
		w.failf(failureInvariant, "%s signed %v before height %d was committed", validator.name, message,
			message.Height-1)
	case message.Round > 0 && !w.hasQuorum(message.Height,
		w.checker.closers[chain.Position{Height: message.Height, Round: message.Round - 1}]):
		w.failf(failureInvariant, "%s signed %v without a quorum of precommits and skips in the round before",
			validator.name, message)
	case message.Step == chain.StepPrecommit && !message.Block.IsNil() &&
		!w.hasPolka(message.Height, message.Round, message.Block):
		w.failf(failureInvariant, "%s signed %v without a polka", validator.name, message)
	}
}

// checkLock applies Tendermint's lock rule to every pair of the key's votes, in either order of release.
func (w *world) checkLock(validator *validator, message chain.Message) {
	if message.Block.IsNil() || message.Step == chain.StepProposal {
		return
	}
	votes := validator.issued.blockVotes
	for _, other := range votes[message.Height] {
		precommit, prevote := other, message
		if message.Step == chain.StepPrecommit {
			precommit, prevote = message, other
		}
		isAllowed := other.Step == message.Step || prevote.Round <= precommit.Round || prevote.Block == precommit.Block ||
			validator.issued.droppedLocks[precommit.Position] && !w.hasQuorum(message.Height, w.checker.voters[precommit])
		for round := precommit.Round; round < prevote.Round && !isAllowed; round++ {
			isAllowed = w.hasPolka(message.Height, round, prevote.Block)
		}
		if isAllowed {
			continue
		}
		failure := w.newFailure(failureBrokenLock, "%s signed %v and %v with no polka in between", validator.name,
			precommit, prevote)
		if !validator.issued.droppedLocks[precommit.Position] {
			panic(failure)
		}
		w.checker.deferredFailure = cmp.Or(w.checker.deferredFailure, failure)
	}
	votes[message.Height] = append(votes[message.Height], message)
}

// noteHaltProof records the locks that a halt proof may drop.
func (p *replicaProcess) noteHaltProof(validator *validator) {
	if !slices.ContainsFunc(p.world.clusters, func(cluster *cluster) bool {
		hasLostState := cluster.wasRolledBack && cluster.exposure == exposureCrashAndOneReplica ||
			cluster.exposure >= exposureVisibleRollback &&
				(cluster.wasRolledBack || len(cluster.clones)+len(cluster.removedClones) > 0)
		return hasLostState && slices.Contains(cluster.validators, validator)
	}) {
		return
	}
	for _, vote := range validator.issued.blockVotes[p.getKeyStatus(validator).FencedRounds.Height] {
		validator.issued.droppedLocks[vote.Position] = vote.Step == chain.StepPrecommit
	}
}

// checkCustody requires that at most one cluster can sign the current height. Two that can are a double signature
// which only waits for two different requests.
func (w *world) checkCustody(validator *validator) {
	state := w.ledger.getLatestState()
	sequence := state.Claims.Get(validator.publicKey).GetInForce(state.Height + 1).GetSequence()
	var holder *cluster
	for _, cluster := range w.clusters {
		memberCount := 0
		for _, process := range cluster.replicas {
			if process.isUp && slices.Contains(cluster.validators, validator) &&
				process.getKeyStatus(validator).GetGroup(sequence).Member {
				memberCount++
			}
		}
		if !protocol.IsMajority(memberCount, len(cluster.replicas)) {
			continue
		}
		if holder != nil {
			w.failf(failureTwoSigners, "%s and %s can both sign for %s under claim %d", holder.name, cluster.name,
				validator.name, sequence)
		}
		holder = cluster
	}
}

func (w *world) recordVote(validator *validator, message chain.Message) {
	index, isValidator := w.ledger.states[message.Height-1].Validators.IndexOf(validator.address)
	if !isValidator && message.Block == forgery.InventedBlock {
		return // A lying node may waste its key's votes.
	}
	if !isValidator {
		w.failf(failureInvariant, "%s signed %v, and is no validator at that height", validator.name, message)
	}
	addToBitmap(w.checker.voters, message, index)
	if message.Step >= chain.StepPrecommit {
		addToBitmap(w.checker.closers, chain.Position{Height: message.Height, Round: message.Round}, index)
	}
	if message.Step == chain.StepPrecommit && !message.Block.IsNil() &&
		w.hasQuorum(message.Height, w.checker.voters[message]) {
		// Whoever collects these signatures has a commit, even if no node ever does.
		if earlier, found := w.checker.committable[message.Height]; found && earlier != message.Block {
			w.failf(failureFork, "a quorum has signed %v, after another signed %v", message, earlier)
		}
		w.checker.committable[message.Height] = message.Block
	}
	for _, adversary := range w.adversaries {
		adversary.echoVote(validator, message)
	}
}

func addToBitmap[Key comparable](bitmaps map[Key]chain.Bitmap, key Key, index int) {
	bitmap := bitmaps[key]
	bitmap.Set(index)
	bitmaps[key] = bitmap
}

// checkDecision sees every decision, including those that a restore erases later.
func (w *world) checkDecision(node *nodeProcess, commit *chain.VoteGroup) {
	ledger, validators := &w.ledger, node.view.State.Validators
	decided := ledger.built[commit.Block]
	switch {
	case commit.Height != node.getHeight() || commit.Step != chain.StepPrecommit ||
		!validators.HasQuorum(validators.SumPower(commit.Signers)) ||
		!w.hasQuorum(commit.Height, w.checker.voters[commit.Message]):
		w.failf(failureInvariant, "%s decided %v without a quorum of precommits", node.name, commit.Message)
	case decided == nil || !decided.isValid || decided.height != commit.Height:
		w.failf(failureInvariant, "%s decided %v, which is no valid block", node.name, commit.Message)
	case commit.Height > ledger.getHeight():
		w.tracef(node.name, "is the first to decide %v", commit.Message)
		w.count(counterCommits)
		if commit.Round > 0 {
			w.count(counterLaterRoundCommits)
		}
		w.appendBlock(decided)
	case ledger.blocks[commit.Height] != decided:
		w.failf(failureFork, "%s decided %v, and another node %v", node.name, commit.Message,
			ledger.blocks[commit.Height].id)
	}
}
