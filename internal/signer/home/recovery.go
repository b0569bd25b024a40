package home

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/haltsafe/haltsafe/internal/configfile"
)

const recoveredMarker = "config/recovered"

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
