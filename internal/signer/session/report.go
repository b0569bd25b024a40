package session

import (
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/session/base"
)

const (
	reportRetryInterval = 2 * base.RetryInterval
	readRetryInterval   = 4 * base.RetryInterval
	// statusRefreshBlockCount separates two requests for statuses. A replica pushes its status only on a change, and
	// that frame can be lost.
	statusRefreshBlockCount = 32
)

// synchronizeEndpoint sends the hello, the report and the read-back that a replica lacks. In a steady state it
// sends nothing.
func synchronizeEndpoint(c *base.Context, endpoint *base.Endpoint, report protocol.Report, reader *recordReader) {
	var control protocol.NodeControl
	if endpoint.Status == nil {
		if !c.TryRetry(&endpoint.NextHello, reportRetryInterval) {
			return
		}
		control.Hello = newHello(c)
		endpoint.NextRead = c.NewBackoff(readRetryInterval)
	}
	if control.Hello != nil || scheduleReport(c, endpoint, &report) {
		endpoint.Report = report
		endpoint.ReportedSequence = c.GetClaims().Latest.GetSequence()
		control.Report = new(report)
	}
	if endpoint.ReadID != 0 && (control.Hello != nil || c.TryRetry(&endpoint.NextRead, readRetryInterval)) {
		control.Read = reader.newRead(endpoint.ReadID)
	}
	if control.Report != nil {
		c.SendAtHeight(endpoint, report.Height, protocol.NodeFrame{Control: new(control)})
	} else if control.Read != nil {
		c.SendControl(endpoint, control)
	}
}

// scheduleReport reports whether report is due: it has changed, or the replica's status shows that it was lost.
func scheduleReport(c *base.Context, endpoint *base.Endpoint, report *protocol.Report) bool {
	sent, status, claims := &endpoint.Report, endpoint.Status, c.GetClaims()
	hasClaimChanged := endpoint.ReportedSequence != claims.Latest.GetSequence() ||
		sent.Height < claims.EffectiveHeight && report.Height >= claims.EffectiveHeight
	if hasClaimChanged || sent.Halted != report.Halted || sent.Progress != report.Progress ||
		sent.MayBeSlow != report.MayBeSlow || sent.MayBeIsolated != report.MayBeIsolated ||
		sent.IsUnstaked != report.IsUnstaked ||
		sent.BlockedByPendingClaim != report.BlockedByPendingClaim || sent.IsAtHaltHeight != report.IsAtHaltHeight {
		endpoint.NextReport = c.NewBackoff(reportRetryInterval)
		endpoint.NextPoll = c.Now + reportRetryInterval
		return true
	}
	if status.Claims.Latest.GetSequence() < claims.Latest.GetSequence() || status.Halted && !report.Halted {
		return c.TryRetry(&endpoint.NextReport, reportRetryInterval)
	}
	// No status shows whether the progress of a proof has arrived.
	isStale := report.Halted && (!status.Halted || status.Height < report.Height) ||
		report.Progress != "" && c.OverloadDelay < base.RetryInterval
	return isStale && c.TryPoll(&endpoint.NextPoll, base.HaltedPollInterval)
}

func refreshStatuses(c *base.Context) {
	if (c.Random+uint64(c.GetHeight()))%statusRefreshBlockCount != 0 || !c.View.CaughtUp {
		return
	}
	for _, endpoint := range c.Endpoints {
		c.SendControl(endpoint, protocol.NodeControl{Hello: newHello(c)})
	}
}

func newHello(c *base.Context) *protocol.Hello {
	return &protocol.Hello{GenesisHash: c.View.State.GenesisHash, Standby: c.Standby}
}
