package migration

import (
	"testing"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// Simulator seed 107608: the claim of a replica that was down during the last claim undid a reported migration.
func TestUnlistedSourceReplicaMayHaveOwnClaim(t *testing.T) {
	for name, test := range map[string]struct {
		listedKey, runningKey byte
		hasOwnClaim, expected bool
	}{
		"listed":                    {listedKey: 3, runningKey: 3},
		"listed and unreachable":    {listedKey: 3},
		"retirement with own claim": {listedKey: 3, runningKey: 3, hasOwnClaim: true, expected: true},
		"replaced":                  {listedKey: 3, runningKey: 4, expected: true},
		"unlisted and unreachable":  {expected: true},
	} {
		predecessor := &chain.Claim{Sequence: 1, Members: make([]chain.ClaimMember, 3)}
		for index, key := range []byte{1, 2, test.listedKey} {
			predecessor.Members[index].ReplicaKey[0], predecessor.Members[index].Identity[0] = key, key
		}
		var source []*protocol.KeyStatus
		if test.runningKey != 0 {
			status := &protocol.KeyStatus{}
			status.Replica.Index, status.Replica.Member.ReplicaKey[0] = 2, test.runningKey
			source = append(source, status)
		}
		handover := &protocol.Handover{Retirements: []protocol.Retirement{{HasOwnClaim: test.hasOwnClaim}, {Index: 1}}}
		if actual := mayHaveOwnClaim(source, predecessor, handover); actual != test.expected {
			t.Errorf("%s: mayHaveOwnClaim = %t, expected %t", name, actual, test.expected)
		}
	}
}
