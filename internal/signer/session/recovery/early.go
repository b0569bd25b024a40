package recovery

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session/base"
	"github.com/haltsafe/haltsafe/internal/signer/session/recovery/recoverypb"
)

// maxEarlyBundles bounds the bundles of later heights. The oldest is dropped.
const maxEarlyBundles = 8

// earlyRequester has the nonces attested at a height that the node has not reached yet. Attestations made after its
// catch-up show later rounds, and the key would be fenced in the one that commits. The bundles are verified only at
// that height, like any that the network has delayed. See journal/decisions/resume-after-halt.md.
type earlyRequester struct {
	*base.Context
	shared      *Shared
	nextRequest time.Duration
	bundles     []earlyBundle
	// passedView is that of a bundle's height, once the node has left it.
	passedView protocol.View
}

type earlyBundle struct {
	*proofpb.Bundle
	origin chain.Address
	// rank has the highest round that an attestation claims at the bundle's height.
	rank protocol.Rank
}

// handlePayload handles a payload of a height above the view's.
func (e *earlyRequester) handlePayload(origin chain.Address, payload *recoverypb.Payload) {
	request := e.buildRequest()
	hasOwnNonce := func(other *proofpb.AttestationRequest) bool {
		return slices.Contains(other.GetNonces(), request.Nonces[0])
	}
	switch {
	case len(request.GetNonces()) == 0:
	case slices.ContainsFunc(payload.GetBundle().GetChallenge().GetRequests(), hasOwnNonce):
		e.storeBundle(earlyBundle{payload.GetBundle(), origin, protocol.Rank{Height: payload.Height}})
	case payload.GetChallenge() != nil && e.TryRepeat(&e.nextRequest, gatherDelay):
		queuePayload(e.Context, origin, NewPayload(payload.Height, request))
	}
}

// buildRequest uses each replica's own claims, because those of the view are stale. It returns nil for a migrating
// key: attesters remember a request, and a handover must then wait for its source.
func (e *earlyRequester) buildRequest() *proofpb.AttestationRequest {
	request := &proofpb.AttestationRequest{Validator: e.Address[:]}
	for _, status := range e.ListStatuses() {
		sequence := status.Claims.Latest.GetSequence()
		if isSigning(status) || status.Migration.Signed && status.Migration.Claim.GetSequence() > sequence {
			return nil
		}
		if group := status.GetGroup(sequence); group.Listed && !group.Member {
			addNonce(request, status)
		}
	}
	return request
}

// storeBundle keeps the largest bundle of each attested round.
func (e *earlyRequester) storeBundle(added earlyBundle) {
	for _, entry := range added.Entries {
		if mark := entry.GetAttestation().GetHighMark(); mark.GetHeight() == added.rank.Height {
			added.rank.Round = max(added.rank.Round, mark.GetRound())
		}
	}
	index := slices.IndexFunc(e.bundles, func(stored earlyBundle) bool { return stored.rank == added.rank })
	if index < 0 {
		e.bundles = base.AppendBounded(e.bundles, added, maxEarlyBundles)
	} else if len(added.Entries) >= len(e.bundles[index].Entries) {
		e.bundles[index] = added
	}
}

// takeBundles removes the bundles of height, and returns them in the order of arrival.
func (e *earlyRequester) takeBundles(height int64) (taken []earlyBundle) {
	e.bundles = slices.DeleteFunc(e.bundles, func(stored earlyBundle) bool {
		if stored.rank.Height == height {
			taken = append(taken, stored)
		}
		return stored.rank.Height == height
	})
	return taken
}

// observeView sees a height that the node is leaving.
func (e *earlyRequester) observeView(view protocol.View) {
	isOfView := func(stored earlyBundle) bool { return stored.rank.Height == view.State.Height+1 }
	if known := e.passedView.State; slices.ContainsFunc(e.bundles, isOfView) &&
		(known == nil || known.Height < view.State.Height) {
		e.passedView = view
	}
}

// observeCommit lets the commit of the passed height prove how many rounds it had.
func (e *earlyRequester) observeCommit(commit *chain.VoteGroup) {
	if view := &e.passedView; view.State != nil && commit != nil && commit.Height == view.State.Height+1 &&
		commit.Round > view.Round {
		view.Round = commit.Round
		view.RoundCertificate = chain.Certificate{commit}
	}
}

// provePassedHalt completes the halt proof of a height that has committed meanwhile, which saves the blocks that a
// claim would take.
func (e *earlyRequester) provePassedHalt() {
	view := e.passedView
	if view.State == nil || e.View.State.Height <= view.State.Height {
		return
	}
	if len(e.buildRequest().GetNonces()) == 0 ||
		view.State.Claims.Get(e.PublicKey).Latest.GetSequence() != e.GetClaims().Latest.GetSequence() {
		e.passedView = protocol.View{}
		return
	}
	// No proof is missing until the replicas have verified the claims.
	missing := findMissingProofs(e.Context, view.State, func(*base.Endpoint) bool { return false })
	if len(missing) == 0 {
		return
	}
	e.passedView = protocol.View{}
	e.RetainView(view)
	prover := newProver(e.Context, e.shared.loadHeight(view.State), &view)
	for _, bundle := range e.takeBundles(view.State.Height + 1) {
		prover.addBundle(bundle.origin, bundle.Bundle)
		prover.sendProofs(missing)
	}
}
