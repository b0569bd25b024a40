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
