package server

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

// peerLink is a connection to one process of another replica. Both ends dial, so that a restarted
// replica need not wait for a redial, and one reachable address of the two is enough. There can be
// several processes per replica: one that has died silently, or a clone.
type peerLink struct {
	connection *transport.Connection
	process    uint64
}

type peerHello struct {
	ClusterID chain.Hash `json:"cluster_id"`
	Process   uint64     `json:"process,string"`
}

func (s *server) dialPeer(ctx context.Context, index int) {
	reported := false
	var dialer transport.Dialer
	transport.Redial(ctx, func() error {
		endpoint := s.home.GetRegistry().Cluster.Members[index].Endpoint
		connection, err := dialer.Dial(ctx, s.Network, s.home.GetCredential(), endpoint)
		if err == nil {
			err = s.serveConnection(ctx, connection)
			reported = false
		}
		if !reported && ctx.Err() == nil {
			reported = true
			s.Logger.Warn("no connection to peer", "peer", endpoint.Name, "address", endpoint.Address, "error", err)
		}
		return err
	})
}

// sendToPeer sends frame once to each process of a replica, on its newest connection.
func (s *server) sendToPeer(index int, frame *protocol.PeerFrame) {
	links := s.peers[index]
	if len(links) == 0 {
		return
	}
	encoded := frame.Encode()
	for position, link := range links {
		if !slices.ContainsFunc(links[position+1:], func(newer peerLink) bool { return newer.process == link.process }) {
			link.connection.Send(transport.KindMessage, encoded)
		}
	}
}

func (s *server) servePeer(ctx context.Context, connection *transport.Connection) error {
	cluster := s.configured.Cluster
	index, err := cluster.FindMember(connection.Remote.Name)
	if err == nil && index == s.index {
		err = fmt.Errorf("both ends are replica %q", connection.Remote.Name)
	}
	if err != nil {
		return refuseConnection(ctx, connection, err)
	}
	connection.Send(transport.KindHello, protocol.EncodeJSON(peerHello{cluster.ID, s.process}))
	defer s.applyChange(func(now time.Duration) {
		s.peers[index] = slices.DeleteFunc(s.peers[index], func(link peerLink) bool { return link.connection == connection })
		if len(s.peers[index]) > 0 {
			// Frames may have been lost with this connection, and another can carry them again.
			s.replica.HandlePeerConnected(now, index)
		}
	})
	updates := newUpdateQueue(ctx, s, connection)
	defer updates.close()
	greeted := false
	var decoder protocol.PeerDecoder
	return connection.Serve(ctx, func(frames []transport.Frame) error {
		defer decoder.Reset()
		messages := make([]*protocol.PeerFrame, 0, len(frames))
		for _, frame := range frames {
			var err error
			switch {
			case frame.Kind == transport.KindHello && !greeted:
				greeted, err = true, s.handlePeerHello(connection, index, frame.Payload)
			case frame.Kind == transport.KindRegistry && greeted:
				err = updates.add(frame.Payload)
			case frame.Kind == transport.KindMessage && greeted:
				var message *protocol.PeerFrame
				message, err = decoder.DecodeFrame(frame.Payload)
				messages = append(messages, message)
			default:
				err = transport.NewKindError(frame, pki.RoleReplica)
			}
			if err != nil {
				return err
			}
		}
		s.applyChange(func(now time.Duration) {
			for _, message := range messages {
				s.replica.HandlePeerFrame(now, index, message)
			}
		})
		return nil
	})
}

func (s *server) handlePeerHello(connection *transport.Connection, index int, payload []byte) error {
	var hello peerHello
	if err := json.Unmarshal(payload, &hello); err != nil {
		return fmt.Errorf("decode hello: %w", err)
	}
	if expected := s.home.GetRegistry().Cluster.ID; hello.ClusterID != expected {
		return fmt.Errorf("peer has cluster ID %v, expected %v", hello.ClusterID, expected)
	}
	s.Logger.Info("connected to peer", "peer", connection.Remote.Name, "address", connection.RemoteAddress())
	s.applyChange(func(now time.Duration) {
		s.peers[index] = append(s.peers[index], peerLink{connection, hello.Process})
		s.replica.HandlePeerConnected(now, index)
	})
	// Sent after the link is registered, so that any later change reaches the peer as well.
	connection.Send(transport.KindRegistry, s.encodeRegistry(connection, s.home.GetRegistry()))
	return nil
}
