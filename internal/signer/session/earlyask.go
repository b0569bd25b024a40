package session

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/protocol/signerpb"
)

// maxEarlyBundles bounds the bundles of later heights. The oldest is dropped.
const maxEarlyBundles = 8

// earlyAsker has the nonces attested at a height that the node has not reached yet. Attestations made
// after its catch-up show later rounds, and the key would burn the one that commits. The bundles are
// verified only at that height, like any that the network has delayed. See journal/resume-after-halt.md.
type earlyAsker struct {
	nextAsk time.Duration
	bundles []earlyBundle
	// passedView is that of a bundle's height, once the node has left it.
	passedView protocol.View
}

type earlyBundle struct {
	*signerpb.Bundle
	// rank has the highest round that an attestation claims at the bundle's height.
	rank protocol.Rank
}

// handleFutureRecovery handles a payload of a height above the view's.
func (session *Session) handleFutureRecovery(wire *signerpb.Recovery) {
	early, nonces := &session.earlyAsker, session.listFencedNonces()
	hasOwnNonce := func(ask *signerpb.Ask) bool { return slices.Contains(ask.GetNonces(), nonces[0]) }
	switch collector := wire.GetChallenge().GetCollector(); {
	case len(nonces) == 0:
	case slices.ContainsFunc(wire.GetBundle().GetChallenge().GetAsks(), hasOwnNonce):
		early.storeBundle(wire.Height, wire.GetBundle())
	case len(collector) == len(chain.Address{}) && chain.Address(collector) != chain.Address{} && session.isDue(&early.nextAsk, gatherDelay):
		ask := &signerpb.Ask{Validator: session.address[:], Nonces: nonces}
		session.queueRecovery(chain.Address(collector), &signerpb.Recovery{Height: wire.Height, Payload: &signerpb.Recovery_Ask{Ask: ask}})
	}
}

// listFencedNonces uses each replica's own claims, because those of the view are stale. It leaves out a
// migrating key: attesters remember an ask, and a handover must then wait for its source.
func (session *Session) listFencedNonces() (nonces []uint64) {
	for _, status := range session.listStatuses() {
		if isSigning(status) || status.Migration.Signed && status.Migration.Claim.GetSequence() > status.Claims.Latest.GetSequence() {
			return nil
		}
		if group := status.GetGroup(status.Claims.Latest.GetSequence()); group.Listed && !group.Member {
			nonces = append(nonces, status.Nonce)
		}
	}
	return nonces
}

// storeBundle keeps the largest bundle of each attested round, because the lowest that completes a proof burns the least.
func (early *earlyAsker) storeBundle(height int64, bundle *signerpb.Bundle) {
	added := earlyBundle{Bundle: bundle, rank: protocol.Rank{Height: height}}
	for _, entry := range bundle.Entries {
		if mark := entry.GetAttestation().GetHighMark(); mark.GetHeight() == height {
			added.rank.Round = max(added.rank.Round, mark.GetRound())
		}
	}
	index := slices.IndexFunc(early.bundles, func(stored earlyBundle) bool { return stored.rank == added.rank })
	if index < 0 {
		early.bundles = append(early.bundles[max(0, len(early.bundles)-maxEarlyBundles+1):], added)
	} else if len(bundle.Entries) >= len(early.bundles[index].Entries) {
		early.bundles[index] = added
	}
}

// evaluateEarlyBundles tries those of the view's height in the order of arrival, and returns the needs that remain.
func (session *Session) evaluateEarlyBundles(needs []need) []need {
	early := &session.earlyAsker
	for _, stored := range early.bundles {
		if stored.rank.Height == session.getHeight() {
			session.handleBundle(stored.Bundle)
			needs = slices.DeleteFunc(needs, session.evaluateBundles)
		}
	}
	early.bundles = slices.DeleteFunc(early.bundles, func(stored earlyBundle) bool { return stored.rank.Height <= session.getHeight() })
	return needs
}

// ObservePassedView reports a height that the node is leaving, or that its catch-up passes without a SetView.
func (session *Session) ObservePassedView(view protocol.View) {
	if slices.ContainsFunc(session.earlyAsker.bundles, func(stored earlyBundle) bool { return stored.rank.Height == view.State.Height+1 }) {
		session.earlyAsker.passedView = view
	}
}

// provePassedHalt completes the halt proof of a height that has committed meanwhile, which saves the blocks that a claim
// would take. It sends only what a second node of the key would send if it were still at that height.
func (session *Session) provePassedHalt() {
	early := &session.earlyAsker
	if early.passedView.State == nil || session.view.State.Height <= early.passedView.State.Height {
		return
	}
	stale := New(session.config)
	stale.now, stale.view, stale.clusters = session.now, early.passedView, session.clusters
	// The view bounds the proof's round, which entries raise before they are verified.
	stale.view.Round = progressMargin
	if len(session.listFencedNonces()) == 0 || stale.getClaims().Latest.GetSequence() != session.getClaims().Latest.GetSequence() {
		early.passedView = protocol.View{}
		return
	}
	// There is no need until the replicas have answered the report of the claims.
	for _, need := range stale.findNeeds() {
		early.passedView, stale.recovery.asker.isAsking = protocol.View{}, true
		for _, stored := range early.bundles {
			if stored.rank.Height != stale.getHeight() {
				continue
			}
			stale.handleBundle(stored.Bundle)
			if slices.ContainsFunc(stale.recovery.asker.bundles, func(merged *bundle) bool { return stale.proveHalt(need, merged) }) {
				break
			}
		}
	}
	session.output.Frames = append(session.output.Frames, stale.output.Frames...)
}
