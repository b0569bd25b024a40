package session

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session/base"
)

// GetReadyAnswerAge returns the time within which an unfenced majority has answered, given getAge of each endpoint.
// isReady equals Status.Ready. Without it, age exceeds every timeout.
func (s *Session) GetReadyAnswerAge(getAge func(endpoint int) time.Duration) (age time.Duration, isReady bool) {
	age = unreadAge
	for _, cluster := range s.context.Clusters {
		isMember := base.IsMemberOf(s.context.GetSequence(s.context.GetHeight()))
		var ages []time.Duration
		for _, endpoint := range cluster {
			if isMember(endpoint.Status) {
				ages = append(ages, getAge(endpoint.ID))
			}
		}
		if replicaCount := cluster.GetIdentity().Count; protocol.IsMajority(len(ages), replicaCount) {
			slices.Sort(ages)
			age, isReady = min(age, ages[replicaCount/2]), true
		}
	}
	return age, isReady
}
