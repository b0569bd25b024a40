package protocol

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// The rounds of a height form windows. The first belongs to the processes that a claim has unfenced. Attesters grant
// each later one to one set of processes, so a clone and its original never sign in the same round.
const (
	// FirstWindowRoundCount is the number of rounds that need no grant, and that a key skips after a halt proof.
	FirstWindowRoundCount = 3
	// windowRoundCount is the length of each later window.
	windowRoundCount = 2
	// MaxRequestWindows bounds the windows of one height that a request covers.
	MaxRequestWindows = 4
	// nextHeightWindowCount is the number of windows that a request with CoversNextHeight has there.
	nextHeightWindowCount = 2
	// MaxCoveredGrants bounds the result of GrantRequest.ListCovered.
	MaxCoveredGrants = MaxRequestWindows + nextHeightWindowCount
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

// ToRefusal returns the element of Attestation.Pending by which an attester refuses the grant, and those of the earlier
// windows of its height.
func (g Grant) ToRefusal() PendingClaim {
	// A challenge concerns two consecutive heights.
	sequence := refusalFlag | uint64(g.Height&1)<<32 | uint64(uint32(g.Index))
	return PendingClaim{Validator: g.Validator, Sequence: sequence, Target: g.Target, AskedHeight: NotStored}
}

// IsRefusedBy reports whether refusal is the result of ToRefusal for g, or for a later window of its height.
func (g Grant) IsRefusedBy(refusal PendingClaim) bool {
	own := g.ToRefusal()
	return refusal.Validator == own.Validator && refusal.Target == own.Target &&
		refusal.Sequence>>32 == own.Sequence>>32 && refusal.Sequence >= own.Sequence
}

// ListRefusals returns the refusals of grants. The windows of one request share one for each height.
func ListRefusals(grants []Grant) (refusals []PendingClaim) {
	for index, grant := range grants {
		if index+1 == len(grants) || !grant.IsRefusedBy(grants[index+1].ToRefusal()) {
			refusals = append(refusals, grant.ToRefusal())
		}
	}
	return refusals
}

// IsGrantRefusal reports whether the value is a result of Grant.ToRefusal, and so no claim.
func (c PendingClaim) IsGrantRefusal() bool { return c.Sequence >= refusalFlag }

// WindowRange has the windows of one request: LaterCount further ones follow First.
type WindowRange struct {
	First      Window `json:"first"`
	LaterCount int32  `json:"later_count"`
	// CoversNextHeight adds the windows after the first of the next height, which saves a collection there.
	CoversNextHeight bool `json:"covers_next_height"`
}

// IsValid reports whether the range has only windows that need a grant, and at most MaxRequestWindows of its height.
func (r WindowRange) IsValid() bool {
	return r.First.Index > 0 && r.First.Index <= FindWindow(0, math.MaxInt32).Index &&
		r.LaterCount >= 0 && r.LaterCount < MaxRequestWindows
}

// Contains reports whether window is in the range.
func (r WindowRange) Contains(window Window) bool {
	if r.CoversNextHeight && window.Height == r.First.Height+1 {
		return window.Index > 0 && window.Index <= nextHeightWindowCount
	}
	return window.Height == r.First.Height && window.Index >= r.First.Index && window.Index-r.First.Index <= r.LaterCount
}

// GrantRequest asks the attesters for the grants of a range.
type GrantRequest struct {
	Validator chain.Address `json:"validator"`
	WindowRange
	// Target is the result of NewGrantTarget.
	Target chain.Hash `json:"target"`
	// Signature is by the consensus key. Without it, any collector could give every window to an invented process.
	Signature chain.Signature `json:"signature"`
}

// GetGrant returns the grant of window to the request's processes.
func (r GrantRequest) GetGrant(window Window) Grant { return Grant{r.Validator, window, r.Target} }

// ListCovered returns the grants of a valid range, in ascending order.
func (r GrantRequest) ListCovered() (grants []Grant) {
	for offset := range r.LaterCount + 1 {
		grants = append(grants, r.GetGrant(Window{r.First.Height, r.First.Index + offset}))
	}
	for window := (Window{r.First.Height + 1, 1}); r.Contains(window); window.Index++ {
		grants = append(grants, r.GetGrant(window))
	}
	return grants
}

// SignBytes is what Signature signs.
func (r GrantRequest) SignBytes(chainID string, genesisHash chain.Hash) []byte {
	signBytes := slices.Concat(chain.NewSigningDomain("grant/2", chainID), genesisHash[:], r.Validator[:], r.Target[:])
	signBytes, _ = binary.Append(signBytes, binary.BigEndian, r.WindowRange) // It fails only for a type of variable size.
	return signBytes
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
