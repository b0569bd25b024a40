package recovery

import (
	"cmp"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/proof/proofpb"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session/base"
)

// peerProofTimeout is how long a replica waits in a halt for two peers that seem able to sign. The disk of one
// may hang.
const peerProofTimeout = 5 * time.Second

// requester asks for attestations while a replica lacks a proof.
type requester struct {
	*roles
	prover                      *prover
	isRequesting                bool
	nextRequest, nextEvaluation time.Duration
	// evaluated has the inputs of the last evaluation, and isSatisfied says that it found every proof.
	evaluated   evaluationInputs
	isSatisfied bool
	// peerProofDeadlines has the replicas that wait for a peer proof.
	peerProofDeadlines map[*base.Endpoint]time.Duration
}

// evaluationInputs summarizes what the proofs depend on, besides the time.
type evaluationInputs struct {
	round, polkaRound                        int32
	bundleCount, nilOnlyCount, handoverCount int
	nonceSum                                 uint64
}

// missingProofs is what one cluster lacks at one height.
type missingProofs struct {
	cluster base.Cluster
	// fenced are the replicas that a halt proof would unfence, and nilOnly those that prevote only nil.
	fenced, nilOnly []*base.Endpoint
	// suspended are the replicas whose active handover needs a storage proof of this height.
	suspended []*base.Endpoint
	// handover is set at the target of a migration that has begun during this halt.
	handover *protocol.Handover
}

// isAwaitingStorage reports whether a storage proof can advance the handover on some replica. Each verifies for itself
// that the claim is uncontested.
func (m missingProofs) isAwaitingStorage() bool {
	return m.handover != nil && m.cluster.CountMatching(func(status *protocol.KeyStatus) bool {
		phase := status.Migration.Handover.GetPhase()
		return phase == protocol.HandoverReceived || phase == protocol.HandoverStored && m.handover.Uncontested
	}) > 0
}

func isSigning(status *protocol.KeyStatus) bool { return status.Fence == nil }

// findMissingProofs returns an element for each cluster that lacks something at the height after state.
// isPeerProofOverdue is called for each replica that lacks only a peer proof.
func findMissingProofs(
	c *base.Context, state *chain.State, isPeerProofOverdue func(*base.Endpoint) bool,
) (found []missingProofs) {
	height, claims := state.Height+1, state.Claims.Get(c.PublicKey)
	_, isValidator := state.Validators.IndexOf(c.Address)
	_, isNextValidator := state.NextValidators.IndexOf(c.Address)
	// Attesters store no first claim of a key that their verified height does not know.
	if !isValidator && (!isNextValidator || claims.Latest == nil) {
		return nil
	}
	current, next := claims.GetInForce(height).GetSequence(), claims.GetInForce(height+1).GetSequence()
	for _, cluster := range c.Clusters {
		missing := missingProofs{cluster: cluster}
		for _, endpoint := range cluster {
			status := endpoint.Status
			needsHaltProof := func(sequence uint64) bool {
				// Two members may be unable to sign together, and the third then gets no peer proof from them either.
				// Before the first claim it gets none from peers that have not met it.
				hasSigners := cluster.HasMajority(base.IsMemberOf(sequence)) &&
					(sequence != current || cluster.CountMatching(isSigning) > 0 && claims.GetInForce(height).IsBound())
				group := status.GetGroup(sequence)
				return !group.Member && group.Listed && cluster.HasMajority(base.IsListedIn(sequence)) &&
					(!hasSigners || isPeerProofOverdue(endpoint))
			}
			// Attesters take a request without a handover for one of the source, and then cover no later handover. So a
			// target requests nothing for its own claim until it has a handover, or that claim is in force.
			isAwaitingClaim := status.Migration.Handover == nil && claims.GetInForce(height).IsBound() &&
				claims.GetInForce(height).ClusterID != status.Replica.ClusterID
			// The node's clone could not veto the proof.
			if (needsHaltProof(current) || needsHaltProof(next) && !isAwaitingClaim) && c.GetNodeCloneTime() == 0 {
				missing.fenced = append(missing.fenced, endpoint)
			}
			if status.FencedRounds.LockUnknown && status.FencedRounds.Height == height {
				missing.nilOnly = append(missing.nilOnly, endpoint)
			}
			handover := status.Migration.Handover
			if handover.IsRenewableAt(height) && handover.Claim.GetSequence() == current+1 {
				missing.suspended = append(missing.suspended, endpoint)
			}
			if handover.GetPhase() > missing.handover.GetPhase() && handover.Claim.GetSequence() == current+1 {
				missing.handover = handover
			}
		}
		if len(missing.fenced)+len(missing.nilOnly)+len(missing.suspended) > 0 || missing.isAwaitingStorage() {
			found = append(found, missing)
		}
	}
	return found
}

func (r *requester) handleBundle(origin chain.Address, bundle *proofpb.Bundle) {
	r.election.noteBundle(origin)
	if r.isRequesting {
		r.prover.addBundle(origin, bundle)
	}
}

func (r *requester) advanceProofs(early *earlyRequester) {
	deadlines := map[*base.Endpoint]time.Duration{}
	missing := findMissingProofs(r.Context, r.View.State, func(endpoint *base.Endpoint) bool {
		deadlines[endpoint] = cmp.Or(r.peerProofDeadlines[endpoint], r.Now+peerProofTimeout)
		return r.AwaitDeadline(deadlines[endpoint])
	})
	r.peerProofDeadlines = deadlines
	r.isRequesting = len(missing) > 0
	if !r.isRequesting {
		return
	}
	// The earliest bundle that completes a proof fences the fewest rounds.
	for _, bundle := range early.takeBundles(r.GetHeight()) {
		r.prover.addBundle(bundle.origin, bundle.Bundle)
		r.evaluateIfDue(missing)
	}
	r.evaluateIfDue(missing)
	if r.isSatisfied || !r.TryRepeat(&r.nextRequest, max(base.RetryInterval, r.period/2)+r.OverloadDelay/8) {
		return
	}
	collector := r.election.chooseCollector()
	for _, cluster := range missing {
		r.send(collector, r.buildRequest(cluster))
	}
}

func (r *requester) buildRequest(missing missingProofs) *proofpb.AttestationRequest {
	request := &proofpb.AttestationRequest{Validator: r.Address[:], FromTarget: missing.handover != nil}
	for _, endpoint := range missing.fenced {
		addNonce(request, endpoint.Status)
	}
	if len(missing.fenced) > 0 && r.prover.needsFirstClaim() {
		for _, endpoint := range missing.cluster {
			if claim := endpoint.Status.FirstClaim; claim != nil {
				addFirstClaim(request, *claim)
			}
		}
	}
	if missing.isAwaitingStorage() || len(missing.suspended) > 0 {
		request.MigrationClaim = missing.handover.Claim.ToProto()
	}
	return request
}

func addNonce(request *proofpb.AttestationRequest, status *protocol.KeyStatus) {
	request.Nonces = append(request.Nonces, status.Nonce)
	request.IdentityTags = append(request.IdentityTags, protocol.GetTag(status.ProofIdentity))
}

// evaluateIfDue sends the proofs that the bundles complete. An evaluation reads every stored attestation, so one that
// can only fail again is rarely repeated.
func (r *requester) evaluateIfDue(missing []missingProofs) {
	inputs := evaluationInputs{
		round: r.View.Round, polkaRound: base.GetPolkaRound(r.Certificates.LoadHighestPolka()),
		bundleCount: r.prover.addedCount,
	}
	for _, cluster := range missing {
		inputs.nilOnlyCount += len(cluster.nilOnly)
		inputs.handoverCount += len(cluster.suspended)
		for _, endpoint := range cluster.fenced {
			inputs.nonceSum += endpoint.Status.Nonce
		}
		if cluster.isAwaitingStorage() {
			inputs.handoverCount++
		}
	}
	if inputs == r.evaluated && !r.AwaitDeadline(r.nextEvaluation) {
		return
	}
	r.evaluated = inputs
	r.isSatisfied = r.prover.sendProofs(missing)
	r.nextEvaluation = r.Now + maxExtensionPeriods*r.period
	if r.prover.hasEvidence {
		r.nextEvaluation = r.Now + base.RetryInterval + r.OverloadDelay
	}
	if graceEnd := r.prover.graceEnd; r.Now < graceEnd {
		r.nextEvaluation = min(r.nextEvaluation, graceEnd)
	}
	r.AwaitDeadline(r.nextEvaluation)
}
