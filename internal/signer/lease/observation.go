package lease

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// Observation is what a replica's RPCs show of one chain.
type Observation struct {
	// Height is that of the latest verified header. Before the first block it is the initial height minus one.
	Height    int64
	HasBlocks bool
	// Commits are the latest, in ascending order. Each matches the LastCommitHash of the verified header after it:
	// any other commit of its height may omit a key that signed.
	Commits []Commit
	// Powers and TotalPower are those of Height+1. Before the first block they may be unknown, and are then empty.
	Powers     map[chain.PublicKey]int64
	TotalPower int64
	// IsSyncing means that the chain may be far above Height.
	IsSyncing bool
	// IsHalted means that Height has not changed for some time. AreNodesBehind adds that none of the replica's nodes
	// takes part in the next height.
	IsHalted, AreNodesBehind bool
	// Time is the replica's wall clock, in Unix nanoseconds. It can only stop a key, never let it sign.
	Time int64
}

// Commit is a canonical commit.
type Commit struct {
	Height int64
	// NextBlockTime is that of the block which holds the commit, in Unix nanoseconds.
	NextBlockTime int64
	// Precommits has an entry for each ed25519 validator of Height.
	Precommits map[chain.PublicKey]Precommit
}

// Precommit is one validator's entry in a commit.
type Precommit struct {
	// IsPresent is also set for a nil precommit.
	IsPresent, IsNil bool
	// Timestamp is in Unix nanoseconds.
	Timestamp int64
}

// View is one key's summary of an Observation. The zero value means that no RPC responds.
type View struct {
	IsKnown     bool  `json:"known"`
	Height      int64 `json:"height"`
	HasBlocks   bool  `json:"has_blocks,omitempty"`
	IsValidator bool  `json:"validator,omitempty"`
	// PresentHeight is that of the last observed commit with the key's precommit, by any copy, or zero.
	PresentHeight int64 `json:"present_height,omitempty"`
	// LeaseHeight is the same without election votes.
	LeaseHeight int64 `json:"lease_height,omitempty"`
	// IsBlocked means that the chain cannot commit without keys of this cluster that have no lease.
	IsBlocked bool `json:"blocked,omitempty"`
	// These two are those of the Observation.
	IsHalted       bool `json:"halted,omitempty"`
	AreNodesBehind bool `json:"nodes_behind,omitempty"`
}

// GetStatedHeight returns Height as an RPC's status and an operator state it: zero before the first block.
func (v View) GetStatedHeight() int64 {
	if !v.HasBlocks {
		return 0
	}
	return v.Height
}

// baseline has the time of the first observation in an epoch, and the last height that an earlier one may have signed.
type baseline struct {
	isSet        bool
	height, time int64
}

// ObserveChain applies the commits of observation, which is nil if no RPC responds.
func (h *Holder) ObserveChain(key chain.PublicKey, observation *Observation) {
	if observation == nil {
		h.view = View{}
		return
	}
	if !h.view.IsKnown || observation.Height != h.view.Height {
		h.advanceTime = observation.Time
	}
	h.view = View{
		IsKnown: true, Height: observation.Height, HasBlocks: observation.HasBlocks,
		IsValidator: observation.Powers[key] > 0 || observation.TotalPower == 0,
		IsHalted:    observation.IsHalted, AreNodesBehind: observation.AreNodesBehind,
	}
	for _, commit := range observation.Commits {
		if precommit := commit.Precommits[key]; precommit.IsPresent {
			h.view.PresentHeight = commit.Height
			if !isElectionVote(precommit) {
				h.view.LeaseHeight = commit.Height
			}
		}
	}
	if h.charter.Epoch == 0 {
		return
	}
	if !h.baseline.isSet {
		lastHeight := max(observation.Height+2, h.findHighestMark().Height)
		h.baseline = baseline{isSet: true, height: lastHeight, time: observation.Time}
	}
	// A node that is syncing, or far behind the key's votes, could not renew the lease in time.
	signedHeight := h.replica.Log.HighWaterMark.Height
	if h.terms.isUnbounded() && !observation.IsSyncing && signedHeight < observation.Height+Length/2 {
		h.terms.Held = newLeaseAfter(observation.Height)
		h.terms.FirstLeaseEnd = h.terms.Held.Last
	}
	for _, commit := range observation.Commits {
		h.terms = h.terms.Merge(h.readCommit(key, commit))
	}
	if h.terms.Election != (Election{}) && isStall(time.Duration(observation.Time-h.advanceTime), observation.Commits) {
		h.terms.Election = h.terms.Election.merge(Election{StalledHeight: observation.Height})
	}
}

// SetBlocked completes ObserveChain, once every key of the chain has seen the observation.
func (h *Holder) SetBlocked(isBlocked bool) { h.view.IsBlocked = h.view.IsKnown && isBlocked }

// readCommit returns what the entry of key in commit proves.
func (h *Holder) readCommit(key chain.PublicKey, commit Commit) Terms {
	terms, height := Terms{Stop: h.terms.Stop}, commit.Height
	precommit, isValidator := commit.Precommits[key]
	if !isValidator {
		// No copy counts such a commit towards a claim, so a lease lasts until the key joins the validators.
		if h.terms.Held.Contains(height) {
			terms.Held = newLeaseAfter(height)
		}
		return terms
	}
	if !precommit.IsPresent || isElectionVote(precommit) {
		terms.Absent = Range{height, height}
		terms.Election.Commits[0] = ElectionCommit{height, commit.NextBlockTime, precommit.IsNil}
		if precommit.IsPresent {
			terms.Election.Votes[0] = terms.Election.Commits[0]
		}
		return terms
	}
	switch {
	case h.getTagEpoch().getTagDistance(precommit.Timestamp) == 0:
		terms.TaggedHeight = height
		if height > terms.Stop.Height {
			// The block that holds the commit is decided, and another copy may have cast an election vote for it.
			terms.Held = Range{height + 2, height + Length}
		}
	case height > terms.Stop.ClearedHeight && h.isNewerThanEpoch(height, precommit.Timestamp):
		terms.Stop.Height = height
	}
	return terms
}

// isNewerThanEpoch tells another signer's precommit from one of this cluster's earlier epochs. The height alone does
// not, because a node that catches up shows old commits as new, and neither does the time, because clocks differ.
func (h *Holder) isNewerThanEpoch(height, timestamp int64) bool {
	return h.terms.IsGenerated || h.terms.TaggedHeight > 0 && height > h.terms.TaggedHeight ||
		height > h.baseline.height && timestamp > h.baseline.time
}
