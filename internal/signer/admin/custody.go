package admin

import (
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
}

func readCustody(clusterID chain.Hash, statuses []*protocol.KeyStatus) (result custody) {
	var latestSequence, handoverSequence uint64
	for _, status := range statuses {
		isForeign := func(claim *chain.Claim) bool { return claim != nil && claim.ClusterID != clusterID && !status.TakeOver }
		if status.Fence != nil {
			result.isRetired = result.isRetired || status.Retired
			result.isInForceElsewhere = result.isInForceElsewhere || isForeign(status.Claims.GetInForce(status.Height))
		}
		if latest := status.Claims.Latest; latest.GetSequence() > latestSequence {
			latestSequence, result.isClaimedElsewhere = latest.Sequence, isForeign(latest)
		}
		if handover := status.Migration.Handover; handover != nil {
			handoverSequence = max(handoverSequence, handover.Claim.GetSequence())
		}
	}
	result.isArriving = handoverSequence > latestSequence || latestSequence > 0 && !result.isClaimedElsewhere
	return result
}
