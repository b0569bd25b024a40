package p2p

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	maxDisplacedIncarnations = 64
	// conflictReportDuration exceeds every redial interval, so a report lasts while the conflict does.
	conflictReportDuration = 30 * time.Second
)

var errSharedKey = errors.New("another running node has the same node key")

type identityConflict struct {
	description string
	reportedAt  time.Time
}

// inheritIncarnations records that c replaces existing.
func (c *connection) inheritIncarnations(existing *connection) {
	displaced := append(slices.Clone(existing.displacedIncarnations), existing.incarnation)
	displaced = slices.DeleteFunc(displaced, func(incarnation uint64) bool { return incarnation == c.incarnation })
	c.displacedIncarnations = displaced[max(0, len(displaced)-maxDisplacedIncarnations):]
}

func (h *Host) reportIdentityConflict(reporter *connection) {
	description := fmt.Sprintf("peer %v reports that %v, so only one of them gets its messages: "+
		"give each node the node key of a home of its own from `haltsafe node init`", reporter.ID, errSharedKey)
	h.identityConflict.Store(&identityConflict{description, time.Now()})
	h.warnings.Do(func() { h.logger.Error("node key is in use twice", "reason", description) })
}

// GetIdentityConflict describes a recent report that another process uses this node's key, or returns "".
func (h *Host) GetIdentityConflict() string {
	conflict := h.identityConflict.Load()
	if conflict == nil || time.Since(conflict.reportedAt) > conflictReportDuration {
		return ""
	}
	return conflict.description
}
