package home

import "github.com/haltsafe/haltsafe/internal/configfile"

const recoveredMarker = "config/recovered"

// RecordRecovery notes that another cluster may sign for this one's keys, which its replicas need never learn.
func (h *Home) RecordRecovery() error {
	return configfile.WriteFile(h.Join(recoveredMarker), nil, 0o644)
}

// HasRecordedRecovery reports whether RecordRecovery has run in this home.
func (h *Home) HasRecordedRecovery() bool { return h.hasMarker(recoveredMarker) }
