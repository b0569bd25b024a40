package admin

import (
	"context"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// A recovery is recorded only in the home that ran it, which may be a copy. So a stock key can return to a cluster
// whose registry, logs and lease do not show that it has left.

// These retries keep a short outage of an RPC from costing a key its lease.
const (
	inspectionAttemptCount = 3
	inspectionRetryDelay   = 2 * time.Second
)

// hasRecordedMove reports whether the source's home shows a move to target. In a backup, it may be an earlier one.
func (s stockArrival) hasRecordedMove(target chain.Hash) bool {
	export := s.source.Keys[s.key.ID()].Export
	return export != nil && export.Destination == target
}

// planUnrecordedReturns deactivates such keys in next and in arrivals, so that they arrive like those that were
// exported. It spares a key that signs here, because the source's home may be the obsolete one.
func (a *Admin) planUnrecordedReturns(ctx context.Context, next *change, arrivals []stockArrival, awaitsHistory bool) {
	current := a.GetRegistry()
	var candidates []*stockArrival
	var keys []registry.Key
	for index, arrival := range arrivals {
		key := arrival.key
		if arrival.source == nil || key.Revision == 0 || key.Export != nil {
			continue
		}
		if awaitsHistory && key.Activated && arrival.source.Keys[key.ID()].Activated ||
			!awaitsHistory && arrival.export == nil && arrival.source.Cluster.ID != current.Cluster.ID {
			candidates, keys = append(candidates, &arrivals[index]), append(keys, key)
		}
	}
	if len(keys) == 0 {
		return
	}
	// The heights precede the statuses, so that a lease in use is not compared with a later block.
	heights := a.readChainHeights(ctx, keys)
	statusesByKey := a.readStatuses(ctx, keys...)
	for _, arrival := range candidates {
		statuses := statusesByKey[arrival.key.ID()]
		height, isShown := heights[arrival.key.ChainID]
		hasLiveLease := slices.ContainsFunc(statuses, func(status *protocol.KeyStatus) bool {
			return isShown && status.Lease.Held.Last > height
		})
		// A stop already marks the record as incomplete. Only recoveryDriver may end it without a history.
		if isStopped := slices.ContainsFunc(statuses, hasActiveStop); awaitsHistory {
			arrival.mayBeStale = isStopped && !slices.ContainsFunc(statuses, holdsLease)
		} else {
			mayHaveLease := len(statuses) < len(current.Cluster.Members) || slices.ContainsFunc(statuses, hasHeldLease)
			arrival.mayBeStale = !isStopped && !hasLiveLease && (arrival.key.Activated || mayHaveLease)
			arrival.isRepetition = !isStopped && hasLiveLease && arrival.key.Activated &&
				arrival.hasRecordedMove(current.Cluster.ID)
		}
		if arrival.mayBeStale && arrival.key.Activated {
			arrival.key.Activated = false
			next.setKey(current, arrival.key)
		}
	}
}

func hasHeldLease(status *protocol.KeyStatus) bool { return status.Lease.HasHeldLease() }

// readChainHeights returns the latest block of each chain of keys for which an RPC answers now.
func (a *Admin) readChainHeights(ctx context.Context, keys []registry.Key) map[string]int64 {
	heights, attemptCounts := map[string]int64{}, map[string]int{}
	for _, key := range keys {
		for attemptCounts[key.ChainID] < inspectionAttemptCount {
			if attemptCounts[key.ChainID] > 0 && !platform.Sleep(ctx, inspectionRetryDelay) {
				return heights
			}
			attemptCounts[key.ChainID]++
			reports, all := a.inspectChain(ctx, key.ChainID)
			if len(reports) == 0 && all.joinErrors() == nil {
				attemptCounts[key.ChainID] = inspectionAttemptCount // No RPC is attached.
			}
			for _, report := range reports {
				if report.Error == "" {
					heights[key.ChainID] = max(heights[key.ChainID], report.Height)
					attemptCounts[key.ChainID] = inspectionAttemptCount
				}
			}
		}
	}
	return heights
}

// discardFormerLeases retires the keys with mayBeStale. The arrival ends that retirement, and leaves a restored record.
func (a *Admin) discardFormerLeases(ctx context.Context, arrivals []stockArrival) error {
	var commands []protocol.Command
	for _, arrival := range arrivals {
		if arrival.mayBeStale {
			commands = append(commands, protocol.Command{Key: arrival.key.ID(), Retire: &protocol.Retire{}})
		}
	}
	if len(commands) == 0 {
		return nil
	}
	return checkEveryReplica(a.sendCommands(ctx, commands, noKeys))
}

// supersedeRecoveryRecords raises the revisions of the entries that arrivals have found by two. A copy of this
// home may hold the export of recordRecovery at the next revision, which would retire the key after its return.
// Each step is published by itself, so that an undelivered one still loses against a later export. A key that is not
// activated takes the second step with its activation. The caller holds lockCluster.
func (a *Admin) supersedeRecoveryRecords(ctx context.Context, arrivals []stockArrival) error {
	for step := range uint64(2) {
		current, next := a.GetRegistry(), a.newChange()
		for _, arrival := range arrivals {
			// A needless step would make the backups of this home obsolete.
			if arrival.isRepetition {
				continue
			}
			found, key := arrival.key, current.Keys[arrival.key.ID()]
			if found.Revision > 0 && key.Revision == found.Revision+step && key.Export == nil && (step == 0 || key.Activated) {
				next.setKey(current, key)
			}
		}
		if len(next.Keys) == 0 {
			continue
		}
		if err := a.publishChange(ctx, next); err != nil {
			return err
		}
	}
	return nil
}
