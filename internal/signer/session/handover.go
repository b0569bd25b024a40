package session

import (
	"github.com/haltsafe/haltsafe/internal/signer/migration"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// relayHandover finishes a migration in which the source has retired during a halt. From then on the
// key cannot sign until the target does, so the rest must not wait for the administrator.
func (session *Session) relayHandover() {
	var statuses []*protocol.KeyStatus
	for _, cluster := range session.clusters {
		statuses = append(statuses, cluster.getStatuses()...)
	}
	claims := migration.GetEntryInForce(session.getClaims(), session.getHeight())
	claim := migration.FindHandoverClaim(statuses, claims.Latest)
	if claim == nil || !session.isDue(&session.recovery.nextRelay, retryInterval) {
		return
	}
	var source, target cluster
	for _, cluster := range session.clusters {
		switch cluster.getIdentity().ClusterID {
		case claims.Latest.ClusterID:
			source = cluster
		case claim.ClusterID:
			target = cluster
		}
	}
	step := migration.PlanHandover(source.getStatuses(), target.getStatuses(), claims, claim)
	// A handover has the lock but not its polka, without which no attestation of the target would count.
	if polka := session.getHighestPolka(); polka != nil {
		for _, endpoint := range target {
			session.send(endpoint, &protocol.NodeFrame{Certificates: []protocol.Certificate{session.encodeQuorum(protocol.KindPolka, polka)}})
		}
	}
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
