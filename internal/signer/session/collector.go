package session

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
)

const (
	// gatherDelay lets the asks of validators that start together share a challenge.
	gatherDelay = 50 * time.Millisecond
	// tallyInterval separates two counts of one wave, each of which is linear in its answers.
	tallyInterval = 20 * time.Millisecond
	// maxOpenWaves is the number of challenges for which late answers still count.
	maxOpenWaves = 4
	// maxAskNonces bounds the nonces of one validator in a challenge. The oldest is dropped.
	maxAskNonces = 2 * protocol.MaxReplicas
	// maxChallengeBytes leaves the rest of a bundle to the attestations. Asks that do not fit wait for the next wave.
	maxChallengeBytes = 64 << 10
)

type askKey struct {
	index    int
	isTarget bool
}

type collector struct {
	asks     map[askKey]*signerpb.Ask
	nextWave time.Duration
	waves    []*wave
}

// wave is one challenge with its answers.
type wave struct {
	challenge                  *signerpb.Challenge
	digest                     chain.Hash
	start, deadline, nextTally time.Duration
	// answers has, by attester index, the attestation with the best state for each of the two heights.
	// They differ only for a key whose claims at those heights name different clusters.
	// The third is the one with the highest low mark, which a lock proof needs.
	answers       map[int][3]*attested
	answeredPower int64
	polka         *chain.VoteGroup
	// hasNewAnswers says that an answer has come since the last bundle, whose strength was publishedLevel.
	hasNewAnswers, isExpired bool
	publishedLevel           int
}

func (session *Session) handleAsk(ask *signerpb.Ask) {
	index, found := session.findAttester(ask.GetValidator())
	if !found || len(ask.Nonces) > maxAskNonces {
		return
	}
	collector := &session.recovery.collector
	if len(collector.asks) == 0 {
		collector.asks = map[askKey]*signerpb.Ask{}
		// A worse candidate waits longer, so that it can hear a better one first.
		delay := gatherDelay + time.Duration(min(session.getRank(session.address[:]), 8))*session.getWavePeriod()/8
		// Both nodes of the key receive the ask. The standby collects only if the primary does not.
		if session.config.Standby {
			delay += session.getWavePeriod()
		}
		collector.nextWave = max(collector.nextWave, session.now+delay)
	}
	key := askKey{index, ask.Target}
	merged := collector.asks[key]
	if merged == nil {
		merged = &signerpb.Ask{Validator: ask.Validator, Target: ask.Target}
		collector.asks[key] = merged
	}
	for _, nonce := range ask.Nonces {
		if !slices.Contains(merged.Nonces, nonce) {
			merged.Nonces = append(merged.Nonces[max(0, len(merged.Nonces)-maxAskNonces+1):], nonce)
		}
	}
	if _, isValid := session.checkPendingClaim(ask); isValid {
		merged.Claim = ask.Claim
	}
}

func (session *Session) advanceCollector() {
	collector := &session.recovery.collector
	for _, wave := range collector.waves {
		session.advanceWave(wave)
	}
	if len(collector.asks) == 0 || !session.isDue(&collector.nextWave, session.getWavePeriod()) {
		return
	}
	better, found := session.findBetterCollector()
	if !found {
		session.startWave()
		return
	}
	for _, key := range slices.SortedFunc(maps.Keys(collector.asks), compareAskKeys) {
		session.sendRecovery(better, &signerpb.Recovery{Payload: &signerpb.Recovery_Ask{Ask: collector.asks[key]}})
	}
	clear(collector.asks)
}

func (session *Session) startWave() {
	collector, polka := &session.recovery.collector, session.getHighestPolka()
	challenge := &signerpb.Challenge{Collector: session.address[:], Salt: session.config.Random + session.nextID(), PolkaRound: getPolkaRound(polka)}
	size := 0
	for _, key := range slices.SortedFunc(maps.Keys(collector.asks), compareAskKeys) {
		if size += collector.asks[key].SizeVT(); size > maxChallengeBytes {
			break
		}
		challenge.Asks = append(challenge.Asks, collector.asks[key])
		delete(collector.asks, key)
	}
	started := &wave{
		challenge: challenge, digest: session.computeChallengeDigest(challenge), deadline: collector.nextWave, start: session.now,
		answers: map[int][3]*attested{}, polka: polka,
	}
	collector.waves = append(collector.waves[max(0, len(collector.waves)-maxOpenWaves+1):], started)
	session.sendRecovery(chain.Address{}, &signerpb.Recovery{Payload: &signerpb.Recovery_Challenge{Challenge: challenge}})
}

func compareAskKeys(first, second askKey) int {
	switch {
	case first.index != second.index || first.isTarget == second.isTarget:
		return cmp.Compare(first.index, second.index)
	case first.isTarget:
		return 1
	}
	return -1
}

func (collector *collector) findWave(digest []byte) *wave {
	for _, wave := range collector.waves {
		if bytes.Equal(wave.digest[:], digest) {
			return wave
		}
	}
	return nil
}

func (session *Session) handleAnswer(answer *signerpb.Answer) {
	wave := session.recovery.collector.findWave(answer.GetChallengeDigest())
	index, found := session.findAttester(answer.GetValidator())
	if wave == nil || !found {
		return
	}
	pending, pendingErr := protocol.PendingFromProto(answer.Pending)
	attestation, err := protocol.AttestationFromProto(answer.Attestation, wave.digest, pending)
	if pendingErr != nil || err != nil || len(pending) > 2*len(wave.challenge.Asks) {
		return
	}
	best, received := wave.answers[index], session.newAttested(attestation, index)
	if other := best[2]; other == nil || attestation.LowMark.Compare(other.LowMark) > 0 {
		best[2] = received
	}
	for offset := range attestation.States {
		if other := best[offset]; other == nil || cmp.Or(cmp.Compare(attestation.States[offset], other.States[offset]),
			cmp.Compare(len(attestation.Pending), len(other.Pending)), attestation.LowMark.Compare(other.LowMark)) > 0 {
			best[offset] = received
		}
	}
	if best == wave.answers[index] {
		return
	}
	if check := session.getSignatureCheck(received); !check.Key.Verify(check.SignBytes, check.Signature) {
		return
	}
	if validator, _ := session.getAttester(index); wave.answers[index][0] == nil {
		wave.answeredPower += validator.Power
	}
	wave.answers[index], wave.hasNewAnswers, wave.polka = best, true, session.decodePolka(answer.Polka, wave.polka)
	session.extendWave(wave)
}

// extendWave postpones the end of an incomplete wave, and the start of the next. Its answers are slow,
// and another wave would slow them further.
func (session *Session) extendWave(wave *wave) {
	if wave.publishedLevel == levelComplete {
		return
	}
	collector, period := &session.recovery.collector, session.getWavePeriod()
	extended := min(max(wave.deadline, session.now+period/2), wave.start+maxWaveExtension*period)
	collector.nextWave = max(collector.nextWave, extended)
	if !wave.isExpired {
		wave.deadline = extended
	}
}

// The strengths of a wave's answers.
const (
	levelAny = iota + 1
	levelQuorum
	levelIntactQuorum
	levelComplete
)

// advanceWave publishes as soon as the answers complete a proof. After the deadline it publishes what
// there is, and then again only when late answers cross a threshold.
func (session *Session) advanceWave(wave *wave) {
	wasExpired := wave.isExpired
	if !wasExpired && !session.view.State.Validators.ExceedsOneThird(wave.answeredPower) {
		session.extendWave(wave)
	}
	wave.isExpired = session.hasReached(wave.deadline)
	if !wave.hasNewAnswers || wasExpired == wave.isExpired && !session.isDue(&wave.nextTally, tallyInterval) {
		return
	}
	level := levelAny
	switch tally := countAttestations(session.view.State, session.listAnswers(wave), session.isAtOrBelowView); {
	case tally.hasContinuousThird() || tally.isUnanimous() && tally.hasIntactQuorum():
		level = levelComplete
	case tally.hasIntactQuorum():
		level = levelIntactQuorum
	case tally.hasQuorum():
		level = levelQuorum
	}
	collector := &session.recovery.collector
	isLatest := wave == collector.waves[len(collector.waves)-1]
	if level == levelComplete && isLatest {
		// The network is not congested, and the asks that missed this wave burn more rounds the longer they wait.
		collector.nextWave = min(collector.nextWave, wave.start+session.getWavePeriod()/2)
	}
	// A later wave has taken the asks, and may complete without the same slow answers.
	isStillAsked := wave.isExpired && !wasExpired && (len(collector.asks) > 0 || !isLatest)
	if isStillAsked || level > wave.publishedLevel && (level == levelComplete || wave.isExpired) {
		wave.hasNewAnswers, wave.publishedLevel = false, max(level, wave.publishedLevel)
		session.sendRecovery(chain.Address{}, &signerpb.Recovery{Payload: &signerpb.Recovery_Bundle{Bundle: session.buildBundle(wave)}})
	}
}

// listAnswers returns the attestations of a wave, heaviest author first.
func (session *Session) listAnswers(wave *wave) []*attested {
	attestations := make([]*attested, 0, len(wave.answers))
	for index := range session.view.State.Validators.Len() + session.view.State.NextValidators.Len() {
		if best, found := wave.answers[index]; found {
			for offset, attestation := range best {
				if !slices.Contains(best[:offset], attestation) {
					attestations = append(attestations, attestation)
				}
			}
		}
	}
	return attestations
}

// buildBundle leaves out the attestations that do not fit.
func (session *Session) buildBundle(wave *wave) *signerpb.Bundle {
	const framingBytes = 8
	bundle := &signerpb.Bundle{Challenge: wave.challenge}
	if wave.polka != nil {
		bundle.Polka = session.trimToQuorum(wave.polka).ToProto()
	}
	size := bundle.SizeVT() + 4*framingBytes
	var pendingLists [][]protocol.PendingClaim
	for _, attestation := range session.listAnswers(wave) {
		pendingIndex := slices.IndexFunc(pendingLists, func(list []protocol.PendingClaim) bool { return slices.Equal(list, attestation.Pending) })
		var newList *signerpb.PendingList
		if pendingIndex < 0 {
			pendingIndex, newList = len(pendingLists), protocol.PendingToProto(attestation.Pending)
		}
		entry := &signerpb.BundleEntry{ValidatorIndex: uint32(attestation.attesterIndex), Attestation: attestation.ToProto(), PendingIndex: uint32(pendingIndex)}
		addedSize := entry.SizeVT() + newList.SizeVT() + framingBytes
		if size+addedSize > protocol.MaxRecoveryBytes {
			continue
		}
		size, bundle.Entries = size+addedSize, append(bundle.Entries, entry)
		if newList != nil {
			pendingLists, bundle.Pending = append(pendingLists, attestation.Pending), append(bundle.Pending, newList)
		}
	}
	return bundle
}
