package session

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
)

const (
	// collectorTerm is the wall-clock period in which all askers prefer the same collectors. A faulty
	// collector delays a proof by at most one term.
	collectorTerm = 8 * time.Second
	// maxBundles is the number of bundles that an asker keeps.
	maxBundles = 4
	// progressMargin is the jump above a replica's mark from which a halt proof carries a progress proof.
	progressMargin = 32
)

type asker struct {
	isAsking bool
	nextAsk  time.Duration
	// collector is number attempt in the order of term. It is replaced if silent until collectorDeadline.
	term, attempt     uint64
	collector         chain.Address
	collectorDeadline time.Duration

	bundles []*bundle
	// isEvaluated is false if a bundle or the round has changed since the last evaluation.
	isEvaluated    bool
	evaluatedRound int32
	// graceEnd is the end of the grace period, and zero until intact attestations have held a quorum.
	graceEnd time.Duration
}

// bundle holds the attestations to one challenge.
type bundle struct {
	// ownAsks are the challenge's asks for this key.
	ownAsks             []*signerpb.Ask
	attestations        []*attested
	polka               *chain.VoteGroup
	digest, contentHash chain.Hash
}

// need is what one cluster lacks at this height.
type need struct {
	cluster cluster
	// fenced are the replicas that a halt proof would unfence, and lockless those that prevote only nil.
	fenced, lockless []*endpoint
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
				group := status.GetGroup(sequence)
				return !group.Member && group.Listed && !cluster.hasMajority(isMemberOf(sequence)) && cluster.hasMajority(isListedIn(sequence))
			}) {
				need.fenced = append(need.fenced, endpoint)
			}
			if status.Burn.LockUnknown && status.Burn.Height == height {
				need.lockless = append(need.lockless, endpoint)
			}
			if handover := status.Migration.Handover; handover != nil && handover.Claim.GetSequence() == session.getSequence(height)+1 {
				need.handover = handover
			}
		}
		if len(need.fenced) > 0 || len(need.lockless) > 0 || need.isAwaitingStorage() {
			needs = append(needs, need)
		}
	}
	return needs
}

func (session *Session) advanceAsker() {
	asker, needs := &session.recovery.asker, session.findNeeds()
	if asker.isAsking = len(needs) > 0; !asker.isAsking {
		asker.collectorDeadline = 0
		return
	}
	isAskDue := session.isDue(&asker.nextAsk, retryInterval)
	if isAskDue || !asker.isEvaluated || asker.evaluatedRound != session.view.Round {
		asker.isEvaluated, asker.evaluatedRound = true, session.view.Round
		needs = slices.DeleteFunc(needs, session.evaluateBundles)
	}
	if !isAskDue || len(needs) == 0 {
		return
	}
	session.chooseCollector()
	for _, need := range needs {
		ask := &signerpb.Ask{Validator: session.address[:], Target: need.handover != nil}
		for _, endpoint := range need.fenced {
			ask.Nonces = append(ask.Nonces, endpoint.status.Nonce)
		}
		if need.isAwaitingStorage() {
			ask.Claim = need.handover.Claim.ToProto()
		}
		session.sendRecovery(asker.collector, &signerpb.Recovery{Payload: &signerpb.Recovery_Ask{Ask: ask}})
	}
}

// chooseCollector walks a pseudo-random order of the validators, weighted by power, that depends only on
// the height and the term. It passes over those that are known or found to be silent.
func (session *Session) chooseCollector() {
	asker, validators := &session.recovery.asker, session.view.State.Validators
	term := uint64(session.config.WallOrigin.Add(session.now).UnixNano() / int64(collectorTerm))
	switch {
	case asker.collectorDeadline == 0 || term != asker.term:
		asker.term, asker.attempt = term, 0
	case session.now >= asker.collectorDeadline:
		asker.attempt++
	default:
		return
	}
	const maxSkippedCollectors = 16
	index := session.drawCollector(term, asker.attempt)
	for skipped := 0; skipped < maxSkippedCollectors && session.view.Reachable != nil && !session.view.Reachable.Has(index); skipped++ {
		asker.attempt++
		index = session.drawCollector(term, asker.attempt)
	}
	asker.collector, asker.collectorDeadline = validators.At(index).Address, session.now+2*session.getWavePeriod()
}

func (session *Session) drawCollector(term, attempt uint64) int {
	var seed []byte
	for _, value := range []uint64{uint64(session.getHeight()), term, attempt} {
		seed = binary.BigEndian.AppendUint64(seed, value)
	}
	digest, validators := sha256.Sum256(seed), session.view.State.Validators
	remaining := int64(binary.BigEndian.Uint64(digest[:]) % uint64(validators.TotalPower()))
	index := 0
	for ; remaining >= validators.At(index).Power; index++ {
		remaining -= validators.At(index).Power
	}
	return index
}

// noteCollector keeps the current collector while it sends challenges.
func (session *Session) noteCollector(challenge *signerpb.Challenge) {
	if asker := &session.recovery.asker; asker.collectorDeadline != 0 && bytes.Equal(challenge.Collector, asker.collector[:]) {
		asker.collectorDeadline = session.now + 3*session.getWavePeriod()
	}
}

func (session *Session) handleBundle(wire *signerpb.Bundle) {
	asker := &session.recovery.asker
	if !asker.isAsking || wire.GetChallenge() == nil {
		return
	}
	received := &bundle{digest: session.computeChallengeDigest(wire.Challenge)}
	for _, ask := range wire.Challenge.Asks {
		if bytes.Equal(ask.GetValidator(), session.address[:]) {
			received.ownAsks = append(received.ownAsks, ask)
		}
	}
	if len(received.ownAsks) == 0 {
		return
	}
	// A later bundle of one challenge can differ only in a better attestation of the same validator.
	received.contentHash = sha256.Sum256(chain.MustMarshal(wire))
	if slices.ContainsFunc(asker.bundles, func(known *bundle) bool { return known.contentHash == received.contentHash }) {
		return
	}
	received.attestations, received.polka = session.decodeEntries(wire, received.digest), session.decodePolka(wire.Polka, nil)
	asker.bundles, asker.isEvaluated = append(asker.bundles[max(0, len(asker.bundles)-maxBundles+1):], received), false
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
	if claimed := countAttestations(session.view.State, bundle.attestations, counts); !isSufficient(claimed) {
		return claimed
	}
	var unverified []*attested
	var checks []chain.SignatureCheck
	for _, attestation := range bundle.attestations {
		if !attestation.isVerified && counts(attestation.Attestation) {
			unverified, checks = append(unverified, attestation), append(checks, session.getSignatureCheck(attestation))
		}
	}
	allValid, verdicts := chain.VerifyBatch(checks)
	for index, attestation := range unverified {
		attestation.isVerified = allValid || verdicts[index]
	}
	bundle.attestations = slices.DeleteFunc(bundle.attestations, func(attestation *attested) bool {
		return !attestation.isVerified && counts(attestation.Attestation)
	})
	return countAttestations(session.view.State, bundle.attestations, counts)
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
	counted := session.countBundle(bundle, func(attestation *protocol.Attestation) bool {
		// An attester that has stored another cluster's claim has promised not to help this one.
		isPromised := slices.ContainsFunc(findPending(attestation, session.address, pendingSequence), func(claim protocol.PendingClaim) bool {
			return need.handover == nil || claim.Target != protocol.HashTarget(need.handover.Claim)
		})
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
			session.recovery.progress = counted.String()
		}
		return false
	}
	for _, endpoint := range covered {
		frame := &protocol.NodeFrame{Control: &protocol.NodeControl{HaltProof: &protocol.HaltProof{
			Nonce: endpoint.status.Nonce, Height: height, Round: round, Sequences: [2]uint64{session.getSequence(height), session.getSequence(height + 1)},
		}}}
		if height-endpoint.status.Mark.Height > progressMargin || round > progressMargin {
			frame.Progress = session.buildProgressProofs()
		}
		session.send(endpoint, frame)
	}
	return true
}

// proveLock finds a lock that is at least the one which the key may have lost. A block that was committed
// in a burned round is locked by some attester that is past that round, and every later polka is for it.
func (session *Session) proveLock(need need, bundle *bundle) bool {
	if len(need.lockless) == 0 {
		return false
	}
	proof := &protocol.LockProof{Height: session.getHeight()}
	for _, endpoint := range need.lockless {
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
	for _, endpoint := range need.lockless {
		session.send(endpoint, new(frame))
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
	if handover.Stored, handover.Uncontested = isStoredByQuorum(math.MaxInt64), isStoredByQuorum(max(retiredHeight-1, 1)); !handover.Stored {
		return false
	}
	for _, endpoint := range need.cluster {
		session.sendControl(endpoint, protocol.NodeControl{Command: &protocol.Command{Handover: &handover}})
	}
	return true
}
