package server

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

// timedRequestCount is how many requests of one connection are timed at once. More go untimed.
const timedRequestCount = 8

// nodeLink is a source of signing requests: a node's connection, or the privval front end.
type nodeLink struct {
	id   replication.ConnectionID
	send func(*protocol.ReplicaFrame)

	mutex    sync.Mutex
	requests [timedRequestCount]timedRequest
}

type timedRequest struct {
	// tag combines the key and the request ID.
	tag     uint64
	arrived time.Duration
}

func (s *server) openNodeLink(send func(*protocol.ReplicaFrame)) *nodeLink {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastID++
	node := &nodeLink{id: replication.ConnectionID(s.lastID), send: send}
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
		if frame.Control != nil && frame.Control.Missed != nil {
			s.recordMiss(frame.Key, *frame.Control.Missed)
		}
	}
	s.applyChangeInBatch(func(now time.Duration) {
		for _, frame := range verifiedFrames {
			s.replica.HandleVerifiedFrame(now, node.id, frame)
		}
	})
}

// recordReply counts the outcome of a request, and the latency of a signature.
func (s *server) recordReply(node *nodeLink, frame *protocol.ReplicaFrame) {
	s.recordActivity(frame)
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

func (s *server) serveNode(ctx context.Context, connection *transport.Connection) error {
	node := s.openNodeLink(func(frame *protocol.ReplicaFrame) { connection.Send(transport.KindMessage, frame.Encode()) })
	defer s.closeNodeLink(node)
	usedKeys := map[protocol.KeyID]bool{}
	defer func() {
		for id := range usedKeys {
			s.recordStateChange(id, "node %s disconnected", connection.Remote.Name)
		}
	}()
	// deferredHello has one goroutine at a time, which must end before the link does.
	var deferredHello errgroup.Group
	deferredHello.SetLimit(1)
	defer func() { _ = deferredHello.Wait() }()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connection.Send(transport.KindHello, protocol.EncodeJSON(s.home.GetRegistry().Cluster))
	return connection.Serve(ctx, func(frames []transport.Frame) error {
		keys := *s.keys.Load()
		messages := make([]*protocol.NodeFrame, 0, len(frames))
		for _, frame := range frames {
			if frame.Kind != transport.KindMessage {
				return newKindError(frame, pki.RoleNode)
			}
			message, err := protocol.DecodeNodeFrame(frame.Payload)
			if err != nil {
				return err
			}
			key, found := keys[message.Key]
			if !found {
				err := fmt.Errorf("this replica has no key with ID %v: check the key and the chain ID", message.Key)
				if !s.isAwaitingKey(connection.Remote, message.Key) {
					return err
				}
				// The node repeats its hello. If hundreds had to redial instead, their handshakes would starve the import.
				node.send(&protocol.ReplicaFrame{Key: message.Key, Control: &protocol.ReplicaControl{Error: err.Error()}})
				if message.Control != nil && message.Control.Hello != nil {
					deferredHello.TryGo(func() error { return s.handleOnceKeyArrives(ctx, connection.Remote, node, message) })
				}
				continue
			}
			if !key.IsUsableBy(connection.Remote) {
				return fmt.Errorf("%v is not authorized for the key with ID %v", connection.Remote, message.Key)
			}
			if message.Control != nil && message.Control.NeedsTrustRoot {
				root := protocol.EncodeJSON(s.home.GetRegistry().TrustRoots[key.ChainID].TrustRoot)
				node.send(&protocol.ReplicaFrame{Key: message.Key, Control: &protocol.ReplicaControl{TrustRoot: root}})
				continue
			}
			if !usedKeys[message.Key] {
				usedKeys[message.Key] = true
				s.recordStateChange(message.Key, "node %s connected", connection.Remote.Name)
			}
			messages = append(messages, message)
		}
		if slices.ContainsFunc(messages, (*protocol.NodeFrame).IsRecovery) {
			defer connection.KeepAlive()()
		}
		s.handleNodeFrames(node, messages...)
		return nil
	})
}

// handleOnceKeyArrives spares a migration the wait for the next copy of hello, which may take seconds.
func (s *server) handleOnceKeyArrives(
	ctx context.Context, subject pki.Subject, node *nodeLink, hello *protocol.NodeFrame,
) error {
	for {
		s.mutex.Lock()
		keysChanged := s.keysChanged
		s.mutex.Unlock()
		if key, found := (*s.keys.Load())[hello.Key]; found && key.IsUsableBy(subject) {
			control := &protocol.NodeControl{Hello: hello.Control.Hello, Report: hello.Control.Report}
			s.handleNodeFrames(node, &protocol.NodeFrame{Key: hello.Key, Control: control})
			return nil
		}
		select {
		case <-keysChanged:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// isAwaitingKey reports whether id may be a key of subject that is still on its way to this replica.
func (s *server) isAwaitingKey(subject pki.Subject, id protocol.KeyID) bool {
	contents := s.home.GetRegistry()
	if key, found := contents.Keys[id]; found {
		return !key.Removed && key.IsUsableBy(subject)
	}
	return slices.ContainsFunc(subject.Keys, func(publicKey chain.PublicKey) bool {
		return subject.ChainID == "" || protocol.NewKeyID(subject.ChainID, publicKey) == id
	})
}
