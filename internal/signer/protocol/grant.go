package protocol

import (
	"encoding/binary"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// The rounds of a height form windows. The first belongs to the processes that a claim has unfenced. Attesters grant
// each later one to one set of processes, so a clone and its original never sign in the same round.
const (
	// FirstWindowRoundCount is the number of rounds that need no grant, and that a key skips after a halt proof.
	FirstWindowRoundCount = 3
	// windowRoundCount is the length of each later window, and so what a restart inside one costs.
	windowRoundCount = 4
	// MaxGrantRequests bounds those of one validator in a challenge. Each key holder of two clusters has one.
	MaxGrantRequests = 4
	// refusalFlag marks the PendingClaim.Sequence of a refused grant. No claim reaches that number.
	refusalFlag = 1 << 63
)

// HasWindows reports whether the rounds of a height under rules form windows. Earlier nodes collect no grants.
func HasWindows(rules chain.RulesVersion) bool { return rules >= chain.RulesV5 }

// Window names consecutive rounds of one height.
type Window struct {
	Height int64 `json:"height"`
	Index  int32 `json:"index"`
}

// FindWindow returns the window of round at height.
func FindWindow(height int64, round int32) Window {
	if round < FirstWindowRoundCount {
		return Window{Height: height}
	}
	return Window{height, 1 + (round-FirstWindowRoundCount)/windowRoundCount}
}

// Grant gives one window of a validator to the processes that Target names.
type Grant struct {
	Validator chain.Address `json:"validator"`
	Window
	// Target is the result of NewGrantTarget.
	Target chain.Hash `json:"target"`
}

// ListCovered returns the grants that a request for g asks for: g, and the second window of the next height. No claim
// can be in force there yet, so a key with a halt proof would otherwise need another collection.
func (g Grant) ListCovered() [2]Grant {
	return [2]Grant{g, {Validator: g.Validator, Window: Window{g.Height + 1, 1}, Target: g.Target}}
}

// ToRefusal returns the element of Attestation.Pending by which an attester says that it has not stored the grant.
func (g Grant) ToRefusal() PendingClaim {
	// A challenge concerns two consecutive heights.
	sequence := refusalFlag | uint64(g.Height&1)<<32 | uint64(uint32(g.Index))
	return PendingClaim{Validator: g.Validator, Sequence: sequence, Target: g.Target, AskedHeight: NotStored}
}

// IsGrantRefusal reports whether the value is a result of Grant.ToRefusal, and so no claim.
func (c PendingClaim) IsGrantRefusal() bool { return c.Sequence >= refusalFlag }

// GrantRequest asks the attesters for a grant.
type GrantRequest struct {
	Grant
	// Signature is by the consensus key. Without it, any collector could give every window to an invented process.
	Signature chain.Signature `json:"signature"`
}

// SignBytes is what a GrantRequest signs.
func (g Grant) SignBytes(chainID string, genesisHash chain.Hash) []byte {
	signBytes := slices.Concat(chain.NewSigningDomain("grant/1", chainID), genesisHash[:], g.Validator[:], g.Target[:])
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(signBytes, uint64(g.Height)), uint32(g.Index))
}

// NewGrantTarget is NewFirstTarget for processes, by replica index. A zero element names none.
func NewGrantTarget(clusterID chain.Hash, processes [MaxReplicas]uint64) chain.Hash {
	target := binary.BigEndian.AppendUint64(nil, GetTag(clusterID))
	for _, process := range processes {
		target = binary.BigEndian.AppendUint64(target, process)
	}
	return chain.Hash(target)
}

// ContainsTarget reports whether target names the cluster and every machine or process of part.
func ContainsTarget(target, part chain.Hash) bool {
	merged, isCompatible := MergeFirstTargets(target, part)
	return isCompatible && merged == target
}
