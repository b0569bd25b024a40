package session

import (
	"cmp"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/migration"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session/base"
)

const (
	// claimDelay leaves time for a peer proof, which needs no claim, and for the last replica to connect.
	claimDelay = 300 * time.Millisecond
	// claimRepeatInterval separates the submissions of one claim.
	claimRepeatInterval = time.Second
	// draftTimeout is how long a draft collects signatures before one with other replicas is tried.
	draftTimeout = 2 * time.Second
	// displacementBlockCount is the number of commits from which the key must be absent before a cluster
	// claims it from other machines. A clone therefore leaves an original that is signing alone.
	displacementBlockCount = 5
)

// claimDriver claims the key for the connected processes whenever they are not a continuous majority.
type claimDriver struct {
	*base.Context
	presence *presenceTracker
	// attempt is nil while no claim is needed.
	attempt    *claimAttempt
	nextSubmit time.Duration
}

type claimAttempt struct {
	// draft collects the signatures that count on the chain, and memberSignatures those of all its members.
	draft            *chain.Claim
	memberSignatures []chain.ClaimSignature
	start, nextSign  time.Duration
}

func (d *claimDriver) advanceClaim() {
	claims := d.GetClaims()
	_, isValidator := d.View.State.NextValidators.IndexOf(d.Address)
	if !d.View.CaughtUp || claims.EffectiveHeight > d.GetHeight() || claims.Latest == nil && !isValidator {
		d.attempt = nil
		return
	}
	if claim := d.findMigrationClaim(); claim != nil {
		d.submitClaim(claim)
		return
	}
	cluster, delay := d.findClaimant(claims.Latest)
	// A claim signed during a halt could not commit yet, and would compete with that of a migration.
	if cluster == nil || claims.Latest != nil && (!d.HasAdvanced || d.IsHalted()) {
		d.attempt = nil
		return
	}
	if d.attempt == nil {
		d.attempt = &claimAttempt{start: d.Now}
	}
	if len(cluster) < cluster.GetIdentity().Count {
		delay = claimDelay
	}
	if d.AwaitDeadline(d.attempt.start + delay) {
		d.advanceDraft(d.selectReplicas(cluster, claims.Latest), claims.Latest)
	}
}

// selectReplicas leaves out each replaced replica in turn while the key misses blocks. Its peers refuse a claim that
// lists it until they have heard it.
func (d *claimDriver) selectReplicas(cluster base.Cluster, latest *chain.Claim) base.Cluster {
	if d.presence.absentCount == 0 || len(cluster) < protocol.MaxReplicas {
		return cluster
	}
	choices := []base.Cluster{cluster}
	for index, endpoint := range cluster {
		if isReplaced(latest, endpoint.Status) {
			choices = append(choices, slices.Delete(slices.Clone(cluster), index, index+1))
		}
	}
	return choices[int((d.Now-d.attempt.start)/(draftTimeout+2*d.OverloadDelay))%len(choices)]
}

func (d *claimDriver) advanceDraft(cluster base.Cluster, latest *chain.Claim) {
	attempt := d.attempt
	draft := &chain.Claim{
		Validator: d.PublicKey, Sequence: d.GetClaims().GetNextSequence(), ClusterID: cluster.GetIdentity().ClusterID,
		OperatorID: d.chooseOperatorID(cluster[0].Status, latest), Members: listClaimMembers(cluster, latest),
	}
	if !draft.HasSameContent(attempt.draft) {
		attempt.draft = draft
		attempt.memberSignatures = nil
		attempt.nextSign = 0
		d.nextSubmit = 0
	}
	if attempt.draft.IsFullySigned(latest) {
		if !d.awaitsLaunch(cluster, latest) {
			d.submitClaim(attempt.draft)
		}
	} else if d.TryPoll(&attempt.nextSign, claimRepeatInterval) {
		signed := new(*draft)
		signed.Signatures = attempt.memberSignatures
		for _, endpoint := range cluster {
			d.SendAtHeight(endpoint, d.GetHeight(), protocol.NodeFrame{
				Control: &protocol.NodeControl{SignClaim: signed},
			})
		}
	}
}

// awaitsLaunch reports whether cluster has its first claim signed ahead, which must wait for its halt proof: another
// copy of the key may get that. Signing can take longer than block 1, and a claim in block 2 costs the key block 3.
func (d *claimDriver) awaitsLaunch(cluster base.Cluster, latest *chain.Claim) bool {
	mayClaim := func(status *protocol.KeyStatus) bool { return status.GetGroup(0).Member || status.TakeOver }
	return latest == nil && d.View.State.IsGenesis() && cluster.CountMatching(mayClaim) == 0
}

func (d *claimDriver) chooseOperatorID(status *protocol.KeyStatus, latest *chain.Claim) chain.Hash {
	return chain.ChooseOperatorID(d.View.State.Rules, latest, status.Replica.ClusterID, status.Replica.OperatorID)
}

// listClaimMembers also names the machine of an absent replica that its peers know, so that a first claim has it.
func listClaimMembers(cluster base.Cluster, predecessor *chain.Claim) []chain.ClaimMember {
	members := protocol.ListMembers(cluster.ListStatuses(), predecessor)
	for index := range members {
		for _, endpoint := range cluster {
			members[index].Identity = cmp.Or(members[index].Identity, endpoint.Status.Machines[index])
		}
	}
	return members
}

func (d *claimDriver) submitClaim(claim *chain.Claim) {
	if d.TryPoll(&d.nextSubmit, claimRepeatInterval) {
		d.Output.Claims = append(d.Output.Claims, claim)
	}
}

// findMigrationClaim returns the uncommitted claim that a majority has signed for a migration, or nil. It does not wait
// for the administrator: until the claim commits, the key cannot store those of other validators.
func (d *claimDriver) findMigrationClaim() *chain.Claim {
	latest := d.GetClaims().Latest
	hasSuccessor := func(endpoint *base.Endpoint) bool {
		return endpoint.Status != nil && endpoint.Status.Migration.Claim.GetSequence() > latest.Sequence
	}
	if latest == nil || !slices.ContainsFunc(d.Endpoints, hasSuccessor) {
		return nil
	}
	return migration.FindSignedClaim(d.ListStatuses(), latest)
}

// findClaimant returns the cluster that should succeed latest, or nil, and how long the need must last.
func (d *claimDriver) findClaimant(latest *chain.Claim) (base.Cluster, time.Duration) {
	sequence := latest.GetSequence()
	isMember := base.IsMemberOf(sequence)
	isInformed := func(status *protocol.KeyStatus) bool { return status.Claims.Latest.GetSequence() == sequence }
	isTakingOver := func(status *protocol.KeyStatus) bool { return status.TakeOver }
	// Only a new claim ends a migration that a replica has signed.
	hasLostTarget := func(status *protocol.KeyStatus) bool {
		return status.TakeOver && status.Migration.Claim.GetSequence() > sequence
	}
	var owner base.Cluster
	for _, cluster := range d.Clusters {
		switch isNamed := latest == nil || latest.ClusterID == cluster.GetIdentity().ClusterID; {
		case !cluster.HasMajority(isInformed):
		case cluster.CountMatching(isTakingOver) > 0 && (!isNamed || !cluster.HasMajority(isMember)),
			cluster.CountMatching(hasLostTarget) > 0:
			return cluster, 0
		case isNamed && (owner == nil || cluster.HasMajority(isMember)):
			owner = cluster
		}
	}
	isContinuous := func(status *protocol.KeyStatus) bool {
		return status.GetGroup(sequence).State == protocol.StateContinuous
	}
	isResumed := func(status *protocol.KeyStatus) bool { return status.GetGroup(sequence).IsResumed }
	isOutdated := func(status *protocol.KeyStatus) bool { return isReplaced(latest, status) }
	switch absentCount := d.presence.absentCount; {
	case owner == nil:
	case !owner.HasMajority(isMember):
		if absentCount > 0 && !latest.IsBound() || d.hasRestartedBeforeArrival(owner) ||
			latest == nil && d.View.State.IsGenesis() && owner.HasMajority(base.IsListedIn(sequence)) {
			return owner, 0
		}
		if absentCount >= displacementBlockCount || absentCount > 0 && owner.HasMajority(base.IsListedIn(sequence)) {
			return owner, claimDelay
		}
	case !latest.IsBound() || !owner.HasMajority(isContinuous) && owner.CountMatching(isMember) == len(owner):
		return owner, 0
	case !owner.HasMajority(isContinuous) || owner.CountMatching(isOutdated) > 0 || d.hasNewOperator(owner, latest):
		return owner, claimDelay
	// That replica signs no first window, and may be in the only majority whose replicas reach each other.
	case protocol.HasWindows(d.View.State.Rules) && owner.CountMatching(isResumed) > 0:
		return owner, claimDelay
	// Two members that cannot reach each other give the third no peer proof.
	case absentCount > 0 && owner.CountMatching(isMember) < len(owner):
		return owner, claimDelay
	}
	return nil, 0
}

// hasRestartedBeforeArrival reports whether this is the first height of a migration's claim, and a majority of its
// target has restarted since the signing. The key is then certain to miss the commit, so the node does not wait for it.
func (d *claimDriver) hasRestartedBeforeArrival(target base.Cluster) bool {
	claims := d.GetClaims()
	hasRestarted := func(status *protocol.KeyStatus) bool {
		return !isReplaced(claims.Latest, status) && claims.Latest.GetMember(status.Replica.Index) != status.Replica.Member
	}
	return claims.EffectiveHeight == d.GetHeight() && claims.Previous != nil &&
		claims.Previous.ClusterID != claims.Latest.ClusterID && target.HasMajority(hasRestarted)
}

// isReplaced reports whether claim lists another machine or replica key at the replica's index.
func isReplaced(claim *chain.Claim, status *protocol.KeyStatus) bool {
	listed, running := claim.GetMember(status.Replica.Index), status.Replica.Member
	return listed.Identity != running.Identity || listed.ReplicaKey != running.ReplicaKey
}

// hasNewOperator reports whether all connected replicas would name another operator than latest does.
func (d *claimDriver) hasNewOperator(cluster base.Cluster, latest *chain.Claim) bool {
	return cluster.CountMatching(func(status *protocol.KeyStatus) bool {
		return d.chooseOperatorID(status, latest) == latest.OperatorID
	}) == 0
}

// addSignatures takes a replica's answer, whose first signature is that of its replica key.
func (d *claimDriver) addSignatures(signed *chain.Claim) {
	attempt := d.attempt
	if attempt == nil || !attempt.draft.HasSameContent(signed) || len(signed.Signatures) == 0 {
		return
	}
	attempt.draft = attempt.draft.WithSignatures(signed.Signatures, d.GetClaims().Latest)
	hasMajority := func() bool { return protocol.IsMajority(len(attempt.memberSignatures), len(signed.Members)) }
	if hasMajority() || slices.Contains(attempt.memberSignatures, signed.Signatures[0]) {
		return
	}
	attempt.memberSignatures = append(attempt.memberSignatures, signed.Signatures[0])
	if hasMajority() {
		// If the chain does not accept these, a key holder now adds the signature of the consensus key.
		attempt.nextSign = 0
	}
}
