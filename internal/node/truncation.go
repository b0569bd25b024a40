package node

import (
	"context"
	"fmt"
	"time"

	"github.com/haltsafe/haltsafe/internal/platform"
)

const truncationCheckInterval = 100 * time.Millisecond

// resolveTruncation returns once the store has every block that an invalid end of its log can have held.
func (n *node) resolveTruncation(ctx context.Context) error {
	for n.store.GetTruncation() != nil && platform.Sleep(ctx, truncationCheckInterval) {
		if progress := n.getProgress(); !progress.IsCatchingUp && !progress.IsUnconfirmed && !progress.IsHalted {
			return n.store.ClearTruncation()
		}
	}
	return nil
}

func (n *node) describeTruncation() string {
	if n.store.GetTruncation() == nil {
		return ""
	}
	return fmt.Sprintf("the block log ended in damage or an interrupted write; any block above %d must come from a peer",
		n.store.Height())
}
