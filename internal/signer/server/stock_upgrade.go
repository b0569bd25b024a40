package server

import (
	"context"
	"time"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/lease"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

const staleExportInterval = 500 * time.Millisecond

// hasStalePendingFloor reports whether the key has signed beside an RPC under a release that ignored floors, and no
// longer has its first lease. That release let no key with an RPC use a lease without an end, so it has claimed one.
func hasStalePendingFloor(configured *registry.Registry, id protocol.KeyID, status *protocol.KeyStatus) bool {
	isUnbounded := status.Lease.IsCurrent && status.Lease.Held == lease.Range{}
	return configured.Version < registry.FormatVersion && configured.FindWatchedKeys()[id] &&
		status.HighWaterMark.Height > 0 && status.Lease.IsEpochDurable && !isUnbounded
}

// hasStaleExport reports whether the key has returned since an export in a registry of version 1 or 2. Such an export
// has no ID, and outlasted an import without a history. A log that is new or restored shows no return.
func (s *server) hasStaleExport(key registry.Key, status *protocol.KeyStatus) bool {
	if key.Export.ID != 0 || status == nil || status.Retired {
		return false
	}
	order := status.HighWaterMark.Compare(key.Export.History.HighWaterMark)
	isLogOfEarlierRelease := s.configured.Version < registry.FormatVersion && s.restoreEvidence == ""
	return order > 0 || order == 0 && isLogOfEarlierRelease && status.HighWaterMark.Height > 0 && !status.HasLoggedLease
}

// dropStaleExports runs until the registry has no export of an earlier release, or ctx ends.
func (s *server) dropStaleExports(ctx context.Context) error {
	for hasExport := true; hasExport && platform.Sleep(ctx, staleExportInterval); {
		hasExport = false
		contents := s.home.GetRegistry()
		change := contents.NewChange()
		for id, key := range contents.Keys {
			if key.Removed || key.Export == nil || key.Export.ID != 0 {
				continue
			}
			hasExport = true
			if status := (stockBackend{s}).GetKeyStatus(id); s.hasStaleExport(key, status) && status.Lease.IsEpochDurable {
				key.Revision, key.Export = key.Revision+1, nil
				change.Keys[id] = key
			}
		}
		if len(change.Keys) == 0 {
			continue
		}
		if err := s.mergeUpdate(home.Update{Registry: change}); err != nil {
			s.Logger.Error("cannot store the return of exported keys", "error", err)
		}
	}
	return nil
}
