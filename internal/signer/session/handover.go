package session

import (
	"github.com/haltsafe/haltsafe/internal/signer/migration"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// relayHandover finishes a migration in which the source has retired during a halt. From then on the
// key cannot sign until the target does, so the rest must not wait for the administrator.
func (session *Session) relayHandover() {
	claim, claims := session.findMigrationClaim(), session.getClaims()
	if claim == nil || claims.Latest == nil {
		return
	}
	var source, target cluster
	hasBegun := false
	for _, cluster := range session.clusters {
		switch cluster.getIdentity().ClusterID {
		case claims.Latest.ClusterID:
			source = cluster
		case claim.ClusterID:
			target = cluster
		}
		hasBegun = hasBegun || cluster.count(func(status *protocol.KeyStatus) bool {
			return status.Migration.Claim.HasSameContent(claim) && (status.Migration.Retirement != nil || status.Migration.Handover != nil)
		}) > 0
	}
	if !hasBegun || !session.isDue(&session.recovery.nextRelay, retryInterval) {
		return
	}
	step := migration.PlanHandover(source.getStatuses(), target.getStatuses(), claims, claim)
	session.sendOrders(source, step.Source)
	session.sendOrders(target, step.Target)
}

func (session *Session) sendOrders(cluster cluster, orders []migration.Order) {
	for _, order := range orders {
		for _, endpoint := range cluster {
			if endpoint.status.Replica.Index == order.Index {
				session.sendControl(endpoint, protocol.NodeControl{Command: &order.Command})
			}
		}
	}
}
