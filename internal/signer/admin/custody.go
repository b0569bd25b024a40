package admin

import (
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// custody is what the replicas of one cluster know about the cluster that a key belongs to.
type custody struct {
	isRetired bool
	// isClaimedElsewhere and isInForceElsewhere say that the latest claim, and the one in force, name another cluster.
	isClaimedElsewhere, isInForceElsewhere bool
	// isArriving means that the latest claim, or a handover after it, names this cluster.
	isArriving bool
	// hasHandover means that the source of the latest claim, or of its successor, has retired.
	hasHandover bool
	// isSignedAway means that a replica has signed a successor of the latest claim for another cluster.
	isSignedAway bool
	// arrivalHeight is the first of the latest claim, if that has brought a validator's key from another cluster.
	arrivalHeight int64
	// waitingMemberCount counts the replicas that are fenced only until the latest claim takes effect.
	waitingMemberCount int
}

func readCustody(clusterID chain.Hash, statuses []*protocol.KeyStatus) (result custody) {
	var latestSequence, handoverSequence, signedSequence uint64
	for _, status := range statuses {
		// A replica loses the order of a recovery when it restarts.
		hasOrder := slices.ContainsFunc(statuses, func(other *protocol.KeyStatus) bool {
			return other.TakeOver && other.Claims.Latest.GetSequence() >= status.Claims.Latest.GetSequence()
		})
		isForeign := func(claim *chain.Claim) bool { return claim != nil && claim.ClusterID != clusterID && !hasOrder }
		if status.Fence != nil {
			if status.Height < status.Claims.EffectiveHeight && status.GetGroup(status.Claims.Latest.GetSequence()).Member {
				result.waitingMemberCount++
			}
			result.isRetired = result.isRetired || status.Retired && !hasOrder
			result.isInForceElsewhere = result.isInForceElsewhere || isForeign(status.Claims.GetInForce(status.Height))
		}
		if latest := status.Claims.Latest; latest.GetSequence() > latestSequence {
			latestSequence, result.isClaimedElsewhere = latest.Sequence, isForeign(latest)
		}
		if claim := status.Migration.Claim; claim != nil && claim.ClusterID != clusterID {
			signedSequence = max(signedSequence, claim.Sequence)
		}
		if previous := status.Claims.Previous; previous != nil && previous.ClusterID != clusterID && status.Power > 0 {
			result.arrivalHeight = max(result.arrivalHeight, status.Claims.EffectiveHeight)
		}
		if handover := status.Migration.Handover; handover != nil {
			handoverSequence = max(handoverSequence, handover.Claim.GetSequence())
		}
	}
	result.isArriving = handoverSequence > latestSequence || latestSequence > 0 && !result.isClaimedElsewhere
	result.hasHandover = handoverSequence >= max(latestSequence, 1)
	result.isSignedAway = result.isArriving && handoverSequence <= latestSequence && signedSequence > latestSequence
	return result
}
