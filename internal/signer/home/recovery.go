package home

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"syscall"

	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
)

const (
	recoveredMarker    = "config/recovered"
	recoveryFloorsFile = "config/recoveries.json"
)

// RecordRecovery notes that another cluster may sign for this one's keys, which its replicas need never learn.
// A read-only home needs no record, since it cannot pin.
func (h *Home) RecordRecovery() error {
	err := configfile.WriteFile(h.Join(recoveredMarker), nil, 0o644)
	if err == nil || errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) {
		return nil
	}
	return fmt.Errorf("%s has no record of this recovery, so never pin another genesis there: %w", h.Path, err)
}

// HasRecordedRecovery reports whether RecordRecovery has run in this home.
func (h *Home) HasRecordedRecovery() bool { return h.hasMarker(recoveredMarker) }

// RecoveryFloors has the target's claim floor after each recovery of a stock key, by the ID of the registry.Export that
// records it. A home may be an old backup, so its revisions cannot order that record and the entries of the replicas.
// The chain's heights can: a key that has returned since has brought that floor, or a higher one.
type RecoveryFloors map[uint64]lease.ClaimFloor

// ReadRecoveryFloors returns those that AddRecoveryFloors has stored in this home.
func (h *Home) ReadRecoveryFloors() (RecoveryFloors, error) {
	floors := RecoveryFloors{}
	if err := configfile.ReadJSON(h.Join(recoveryFloorsFile), &floors); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return floors, nil
}

// AddRecoveryFloors durably adds or replaces floors.
func (h *Home) AddRecoveryFloors(floors RecoveryFloors) error {
	unlock, err := h.lockConfiguration()
	if err != nil {
		return err
	}
	defer unlock()
	stored, err := h.ReadRecoveryFloors()
	if err != nil {
		return err
	}
	maps.Copy(stored, floors)
	return configfile.WriteJSON(h.Join(recoveryFloorsFile), stored, 0o600)
}

// keepRecoveries gives each record of a recovery in current back to merged, unless that shows the key's return.
func (h *Home) keepRecoveries(current, merged *registry.Registry) error {
	floors, err := h.ReadRecoveryFloors()
	if len(floors) == 0 {
		return err
	}
	for id, recorded := range current.Keys {
		key := merged.Keys[id]
		if key.Export == nil && !key.Removed && merged.ClaimFloors[id].Height < floors[recorded.GetExportID()].Height {
			key.Revision, key.Activated, key.Export = key.Revision+1, false, recorded.Export
			merged.Keys[id] = key
		}
	}
	return nil
}
