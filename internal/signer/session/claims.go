package session

import (
	"cmp"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

const (
	// claimDelay leaves time for a peer proof, which needs no claim, and for the last replica to connect.
	claimDelay = 300 * time.Millisecond
	// claimRepeatInterval separates the submissions of one claim.
	claimRepeatInterval = time.Second
	// displacementBlockCount is the number of commits from which the key must be absent before a cluster
	// claims it from other machines. A clone therefore leaves an original that is signing alone.
	displacementBlockCount = 5
)

type claimDriver struct {
	// draft collects the replicas' signatures. neededSince is when a claim became necessary.
	draft                *chain.Claim
	neededSince          time.Duration
	isNeeded             bool
	nextSign, nextSubmit time.Duration
}

// advanceClaims claims the key for the connected processes whenever they are not a continuous majority.
func (session *Session) advanceClaims() {
	driver, claims := &session.claims, session.getClaims()
	_, isValidator := session.view.State.NextValidators.IndexOf(session.address)
	if !session.view.CaughtUp || claims.EffectiveHeight > session.getHeight() || claims.Latest == nil && !isValidator {
		*driver = claimDriver{}
		return
	}
	if claim := session.findMigrationClaim(); claim != nil {
		session.submitClaim(claim)
		return
	}
	// A claim signed during a halt could not commit yet, and would compete with that of a migration.
	if claims.Latest != nil && (!session.hasAdvanced || session.isHalted()) {
		*driver = claimDriver{}
		return
	}
	cluster, delay := session.findClaimant(claims.Latest)
	if cluster == nil {
		*driver = claimDriver{}
		return
	}
	if !driver.isNeeded {
		driver.isNeeded, driver.neededSince = true, session.now
	}
	if len(cluster) < cluster.getIdentity().Count {
		delay = claimDelay
	}
	if !session.hasReached(driver.neededSince + delay) {
		return
	}
	draft := &chain.Claim{
		Validator: session.config.PublicKey, Sequence: claims.Latest.GetSequence() + 1,
		ClusterID: cluster.getIdentity().ClusterID, Members: listClaimMembers(cluster, claims.Latest),
	}
	if !draft.HasSameContent(driver.draft) {
		driver.draft, driver.nextSign, driver.nextSubmit = draft, 0, 0
	}
	if driver.draft.IsFullySigned(claims.Latest) {
		session.submitClaim(driver.draft)
	} else if session.isDue(&driver.nextSign, claimRepeatInterval) {
		for _, endpoint := range cluster {
			session.sendControl(endpoint, protocol.NodeControl{SignClaim: draft})
		}
	}
}

// listClaimMembers also names the machine of an absent replica that its peers know, so that a first claim does not omit it.
func listClaimMembers(cluster cluster, predecessor *chain.Claim) []chain.ClaimMember {
	members := protocol.ListMembers(cluster.getStatuses(), predecessor)
	for index := range members {
		for _, endpoint := range cluster {
			members[index].Identity = cmp.Or(members[index].Identity, endpoint.status.Machines[index])
		}
	}
	return members
}

func (session *Session) submitClaim(claim *chain.Claim) {
	if session.isDue(&session.claims.nextSubmit, claimRepeatInterval) {
		session.output.Claims = append(session.output.Claims, claim)
	}
}

// findMigrationClaim returns the signed, uncommitted claim that any replica holds for a migration, or nil.
func (session *Session) findMigrationClaim() *chain.Claim {
	next := session.getClaims().Latest.GetSequence() + 1
	for _, endpoint := range session.endpoints {
		if status := endpoint.status; status != nil && status.Migration.Signed && status.Migration.Claim.GetSequence() == next {
			return status.Migration.Claim
		}
	}
	return nil
}

// findClaimant returns the cluster that should succeed latest, or nil, and how long the need must last.
func (session *Session) findClaimant(latest *chain.Claim) (cluster, time.Duration) {
	sequence := latest.GetSequence()
	isMember := isMemberOf(sequence)
	isInformed := func(status *protocol.KeyStatus) bool { return status.Claims.Latest.GetSequence() == sequence }
	var owner cluster
	for _, cluster := range session.clusters {
		switch isNamed := latest == nil || latest.ClusterID == cluster.getIdentity().ClusterID; {
		case !cluster.hasMajority(isInformed):
		case cluster.countMatching(func(status *protocol.KeyStatus) bool { return status.TakeOver }) > 0 && !cluster.hasMajority(isMember):
			return cluster, 0
		case isNamed && (owner == nil || cluster.hasMajority(isMember)):
			owner = cluster
		}
	}
	isContinuous := func(status *protocol.KeyStatus) bool {
		return status.GetGroup(sequence).State == protocol.StateContinuous
	}
	switch {
	case owner == nil:
	case !owner.hasMajority(isMember):
		absentCount := session.presence.absentCount
		if absentCount >= displacementBlockCount || absentCount > 0 && owner.hasMajority(isListedIn(sequence)) {
			return owner, claimDelay
		}
	case !latest.IsBound() || !owner.hasMajority(isContinuous) && owner.countMatching(isMember) == len(owner):
		return owner, 0
	case !owner.hasMajority(isContinuous) || slices.ContainsFunc(owner, func(endpoint *endpoint) bool { return isReplacement(endpoint.status, latest) }):
		return owner, claimDelay
	}
	return nil, 0
}

// isReplacement reports whether claim lists another machine or replica key at the replica's index.
func isReplacement(status *protocol.KeyStatus, claim *chain.Claim) bool {
	listed, running := claim.GetMember(status.Replica.Index), status.Replica.Member
	return listed.Identity != running.Identity || listed.ReplicaKey != running.ReplicaKey
}

func (session *Session) handleSignedClaim(signed *chain.Claim) {
	if driver := &session.claims; driver.draft.HasSameContent(signed) {
		driver.draft = driver.draft.WithSignatures(signed.Signatures, session.getClaims().Latest)
	}
}
