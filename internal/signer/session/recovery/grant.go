package recovery

import (
	"cmp"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofenc"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session/base"
)

// renewalRoundCount is the number of rounds by which the request for a window precedes it, from the second on.
const renewalRoundCount = 2

// grantRequester collects the grants of one height for the key holders.
type grantRequester struct {
	*roles
	prover *prover
	// isCollectionHeard means that another key has asked for a grant, so that the height will probably need one.
	isCollectionHeard bool
	// window is the one that is requested, or zero.
	window protocol.Window
	// requests has the latest request of each key holder for window.
	requests                    map[*base.Endpoint]*heldRequest
	nextRequest, nextEvaluation time.Duration
	isGranted                   bool
	// refusalDeadline is zero until a quorum has answered without granting window.
	refusalDeadline time.Duration
	refusedWindows  []protocol.Window
}

type heldRequest struct {
	// signed is nil until the replica has answered.
	signed *protocol.GrantRequest
	// incarnations and memberCount are those of the status for which signed was requested.
	incarnations protocol.IncarnationVector
	memberCount  int
	backoff      base.Backoff
}

// mayCollectGrants is false in round 0, so that a healthy height costs nothing.
func mayCollectGrants(c *base.Context) bool {
	return c.View.Round > 0 && protocol.HasWindows(c.View.State.Rules)
}

// listGrantees returns the key holders that can sign at the view's height, and need grants.
func listGrantees(c *base.Context) []*base.Endpoint {
	sequence := c.GetSequence(c.GetHeight())
	return slices.DeleteFunc(slices.Concat(c.Clusters...), func(endpoint *base.Endpoint) bool {
		status := endpoint.Status
		return !status.UsesGrants || !status.HoldsKey || !status.GetGroup(sequence).Member
	})
}

// isResumed reports whether the key signs the view's height by a halt proof.
func isResumed(c *base.Context) bool {
	sequence := c.GetSequence(c.GetHeight())
	isClaimed := func(status *protocol.KeyStatus) bool {
		return status.GetGroup(sequence).Member && !status.GetGroup(sequence).IsResumed
	}
	return slices.ContainsFunc(c.Endpoints, func(endpoint *base.Endpoint) bool {
		return endpoint.Status != nil && endpoint.Status.GetGroup(sequence).IsResumed
	}) && !slices.ContainsFunc(c.Clusters, func(cluster base.Cluster) bool { return cluster.HasMajority(isClaimed) })
}

func hasGrant(grantees []*base.Endpoint, window protocol.Window) bool {
	return slices.ContainsFunc(grantees, func(endpoint *base.Endpoint) bool {
		return slices.Contains(endpoint.Status.GrantedWindows, window)
	})
}

// GetSkippedWindow returns the window of the view's round if the key can sign only skips in it, and otherwise zero.
func (c *Coordinator) GetSkippedWindow() protocol.Window {
	window := protocol.FindWindow(c.context.GetHeight(), c.context.View.Round)
	switch {
	case !protocol.HasWindows(c.context.View.State.Rules):
	case window.Index == 0 && isResumed(c.context),
		c.roles != nil && c.roles.grants.isRefused(window) && !hasGrant(listGrantees(c.context), window):
		return window
	}
	return protocol.Window{}
}

func (r *grantRequester) isRefused(window protocol.Window) bool {
	return slices.Contains(r.refusedWindows, window)
}

// chooseWindow returns the first window that the key will soon need and lacks, or zero. An attester stores a grant even
// if it is incomplete, and a restart then loses the window, so none is requested without a quorum.
func (r *grantRequester) chooseWindow(grantees []*base.Endpoint) protocol.Window {
	round, height, validators := r.View.Round, r.GetHeight(), r.View.State.Validators
	_, isValidator := validators.IndexOf(r.Address)
	isDue := round+1 >= protocol.FirstWindowRoundCount || r.isCollectionHeard || isResumed(r.Context)
	hasQuorum := r.View.Reachable == nil || validators.HasQuorum(validators.SumPower(r.View.Reachable))
	if !isValidator || !isDue || !hasQuorum || len(grantees) == 0 {
		return protocol.Window{}
	}
	firstRound := max(round, protocol.FirstWindowRoundCount)
	if fenced := grantees[0].Status.FencedRounds; fenced.Height == height {
		firstRound = max(firstRound, fenced.Round+1)
	}
	window := protocol.FindWindow(height, firstRound)
	for r.isRefused(window) && !hasGrant(grantees, window) {
		window.Index++
	}
	next := protocol.FindWindow(height, round+renewalRoundCount)
	if hasGrant(grantees, window) && next.Index > window.Index {
		window = next
	}
	if hasGrant(grantees, window) || r.isRefused(window) {
		return protocol.Window{}
	}
	return window
}

func (r *grantRequester) observeChallenge(challenge *proofpb.Challenge) {
	r.isCollectionHeard = r.isCollectionHeard || requestsGrants(challenge)
}

func requestsGrants(challenge *proofpb.Challenge) bool {
	return slices.ContainsFunc(challenge.Requests,
		func(request *proofpb.AttestationRequest) bool { return len(request.GetGrants()) > 0 })
}

func (r *grantRequester) handleBundle(origin chain.Address, bundle *proofpb.Bundle) {
	if len(r.requests) > 0 {
		r.prover.addBundle(origin, bundle)
		r.nextEvaluation = 0
	}
}

func (r *grantRequester) handleSigned(endpoint *base.Endpoint, signed *protocol.GrantRequest) {
	if held := r.requests[endpoint]; held != nil && signed.Window == r.window && signed.Validator == r.Address {
		held.signed, r.nextRequest, r.nextEvaluation = signed, 0, 0
	}
}

func (r *grantRequester) advanceGrants() {
	grantees := listGrantees(r.Context)
	if window := r.chooseWindow(grantees); window != r.window {
		r.window, r.requests, r.isGranted, r.refusalDeadline = window, nil, false, 0
	}
	if r.window == (protocol.Window{}) {
		return
	}
	signed := r.fetchRequests(grantees)
	if len(signed) == 0 {
		return
	}
	if r.TryPoll(&r.nextEvaluation, base.RetryInterval) && r.evaluateBundles(grantees, signed) {
		r.refusedWindows = base.AppendBounded(r.refusedWindows, r.window, protocol.MaxGrantRequests)
		r.advanceGrants()
		return
	}
	if !r.isGranted && r.TryRepeat(&r.nextRequest, max(base.RetryInterval, r.period/2)+r.OverloadDelay/8) {
		request := &proofpb.AttestationRequest{Validator: r.Address[:]}
		for _, grant := range signed {
			addGrantRequest(request, grant)
		}
		r.send(r.election.chooseCollector(), request)
	}
}

// fetchRequests has each key holder sign a request, again whenever its peers change, and returns those that it has.
func (r *grantRequester) fetchRequests(grantees []*base.Endpoint) (signed []protocol.GrantRequest) {
	requests := map[*base.Endpoint]*heldRequest{}
	for _, endpoint := range grantees {
		held, status := r.requests[endpoint], endpoint.Status
		incarnations := status.GetGroup(r.GetSequence(r.GetHeight())).Incarnations
		if held == nil || held.incarnations != incarnations || held.memberCount != status.LiveMembers {
			held = &heldRequest{incarnations: incarnations, memberCount: status.LiveMembers}
		}
		if requests[endpoint] = held; held.signed != nil {
			signed = append(signed, *held.signed)
		} else if r.TryRetry(&held.backoff, base.RetryInterval) {
			r.SendAtHeight(endpoint, r.GetHeight(), protocol.NodeFrame{
				Control: &protocol.NodeControl{SignGrant: new(r.window)},
			})
		}
	}
	r.requests = requests
	return slices.Compact(signed)
}

// evaluateBundles sends the key holders each grant that the bundles complete, and reports whether all are refused.
func (r *grantRequester) evaluateBundles(grantees []*base.Endpoint, signed []protocol.GrantRequest) (isRefused bool) {
	isRefused, r.isGranted = true, false
	for _, request := range signed {
		hasStored := proof.NewGrantFilter(request.Grant, request.Grant)
		entries, verdict := r.prover.selectEntries(hasStored, r.attesters.JudgeGrant)
		if verdict != proof.Sufficient {
			isRefused = isRefused && r.awaitRefusal(request.Grant, entries)
			continue
		}
		isRefused, r.isGranted = false, true
		// Replicas read neither field. They make sendEvidence treat another grant as new.
		evidence := protocol.Evidence{Kind: protocol.EvidenceGrant, Round: request.Index}
		evidence.Nonce = protocol.GetTag(request.Target)
		for _, endpoint := range grantees {
			if own := r.requests[endpoint].signed; own == nil || own.Grant == request.Grant {
				r.prover.sendEvidence(endpoint, evidence, entries, protocol.Certificate{})
			}
		}
	}
	return isRefused
}

// awaitRefusal reports whether to give up grant, which only the authors of granting have stored. If less than a third
// has refused it, slow answers get the quiet period, so that a liar among the fast ones does not cost every window.
func (r *grantRequester) awaitRefusal(grant protocol.Grant, granting []proof.Entry) bool {
	answers, verdict := r.prover.selectEntries(proof.NewGrantAnswerFilter(grant), r.attesters.JudgeGrant)
	if verdict != proof.Sufficient {
		return false
	}
	r.refusalDeadline = cmp.Or(r.refusalDeadline, r.Now+r.GetQuietPeriod())
	refusingPower := r.attesters.SumPower(answers) - r.attesters.SumPower(granting)
	return r.View.State.Validators.ExceedsOneThird(refusingPower) || r.Now >= r.refusalDeadline
}

func addGrantRequest(request *proofpb.AttestationRequest, grant protocol.GrantRequest) {
	if !slices.Contains(proof.DecodeGrantRequests(grant.Height, request), grant) {
		request.Grants = base.AppendBounded(request.Grants, proofenc.EncodeGrantRequest(grant), protocol.MaxGrantRequests)
	}
}
