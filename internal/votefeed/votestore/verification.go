package votestore

import (
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// Batch holds copies of pending votes for one message.
type Batch struct {
	round    *roundState
	tally    *tally
	signers  []int
	checks   []chain.SignatureCheck
	verdicts []bool
}

// Verify does not access the store, so it needs no lock.
func (b *Batch) Verify() { _, b.verdicts = chain.VerifyBatch(b.checks) }

// RequireCommit makes SelectBatch return the pending precommits of the decision.
func (s *Store) RequireCommit() {
	if s.commit != nil {
		s.commit.required.Merge(s.commit.pending)
	}
}

// SelectBatch returns pending votes that are required or would meet a threshold, or nil.
func (s *Store) SelectBatch() *Batch {
	for round, tally := range s.iterateTallies {
		if tally.pending.Count() == 0 {
			continue
		}
		selected := s.selectNeededVotes(round, tally).Intersect(tally.pending)
		if selected.Count() == 0 {
			continue
		}
		batch := &Batch{round: round, tally: tally, signers: slices.Collect(selected.All())}
		for _, index := range batch.signers {
			check := s.Validators.NewSignatureCheck(index, tally.signBytes, tally.votes[index].signature)
			batch.checks = append(batch.checks, check)
		}
		return batch
	}
	return nil
}

func (s *Store) selectNeededVotes(round *roundState, tally *tally) chain.Bitmap {
	if round.number > s.enteredRound && s.commit == nil {
		return tally.pending // A third of any votes moves consensus to this round.
	}
	needed := tally.required.Clone()
	if tally.Step == chain.StepSkip {
		needed.Set(s.Validators.ProposerAt(round.number))
	}
	for _, threshold := range round.thresholds {
		if threshold.isMet || !threshold.isSatisfiedBy(s.Validators, threshold.candidatePower) {
			continue
		}
		verified := round.mergeMatching(threshold, getVerified)
		power := s.Validators.SumPower(verified)
		// Validators are ordered by descending power, so this takes the fewest votes that suffice.
		for index := range threshold.candidates.Without(verified).All() {
			if threshold.isSatisfiedBy(s.Validators, power) {
				break
			}
			needed.Set(index)
			power += s.Validators.At(index).Power
		}
		break // These votes may also meet the broader thresholds that follow.
	}
	return needed
}

// ApplyBatch records the verdicts of a verified batch. A vote that was replaced meanwhile is skipped.
func (s *Store) ApplyBatch(batch *Batch) {
	round, tally := batch.round, batch.tally
	if s.rounds[round.number] != round {
		return
	}
	var valid, invalid chain.Bitmap
	for offset, index := range batch.signers {
		switch {
		case !tally.pending.Has(index) || tally.votes[index].signature != batch.checks[offset].Signature:
		case batch.verdicts[offset]:
			valid.Set(index)
			s.markVerified(round, tally, index)
		default:
			invalid.Set(index)
			err := fmt.Errorf("signature of validator %v on %v is invalid", s.Validators.At(index).Address, tally.Message)
			s.updates.Forgeries = append(s.updates.Forgeries, Forgery{*tally.votes[index].source, err})
			delete(tally.votes, index)
		}
	}
	tally.pending = tally.pending.Without(valid).Without(invalid)
	if invalid != nil {
		round.recountCandidates(s.Validators)
	}
	if valid != nil {
		s.updates.Votes = append(s.updates.Votes, tally.selectVerified(valid))
		s.evaluateThresholds(round)
	}
}

// evaluateThresholds records the thresholds that are newly met.
func (s *Store) evaluateThresholds(round *roundState) {
	var completed []*threshold
	for _, threshold := range round.thresholds {
		if !threshold.isMet && threshold.isSatisfiedBy(s.Validators, threshold.candidatePower) &&
			threshold.isSatisfiedBy(s.Validators, s.Validators.SumPower(round.mergeMatching(threshold, getVerified))) {
			threshold.isMet = true
			completed = append(completed, threshold)
		}
	}
	// A skip by the round's proposer ends every node's wait for the proposal.
	position := chain.Position{Height: s.Height, Round: round.number, Step: chain.StepSkip}
	skips := round.findTally(chain.Message{Position: position})
	if skips != nil && !round.hasProposerSkip && skips.verified.Has(s.Validators.ProposerAt(round.number)) {
		round.hasProposerSkip = true
		completed = append(completed, skips.quorum)
	}
	if len(completed) == 0 {
		return
	}
	if commit := round.findQuorum(chain.StepPrecommit); s.commit == nil && commit != nil && !commit.Block.IsNil() {
		s.commit = commit
	}
	if round.ended.isMet {
		s.advanceWindow(round.number + 1)
	}
	s.updates.HasMetThreshold = true
	for _, tally := range round.tallies {
		if !tally.Block.IsNil() && slices.Contains(completed, tally.quorum) {
			s.updates.Quorums = append(s.updates.Quorums, tally.listVerified())
		}
	}
}
