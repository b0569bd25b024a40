package pool

const (
	// A node is congested once one of its transactions has waited for overdueBlocks, and its backlog would take more
	// than maxBacklogBlocks to commit.
	overdueBlocks    = 4
	maxBacklogBlocks = 4
	// minBacklogBytes is never congestion, so that a few delayed transactions cannot close an idle node.
	minBacklogBytes = 8 << 10
	// drainSmoothingBlocks is the time constant of backlog.drainBytes.
	drainSmoothingBlocks = 4
)

// backlog estimates how fast the local transactions commit. The lanes refuse what they cannot carry, and this what they
// carry but blocks do not take.
type backlog struct {
	// drainBytes is the moving average of committedLocalBytes, which counts one block.
	drainBytes          float64
	committedLocalBytes int
}

// findCongestion follows each block. It returns the first item of the excessive part of the backlog, or nil.
// listWaiting returns the local items that can commit, in that order, and getWaitBlocks for how long one could.
func (l *ledger) findCongestion(listWaiting func() []*item, getWaitBlocks func(*item) int64) *item {
	l.drainBytes += (float64(l.committedLocalBytes) - l.drainBytes) / drainSmoothingBlocks
	l.committedLocalBytes = 0
	remainingBytes, isOverdue := int(maxBacklogBlocks*l.drainBytes)+minBacklogBytes, false
	if l.localUsage.bytes <= remainingBytes {
		return nil
	}
	for _, waiting := range listWaiting() {
		remainingBytes -= len(waiting.transaction)
		if isOverdue = isOverdue || getWaitBlocks(waiting) >= overdueBlocks; isOverdue && remainingBytes < 0 {
			return waiting
		}
	}
	return nil
}
