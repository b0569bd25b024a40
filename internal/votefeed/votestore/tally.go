package votestore

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
)

type storedVote struct {
	signature chain.Signature
	// source is the peer to blame if the signature is invalid.
	source *Source
}

// tally holds the votes for one message.
type tally struct {
	chain.Message
	signBytes []byte
	votes     map[int]storedVote
	// Each stored vote is in exactly one of verified and pending.
	verified, pending chain.Bitmap
	// required marks the votes to verify whatever the thresholds.
	required chain.Bitmap
	// published marks the votes of AddOwnVotes.
	published chain.Bitmap
	// quorum is met when the verified votes hold more than two thirds of the power.
	quorum *threshold
}

func (t *tally) hasVote(index int) bool { return t.verified.Has(index) || t.pending.Has(index) }

func getVerified(t *tally) chain.Bitmap { return t.verified }

func getPending(t *tally) chain.Bitmap { return t.pending }

func (t *tally) listVerified() *chain.VoteGroup { return t.selectVerified(t.verified) }

// selectVerified returns the verified votes among signers.
func (t *tally) selectVerified(signers chain.Bitmap) *chain.VoteGroup {
	group := &chain.VoteGroup{Message: t.Message, Signatures: make([]chain.Signature, 0, signers.Count())}
	for index := range signers.All() {
		if t.verified.Has(index) {
			group.Signers.Set(index)
			group.Signatures = append(group.Signatures, t.votes[index].signature)
		}
	}
	return group
}

func (t *tally) getVote(index int) chain.SignedMessage {
	return chain.SignedMessage{Message: t.Message, Signature: t.votes[index].signature}
}

// threshold is a condition on which consensus acts. Signatures stay unverified until the votes that
// match one would meet it.
type threshold struct {
	matches func(chain.Message) bool
	// needsQuorum selects more than two thirds of the power, as opposed to at least one third.
	needsQuorum bool
	// candidates are the validators with a matching vote, verified or not.
	candidates     chain.Bitmap
	candidatePower int64
	isMet          bool
}

func (t *threshold) isSatisfiedBy(validators *chain.ValidatorSet, power int64) bool {
	if t.needsQuorum {
		return validators.HasQuorum(power)
	}
	return 3*power >= validators.TotalPower()
}

// roundState holds the votes of one round.
type roundState struct {
	number     int32
	tallies    []*tally
	thresholds []*threshold
	// ended is met by a quorum of precommits and skips, which justifies the next round.
	ended           *threshold
	hasProposerSkip bool
	// conflicts marks, per step, the validators that were reported for voting twice.
	conflicts [chain.StepSkip + 1]chain.Bitmap
}

func newRoundState(number int32) *roundState {
	ended := &threshold{
		needsQuorum: true, matches: func(vote chain.Message) bool { return vote.Step >= chain.StepPrecommit },
	}
	return &roundState{number: number, ended: ended, thresholds: []*threshold{
		ended,
		{needsQuorum: true, matches: func(chain.Message) bool { return true }},
		{matches: func(vote chain.Message) bool { return vote.Block.IsNil() }},
	}}
}

func (s *roundState) findTally(message chain.Message) *tally {
	for _, tally := range s.tallies {
		if tally.Message == message {
			return tally
		}
	}
	return nil
}

func (s *roundState) addTally(chainID string, message chain.Message, capacity int) *tally {
	quorum := &threshold{needsQuorum: true, matches: func(vote chain.Message) bool { return vote == message }}
	added := &tally{
		Message: message, signBytes: message.SignBytes(chainID), votes: make(map[int]storedVote, capacity), quorum: quorum,
	}
	s.tallies = append(s.tallies, added)
	// The quorum of one message comes first: its votes then also meet the broader thresholds.
	s.thresholds = slices.Insert(s.thresholds, 0, quorum)
	return added
}

// findQuorum returns the tally of step that holds a verified quorum, or nil.
func (s *roundState) findQuorum(step chain.Step) *tally {
	for _, tally := range s.tallies {
		if tally.Step == step && tally.quorum.isMet {
			return tally
		}
	}
	return nil
}

func (s *roundState) findPolka() *tally {
	if polka := s.findQuorum(chain.StepPrevote); polka != nil && !polka.Block.IsNil() {
		return polka
	}
	return nil
}

// listRivals returns the other tallies of the same step that hold a vote of validator index.
func (s *roundState) listRivals(message chain.Message, index int) []*tally {
	var rivals []*tally
	for _, other := range s.tallies {
		if other.Step == message.Step && other.hasVote(index) && other.Message != message {
			rivals = append(rivals, other)
		}
	}
	return rivals
}

func (s *roundState) listVerifiedRivals(message chain.Message, index int) []*tally {
	return slices.DeleteFunc(s.listRivals(message, index), func(rival *tally) bool { return !rival.verified.Has(index) })
}

// mergeMatching returns the union of getSigners over the tallies that count toward threshold.
func (s *roundState) mergeMatching(threshold *threshold, getSigners func(*tally) chain.Bitmap) (merged chain.Bitmap) {
	for _, tally := range s.tallies {
		if threshold.matches(tally.Message) {
			merged.Merge(getSigners(tally))
		}
	}
	return merged
}

// addCandidate counts a newly stored vote toward each threshold that it matches.
func (s *roundState) addCandidate(validators *chain.ValidatorSet, message chain.Message, index int) {
	for _, threshold := range s.thresholds {
		if !threshold.isMet && !threshold.candidates.Has(index) && threshold.matches(message) {
			threshold.candidates.Set(index)
			threshold.candidatePower += validators.At(index).Power
		}
	}
}

// recountCandidates is needed after a vote was removed.
func (s *roundState) recountCandidates(validators *chain.ValidatorSet) {
	for _, threshold := range s.thresholds {
		threshold.candidates = s.mergeMatching(threshold, getVerified)
		threshold.candidates.Merge(s.mergeMatching(threshold, getPending))
		threshold.candidatePower = validators.SumPower(threshold.candidates)
	}
}
