package replication

import (
	"fmt"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/safety"
)

// getLockRule is valid for a stock key, until its record changes.
func (k *keyState) getLockRule() safety.LockRule {
	return safety.LockRule{State: k.GetProtectionState(), Peers: &k.peerLocks, Evidence: k.holder}
}

// describePartialLock returns nil unless the key's next vote is above committedHeight, and has broken a partial lock.
func (k *keyState) describePartialLock(committedHeight int64) *protocol.Fence {
	prevote := k.refusedPrevote
	lock := k.getLockRule().GetEarlierLock(prevote)
	if !lock.IsPartial() || prevote.Height <= committedHeight || prevote.Compare(k.GetHighWaterMark()) <= 0 {
		return nil
	}
	return &protocol.Fence{
		Missing: fmt.Sprintf("a request to prevote the block that the key has precommitted in round %d, whose ID its "+
			"logs have lost", lock.Round),
		Remedy: "Connect the node to a peer that has that block, or restart the node that has precommitted it. If the " +
			"chain stays halted, confirm that no node has committed the block, and move the key to a key file with " +
			"`haltsafe key export`",
	}
}
