package base

import (
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// Endpoint is one connection to a replica. A reconnection makes a new one.
type Endpoint struct {
	ID int
	// Status is nil until the replica has answered the hello.
	Status        *protocol.KeyStatus
	StatusVersion uint64
	Upload        protocol.UploadPolicy
	// Uploaded has the ranks of the last certificates sent.
	Uploaded  protocol.Ranks
	LastError string
	// RoundTrip is zero until it has been measured.
	RoundTrip time.Duration

	// AnnouncingSince is nil while the replica has no announcement.
	AnnouncingSince *time.Duration

	// Report is the last one sent, when the key's latest claim had ReportedSequence.
	Report                protocol.Report
	ReportedSequence      uint64
	NextHello, NextReport Backoff
	NextPoll              time.Duration
	// ReportedMissHeight is the last missed block that has been sent, and ReportedSkipHeight the last skipped one.
	ReportedMissHeight, ReportedSkipHeight int64
	// ReadID names the outstanding read-back, and is zero if there is none.
	ReadID   uint64
	NextRead Backoff
	// ReadTime is at or before the start of the latest read-back, and PreviousReadTime of the one before it, or nil.
	ReadTime         time.Duration
	PreviousReadTime *time.Duration

	heights heightUploads
}

// Cluster lists connected replicas of one cluster, each with a status and its own index.
type Cluster []*Endpoint

// CountMatching returns the number of replicas whose status matches.
func (c Cluster) CountMatching(matches func(*protocol.KeyStatus) bool) int {
	count := 0
	for _, endpoint := range c {
		if matches(endpoint.Status) {
			count++
		}
	}
	return count
}

// HasMajority reports whether a majority of the whole cluster is connected and matches.
func (c Cluster) HasMajority(matches func(*protocol.KeyStatus) bool) bool {
	return protocol.IsMajority(c.CountMatching(matches), c.GetIdentity().Count)
}

// IsReachable reports whether a majority is connected.
func (c Cluster) IsReachable() bool { return protocol.IsMajority(len(c), c.GetIdentity().Count) }

// GetIdentity describes one of the replicas.
func (c Cluster) GetIdentity() *protocol.ReplicaIdentity { return &c[0].Status.Replica }

// ListStatuses returns the status of each replica.
func (c Cluster) ListStatuses() []*protocol.KeyStatus {
	statuses := make([]*protocol.KeyStatus, len(c))
	for index, endpoint := range c {
		statuses[index] = endpoint.Status
	}
	return statuses
}

// IsMemberOf returns the test of whether a replica is unfenced under the claim with sequence.
func IsMemberOf(sequence uint64) func(*protocol.KeyStatus) bool {
	return func(status *protocol.KeyStatus) bool { return status.GetGroup(sequence).Member }
}

// IsListedIn returns the test of whether a replica is unfenced under the claim with sequence, or a proof
// could make it so.
func IsListedIn(sequence uint64) func(*protocol.KeyStatus) bool {
	return func(status *protocol.KeyStatus) bool {
		group := status.GetGroup(sequence)
		return group.Member || group.Listed
	}
}

// ListStatuses returns the statuses of all clusters.
func (c *Context) ListStatuses() []*protocol.KeyStatus {
	return slices.Concat(c.Clusters...).ListStatuses()
}

// FindEndpoint returns the endpoint with id, or nil.
func (c *Context) FindEndpoint(id int) *Endpoint {
	for _, endpoint := range c.Endpoints {
		if endpoint.ID == id {
			return endpoint
		}
	}
	return nil
}

// GroupEndpoints rebuilds Clusters after a change of Endpoints or of a status.
func (c *Context) GroupEndpoints() {
	c.Clusters = nil
	for _, added := range c.Endpoints {
		if added.Status == nil || hasOutdatedRegistry(added.Status) {
			continue
		}
		replica := added.Status.Replica
		hasSameID := func(cluster Cluster) bool { return cluster.GetIdentity().ClusterID == replica.ClusterID }
		hasSameIndex := func(other *Endpoint) bool { return other.Status.Replica.Index == replica.Index }
		switch index := slices.IndexFunc(c.Clusters, hasSameID); {
		case index < 0:
			c.Clusters = append(c.Clusters, Cluster{added})
		case !slices.ContainsFunc(c.Clusters[index], hasSameIndex):
			c.Clusters[index] = append(c.Clusters[index], added)
		}
	}
}

// hasOutdatedRegistry reports whether the replica was restored from before its cluster grew. It would look like a
// majority.
func hasOutdatedRegistry(status *protocol.KeyStatus) bool {
	claim := status.Claims.Latest
	return claim.IsBound() && claim.ClusterID == status.Replica.ClusterID && len(claim.Members) > status.Replica.Count
}

// SendFrame adds frame to the output.
func (c *Context) SendFrame(endpoint *Endpoint, frame protocol.NodeFrame) {
	frame.Key = c.KeyID
	c.Output.Frames = append(c.Output.Frames, Frame{Endpoint: endpoint.ID, Frame: &frame})
}

// SendControl sends a frame that has only control, and that needs no height proof.
func (c *Context) SendControl(endpoint *Endpoint, control protocol.NodeControl) {
	c.SendFrame(endpoint, protocol.NodeFrame{Control: &control})
}
