package safety

import (
	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// grantStore has the grant of each validator's highest window, at the highest height with any and at the one before.
// All earlier windows are closed. The zero value is empty.
type grantStore struct {
	height int64
	// grants is by height modulo 2.
	grants [2]map[chain.Address]protocol.Grant
}

// storeGrant reports whether the store has changed, and then sets grant to what it holds.
func (s *grantStore) storeGrant(grant *protocol.Grant) bool {
	for s.height < grant.Height {
		s.height = max(s.height+1, grant.Height-1)
		s.grants[s.height&1] = map[chain.Address]protocol.Grant{}
	}
	stored := s.grants[grant.Height&1][grant.Validator]
	if grant.Height < s.height-1 || grant.Index < stored.Index {
		return false
	}
	if grant.Index == stored.Index && grant.Target != contestedTarget {
		grant.Target, _ = protocol.MergeFirstTargets(stored.Target, grant.Target)
	}
	s.grants[grant.Height&1][grant.Validator] = *grant
	return *grant != stored
}

// listUnstoredGrants returns those of grants that the store does not hold.
func (s *grantStore) listUnstoredGrants(grants []protocol.Grant) (unstored []protocol.Grant) {
	for _, grant := range grants {
		stored := s.grants[grant.Height&1][grant.Validator]
		if stored.Window != grant.Window || !protocol.ContainsTarget(stored.Target, grant.Target) {
			unstored = append(unstored, grant)
		}
	}
	return unstored
}

// listGrants returns the whole store in a deterministic order.
func (s *grantStore) listGrants() (grants []protocol.Grant) {
	for _, byValidator := range s.grants {
		for _, address := range sortAddresses(byValidator) {
			grants = append(grants, byValidator[address])
		}
	}
	return grants
}
