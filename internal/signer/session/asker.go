package session

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
)

const (
	// maxBundles is the number of bundles that an asker keeps, and maxMergedWaves the waves in each.
	maxBundles     = 4
	maxMergedWaves = 4
	// progressMargin is the jump above a replica's mark from which a halt proof carries a progress proof.
	progressMargin = 32
)

type asker struct {
	isAsking                bool
	nextAsk, nextEvaluation time.Duration

	bundles []*bundle
	// lastBundle is the hash of the last one received.
	lastBundle chain.Hash
	// isEvaluated is false if a bundle has changed since the last evaluation.
	isEvaluated     bool
	evaluatedInputs evaluationInputs
	// resultExpiry is when the evaluation is repeated although its inputs are the same.
	resultExpiry time.Duration
	// graceEnd is the end of the grace period, and zero until intact attestations have held a quorum.
	graceEnd time.Duration
}

// evaluationInputs summarizes what the proofs depend on, besides the bundles and the time.
type evaluationInputs struct {
	round, polkaRound                    int32
	needCount, fencedCount, nilOnlyCount int
}

// bundle holds the attestations to challenges with the same asks for this key. Each stands by itself, so
// waves that have lost answers add up.
type bundle struct {
	ownAsks []*signerpb.Ask
	// attestations are in the order of arrival.
	attestations []*attested
	polka        *chain.VoteGroup
}

// need is what one cluster lacks at this height.
type need struct {
	cluster cluster
	// fenced are the replicas that a halt proof would unfence, and nilOnly those that prevote only nil.
	fenced, nilOnly []*endpoint
	// handover is set at the target of a migration that has begun during this halt.
	handover *protocol.Handover
}

func (need need) isAwaitingStorage() bool {
	return need.handover != nil && !need.handover.IsActive() && !need.handover.Stored
}

func (session *Session) findNeeds() []need {
	if _, isValidator := session.findAttester(session.address[:]); !isValidator {
		return nil
	}
	height := session.getHeight()
	var needs []need
	for _, cluster := range session.clusters {
		need := need{cluster: cluster}
		for _, endpoint := range cluster {
			status := endpoint.status
			if slices.ContainsFunc([]uint64{session.getSequence(height), session.getSequence(height + 1)}, func(sequence uint64) bool {
				// Two members may be unable to sign together, and the third then gets no peer proof from them either.
				hasSigners := cluster.hasMajority(isMemberOf(sequence)) && (sequence != session.getSequence(height) || cluster.countMatching(isSigning) > 0)
				group := status.GetGroup(sequence)
				return !group.Member && group.Listed && !hasSigners && cluster.hasMajority(isListedIn(sequence))
			}) {
				need.fenced = append(need.fenced, endpoint)
			}
			if status.Burn.LockUnknown && status.Burn.Height == height {
				need.nilOnly = append(need.nilOnly, endpoint)
			}
			if handover := status.Migration.Handover; handover != nil && handover.Claim.GetSequence() == session.getSequence(height)+1 {
				need.handover = handover
			}
		}
		if len(need.fenced) > 0 || len(need.nilOnly) > 0 || need.isAwaitingStorage() {
			needs = append(needs, need)
		}
	}
	return needs
}

func (session *Session) advanceAsker() {
	asker, needs := &session.recovery.asker, session.findNeeds()
	if asker.isAsking = len(needs) > 0; !asker.isAsking {
		return
	}
	needs = session.evaluateIfDue(needs)
	if len(needs) == 0 || !session.isDue(&asker.nextAsk, max(retryInterval, session.getWavePeriod()/2)) {
		return
	}
	collector := session.chooseCollector()
	for _, need := range needs {
		ask := &signerpb.Ask{Validator: session.address[:], Target: need.handover != nil}
		for _, endpoint := range need.fenced {
			ask.Nonces = append(ask.Nonces, endpoint.status.Nonce)
		}
		if need.isAwaitingStorage() {
			ask.Claim = need.handover.Claim.ToProto()
		}
		session.sendRecovery(collector, &signerpb.Recovery{Payload: &signerpb.Recovery_Ask{Ask: ask}})
	}
}

// evaluateIfDue returns the needs for which it has sent no proof. An evaluation reads up to 32 attestations
// per validator, so one that can only fail again is rarely repeated.
func (session *Session) evaluateIfDue(needs []need) []need {
	asker := &session.recovery.asker
	inputs := evaluationInputs{round: session.view.Round, polkaRound: getPolkaRound(session.getHighestPolka()), needCount: len(needs)}
	for _, need := range needs {
		inputs.fencedCount += len(need.fenced)
		inputs.nilOnlyCount += len(need.nilOnly)
	}
	needs = session.evaluateEarlyBundles(needs)
	mayDiffer := inputs != asker.evaluatedInputs || session.hasReached(asker.resultExpiry)
	isRetryDue := mayDiffer && session.isDue(&asker.nextEvaluation, retryInterval)
	if !isRetryDue && asker.isEvaluated && inputs.round == asker.evaluatedInputs.round {
		return needs
	}
	needs = slices.DeleteFunc(needs, session.evaluateBundles)
	asker.isEvaluated, asker.evaluatedInputs, asker.nextEvaluation = true, inputs, session.now+retryInterval
	asker.resultExpiry = session.now + maxWaveExtension*session.getWavePeriod()
	if len(needs) < inputs.needCount || session.now < asker.graceEnd {
		asker.resultExpiry = asker.nextEvaluation // The proof may be lost, or the grace period may end.
	}
	session.hasReached(asker.resultExpiry)
	return needs
}

func (session *Session) handleBundle(wire *signerpb.Bundle) {
	asker := &session.recovery.asker
	if !asker.isAsking || wire.GetChallenge() == nil {
		return
	}
	hash := chain.Hash(sha256.Sum256(chain.MustMarshal(wire)))
	if hash == asker.lastBundle {
		return
	}
	merged := &bundle{}
	for _, ask := range wire.Challenge.Asks {
		// Only a halt proof depends on the ask, so any other bundle serves for the lock and the pending claim.
		if bytes.Equal(ask.GetValidator(), session.address[:]) && len(ask.Nonces) > 0 {
			merged.ownAsks = append(merged.ownAsks, &signerpb.Ask{Target: ask.Target, Nonces: slices.Sorted(slices.Values(ask.Nonces))})
		}
	}
	if index := slices.IndexFunc(asker.bundles, merged.hasSameAsks); index >= 0 {
		merged = asker.bundles[index]
		asker.bundles = slices.Delete(asker.bundles, index, index+1)
	}
	attestations := slices.Concat(merged.attestations, session.decodeEntries(wire, session.computeChallengeDigest(wire.Challenge)))
	merged.attestations = attestations[max(0, len(attestations)-maxMergedWaves*2*session.view.State.Validators.Len()):]
	merged.polka = session.decodePolka(wire.Polka, merged.polka)
	asker.bundles = append(asker.bundles[max(0, len(asker.bundles)-maxBundles+1):], merged)
	asker.lastBundle, asker.isEvaluated = hash, false
}

func (bundle *bundle) hasSameAsks(other *bundle) bool {
	return slices.EqualFunc(bundle.ownAsks, other.ownAsks, func(first, second *signerpb.Ask) bool {
		return first.Target == second.Target && slices.Equal(first.Nonces, second.Nonces)
	})
}

// decodeEntries returns the bundle's well-formed attestations, unverified.
func (session *Session) decodeEntries(wire *signerpb.Bundle, digest chain.Hash) []*attested {
	pendingLists := make([][]protocol.PendingClaim, len(wire.Pending))
	for index, list := range wire.Pending {
		// A malformed list fails the signature check of every attestation that names it.
		pendingLists[index], _ = protocol.PendingFromProto(list)
	}
	var attestations []*attested
	for _, entry := range wire.Entries {
		index := int(entry.GetValidatorIndex())
		if _, found := session.getAttester(index); !found || int(entry.GetPendingIndex()) >= len(pendingLists) {
			continue
		}
		if attestation, err := protocol.AttestationFromProto(entry.GetAttestation(), digest, pendingLists[entry.GetPendingIndex()]); err == nil {
			attestations = append(attestations, session.newAttested(attestation, index))
		}
	}
	return attestations
}

// countBundle returns a tally for which isSufficient holds only on verified signatures. It verifies
// nothing otherwise, since most bundles of a recovery complete no proof.
func (session *Session) countBundle(bundle *bundle, counts func(*protocol.Attestation) bool, isSufficient func(tally) bool) tally {
	selected := session.selectBest(bundle.attestations, counts)
	if claimed := countAttestations(session.view.State, selected, counts); !isSufficient(claimed) || session.verifyAttestations(selected) {
		return claimed
	}
	session.verifyAttestations(bundle.attestations)
	bundle.attestations = slices.DeleteFunc(bundle.attestations, func(attestation *attested) bool { return !attestation.isVerified })
	return countAttestations(session.view.State, bundle.attestations, counts)
}

// selectBest returns, of the attestations for which counts is true, the latest of each author, and any
// earlier one with a better state.
func (session *Session) selectBest(attestations []*attested, counts func(*protocol.Attestation) bool) []*attested {
	type author struct {
		isSelected bool
		bestStates [2]protocol.KeyState
	}
	state := session.view.State
	selected, authors := make([]*attested, 0, state.Validators.Len()), make([]author, state.Validators.Len()+state.NextValidators.Len())
	for _, attestation := range slices.Backward(attestations) {
		known := &authors[attestation.attesterIndex]
		improved := author{true, [2]protocol.KeyState{max(known.bestStates[0], attestation.States[0]), max(known.bestStates[1], attestation.States[1])}}
		if improved != *known && counts(attestation.Attestation) {
			selected, *known = append(selected, attestation), improved
		}
	}
	return selected
}

// verifyAttestations sets isVerified, and reports whether all are valid.
func (session *Session) verifyAttestations(attestations []*attested) bool {
	var unverified []*attested
	var checks []chain.SignatureCheck
	for _, attestation := range attestations {
		if !attestation.isVerified {
			unverified, checks = append(unverified, attestation), append(checks, session.getSignatureCheck(attestation))
		}
	}
	allValid, verdicts := chain.VerifyBatch(checks)
	for index, attestation := range unverified {
		attestation.isVerified = allValid || verdicts[index]
	}
	return allValid
}

// evaluateBundles sends the replicas every proof that a bundle completes, and reports whether it sent one.
func (session *Session) evaluateBundles(need need) bool {
	for _, bundle := range slices.Backward(session.recovery.asker.bundles) {
		if session.proveHalt(need, bundle) || session.proveLock(need, bundle) || session.proveStorage(need, bundle) {
			return true
		}
	}
	return false
}

// meetsThresholds gives those who could tell of a rollback the grace period to answer, before intact attestations suffice.
func (session *Session) meetsThresholds(tally tally) bool {
	if tally.hasContinuousThird() {
		return true
	}
	if !tally.hasIntactQuorum() {
		return false
	}
	asker := &session.recovery.asker
	if asker.graceEnd == 0 {
		asker.graceEnd = session.now + session.getQuietPeriod()
	}
	return tally.isUnanimous() || session.now >= asker.graceEnd
}

func (session *Session) isAtOrBelowView(attestation *protocol.Attestation) bool {
	return protocol.CompareRounds(attestation.HighMark.Height, attestation.HighMark.Round, session.getHeight(), session.view.Round) <= 0
}

// proveHalt shows that the chain had not left some round of this height when the nonces were drawn.
func (session *Session) proveHalt(need need, bundle *bundle) bool {
	covered := slices.DeleteFunc(slices.Clone(need.fenced), func(endpoint *endpoint) bool {
		return !slices.ContainsFunc(bundle.ownAsks, func(ask *signerpb.Ask) bool {
			return ask.Target == (need.handover != nil) && slices.Contains(ask.Nonces, endpoint.status.Nonce)
		})
	})
	if len(covered) == 0 {
		return false
	}
	height, round := session.getHeight(), int32(0)
	// The promise still binds once the claim has committed, for the height before it is in force.
	pendingSequence := session.getSequence(height) + 1
	isAnyPromised := false
	counted := session.countBundle(bundle, func(attestation *protocol.Attestation) bool {
		// An attester that has stored another cluster's claim has promised not to help this one.
		isPromised := slices.ContainsFunc(findPending(attestation, session.address, pendingSequence), func(claim protocol.PendingClaim) bool {
			return need.handover == nil || claim.Target != protocol.HashTarget(need.handover.Claim)
		})
		isAnyPromised = isAnyPromised || isPromised
		if isPromised || !session.isAtOrBelowView(attestation) {
			return false
		}
		if attestation.HighMark.Height == height {
			round = max(round, attestation.HighMark.Round)
		}
		return true
	}, tally.meetsEitherThreshold)
	if !session.meetsThresholds(counted) {
		if bundle == session.recovery.asker.bundles[len(session.recovery.asker.bundles)-1] {
			session.recovery.progress, session.recovery.isPromised = counted.String(), isAnyPromised
		}
		return false
	}
	for _, endpoint := range covered {
		frame := &protocol.NodeFrame{Certificates: session.encodeLastCommit(), Control: &protocol.NodeControl{HaltProof: &protocol.HaltProof{
			Nonce: endpoint.status.Nonce, Height: height, Round: round, Sequences: [2]uint64{session.getSequence(height), session.getSequence(height + 1)},
		}}}
		if height-endpoint.status.Mark.Height > progressMargin || round > progressMargin {
			frame.Progress = session.buildProgressProofs()
		}
		session.sendFrame(endpoint, frame)
	}
	return true
}

// proveLock finds a lock that is at least the one which the key may have lost. A block that was committed
// in a burned round is locked by some attester that is past that round, and every later polka is for it.
func (session *Session) proveLock(need need, bundle *bundle) bool {
	if len(need.nilOnly) == 0 {
		return false
	}
	proof := &protocol.LockProof{Height: session.getHeight()}
	for _, endpoint := range need.nilOnly {
		proof.Round = max(proof.Round, endpoint.status.Burn.Round-1)
	}
	polka := session.getHighestPolka()
	if getPolkaRound(bundle.polka) > getPolkaRound(polka) {
		polka = bundle.polka
	}
	precommit := chain.Position{Height: proof.Height, Round: proof.Round, Step: chain.StepPrecommit}
	// Only this height's validators can have locked. A signer that starts at the next has no mark here.
	restrict := func(counted tally) tally { return tally{counted[0], counted[0]} }
	isLocked := false
	counted := session.countBundle(bundle, func(attestation *protocol.Attestation) bool {
		counts := attestation.LowMark.Compare(precommit) >= 0 && attestation.HighMark.Height == proof.Height && attestation.LockRound <= getPolkaRound(polka)
		isLocked = isLocked || counts && attestation.LockRound >= 0
		return counts
	}, func(counted tally) bool { return restrict(counted).meetsEitherThreshold() })
	if !session.meetsThresholds(restrict(counted)) {
		return false
	}
	frame := protocol.NodeFrame{Control: &protocol.NodeControl{LockProof: proof}}
	// A polka that nobody has locked on commits nothing, and its block may be durable nowhere.
	if isLocked {
		proof.Lock = protocol.Lock{Height: polka.Height, Round: polka.Round, Block: polka.Block}
		frame.Certificates = []protocol.Certificate{session.encodeQuorum(protocol.KindPolka, polka)}
		session.readBack.addCertificates(frame.Certificates)
	}
	for _, endpoint := range need.nilOnly {
		session.sendFrame(endpoint, new(frame))
	}
	return true
}

// proveStorage shows that a quorum has stored the target's claim, and no other cluster's.
func (session *Session) proveStorage(need need, bundle *bundle) bool {
	if !need.isAwaitingStorage() {
		return false
	}
	handover := *need.handover
	isStoredByQuorum := func(askedBelow int64) bool {
		return session.countBundle(bundle, func(attestation *protocol.Attestation) bool {
			pending := findPending(attestation, session.address, handover.Claim.Sequence)
			return len(pending) == 1 && pending[0].Target == protocol.HashTarget(handover.Claim) && pending[0].AskedHeight < askedBelow
		}, tally.hasQuorum).hasQuorum()
	}
	// A source that starts after its retirement can complete a halt proof one height below it at the earliest.
	retiredHeight := session.getHeight()
	for _, retirement := range handover.Retirements {
		retiredHeight = min(retiredHeight, retirement.Height)
	}
	if handover.Stored, handover.Uncontested = isStoredByQuorum(protocol.NotStored), isStoredByQuorum(max(retiredHeight-1, 1)); !handover.Stored {
		return false
	}
	for _, endpoint := range need.cluster {
		session.sendControl(endpoint, protocol.NodeControl{Command: &protocol.Command{Handover: &handover}})
	}
	return true
}
