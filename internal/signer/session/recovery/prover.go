package recovery

import (
	"maps"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session/base"
)

const (
	// maxBundles is the number of bundles that add up. Each attestation stands by itself, so later attempts replace
	// lost answers.
	maxBundles = 8
	// maxEvidenceInterval ends the doubling of the time between two copies of evidence, which is large.
	maxEvidenceInterval = 2 * time.Second
	// maxGracePeriod can follow the longest quiet period, of 16 s, within the 30 s in which a halt must end.
	maxGracePeriod = 9 * time.Second
)

// prover turns the bundles of one height into evidence for replicas.
type prover struct {
	context   *base.Context
	attesters *proof.AttesterSet
	shared    *sharedHeight
	view      *protocol.View

	bundles    []storedBundle
	addedCount int
	polka      *chain.VoteGroup
	// forgers have published an attestation with an invalid signature, which no honest collector does.
	forgers map[chain.Address]bool
	// graceEnd is the end of the grace period, and zero until a quorum has answered.
	graceEnd   time.Duration
	deliveries map[deliveryKey]*delivery
	// descriptions are those of the lock proof and of the halt proof.
	descriptions [2]description

	// The remaining fields are results of the last sendProofs.
	hasEvidence bool
	progress    map[*base.Endpoint]Progress
}

// Progress says what an incomplete proof lacks.
type Progress struct {
	Description             string
	IsBlockedByPendingClaim bool
}

type storedBundle struct {
	origin         chain.Address
	entries, kinds []proof.Entry
}

type deliveryKey struct {
	endpoint *base.Endpoint
	kind     protocol.EvidenceKind
}

// delivery is the evidence that was last sent to a replica.
type delivery struct {
	nonce          uint64
	round          int32
	next, interval time.Duration
	// isComplete says that further bundles cannot improve a halt proof.
	isComplete bool
}

func newProver(context *base.Context, shared *sharedHeight, view *protocol.View) *prover {
	return &prover{
		context: context, attesters: shared.attesters, shared: shared, view: view,
		forgers: map[chain.Address]bool{}, deliveries: map[deliveryKey]*delivery{},
	}
}

func (p *prover) addBundle(origin chain.Address, bundle *proofpb.Bundle) {
	if bundle.Challenge == nil || p.forgers[origin] ||
		len(bundle.Entries) > len(bestAnswers{}.attestations)*p.attesters.Len() {
		return
	}
	decoded := p.shared.decodeBundle(bundle)
	p.bundles = base.AppendBounded(p.bundles, storedBundle{origin, decoded.entries, decoded.kinds}, maxBundles)
	if polka := decoded.loadPolka(); base.GetPolkaRound(polka) > base.GetPolkaRound(p.polka) {
		p.polka = polka
	}
	p.addedCount++
}

// selectEntries returns the best attestations that count, and their verdict. counts must ignore an entry's author and
// states.
func (p *prover) selectEntries(
	counts func(proof.Entry) bool, judge func([]proof.Entry) proof.Verdict,
) ([]proof.Entry, proof.Verdict) {
	return p.judgeSelection(func() []proof.Entry { return p.selectByKind(counts) }, judge)
}

// judgeSelection verifies signatures only if they would complete a proof, which most bundles of a recovery do not.
func (p *prover) judgeSelection(
	selectEntries func() []proof.Entry, judge func([]proof.Entry) proof.Verdict,
) ([]proof.Entry, proof.Verdict) {
	entries := selectEntries()
	if verdict := judge(entries); verdict == proof.Insufficient ||
		len(p.attesters.SelectValid(entries)) == len(entries) {
		return entries, verdict
	}
	for index, bundle := range p.bundles {
		p.bundles[index].entries = p.attesters.SelectValid(bundle.entries)
		if len(p.bundles[index].entries) < len(bundle.entries) {
			p.forgers[bundle.origin] = true
		}
	}
	entries = selectEntries()
	return entries, judge(entries)
}

// selectByKind is selectBest for a filter that ignores authors and states. The node's keys mostly accept the same
// kinds, and then share the result.
func (p *prover) selectByKind(counts func(proof.Entry) bool) []proof.Entry {
	var kinds []proof.Entry
	var bundles [maxBundles]*proof.Entry
	for index, bundle := range p.bundles {
		kinds, bundles[index] = append(kinds, proof.SelectEntries(bundle.kinds, counts)...), getFirstElement(bundle.entries)
	}
	if len(kinds) == 0 {
		return nil
	}
	return p.shared.selections.GetOrCompute(kinds, bundles, func() []proof.Entry { return p.selectBest(counts) })
}

// selectBest returns, for each author and each of the two heights, its first attestation with the best state.
// That has the lowest mark, and so fences the fewest rounds.
func (p *prover) selectBest(counts func(proof.Entry) bool) (selected []proof.Entry) {
	best := make([][2]proof.Entry, p.attesters.Len())
	for _, bundle := range p.bundles {
		for _, entry := range bundle.entries {
			for offset, known := range best[entry.AttesterIndex] {
				if (known.Attestation == nil || entry.States[offset] > known.States[offset]) && counts(entry) {
					best[entry.AttesterIndex][offset] = entry
				}
			}
		}
	}
	for _, pair := range best {
		if pair[0].Attestation != nil {
			selected = append(selected, slices.Compact(pair[:])...)
		}
	}
	return selected
}

// awaitGrace reports whether verdict suffices now. It gives those who could tell of a rollback the time to answer.
func (p *prover) awaitGrace(verdict proof.Verdict) bool {
	if verdict != proof.SufficientAfterGrace {
		return verdict == proof.Sufficient
	}
	p.startGrace()
	return p.context.Now >= p.graceEnd
}

func (p *prover) startGrace() {
	if p.graceEnd == 0 {
		p.graceEnd = p.context.Now + min(p.context.GetQuietPeriod(), maxGracePeriod)
	}
}

// sendProofs sends every proof that the bundles complete, and reports whether none is left.
func (p *prover) sendProofs(missing []missingProofs) bool {
	p.hasEvidence = false
	p.progress = map[*base.Endpoint]Progress{}
	maps.DeleteFunc(p.deliveries, func(key deliveryKey, _ *delivery) bool {
		return !slices.Contains(p.context.Endpoints, key.endpoint)
	})
	isComplete := true
	for _, cluster := range missing {
		isComplete = (len(cluster.nilOnly) == 0 || p.proveLock(cluster.nilOnly)) && isComplete
		isComplete = (!cluster.isAwaitingStorage() || p.proveStorage(cluster)) && isComplete
		for _, endpoint := range cluster.suspended {
			isComplete = p.renewStorage(endpoint) && isComplete
		}
		for _, endpoint := range cluster.fenced {
			isComplete = p.proveHalt(endpoint, cluster.handover) && isComplete
		}
	}
	return isComplete
}

func (p *prover) needsFirstClaim() bool {
	state := p.view.State
	return !state.Claims.Get(p.context.PublicKey).GetInForce(state.Height + 1).IsBound()
}

func (p *prover) proveHalt(endpoint *base.Endpoint, handover *protocol.Handover) bool {
	// A verdict and its description are linear in the validators, and only a halted node reports the description.
	if len(p.bundles) == 0 && !p.context.IsHalted() {
		return false
	}
	status, key := endpoint.Status, deliveryKey{endpoint, protocol.EvidenceHalt}
	if last := p.deliveries[key]; last != nil && last.isComplete && last.nonce == status.Nonce &&
		p.context.Now < last.next {
		p.hasEvidence = true
		return true
	}
	requester := proof.Requester{
		Validator: p.context.PublicKey, ClusterID: status.Replica.ClusterID, Index: status.Replica.Index,
		Count: status.Replica.Count, Identity: status.ProofIdentity, Nonce: status.Nonce, IsTargetDead: status.IsTargetDead,
	}
	if handover != nil {
		requester.Handover = handover.Claim
	}
	var opening protocol.Certificate
	if votes := p.view.RoundCertificate; len(votes) > 0 {
		opening = p.context.Certificates.EncodeRoundOpening(p.view.Round, votes)
	}
	counts := p.attesters.NewHaltFilter(requester, opening.Round)
	entries, verdict := p.selectEntries(counts, p.attesters.JudgeHalt)
	// Validators that are ahead reveal it by gossip, so the grace period may overlap the attesters' quiet period.
	if p.attesters.JudgeQuorum(entries) == proof.Sufficient {
		p.startGrace()
	}
	if !p.awaitGrace(verdict) {
		isBlocked := func(entry proof.Entry) bool { return p.attesters.IsBlockedByPendingClaim(entry, requester) }
		p.progress[endpoint] = Progress{p.describeEntries(entries, 2), len(p.selectByKind(isBlocked)) > 0}
		return false
	}
	isComplete := true
	if p.needsFirstClaim() {
		hasStored := proof.NewFirstClaimFilter(requester)
		isBoth := func(entry proof.Entry) bool { return counts(entry) && hasStored(entry) }
		storing, verdict := p.selectEntries(isBoth, p.attesters.JudgeHalt)
		isComplete = p.awaitGrace(verdict)
		// Otherwise the evidence serves only a replica whose operator has stated that the other copy is dead.
		if isComplete {
			entries = storing
		} else if verdict == proof.Insufficient {
			p.progress[endpoint] = Progress{"too few validators have stored a first claim that lists this machine", true}
		}
	}
	if last := p.deliveries[key]; last != nil && isComplete && !last.isComplete {
		last.next = 0
	}
	p.sendEvidence(endpoint, protocol.Evidence{Kind: protocol.EvidenceHalt, Nonce: status.Nonce}, entries, opening)
	p.deliveries[key].isComplete = isComplete
	return isComplete
}

func (p *prover) proveLock(nilOnly []*base.Endpoint) bool {
	evidence := protocol.Evidence{Kind: protocol.EvidenceLock}
	for _, endpoint := range nilOnly {
		evidence.Round = max(evidence.Round, endpoint.Status.FencedRounds.Round-1)
	}
	polka := p.context.Certificates.LoadHighestPolka()
	if base.GetPolkaRound(p.polka) > base.GetPolkaRound(polka) {
		polka = p.polka
	}
	counts := p.attesters.NewLockFilter(evidence.Round, base.GetPolkaRound(polka))
	entries, verdict := p.selectEntries(counts, p.attesters.JudgeLock)
	if !p.awaitGrace(verdict) {
		description := p.describeEntries(entries, 1)
		for _, endpoint := range nilOnly {
			p.progress[endpoint] = Progress{Description: description}
		}
		return false
	}
	var certificate protocol.Certificate
	if slices.ContainsFunc(entries, func(entry proof.Entry) bool { return entry.LockRound >= 0 }) {
		certificate = p.context.Certificates.EncodeQuorum(polka)
		p.context.Certificates.Add(certificate)
	}
	for _, endpoint := range nilOnly {
		p.sendEvidence(endpoint, evidence, entries, certificate)
	}
	return true
}

// proveStorage shows that a quorum has stored the target's claim. It prefers a quorum that makes the source
// unnecessary.
func (p *prover) proveStorage(missing missingProofs) bool {
	claim, retiredHeight := missing.handover.Claim, min(p.view.State.Height+1, missing.handover.GetRetiredHeight())
	isUncontested := p.attesters.NewUncontestedFilter(claim, retiredHeight)
	entries, verdict := p.judgeSelection(func() []proof.Entry { return p.selectBest(isUncontested) },
		p.attesters.JudgeQuorum)
	if verdict == proof.Insufficient {
		entries, verdict = p.selectEntries(proof.NewStorageFilter(claim), p.attesters.JudgeQuorum)
	}
	if verdict == proof.Insufficient {
		return false
	}
	for _, endpoint := range missing.cluster {
		p.sendEvidence(endpoint, protocol.Evidence{Kind: protocol.EvidenceStorage}, entries, protocol.Certificate{})
	}
	return true
}

// renewStorage extends the heights that the replica's active handover covers.
func (p *prover) renewStorage(endpoint *base.Endpoint) bool {
	handover := endpoint.Status.Migration.Handover
	counts := proof.NewRenewalFilter(handover.Claim, handover.GetLastCoveredHeight())
	entries, verdict := p.selectEntries(counts, p.attesters.JudgeQuorum)
	if verdict == proof.Insufficient {
		return false
	}
	p.sendEvidence(endpoint, protocol.Evidence{Kind: protocol.EvidenceStorage}, entries, protocol.Certificate{})
	return true
}

// sendEvidence repeats the same proof at growing intervals, for as long as the replica's status shows it missing.
func (p *prover) sendEvidence(
	endpoint *base.Endpoint, evidence protocol.Evidence, entries []proof.Entry, certificate protocol.Certificate,
) {
	p.hasEvidence = true
	key, now := deliveryKey{endpoint, evidence.Kind}, p.context.Now
	last := p.deliveries[key]
	if last == nil || last.nonce != evidence.Nonce || last.round != evidence.Round {
		last = &delivery{nonce: evidence.Nonce, round: evidence.Round, interval: base.RetryInterval}
		// The primary probably sends the same.
		if p.context.Standby && p.context.IsOverloaded() && p.view == &p.context.View {
			last.next = now + p.context.OverloadDelay
		}
		p.deliveries[key] = last
	}
	if now < last.next {
		return
	}
	last.interval = min(2*last.interval, maxEvidenceInterval)
	last.next = now + last.interval + 2*p.context.OverloadDelay
	evidence.Height = p.view.State.Height + 1
	evidence.Encoded = p.shared.encodeEvidence(entries, certificate)
	p.context.SendAtHeight(endpoint, evidence.Height, protocol.NodeFrame{Evidence: &evidence})
}
