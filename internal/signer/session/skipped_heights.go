package session

import "github.com/haltsafe/haltsafe/internal/signer/protocol"

// skippedHeights follows the commits that the node has skipped with a snapshot, while the key was a validator before
// and after.
type skippedHeights struct {
	run protocol.MissedBlocks
	// validatorHeight is that of the last state, if that has a block and the key as a validator, or zero.
	validatorHeight int64
}

func (t *presenceTracker) trackSkippedHeights(view protocol.View) {
	skipped, height := &t.skipped, view.State.Height
	if _, isValidator := view.State.Validators.IndexOf(t.Address); !isValidator {
		height = 0
	}
	if skipped.validatorHeight > 0 && height > skipped.validatorHeight+1 {
		skipped.run = protocol.MissedBlocks{FirstHeight: skipped.validatorHeight, LastHeight: height - 1}
		skipped.run.Reason = "the node was down, and returned by a snapshot"
	}
	skipped.validatorHeight = height
}

// reportSkippedHeights must precede any request and any later run, since a replica counts only heights above both.
func (t *presenceTracker) reportSkippedHeights() {
	for _, endpoint := range t.Endpoints {
		if run := t.skipped.run; endpoint.Status != nil && run.LastHeight > endpoint.ReportedSkipHeight {
			t.SendControl(endpoint, protocol.NodeControl{Skipped: new(run)})
			endpoint.ReportedSkipHeight = run.LastHeight
		}
	}
}
