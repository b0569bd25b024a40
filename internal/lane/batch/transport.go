package batch

import "time"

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
	// SendReply answers a submission to the node's own lane. It can be lost, and any hop can forge it.
	SendReply(lane LaneID, route Route, payload []byte)
	// GetPathDelay estimates the one-way delay to the owner of lane.
	GetPathDelay(lane LaneID) (delay time.Duration, hasRoute bool)
	// GetReplicaTips returns the highest sequence numbers of lane that a node in another site, and that any other node,
	// is known to hold.
	GetReplicaTips(lane LaneID) (remoteTip, peerTip uint64)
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
	// HandleSubmission gets a payload for the node's own lane. isStaked is set if every node on its way has power,
	// as far as those nodes tell the truth.
	HandleSubmission(lane LaneID, isStaked bool, route Route, payload []byte)
	// HandleReply gets the payload of a SendReply. isFromOtherSite is set if the round trips of its hops show that
	// the owner is not in this node's site.
	HandleReply(lane LaneID, isFromOtherSite bool, payload []byte)
}
