package lease

import (
	"slices"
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
	// Backlog has the commits directly before Commits that no earlier observation has had, if they were not skipped.
	Backlog []Commit
	// EarlierPrecommits are from heights that Commits has skipped. They are not verified, so they can only stop a key.
	EarlierPrecommits map[chain.PublicKey]EarlierPrecommit
	// Polka is the latest that an attached node has shown during a halt.
	Polka Polka
	// Powers and TotalPower are those of Height+1. Before the first block they may be unknown, and are then empty.
	Powers     map[chain.PublicKey]int64
	TotalPower int64
	// IsSyncing means that the chain may be far above Height.
	IsSyncing bool
	// IsHalted means that Height has not changed for some time. AreNodesBehind adds that none of the replica's nodes
	// takes part in the next height.
	IsHalted, AreNodesBehind bool
	// IsStale means that no caught-up node has recently named Height as its latest block. It affects only the status.
	IsStale bool
	// Time is the replica's wall clock, in Unix nanoseconds. It can only stop a key, never let it sign.
	Time int64
}

// IsLiveWithout reports whether the chain would go on without the keys in isExcluded. A validator counts as online if
// it is in one of the last three commits.
func (o *Observation) IsLiveWithout(isExcluded map[chain.PublicKey]bool) bool {
	var absentPower, otherPresentPower int64
	otherPower := o.TotalPower
	recent := o.Commits[max(0, len(o.Commits)-3):]
	for key, power := range o.Powers {
		isPresent := func(commit Commit) bool { return commit.Precommits[key].IsPresent }
		if isExcluded[key] || !slices.ContainsFunc(recent, isPresent) {
			absentPower += power
		}
		otherPower -= power
	}
	for _, commit := range recent {
		otherPresentPower = max(otherPresentPower, commit.OtherKeyTypePower)
	}
	absentPower += max(0, otherPower-otherPresentPower)
	return !o.IsHalted && !o.IsSyncing && 3*absentPower < o.TotalPower
}

// Commit is a canonical commit.
type Commit struct {
	Height int64
	// NextBlockTime is that of the block which holds the commit, in Unix nanoseconds.
	NextBlockTime int64
	// Precommits has an entry for each ed25519 validator of Height.
	Precommits map[chain.PublicKey]Precommit
	// OtherKeyTypePower is that of the remaining validators with a precommit.
	OtherKeyTypePower int64
}

// Precommit is one validator's entry in a commit.
type Precommit struct {
	// IsPresent is also set for a nil precommit.
	IsPresent, IsNil bool
	// Timestamp is in Unix nanoseconds.
	Timestamp int64
	// Claim is set only if Timestamp is that of a nonce claim.
	Claim *SignedClaim
}

// SignedClaim is a nonce claim in a commit.
type SignedClaim struct {
	SignBytes []byte
	Signature chain.Signature
}

// EarlierPrecommit is a key's tagged precommit in the commit of Height.
type EarlierPrecommit struct{ Height, Timestamp int64 }

// View is one key's summary of an Observation. The zero value means that no RPC responds.
type View struct {
	IsKnown     bool  `json:"known"`
	Height      int64 `json:"height"`
	HasBlocks   bool  `json:"has_blocks,omitempty"`
	IsValidator bool  `json:"validator,omitempty"`
	// PresentHeight is that of the last observed commit with the key's precommit, by any copy, or zero.
	PresentHeight int64 `json:"present_height,omitempty"`
	// IsBlocked means that the chain cannot commit without keys of this cluster that have no lease.
	IsBlocked bool `json:"blocked,omitempty"`
	// These three are those of the Observation.
	IsHalted       bool `json:"halted,omitempty"`
	AreNodesBehind bool `json:"nodes_behind,omitempty"`
	IsStale        bool `json:"stale,omitempty"`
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
	// intactLogs are those from before the epoch's first vote.
	intactLogs Logs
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
		IsHalted:    observation.IsHalted, AreNodesBehind: observation.AreNodesBehind, IsStale: observation.IsStale,
	}
	h.polka = observation.Polka
	for _, commit := range observation.Commits {
		if commit.Precommits[key].IsPresent {
			h.view.PresentHeight = commit.Height
		}
	}
	if h.epochConfig.Epoch == 0 {
		return
	}
	if !h.baseline.isSet {
		lastHeight := max(observation.Height+2, h.findHighestMark().Height)
		h.baseline = baseline{isSet: true, height: lastHeight, time: observation.Time}
		h.baseline.intactLogs = h.selectLogs(func(log LogSummary) bool { return log.IsIntact })
	}
	if earlier := observation.EarlierPrecommits[key]; h.isOtherSigner(earlier.Height, earlier.Timestamp) {
		h.terms = h.terms.Merge(Terms{Stop: Stop{Height: earlier.Height}})
	}
	// A node that is syncing, or far behind the key's votes, could not renew the lease in time.
	signedHeight := h.replica.Log.HighWaterMark.Height
	if h.terms.isUnbounded() && !observation.IsSyncing && signedHeight < observation.Height+Length/2 {
		h.terms.Held = newLeaseAfter(observation.Height)
		h.terms.FirstLeaseEnd = h.terms.Held.Last
	}
	commits := slices.Concat(observation.Backlog, observation.Commits)
	for index, commit := range commits {
		h.terms = h.terms.Merge(h.readCommit(key, commit))
		if index >= 2 && commits[index-2].Height == commit.Height-2 {
			h.terms = h.terms.Merge(h.readNonceClaim(key, [3]Commit(commits[index-2:])))
		}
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
	if precommit.IsPresent {
		terms.LastPrecommit = ElectionCommit{Height: height, IsNil: precommit.IsNil}
	}
	if precommit.isAbsence() {
		terms.Absent = Range{height, height}
		terms.Election.Commits[0] = ElectionCommit{height, commit.NextBlockTime, precommit.IsNil}
		terms.Election.Votes[0] = terms.LastPrecommit
		return terms
	}
	switch {
	case !precommit.IsTagged():
		// A nonce claim gives a lease only with the next commit, and may be that of an earlier epoch of this cluster.
	case h.isOwnPrecommit(height, precommit.Timestamp):
		terms.TaggedHeight = height
		if h.terms.confersIncumbency(h.getTagEpoch(), height) {
			terms.IncumbentHeight = height
		}
		if height > terms.Stop.Height {
			// The block that holds the commit is decided, and another copy may have cast an election vote for it.
			terms.Held = Range{height + 2, height + Length}
		}
	case h.isOtherSigner(height, precommit.Timestamp):
		terms.Stop.Height = height
	}
	return terms
}

// isOwnPrecommit ignores a tag that the epoch cannot have used yet, which another signer's timestamp has by chance.
func (h *Holder) isOwnPrecommit(height, timestamp int64) bool {
	if h.getTagEpoch().getTagDistance(timestamp) != 0 {
		return false
	}
	return h.terms.TaggedHeight > 0 || h.terms.InheritedTag != 0 || h.terms.Held.Contains(height) ||
		h.replica.Log.hasTag(timestamp) ||
		h.countReplicas(func(message Message) bool { return message.Log.hasTag(timestamp) }) > 0
}

// hasTag reports whether a recent vote has the tag of timestamp.
func (l LogSummary) hasTag(timestamp int64) bool {
	return slices.ContainsFunc(l.Votes[:], func(vote Vote) bool {
		return vote.Height > 0 && (vote.Block.Time-timestamp)%tagCount == 0
	})
}

// isOtherSigner reports whether a tagged precommit must stop the key.
func (h *Holder) isOtherSigner(height, timestamp int64) bool {
	return height > h.terms.Stop.ClearedHeight && h.getTagEpoch().getTagDistance(timestamp) != 0 &&
		(h.isNewerThanEpoch(height, timestamp) || h.isMissingFromLogs(height, timestamp))
}

// isMissingFromLogs reports whether the key has signed elsewhere while the cluster was down, as after a recovery.
// Intact logs of a majority have every vote of the cluster, unless they were rolled back. Its own last tag shows that.
func (h *Holder) isMissingFromLogs(height, timestamp int64) bool {
	logs := h.baseline.intactLogs
	return logs.isMajority() && height > logs.findHighestMark().Height &&
		!slices.ContainsFunc(logs.Summaries, func(log LogSummary) bool { return log.hasTag(timestamp) })
}

// isNewerThanEpoch tells another signer's precommit from one of this cluster's earlier epochs. The height alone does
// not, because a node that catches up shows old commits as new, and neither does the time, because clocks differ.
func (h *Holder) isNewerThanEpoch(height, timestamp int64) bool {
	return h.terms.IsGenerated || h.terms.TaggedHeight > 0 && height > h.terms.TaggedHeight ||
		height > h.baseline.height && timestamp > h.baseline.time
}
