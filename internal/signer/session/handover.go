package session

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/migration"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session/base"
)

// handoverRelay finishes a migration in which the source has retired during a halt. From then on the
// key cannot sign until the target does, so the rest must not wait for the administrator.
type handoverRelay struct {
	*base.Context
	nextRelay, nextUpload time.Duration
}

func (r *handoverRelay) relayCommands() {
	if !r.View.CaughtUp || r.IsLive() {
		return
	}
	claims := migration.GetEntryInForce(r.GetClaims(), r.GetHeight())
	claim := migration.FindHandoverClaim(r.ListStatuses(), claims.Latest)
	if claim == nil || !r.TryRepeat(&r.nextRelay, base.RetryInterval) {
		return
	}
	var source, target base.Cluster
	for _, cluster := range r.Clusters {
		switch cluster.GetIdentity().ClusterID {
		case claims.Latest.ClusterID:
			source = cluster
		case claim.ClusterID:
			target = cluster
		}
	}
	for _, cluster := range r.Clusters {
		isReplacement := func(status *protocol.KeyStatus) bool { return status.LostClusterID == claim.ClusterID }
		if cluster.GetIdentity().ClusterID != claims.Latest.ClusterID && cluster.HasMajority(isReplacement) {
			target = cluster
		}
	}
	step := migration.PlanHandover(source.ListStatuses(), target.ListStatuses(), claims, claim)
	r.uploadPosition(target)
	r.sendCommands(source, step.Source)
	r.sendCommands(target, step.Target)
}

// uploadPosition gives the target the certificates behind the mark and the lock that it inherits. After a power
// loss its attestations count only if the nodes can reach that round again, and know that polka.
func (r *handoverRelay) uploadPosition(target base.Cluster) {
	var certificates []protocol.Certificate
	if polka := r.Certificates.LoadHighestPolka(); polka != nil {
		certificates = append(certificates, r.Certificates.EncodeQuorum(polka))
	}
	if votes := r.View.RoundCertificate; len(votes) > 0 {
		certificates = append(certificates, r.Certificates.EncodeRoundOpening(r.View.Round, votes))
	}
	isRepeatDue := r.TryRepeat(&r.nextUpload, base.HaltedPollInterval)
	for _, certificate := range certificates {
		for _, endpoint := range target {
			if uploaded := &endpoint.Uploaded[certificate.Kind]; isRepeatDue || certificate.IsAbove(*uploaded) {
				*uploaded = certificate.Rank
				r.SendAtHeight(endpoint, r.GetHeight(), protocol.NodeFrame{
					Certificates: []protocol.Certificate{certificate},
				})
			}
		}
	}
}

func (r *handoverRelay) sendCommands(cluster base.Cluster, commands []migration.ReplicaCommand) {
	for _, command := range commands {
		for _, endpoint := range cluster {
			if endpoint.Status.Replica.Index == command.Index {
				control := &protocol.NodeControl{Command: &command.Command}
				r.SendAtHeight(endpoint, r.GetHeight(), protocol.NodeFrame{Control: control})
			}
		}
	}
}
