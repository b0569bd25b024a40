package safety

import (
	"cmp"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// storedHeightCount covers the two heights of a request, and the one below, which late precommits need.
const storedHeightCount = 3

// grantStore has, at the highest heights with any, each validator's grants of its highest window and of the others that
// one request can cover. All earlier windows are closed. The zero value is empty.
type grantStore struct {
	height int64
	// grants is by height modulo storedHeightCount. Each list is in ascending order.
	grants [storedHeightCount]map[chain.Address][]protocol.Grant
}

// findGrant returns the list that grant belongs in once its height is stored, and the index for its window.
func (s *grantStore) findGrant(grant protocol.Grant) (stored []protocol.Grant, index int, found bool) {
	stored = s.grants[uint64(grant.Height)%storedHeightCount][grant.Validator]
	index, found = slices.BinarySearchFunc(stored, grant.Index,
		func(other protocol.Grant, windowIndex int32) int { return cmp.Compare(other.Index, windowIndex) })
	return stored, index, found && stored[index].Height == grant.Height
}

// storeGrant reports whether the store has changed, and then sets grant to what it holds.
func (s *grantStore) storeGrant(grant *protocol.Grant) bool {
	if grant.Height <= max(0, s.height-storedHeightCount) {
		return false
	}
	for s.height < grant.Height {
		s.height = max(s.height+1, grant.Height-storedHeightCount+1)
		s.grants[s.height%storedHeightCount] = map[chain.Address][]protocol.Grant{}
	}
	stored, index, found := s.findGrant(*grant)
	if found {
		if grant.Target != contestedTarget {
			grant.Target, _ = protocol.MergeFirstTargets(stored[index].Target, grant.Target)
		}
		isChanged := stored[index] != *grant
		stored[index] = *grant
		return isChanged
	}
	stored = slices.Insert(slices.Clone(stored), index, *grant)
	highestIndex := stored[len(stored)-1].Index
	isClosed := func(other protocol.Grant) bool { return other.Index <= highestIndex-protocol.MaxRequestWindows }
	s.grants[grant.Height%storedHeightCount][grant.Validator] = slices.DeleteFunc(stored, isClosed)
	return !isClosed(*grant)
}

// listUnstoredGrants returns those of grants that the store does not hold.
func (s *grantStore) listUnstoredGrants(grants []protocol.Grant) (unstored []protocol.Grant) {
	for _, grant := range grants {
		stored, index, found := s.findGrant(grant)
		if !found || !protocol.ContainsTarget(stored[index].Target, grant.Target) {
			unstored = append(unstored, grant)
		}
	}
	return unstored
}

// listGrants returns the whole store in a deterministic order.
func (s *grantStore) listGrants() (grants []protocol.Grant) {
	for height := max(1, s.height-storedHeightCount+1); height <= s.height; height++ {
		byValidator := s.grants[height%storedHeightCount]
		for _, address := range sortAddresses(byValidator) {
			grants = append(grants, byValidator[address]...)
		}
	}
	return grants
}
