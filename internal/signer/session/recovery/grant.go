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

// recoveryRoundCount is the number of rounds by which a request precedes its window after a halt proof.
const recoveryRoundCount = 2

// grantRequester collects the grants of one height for the key holders.
type grantRequester struct {
	*roles
	prover *prover
	// isCollectionHeard means that another key has asked for a grant, so that the height will probably need one, and
	// isHaltProofHeard that one has asked for a halt proof.
	isCollectionHeard, isHaltProofHeard bool
	// window is the first of windows that the key lacks, or zero.
	window  protocol.Window
	windows protocol.WindowRange
	// requests has the latest request of each key holder for windows.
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

// chooseWindows returns the range from the first window that the key will soon need and lacks, or zero.
//
// A restart loses every window that was requested, even in vain, and each of their rounds then takes an exchange of
// skips. So none is requested without a quorum, and a range is only as long as its rounds are expected to need.
func (r *grantRequester) chooseWindows(grantees []*base.Endpoint) protocol.WindowRange {
	round, height, validators := r.View.Round, r.GetHeight(), r.View.State.Validators
	_, isValidator := validators.IndexOf(r.Address)
	isKeyResumed := isResumed(r.Context)
	isDue := round+1 >= protocol.FirstWindowRoundCount || r.isCollectionHeard || isKeyResumed
	hasQuorum := r.View.Reachable == nil || validators.HasQuorum(validators.SumPower(r.View.Reachable))
	if !isValidator || !isDue || !hasQuorum || len(grantees) == 0 {
		return protocol.WindowRange{}
	}
	firstRound := max(round, protocol.FirstWindowRoundCount)
	if fenced := grantees[0].Status.FencedRounds; fenced.Height == height {
		firstRound = max(firstRound, fenced.Round+1)
	}
	var windows protocol.WindowRange
	lastRound := max(firstRound, round+1)
	switch {
	case r.isDecided:
		firstRound, lastRound = round, round
	case isKeyResumed || r.isHaltProofHeard:
		// An earlier process may hold the first window, and no claim can be in force at the next height.
		lastRound, windows.LaterCount, windows.CoversNextHeight = firstRound+recoveryRoundCount, 1, true
	case r.IsLive():
		// The rounds of absent proposers pass at once, and all but one recur at the next height.
		lastRound = r.findReachableProposal(firstRound)
		windows.CoversNextHeight = lastRound > protocol.FirstWindowRoundCount
	}
	// The claim of the next height may name other processes, such as the target of a migration.
	windows.CoversNextHeight = windows.CoversNextHeight && r.GetSequence(height) == r.GetSequence(height+1)
	lastIndex := protocol.FindWindow(height, lastRound).Index
	for window := protocol.FindWindow(height, firstRound); window.Index <= lastIndex; window.Index++ {
		switch {
		case hasGrant(grantees, window):
		case !r.isRefused(window):
			windows.First = window
			windows.LaterCount = min(max(windows.LaterCount, lastIndex-window.Index), protocol.MaxRequestWindows-1)
			return windows
		case !r.isDecided:
			lastIndex = max(lastIndex, window.Index+1)
		}
	}
	return protocol.WindowRange{}
}

// findReachableProposal returns the first round from firstRound on whose proposer is reachable, within one request.
func (r *grantRequester) findReachableProposal(firstRound int32) int32 {
	round, reachable := firstRound, r.View.Reachable
	lastIndex := protocol.FindWindow(0, firstRound).Index + protocol.MaxRequestWindows - 1
	for reachable != nil && !reachable.Has(r.View.State.Validators.ProposerAt(round)) &&
		protocol.FindWindow(0, round+1).Index <= lastIndex {
		round++
	}
	return round
}

func (r *grantRequester) observeChallenge(challenge *proofpb.Challenge) {
	r.isCollectionHeard = r.isCollectionHeard || requestsGrants(challenge)
	r.isHaltProofHeard = r.isHaltProofHeard || slices.ContainsFunc(challenge.Requests,
		func(request *proofpb.AttestationRequest) bool { return len(request.GetNonces()) > 0 })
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
	if held := r.requests[endpoint]; held != nil && signed.WindowRange == r.windows && signed.Validator == r.Address {
		held.signed, r.nextRequest, r.nextEvaluation = signed, 0, 0
	}
}

func (r *grantRequester) advanceGrants() {
	grantees := listGrantees(r.Context)
	if windows := r.chooseWindows(grantees); windows.First != r.window {
		r.window, r.isGranted, r.refusalDeadline, r.nextEvaluation = windows.First, false, 0, 0
		if !r.windows.Contains(r.window) {
			r.windows, r.requests = windows, nil
		}
	}
	if r.window == (protocol.Window{}) {
		return
	}
	signed := r.fetchRequests(grantees)
	if len(signed) == 0 {
		return
	}
	if r.TryPoll(&r.nextEvaluation, base.RetryInterval) && r.evaluateBundles(grantees, signed) {
		r.refusedWindows = base.AppendBounded(r.refusedWindows, r.window, 2*protocol.MaxRequestWindows)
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
				Control: &protocol.NodeControl{SignGrant: new(r.windows)},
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
		grant := request.GetGrant(r.window)
		entries, verdict := r.prover.selectEntries(proof.NewGrantFilter(grant.Height, grant), r.attesters.JudgeGrant)
		if verdict != proof.Sufficient {
			isRefused = isRefused && r.awaitRefusal(grant, entries)
			continue
		}
		isRefused, r.isGranted = false, true
		// Replicas read neither field. They make sendEvidence treat another grant as new.
		evidence := protocol.Evidence{Kind: protocol.EvidenceGrant, Round: grant.Index}
		evidence.Nonce = protocol.GetTag(request.Target)
		for _, endpoint := range grantees {
			if own := r.requests[endpoint].signed; own == nil || own.Target == request.Target {
				r.prover.sendEvidence(endpoint, evidence, entries, protocol.Certificate{})
			}
		}
	}
	return isRefused
}

// awaitRefusal reports whether to give up grant, which only the authors of granting have stored. If less than a third
// has refused it, slow answers get the quiet period, so that a liar among the fast ones does not cost every window.
func (r *grantRequester) awaitRefusal(grant protocol.Grant, granting []proof.Entry) bool {
	answers, verdict := r.prover.selectEntries(proof.NewGrantAnswerFilter(grant.Height, grant), r.attesters.JudgeGrant)
	if verdict != proof.Sufficient {
		return false
	}
	r.refusalDeadline = cmp.Or(r.refusalDeadline, r.Now+r.GetQuietPeriod())
	refusingPower := r.attesters.SumPower(answers) - r.attesters.SumPower(granting)
	return r.View.State.Validators.ExceedsOneThird(refusingPower) || r.Now >= r.refusalDeadline
}

func addGrantRequest(request *proofpb.AttestationRequest, grant protocol.GrantRequest) {
	if !slices.Contains(proof.DecodeGrantRequests(grant.First.Height, request), grant) {
		request.Grants = base.AppendBounded(request.Grants, proofenc.EncodeGrantRequest(grant), protocol.MaxGrantRequests)
	}
}
