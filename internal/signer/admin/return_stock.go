package admin

import (
	"context"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// A recovery is recorded only in the home that ran it, which may be a copy. So a stock key can return to a cluster
// whose registry, logs and lease do not show that it has left.

// hasRecordedMove reports whether the source's home shows a move to target. In a backup, it may be an earlier one.
func (s stockArrival) hasRecordedMove(target chain.Hash) bool {
	export := s.source.Keys[s.key.ID()].Export
	return export != nil && export.Destination == target
}

// isRecovery reports whether the key comes from another signer than target, without a record. An import counts
// only if target has the key and shows no export, since the logs of any other are incomplete anyway.
func (s stockArrival) isRecovery(target chain.Hash) bool {
	if s.source == nil {
		return s.Record == nil && s.key.Revision > 0 && s.key.Export == nil
	}
	return s.export == nil && s.source.Cluster.ID != target
}

// planUnrecordedReturns handles the keys that are still activated here. A migration deactivates one that its source has
// stopped, in next and in arrivals, so that it arrives like an exported key. A recovery keeps the lease.
func (a *Admin) planUnrecordedReturns(ctx context.Context, next *change, arrivals []stockArrival, awaitsHistory bool) {
	current := a.GetRegistry()
	var candidates []*stockArrival
	var keys []registry.Key
	for index, arrival := range arrivals {
		if key := arrival.key; arrival.source != nil && key.Activated && key.Export == nil {
			candidates, keys = append(candidates, &arrivals[index]), append(keys, key)
		}
	}
	if len(keys) == 0 {
		return
	}
	statusesByKey := a.readStatuses(ctx, keys...)
	for _, arrival := range candidates {
		statuses := statusesByKey[arrival.key.ID()]
		hasLease := slices.ContainsFunc(statuses, holdsLease)
		switch target := current.Cluster.ID; {
		case !awaitsHistory:
			arrival.isRepetition = hasLease && arrival.isRecovery(target) && arrival.hasRecordedMove(target)
		case !hasLease && slices.ContainsFunc(statuses, hasActiveStop) && arrival.source.Keys[arrival.key.ID()].Activated:
			arrival.key.Activated = false
			next.setKey(current, arrival.key)
		}
	}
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
