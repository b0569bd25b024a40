package recovery

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofenc"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session/recovery/recoverypb"
)

const (
	// tallyInterval separates two counts of one attempt, each of which is linear in its answers.
	tallyInterval = 20 * time.Millisecond
	// maxAnswersPerAttester bounds the signatures and polkas that one validator makes a collector verify per attempt.
	// It admits two nodes that each reach both key holders of two clusters.
	maxAnswersPerAttester = 8
)

// The strengths of an attempt's answers.
const (
	levelAny = iota + 1
	levelQuorum
	levelAfterGrace
	levelComplete
)

// collectionAttempt is one challenge with its answers.
type collectionAttempt struct {
	challenge                  *proofpb.Challenge
	digest                     chain.Hash
	start, deadline, nextTally time.Duration
	// answers is indexed by attester.
	answers       map[int]bestAnswers
	answeredPower int64
	polka         *chain.VoteGroup
	// hasNewAnswers says that an answer has come since the last bundle, whose strength was publishedLevel.
	hasNewAnswers, isExpired bool
	publishedLevel           int
	// awaitsGrants says that the challenge requests grants, and that no bundle has had a quorum without a refusal.
	awaitsGrants bool
	// servedUntil is set by that bundle. Until then the copies of its requests are dropped.
	servedUntil time.Duration
}

// bestAnswers has one validator's attestations with the best state at each of the two heights, which differ only if its
// claims there name different clusters, and the one with the highest low mark, which a lock proof needs.
type bestAnswers struct {
	attestations [3]*protocol.Attestation
	answerCount  int
}

func (b bestAnswers) withAttestation(added *protocol.Attestation) bestAnswers {
	if other := b.attestations[2]; other == nil || added.LowMark.Compare(other.LowMark) > 0 {
		b.attestations[2] = added
	}
	for offset, state := range added.States {
		other := b.attestations[offset]
		if other == nil || cmp.Or(cmp.Compare(state, other.States[offset]),
			cmp.Compare(len(added.Pending), len(other.Pending)), added.LowMark.Compare(other.LowMark)) > 0 {
			b.attestations[offset] = added
		}
	}
	return b
}

func (c *collector) handleAnswer(origin chain.Address, answer *recoverypb.Answer) {
	attemptIndex := slices.IndexFunc(c.attempts, func(attempt *collectionAttempt) bool {
		return bytes.Equal(attempt.digest[:], answer.ChallengeDigest)
	})
	if attemptIndex < 0 {
		return
	}
	attempt := c.attempts[attemptIndex]
	pending, pendingErr := protocol.PendingFromProto(answer.Pending)
	attestation, err := protocol.AttestationFromProto(answer.Attestation, attempt.digest, pending)
	// Each request can bring its first claims, its grants and two targets of a migration.
	const maxRequestPending = maxRequestFirstClaims + 2*protocol.MaxGrantRequests + 2
	maxPendingCount := min(maxRequestPending*len(attempt.challenge.Requests), proof.MaxPendingClaims)
	if pendingErr != nil || err != nil || len(pending) > maxPendingCount {
		return
	}
	attestation.NextValidatorsHash = c.View.State.NextValidators.Hash()
	index, _ := c.attesters.FindIndex(origin)
	known := attempt.answers[index]
	if known.answerCount == maxAnswersPerAttester || known.withAttestation(attestation) == known {
		return
	}
	known.answerCount++
	attempt.answers[index] = known
	if len(c.attesters.SelectValid([]proof.Entry{{Attestation: attestation, AttesterIndex: index}})) == 0 {
		return
	}
	if known.attestations[0] == nil {
		attempt.answeredPower += c.attesters.At(index).Power
	}
	attempt.answers[index] = known.withAttestation(attestation)
	attempt.hasNewAnswers = true
	attempt.polka = decodePolka(c.View.State, answer.Polka, attempt.polka)
	c.extendAttempt(attempt)
}

// extendAttempt postpones the end of an incomplete attempt, and the start of the next. Its answers are slow,
// and another challenge would slow them further.
func (c *collector) extendAttempt(attempt *collectionAttempt) {
	if attempt.publishedLevel == levelComplete {
		return
	}
	extended := min(max(attempt.deadline, c.Now+c.period/2), attempt.start+maxExtensionPeriods*c.period)
	c.nextAttempt = max(c.nextAttempt, extended)
	if !attempt.isExpired {
		attempt.deadline = extended
	}
}

// advanceAttempt publishes as soon as the answers complete a proof. After the deadline it publishes what
// there is, and then again only when late answers cross a threshold.
func (c *collector) advanceAttempt(attempt *collectionAttempt) {
	wasExpired := attempt.isExpired
	if !wasExpired && !c.View.State.Validators.ExceedsOneThird(attempt.answeredPower) {
		c.extendAttempt(attempt)
	}
	attempt.isExpired = c.AwaitDeadline(attempt.deadline)
	if !attempt.hasNewAnswers || wasExpired == attempt.isExpired && !c.TryRepeat(&attempt.nextTally, tallyInterval) {
		return
	}
	entries := c.listAnswers(attempt)
	level, isLatest := c.rateAnswers(entries), attempt == c.attempts[len(c.attempts)-1]
	if level == levelComplete && isLatest {
		// The network is not congested, and the requests that missed this attempt lose more rounds the
		// longer they wait.
		c.nextAttempt = min(c.nextAttempt, attempt.start+c.period/2)
	}
	// A later attempt has taken the requests, and may complete without the same slow answers.
	isStillRequested := attempt.isExpired && !wasExpired && (len(c.requests) > 0 || !isLatest)
	// Grants need no threshold of a halt proof, and a late answer can replace one that refuses them.
	completesGrants := attempt.awaitsGrants &&
		c.attesters.JudgeGrant(proof.SelectEntries(entries, refusesNoGrant)) == proof.Sufficient
	if completesGrants {
		attempt.servedUntil = c.Now + 2*c.period
	}
	if isStillRequested || completesGrants ||
		level > attempt.publishedLevel && (level == levelComplete || attempt.isExpired) {
		attempt.hasNewAnswers, attempt.awaitsGrants = false, attempt.awaitsGrants && !completesGrants
		attempt.publishedLevel = max(level, attempt.publishedLevel)
		c.send(chain.Address{}, c.buildBundle(attempt, entries))
	}
}

func refusesNoGrant(entry proof.Entry) bool {
	return !slices.ContainsFunc(entry.Pending, protocol.PendingClaim.IsGrantRefusal)
}

func (c *collector) rateAnswers(entries []proof.Entry) int {
	entries = proof.SelectEntries(entries, func(entry proof.Entry) bool {
		return c.attesters.IsAtOrBelow(entry, c.View.Round)
	})
	switch verdict := c.attesters.JudgeHalt(entries); {
	case verdict == proof.Sufficient:
		return levelComplete
	case verdict == proof.SufficientAfterGrace:
		return levelAfterGrace
	case c.attesters.JudgeQuorum(entries) == proof.Sufficient:
		return levelQuorum
	}
	return levelAny
}

// listAnswers returns the attestations of an attempt, heaviest author first.
func (c *collector) listAnswers(attempt *collectionAttempt) []proof.Entry {
	entries := make([]proof.Entry, 0, len(attempt.answers))
	for index := range c.attesters.Len() {
		best := attempt.answers[index].attestations
		for offset, attestation := range best {
			if attestation != nil && !slices.Contains(best[:offset], attestation) {
				entries = append(entries, proof.Entry{Attestation: attestation, AttesterIndex: index})
			}
		}
	}
	return entries
}

// buildBundle leaves out what does not fit, starting with the longest lists of pending claims.
func (c *collector) buildBundle(attempt *collectionAttempt, entries []proof.Entry) *proofpb.Bundle {
	slices.SortStableFunc(entries, func(a, b proof.Entry) int { return cmp.Compare(len(a.Pending), len(b.Pending)) })
	for {
		bundle := proofenc.BuildBundle(attempt.challenge, entries)
		if attempt.polka != nil {
			bundle.Polka = c.View.State.Validators.TrimToQuorum(attempt.polka).ToProto()
		}
		if bundle.SizeVT()+4*framingBytes <= MaxPayloadBytes || len(entries) == 0 {
			return bundle
		}
		entries = entries[:len(entries)-1-len(entries)/32]
	}
}
