package session

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/migration"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session/base"
)

// blockingTimeout is how long another validator's handover may wait for the key before its own begins. Until then,
// other attesters may suffice.
const blockingTimeout = 2 * time.Second

// handoverRelay finishes a migration in which the source has retired during a halt. From then on the
// key cannot sign until the target does, so the rest must not wait for the administrator.
type handoverRelay struct {
	*base.Context
	nextRelay, nextUpload time.Duration
	// firstUnstored and lastUnstored are the times of the attestations, at unstoredHeight, that have not stored the claim
	// of a handover.
	unstoredHeight              int64
	firstUnstored, lastUnstored time.Duration
}

func (r *handoverRelay) observeAttestation(attestation *protocol.Attestation) {
	isUnstored := func(claim protocol.PendingClaim) bool {
		return claim.Sequence > 0 && !claim.IsGrantRefusal() && claim.AskedHeight == protocol.NotStored
	}
	if !slices.ContainsFunc(attestation.Pending, isUnstored) {
		return
	}
	if r.unstoredHeight != r.GetHeight() {
		r.unstoredHeight, r.firstUnstored = r.GetHeight(), r.Now
	}
	r.lastUnstored = r.Now
}

func (r *handoverRelay) relayCommands() {
	if !r.View.CaughtUp || r.IsLive() {
		return
	}
	claims := migration.GetEntryInForce(r.GetClaims(), r.GetHeight())
	claim := migration.FindHandoverClaim(r.ListStatuses(), claims.Latest)
	if claim == nil && claims.Latest != nil {
		claim = r.findInterruptedMigration(claims.Latest)
	}
	// Each key's commands list the pending claims of all keys, and they share the node's connections.
	interval := base.RetryInterval * time.Duration(1+r.CountNodeKeys()/protocol.MaxKeysWithChainData)
	if claim == nil || !r.TryRepeat(&r.nextRelay, interval) {
		return
	}
	source, target := r.findClusters(claims.Latest, claim)
	// A source that recovers the key from its lost target must not retire again.
	if source.CountMatching(isRecoveringFrom(claim)) > 0 && (len(target) == 0 || !target.IsReachable()) {
		return
	}
	step := migration.PlanHandover(source.ListStatuses(), target.ListStatuses(), claims, claim)
	r.uploadPosition(target)
	r.sendCommands(source, step.Source)
	r.sendCommands(target, step.Target)
}

// findInterruptedMigration returns the signed successor of inForce if its handover must begin without the
// administrator, or nil. A source that has signed it stores no other validator's claim, and a cluster that replaces
// its lost target needs the handover too.
func (r *handoverRelay) findInterruptedMigration(inForce *chain.Claim) *chain.Claim {
	claim, latest := migration.FindSignedClaim(r.ListStatuses(), inForce), r.GetClaims().Latest
	if claim == nil || latest != inForce && !latest.HasSameContent(claim) {
		return nil
	}
	_, target := r.findClusters(inForce, claim)
	hasVerifiedHeight := func(status *protocol.KeyStatus) bool { return status.ProvenHeight >= r.GetHeight() }
	if len(target) == 0 || !target.HasMajority(hasVerifiedHeight) {
		return nil
	}
	isBlocking := r.unstoredHeight == r.GetHeight() && r.lastUnstored-r.firstUnstored >= blockingTimeout
	if !isBlocking && target.GetIdentity().ClusterID == claim.ClusterID {
		return nil
	}
	return claim
}

// findClusters returns the connected replicas of a migration's source, and of its target or that one's replacement.
func (r *handoverRelay) findClusters(inForce, claim *chain.Claim) (source, target base.Cluster) {
	var replacement base.Cluster
	for _, cluster := range r.Clusters {
		switch id := cluster.GetIdentity().ClusterID; {
		case id == inForce.ClusterID:
			source = cluster
		case id == claim.ClusterID:
			target = cluster
		case cluster.HasMajority(isRecoveringFrom(claim)):
			replacement = cluster
		}
	}
	// An order outlasts its command, so the target may have returned since.
	if replacement != nil && (target == nil || !target.IsReachable()) {
		target = replacement
	}
	return source, target
}

// isRecoveringFrom returns the test of whether a replica has the order to take the key over from the cluster of claim.
func isRecoveringFrom(claim *chain.Claim) func(*protocol.KeyStatus) bool {
	return func(status *protocol.KeyStatus) bool { return status.LostClusterID == claim.ClusterID }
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
