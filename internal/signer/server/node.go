package server

import (
	"sync"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
)

// timedRequestCount is how many requests of one connection are timed at once. More go untimed.
const timedRequestCount = 8

// nodeLink is a source of signing requests: a node's connection, or the privval front end.
type nodeLink struct {
	id   replication.ConnectionID
	send func(...*protocol.ReplicaFrame)
	// name is protocol.NodeProgress.Name.
	name string
	// hasManyKeys means that the replies of one flush should share a call of send.
	hasManyKeys bool

	mutex    sync.Mutex
	requests [timedRequestCount]timedRequest
}

type timedRequest struct {
	// tag combines the key and the request ID.
	tag     uint64
	arrived time.Duration
}

func (s *server) openNodeLink(name string, hasManyKeys bool, send func(...*protocol.ReplicaFrame)) *nodeLink {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastID++
	node := &nodeLink{id: replication.ConnectionID(s.lastID), name: name, send: send, hasManyKeys: hasManyKeys}
	s.nodes[node.id] = node
	return node
}

func (s *server) closeNodeLink(node *nodeLink) {
	s.applyChange(func(time.Duration) {
		delete(s.nodes, node.id)
		s.replica.CloseConnection(node.id)
	})
}

func (s *server) handleNodeFrames(node *nodeLink, frames ...*protocol.NodeFrame) {
	if len(frames) == 0 {
		return
	}
	arrived := time.Since(s.started)
	node.mutex.Lock()
	for _, frame := range frames {
		for index := range frame.Requests {
			tag := uint64(frame.Key) + frame.Requests[index].ID
			if slot := &node.requests[tag%timedRequestCount]; slot.tag != tag {
				*slot = timedRequest{tag, arrived}
			}
		}
	}
	node.mutex.Unlock()
	verifiedFrames := make([]replication.VerifiedFrame, len(frames))
	for index, frame := range frames {
		verifiedFrames[index] = s.replica.VerifyNodeFrame(arrived, frame)
	}
	s.applyChangeInBatch(func(now time.Duration) {
		for _, frame := range verifiedFrames {
			s.replica.HandleVerifiedFrame(now, node.id, frame)
		}
	})
	for _, frame := range frames {
		if frame.Control != nil && frame.Control.Skipped != nil {
			s.recordListedMisses(frame.Key)
		}
		if frame.Control != nil && frame.Control.Missed != nil {
			s.recordMiss(frame.Key, *frame.Control.Missed)
		}
	}
}

// recordReply counts the outcome of a request, and the latency of a signature.
func (s *server) recordReply(node *nodeLink, frame *protocol.ReplicaFrame) {
	s.recordActivity(node, frame)
	if frame.Vote == nil || frame.Vote.ID == 0 {
		return
	}
	s.metrics.countOutcome(frame.Vote.Outcome)
	if frame.Vote.Outcome == protocol.OutcomeRefused {
		s.metrics.refusalWarnings.Do(func() {
			s.Logger.Warn("refused a request", "key", (*s.keys.Load())[frame.Key].Name, "reason", frame.Vote.Reason)
		})
	}
	tag := uint64(frame.Key) + frame.Vote.ID
	node.mutex.Lock()
	request := node.requests[tag%timedRequestCount]
	node.mutex.Unlock()
	if request.tag == tag && frame.Vote.Outcome == protocol.OutcomeSigned {
		s.metrics.signLatency.observe(time.Since(s.started) - request.arrived)
	}
}
