package session

import (
	"math"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session/base"
)

// unreadAge exceeds every real age. Times that are computed from it do not overflow.
const unreadAge time.Duration = math.MaxInt64 / 4

// MajorityView is what a node knows from a majority of its signer.
type MajorityView struct {
	// Record is the latest of Output.Record, which the node may not have received yet, or nil.
	Record *protocol.Record
	// RecordAge is the time since the start of the latest read that an unfenced majority has answered. Record covers
	// every vote before then.
	RecordAge time.Duration
	// IsIntact is set if an unfenced majority shows no sign of a restore.
	IsIntact bool
}

// GetMajorityView must follow Flush.
func (s *Session) GetMajorityView(now time.Duration) MajorityView {
	view := MajorityView{Record: s.reader.last, RecordAge: unreadAge}
	for _, cluster := range s.context.Clusters {
		isMember := base.IsMemberOf(s.context.GetSequence(s.context.GetHeight()))
		view.IsIntact = view.IsIntact || cluster.HasMajority(func(status *protocol.KeyStatus) bool {
			return isMember(status) && status.State >= protocol.StateIntact
		})
		var ages []time.Duration
		for _, endpoint := range cluster {
			answeredReadTime := endpoint.PreviousReadTime
			if endpoint.ReadID == 0 {
				answeredReadTime = &endpoint.ReadTime
			}
			if answeredReadTime != nil && isMember(endpoint.Status) {
				ages = append(ages, now-*answeredReadTime)
			}
		}
		if replicaCount := cluster.GetIdentity().Count; protocol.IsMajority(len(ages), replicaCount) {
			slices.Sort(ages)
			view.RecordAge = min(view.RecordAge, ages[replicaCount/2])
		}
	}
	return view
}

// RequestRecord reads every replica that owes no answer to a read.
func (s *Session) RequestRecord(now time.Duration) {
	s.context.Now = now
	s.reader.requestRecord()
}

// HasEndpoint reports whether the session uses the connection at endpointID.
func (s *Session) HasEndpoint(endpointID int) bool { return s.context.FindEndpoint(endpointID) != nil }

// HasRefusedKey reports whether the replica at endpointID has answered with an error instead of a status, as it does
// for a key that it lacks.
func (s *Session) HasRefusedKey(endpointID int) bool {
	endpoint := s.context.FindEndpoint(endpointID)
	return endpoint != nil && endpoint.Status == nil && endpoint.LastError != ""
}

// IsCustodyElsewhere reports whether the replica at endpointID is known to be of a cluster that neither has the key's
// custody nor is taking it, such as a prepared target or a former source.
func (s *Session) IsCustodyElsewhere(endpointID int) bool {
	endpoint := s.context.FindEndpoint(endpointID)
	if endpoint == nil || endpoint.Status == nil || s.context.View.State == nil {
		return false
	}
	status, claims := endpoint.Status, s.context.GetClaims()
	isForeign := func(claim *chain.Claim) bool { return claim.IsBound() && claim.ClusterID != status.Replica.ClusterID }
	isArriving := func(claim *chain.Claim) bool {
		return claim.GetSequence() > claims.Latest.GetSequence() && !isForeign(claim)
	}
	handover := status.Migration.Handover
	if status.TakeOver || isArriving(status.Claims.Latest) || handover != nil && isArriving(handover.Claim) {
		return false
	}
	return isForeign(claims.Latest) && isForeign(claims.GetInForce(s.context.GetHeight()))
}
