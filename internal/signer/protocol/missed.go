package protocol

// maxMissedRunCount bounds the runs of missed blocks that are remembered for a key.
const maxMissedRunCount = 32

// AppendMissedBlocks adds the heights of run that are above those of runs, so that each keeps its first reason.
func AppendMissedBlocks(runs []MissedBlocks, run MissedBlocks) []MissedBlocks {
	if len(runs) > 0 {
		last := &runs[len(runs)-1]
		run.FirstHeight = max(run.FirstHeight, last.LastHeight+1)
		if run.FirstHeight > run.LastHeight {
			return runs
		}
		if run.FirstHeight == last.LastHeight+1 && run.Reason == last.Reason {
			last.LastHeight = run.LastHeight
			return runs
		}
	}
	return append(runs[max(0, len(runs)-maxMissedRunCount+1):], run)
}

// MissCause says what a key holder knows of a vote or proposal that the chain lacks.
type MissCause uint8

// The causes, in the order in which one message passes through them, and their number.
const (
	// MissUnknown is that of a height from before the replica's start, or of one that was reported too late.
	MissUnknown MissCause = iota
	MissNeverRequested
	// MissNotSigned means that a request was refused, or found no majority.
	MissNotSigned
	MissSignedNil
	MissSignedLate
	MissCauseCount
)

func (c MissCause) String() string {
	return [MissCauseCount]string{"unknown", "never_requested", "not_signed", "signed_nil", "signed_late"}[c]
}

// MissCounts are those of one key since the replica's start, indexed by MissCause.
type MissCounts struct{ Blocks, Proposals [MissCauseCount]int64 }
