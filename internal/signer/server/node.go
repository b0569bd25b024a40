package server

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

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

func (server *server) openNodeLink(send func(*protocol.ReplicaFrame)) *nodeLink {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	server.lastID++
	node := &nodeLink{id: replication.ConnectionID(server.lastID), send: send}
	server.nodes[node.id] = node
	return node
}

func (server *server) closeNodeLink(node *nodeLink) {
	server.applyChange(func(time.Duration) {
		delete(server.nodes, node.id)
		server.replica.CloseConnection(node.id)
	})
}

func (server *server) handleNodeFrames(node *nodeLink, frames ...*protocol.NodeFrame) {
	arrived := time.Since(server.started)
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
	server.applyChangeInBatch(func(now time.Duration) {
		for _, frame := range frames {
			server.replica.HandleNodeFrame(now, node.id, frame)
		}
	})
}

// recordReply counts the outcome of a request, and the latency of a signature.
func (server *server) recordReply(node *nodeLink, frame *protocol.ReplicaFrame) {
	if frame.Vote == nil || frame.Vote.ID == 0 {
		return
	}
	server.metrics.countOutcome(frame.Vote.Outcome)
	if frame.Vote.Outcome == protocol.OutcomeRefused {
		server.metrics.refusalWarnings.Do(func() {
			server.Logger.Warn("refused a request", "key", (*server.keys.Load())[frame.Key].Name, "reason", frame.Vote.Reason)
		})
	}
	tag := uint64(frame.Key) + frame.Vote.ID
	node.mutex.Lock()
	request := node.requests[tag%timedRequestCount]
	node.mutex.Unlock()
	if request.tag == tag && frame.Vote.Outcome == protocol.OutcomeSigned {
		server.metrics.signLatency.observe(time.Since(server.started) - request.arrived)
	}
}

func (server *server) serveNode(ctx context.Context, connection *transport.Connection) error {
	node := server.openNodeLink(func(frame *protocol.ReplicaFrame) { connection.Send(transport.KindMessage, frame.Encode()) })
	defer server.closeNodeLink(node)
	permitted := make(map[chain.PublicKey]bool, len(connection.Remote.Keys))
	for _, key := range connection.Remote.Keys {
		permitted[key] = true
	}
	connection.Send(transport.KindHello, protocol.EncodeJSON(server.home.GetRegistry().Cluster))
	return connection.Serve(ctx, func(frames []transport.Frame) error {
		keys := *server.keys.Load()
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
				if !server.isAwaitingKey(connection.Remote, message.Key) {
					return err
				}
				// The node repeats its hello. If hundreds had to redial instead, their handshakes would starve the import.
				node.send(&protocol.ReplicaFrame{Key: message.Key, Control: &protocol.ReplicaControl{Error: err.Error()}})
				continue
			}
			if !permitted[key.PublicKey] {
				return fmt.Errorf("%v is not authorized for the key with ID %v", connection.Remote, message.Key)
			}
			messages = append(messages, message)
		}
		server.handleNodeFrames(node, messages...)
		return nil
	})
}

// isAwaitingKey reports whether id may be a key of subject that is still on its way to this replica.
func (server *server) isAwaitingKey(subject pki.Subject, id protocol.KeyID) bool {
	return slices.ContainsFunc(subject.Keys, func(publicKey chain.PublicKey) bool {
		key, found := server.home.GetRegistry().Keys[publicKey]
		return !found || !key.Removed && key.ID() == id
	})
}
