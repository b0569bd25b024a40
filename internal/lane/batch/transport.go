package batch

import (
	"time"

	"github.com/haltsafe/haltsafe/internal/mesh"
)

// MaxBacklogPeriod bounds the age of the batches that a Transport delivers at once, after a start or a gap.
const MaxBacklogPeriod = 10 * time.Second

// Route leads from a lane's owner back to the sender of a submission. Only the Transport reads it. It is immutable.
type Route []byte

// Transport moves batches away from their owners, and submissions toward them. Package tree implements it. No method
// calls the Listener before it returns, and the Listener may call every method.
type Transport interface {
	// FollowLane starts to receive, announce and serve a lane: the node's own, or one from Listener.HandleLane.
	FollowLane(descriptor Descriptor)
	// DropLane ends that, and frees the lane's batches. A lane that is followed again can repeat recent ones.
	DropLane(lane LaneID)
	// PublishBatch takes the next batch of the node's own lane. The Listener does not get it.
	PublishBatch(sealed *Batch)
	// SendSubmission sends payload toward the owner of another node's lane, and reports whether there is a first hop.
	// It can be lost.
	SendSubmission(lane LaneID, payload []byte) bool
	// SendReply answers a submission. It can be lost, and any hop can forge it.
	SendReply(lane LaneID, route Route, payload []byte)
	// GetPath estimates the round trip to the owner of lane. isOwnerRemote is set if the round trips of the hops show
	// that the owner is not in this node's site.
	GetPath(lane LaneID) (roundTrip time.Duration, isOwnerRemote, hasRoute bool)
	// GetReplicaTips returns the highest sequence numbers of lane that a node in another site, and that any other node,
	// is known to hold.
	GetReplicaTips(lane LaneID) (remoteTip, peerTip uint64)
	// GetSpreadTip returns the highest sequence number of a followed lane that the voters are expected to hold when a
	// proposal reaches them, and for how long later batches wait. isSigner is false for a peer whose vote is not awaited.
	GetSpreadTip(lane LaneID, isSigner func(*mesh.Peer) bool) (tip uint64, delay time.Duration)
}

// Listener receives the events of a Transport. Package lane implements it.
type Listener interface {
	// HandleLane reports a lane that a peer announces and this node does not follow, and repeats that about once a
	// second while the lane advances there. After DropLane, the peer must offer a later batch. Nothing in descriptor is
	// verified. An error disconnects the peer.
	HandleLane(descriptor Descriptor) error
	// HandleBatch gets the batches of a followed lane once each, in order, with verified signatures and links. The
	// first may have any sequence number, and so may one after a gap that no peer retains. An error is the owner's
	// fault: the batch is not forwarded, and HandleLaneFault follows.
	HandleBatch(received *Batch) error
	// HandleLaneFault reports that the Transport has dropped lane, for an invalid batch or two conflicting ones.
	HandleLaneFault(lane LaneID, reason error)
	// HandleReplicaTips reports that a result of GetReplicaTips has risen.
	HandleReplicaTips(lane LaneID)
	// HandleSubmission gets a payload for the node's own lane, or one for which this node has no next hop. isStaked is
	// set if every node on its way has power, as far as those nodes tell the truth.
	HandleSubmission(lane LaneID, isStaked bool, route Route, payload []byte)
	// HandleReply gets the payload of a SendReply.
	HandleReply(lane LaneID, payload []byte)
}
