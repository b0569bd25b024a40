package admin

// Phase says what a key is doing. The verdict, the counts, the table of keys and each key's problem follow from it.
type Phase string

// The phases. docs/glossary.md explains them.
const (
	PhaseLeaving      Phase = "leaving"
	PhaseArriving     Phase = "arriving"
	PhaseElsewhere    Phase = "elsewhere"
	PhasePlannedStop  Phase = "planned-stop"
	PhaseRefused      Phase = "refused"
	PhaseUnstaked     Phase = "unstaked"
	PhaseUnknown      Phase = "unknown"
	PhaseUnused       Phase = "unused"
	PhaseInactive     Phase = "inactive"
	PhaseFenced       Phase = "fenced"
	PhaseDisconnected Phase = "disconnected"
	PhaseBelowMark    Phase = "below-mark"
	PhaseIsolated     Phase = "isolated"
	PhaseVoteMissing  Phase = "vote-missing"
	PhaseHalted       Phase = "halted"
	PhaseIdle         Phase = "idle"
	PhaseSigning      Phase = "signing"
)

// decidePhase returns the phase of the first row that holds. PhaseSigning needs evidence, and is never the default.
func decidePhase(key KeyReport) Phase {
	for _, row := range []struct {
		phase Phase
		holds bool
	}{
		// Custody and plans: the key is not expected to sign here.
		{PhaseLeaving, key.Leaving},
		{PhaseArriving, key.isAboutToArrive},
		{PhaseElsewhere, key.Moved},
		{PhasePlannedStop, key.isStopPlanned},
		// A refusal is evidence even if a replica is silent. The absence of a node is not.
		{PhaseRefused, key.Refusal != "" && (key.CanSign || key.NodeCount == 0)},
		{PhaseUnknown, key.mayHaveUnseenNode},
		// A key that is no validator cannot make a claim, so its fence is no fault.
		{PhaseUnstaked, key.awaitsStake && key.NodeCount > 0 && key.Refusal == ""},
		{PhaseDisconnected, key.hasPower && key.isSpare},
		{PhaseUnused, key.isSpare && !key.Stock || key.CanSign && key.NodeCount == 0 && !key.isDue()},
		{PhaseInactive, key.isInactive},
		// The replicas, then the nodes, then the chain.
		{PhaseFenced, !key.CanSign},
		{PhaseDisconnected, key.NodeCount == 0},
		{PhaseBelowMark, key.minHeight > 0},
		{PhaseIsolated, key.MayBeIsolated},
		{PhaseUnknown, key.lacksChainView},
		{PhaseVoteMissing, key.isVoteMissing},
		{PhaseHalted, key.Halted || key.LockWait != nil},
		{PhaseUnknown, key.isVoting && key.lacksCurrentNode},
		{PhaseSigning, key.isVoting},
	} {
		if row.holds {
			return row.phase
		}
	}
	return PhaseIdle
}

// hasLeft reports whether a key in the phase has been given up, or belongs to another cluster.
func (p Phase) hasLeft() bool { return p == PhaseLeaving || p == PhaseElsewhere }

// isInService reports whether a key in the phase has voting power here, or may have.
func (p Phase) isInService() bool {
	return p != PhaseElsewhere && p != PhaseUnstaked && p != PhaseUnused && p != PhaseInactive
}

// applyPhase sets Phase, and the fields that summarize it. In a halt, a key signs if it has voted up to the halt.
func (r *KeyReport) applyPhase() {
	r.Phase = decidePhase(*r)
	r.Signing = r.Phase == PhaseSigning || r.Phase == PhaseHalted && r.isVoting
	r.Unknown = r.Phase == PhaseUnknown
}

// isFailing reports whether the key is expected to sign, and is known not to.
func (r KeyReport) isFailing() bool {
	switch r.Phase {
	case PhaseRefused, PhaseFenced, PhaseDisconnected, PhaseBelowMark, PhaseVoteMissing:
		return true
	case PhaseIsolated, PhaseIdle:
		return r.isDue()
	default:
		return false
	}
}

// isDue reports whether a chain may count the key's missed blocks: it has signed before, or has voting power.
func (r KeyReport) isDue() bool { return r.HighWaterMark.Height > 0 || r.hasPower }

// isFencedEverywhere reports whether the key is in service, and no replica can sign for it.
func (r KeyReport) isFencedEverywhere() bool { return r.isExpected() && !r.CanSign }

// awaitsCurrentNode reports whether the phase is unknown only until a node shows whether the chain is live.
func (r KeyReport) awaitsCurrentNode() bool {
	return r.Phase == PhaseUnknown && r.lacksCurrentNode && !r.mayHaveUnseenNode
}

// isExpected reports whether the key should be able to sign here, now or when its chain resumes.
func (r KeyReport) isExpected() bool {
	isStopped := r.Phase == PhasePlannedStop && r.StopHeight > 0
	return r.Phase.isInService() && r.Phase != PhaseLeaving && r.Phase != PhaseArriving && !isStopped
}

// Verdict summarizes a cluster.
type Verdict string

// The verdicts.
const (
	VerdictUnknown     Verdict = "UNKNOWN"
	VerdictNotSigning  Verdict = "NOT SIGNING"
	VerdictDegraded    Verdict = "DEGRADED"
	VerdictChainHalted Verdict = "CHAIN HALTED"
	VerdictPlannedStop Verdict = "PLANNED STOP"
	VerdictReady       Verdict = "ready"
)

func decideVerdict(status Status) Verdict {
	switch {
	case !status.HasAnswer():
		return VerdictUnknown
	case status.countKeys(KeyReport.isFailing) > 0:
		return VerdictNotSigning
	case !status.ReplicasReady:
		return VerdictDegraded
	case status.countPhase(PhaseUnknown) > 0:
		return VerdictUnknown
	case status.countPhase(PhaseHalted) > 0:
		return VerdictChainHalted
	case status.countPhase(PhaseInactive) > 0:
		// Only the operator knows whether the key is jailed, or was rotated and awaits its removal.
		return VerdictUnknown
	case status.countPhase(PhasePlannedStop) > 0:
		return VerdictPlannedStop
	}
	return VerdictReady
}

func (s Status) countPhase(phase Phase) int {
	return s.countKeys(func(key KeyReport) bool { return key.Phase == phase })
}
