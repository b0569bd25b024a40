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
		if !c.TryRepeat(&endpoint.NextHello, reportRetryInterval) {
			return
		}
		control.Hello = newHello(c)
	}
	if control.Hello != nil || scheduleReport(c, endpoint, &report) {
		endpoint.Report = report
		endpoint.ReportedSequence = c.GetClaims().Latest.GetSequence()
		control.Report = new(report)
	}
	if endpoint.ReadID != 0 && (control.Hello != nil || c.TryRepeat(&endpoint.NextRead, readRetryInterval)) {
		endpoint.NextRead = c.Now + readRetryInterval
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
		sent.BlockedByPendingClaim != report.BlockedByPendingClaim {
		endpoint.NextReport = c.Now + reportRetryInterval
		return true
	}
	if status.Claims.Latest.GetSequence() < claims.Latest.GetSequence() || status.Halted && !report.Halted {
		return c.TryRepeat(&endpoint.NextReport, reportRetryInterval)
	}
	isStale := report.Halted && (!status.Halted || status.Height < report.Height) ||
		report.BlockedByPendingClaim && !status.BlockedByPendingClaim
	return isStale && c.TryRepeat(&endpoint.NextReport, base.HaltedPollInterval)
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
