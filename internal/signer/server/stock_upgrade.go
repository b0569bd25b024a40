package server

import (
	"context"
	"time"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

const staleEntryInterval = 500 * time.Millisecond

// hasStaleExport reports whether the key has returned since an export in a registry of version 1 or 2. Such an export
// has no ID, and outlasted an import without a history. A log that is new or restored shows no return.
func (s *server) hasStaleExport(key registry.Key, status *protocol.KeyStatus) bool {
	if key.Export.ID != 0 || status == nil || status.Retired {
		return false
	}
	order := status.HighWaterMark.Compare(key.Export.History.HighWaterMark)
	return order > 0 ||
		order == 0 && s.restoreEvidence == "" && status.HighWaterMark.Height > 0 && !status.HasLoggedLease
}

// dropStaleEntries runs until the registry has no export or pending floor of an earlier release, or ctx ends.
func (s *server) dropStaleEntries(ctx context.Context) error {
	wasWatched := s.configured.FindWatchedKeys()
	for hasEntry := true; hasEntry && platform.Sleep(ctx, staleEntryInterval); {
		hasEntry = false
		contents := s.home.GetRegistry()
		change := contents.NewChange()
		for id, key := range contents.Keys {
			hasExport := key.Export != nil && key.Export.ID == 0
			hasFloor := contents.ClaimFloors[id].IsPending && s.configured.Version < registry.FormatVersion && wasWatched[id]
			if key.Removed || !hasExport && !hasFloor {
				continue
			}
			hasEntry = true
			status := (stockBackend{s}).GetKeyStatus(id)
			if status == nil || !status.Lease.IsEpochDurable {
				continue
			}
			if hasExport && s.hasStaleExport(key, status) {
				key.Revision, key.Export = key.Revision+1, nil
				change.Keys[id] = key
			}
			// That release ignored floors, and let no key with an RPC use a lease without an end. So this one has claimed.
			isUnbounded := status.Lease.IsCurrent && status.Lease.Held == lease.Range{}
			if hasFloor && status.HighWaterMark.Height > 0 && !isUnbounded {
				change.ClaimFloors[id] = lease.NewClaimFloor(
					max(status.HighWaterMark.Height+lease.Length, status.Lease.FirstLeaseEnd))
			}
		}
		if len(change.Keys)+len(change.ClaimFloors) == 0 {
			continue
		}
		if err := s.mergeUpdate(home.Update{Registry: change}); err != nil {
			s.Logger.Error("cannot drop the stale registry entries of an earlier release", "error", err)
		}
	}
	return nil
}

// storeImportedMarks raises the claim floor of each stock key to the mark that it may have been imported with. Release
// 0.4.0 kept that mark only in the logs, so after their loss the state file of the import would count as a later one.
func (s *server) storeImportedMarks() {
	contents := s.home.GetRegistry()
	change := contents.NewChange()
	for id, key := range contents.Keys {
		floor, hasFloor := contents.ClaimFloors[id]
		if !key.Stock || !key.Activated || key.Removed || floor.IsPending {
			continue
		}
		status := (stockBackend{s}).GetKeyStatus(id)
		if status == nil || status.HighWaterMark.Height == 0 || status.HasLoggedLease && hasFloor {
			continue
		}
		if height := lease.NewClaimFloor(status.HighWaterMark.Height).Height; height > floor.Height {
			change.ClaimFloors[id] = lease.ClaimFloor{Revision: floor.Revision, Height: height}
		}
	}
	if len(change.ClaimFloors) == 0 {
		return
	}
	if err := s.mergeUpdate(home.Update{Registry: change}); err != nil {
		s.Logger.Error("cannot store the imported marks as claim floors", "error", err)
	}
}
