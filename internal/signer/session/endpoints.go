package session

import (
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// endpoint is one connection to a replica. A reconnection makes a new one.
type endpoint struct {
	id int
	// status is nil until the replica has answered the hello.
	status        *protocol.KeyStatus
	statusVersion uint64
	upload        protocol.UploadPolicy
	uploaded      protocol.Ranks
	lastError     string
	// roundTrip is zero until it has been measured.
	roundTrip time.Duration

	// report is the last one sent.
	report                protocol.Report
	nextHello, nextReport time.Duration
	// readID names the outstanding read-back, and is zero if there is none.
	readID   uint64
	nextRead time.Duration
}

// cluster lists connected replicas of one cluster, each with a status and its own index.
type cluster []*endpoint

func (cluster cluster) countMatching(matches func(*protocol.KeyStatus) bool) int {
	count := 0
	for _, endpoint := range cluster {
		if matches(endpoint.status) {
			count++
		}
	}
	return count
}

func (cluster cluster) hasMajority(matches func(*protocol.KeyStatus) bool) bool {
	return protocol.IsMajority(cluster.countMatching(matches), cluster.getIdentity().Count)
}

func (cluster cluster) isReachable() bool {
	return protocol.IsMajority(len(cluster), cluster.getIdentity().Count)
}

func (cluster cluster) getIdentity() *protocol.ReplicaIdentity { return &cluster[0].status.Replica }

func (cluster cluster) getStatuses() []*protocol.KeyStatus {
	statuses := make([]*protocol.KeyStatus, len(cluster))
	for index, endpoint := range cluster {
		statuses[index] = endpoint.status
	}
	return statuses
}

func (session *Session) listStatuses() []*protocol.KeyStatus {
	return slices.Concat(session.clusters...).getStatuses()
}

func isMemberOf(sequence uint64) func(*protocol.KeyStatus) bool {
	return func(status *protocol.KeyStatus) bool { return status.GetGroup(sequence).Member }
}

func isSigning(status *protocol.KeyStatus) bool { return status.Fence == nil }

func isListedIn(sequence uint64) func(*protocol.KeyStatus) bool {
	return func(status *protocol.KeyStatus) bool {
		group := status.GetGroup(sequence)
		return group.Member || group.Listed
	}
}

// HandleConnected reports a new connection to a replica, which the caller names endpointID.
func (session *Session) HandleConnected(now time.Duration, endpointID int) {
	session.HandleDisconnected(now, endpointID)
	session.endpoints = append(session.endpoints, &endpoint{id: endpointID, readID: session.nextID()})
}

// HandleDisconnected reports that the connection has ended.
func (session *Session) HandleDisconnected(now time.Duration, endpointID int) {
	session.now = now
	session.endpoints = slices.DeleteFunc(session.endpoints, func(endpoint *endpoint) bool { return endpoint.id == endpointID })
	session.groupEndpoints()
}

func (session *Session) findEndpoint(id int) *endpoint {
	for _, endpoint := range session.endpoints {
		if endpoint.id == id {
			return endpoint
		}
	}
	return nil
}

func (session *Session) groupEndpoints() {
	session.clusters = nil
	for _, added := range session.endpoints {
		if added.status == nil {
			continue
		}
		replica := added.status.Replica
		index := slices.IndexFunc(session.clusters, func(cluster cluster) bool { return cluster.getIdentity().ClusterID == replica.ClusterID })
		switch {
		case index < 0:
			session.clusters = append(session.clusters, cluster{added})
		case !slices.ContainsFunc(session.clusters[index], func(other *endpoint) bool { return other.status.Replica.Index == replica.Index }):
			session.clusters[index] = append(session.clusters[index], added)
		}
	}
}

func (session *Session) handleStatus(endpoint *endpoint, control *protocol.ReplicaControl) {
	replica := control.Status.Replica
	if replica.Count < 1 || replica.Count > protocol.MaxReplicas || replica.Index < 0 || replica.Index >= replica.Count {
		session.reportError(fmt.Errorf("signer endpoint %d reports replica index %d of %d", endpoint.id, replica.Index, replica.Count))
		return
	}
	if previous := endpoint.status; previous == nil || control.StatusVersion > endpoint.statusVersion {
		endpoint.status, endpoint.statusVersion, endpoint.upload = control.Status, control.StatusVersion, control.Upload
		session.groupEndpoints()
		session.resendUnblocked(endpoint, previous)
		session.readBack.isStale = true
	}
	if control.ReadID == 0 {
		return
	}
	if control.ReadID == endpoint.readID {
		endpoint.readID, session.readBack.hasReply = 0, true
	}
	session.handleAttestationRead(endpoint, control)
}

func (session *Session) sendFrame(endpoint *endpoint, frame *protocol.NodeFrame) {
	frame.Key = session.key
	session.output.Frames = append(session.output.Frames, Frame{Endpoint: endpoint.id, Frame: frame})
}

func (session *Session) sendControl(endpoint *endpoint, control protocol.NodeControl) {
	session.sendFrame(endpoint, &protocol.NodeFrame{Control: &control})
}

// synchronizeEndpoints sends the hello, the report and the read-back that each replica lacks. In a
// steady state it sends nothing.
func (session *Session) synchronizeEndpoints() {
	report := protocol.Report{
		Height: session.getHeight(), Halted: session.isHalted(), Claims: session.getClaims(),
		Progress: session.recovery.progress, Promised: session.recovery.isPromised,
	}
	for _, endpoint := range session.endpoints {
		var control protocol.NodeControl
		if endpoint.status == nil {
			if !session.isDue(&endpoint.nextHello, 2*retryInterval) {
				continue
			}
			control.Hello = session.newHello()
		}
		if control.Hello != nil || session.needsReport(endpoint, &report) {
			endpoint.report = report
			control.Report = new(report)
		}
		if endpoint.readID != 0 && (control.Hello != nil || session.isDue(&endpoint.nextRead, 4*retryInterval)) {
			endpoint.nextRead = session.now + 4*retryInterval
			control.Read = session.readBack.newRead(endpoint.readID)
		}
		if control == (protocol.NodeControl{}) {
			continue
		}
		frame := &protocol.NodeFrame{Control: new(control)}
		// This ignores endpoint.uploaded: an earlier frame may have been lost, and any report of a halt lets the replica retire.
		// From this height the next migration may replace the handover, without which the height below cannot be signed again.
		endsHandover := report.Height == report.Claims.EffectiveHeight && (endpoint.status == nil || endpoint.status.Migration.Handover != nil)
		if control.Report != nil && (report.Halted || endsHandover) {
			frame.Certificates = session.encodeLastCommit()
		}
		session.sendFrame(endpoint, frame)
	}
}

// refreshStatuses asks for the statuses at every statusRefreshBlockCount-th height. A replica pushes
// its status only on a change, and that frame can be lost.
func (session *Session) refreshStatuses() {
	const statusRefreshBlockCount = 32
	if (session.config.Random+uint64(session.getHeight()))%statusRefreshBlockCount != 0 || !session.view.CaughtUp {
		return
	}
	for _, endpoint := range session.endpoints {
		session.sendControl(endpoint, protocol.NodeControl{Hello: session.newHello()})
	}
}

func (session *Session) newHello() *protocol.Hello {
	return &protocol.Hello{GenesisHash: session.view.State.GenesisHash, Standby: session.config.Standby}
}

func (session *Session) needsReport(endpoint *endpoint, report *protocol.Report) bool {
	sent, status, effectiveHeight := &endpoint.report, endpoint.status, report.Claims.EffectiveHeight
	if sent.Claims.Latest.GetSequence() != report.Claims.Latest.GetSequence() || sent.Halted != report.Halted || sent.Progress != report.Progress ||
		sent.Promised != report.Promised || sent.Height < effectiveHeight && report.Height >= effectiveHeight {
		endpoint.nextReport = session.now + 2*retryInterval
		return true
	}
	// The replica's status shows whether the report has been lost.
	if status.Claims.Latest.GetSequence() < report.Claims.Latest.GetSequence() || status.Halted && !report.Halted {
		return session.isDue(&endpoint.nextReport, 2*retryInterval)
	}
	isStale := report.Halted && (!status.Halted || status.Height < report.Height) || report.Promised && !status.Promised
	return isStale && session.isDue(&endpoint.nextReport, haltedPollInterval)
}
