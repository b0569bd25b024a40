package session

import (
	"github.com/haltsafe/haltsafe/internal/signer/migration"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// relayHandover finishes a migration in which the source has retired during a halt. From then on the
// key cannot sign until the target does, so the rest must not wait for the administrator.
func (session *Session) relayHandover() {
	claims := migration.GetEntryInForce(session.getClaims(), session.getHeight())
	claim := migration.FindHandoverClaim(session.listStatuses(), claims.Latest)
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
	session.uploadPosition(target)
	session.sendOrders(source, step.Source)
	session.sendOrders(target, step.Target)
}

// uploadPosition gives the target the certificates behind the mark and the lock that it inherits. After a power
// loss its attestations count only if the nodes can reach that round again, and know that polka.
func (session *Session) uploadPosition(target cluster) {
	certificates := session.encodeCertificates(protocol.SignRequest{LastCommit: session.view.LastCommit, Polka: session.getHighestPolka()})
	if round := session.signing.certificates[protocol.KindRound]; round.Height == session.getHeight() {
		certificates = append(certificates, round)
	}
	isRepeatDue := session.isDue(&session.recovery.nextUpload, haltedPollInterval)
	for _, certificate := range certificates {
		for _, endpoint := range target {
			if uploaded := &endpoint.uploaded[certificate.Kind]; isRepeatDue || certificate.IsAbove(*uploaded) {
				*uploaded = certificate.Rank
				session.sendFrame(endpoint, &protocol.NodeFrame{Certificates: []protocol.Certificate{certificate}})
			}
		}
	}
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
