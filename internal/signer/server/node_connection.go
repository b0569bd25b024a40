package server

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

const (
	// maxQueuedRecoveryCount bounds the batches of one connection that wait for verifyRecoveryFrames. One more is
	// dropped, and the node repeats what it still needs.
	maxQueuedRecoveryCount = 32
	// recoveryChunkSize is the number of such frames that take effect together.
	recoveryChunkSize = 128
)

// nodeConnection serves the keys of one node's certificate.
type nodeConnection struct {
	*server
	connection *transport.Connection
	link       *nodeLink
	// certifiedIDs has the certificate's keys, unless it names no chain.
	certifiedIDs map[protocol.KeyID]bool
	// usedKeys has the keys for which the node has sent a frame.
	usedKeys map[protocol.KeyID]bool
	// recoveryFrames is nil for a certificate with one key, which has no other key's votes to delay.
	recoveryFrames chan []*protocol.NodeFrame
	// goroutines must end before link does.
	goroutines sync.WaitGroup

	helloMutex sync.Mutex
	// deferredHellos has those for keys that are on their way to this replica. awaitKeys runs unless it is empty.
	deferredHellos map[protocol.KeyID]*protocol.NodeFrame
}

func (s *server) serveNode(ctx context.Context, connection *transport.Connection) error {
	subject := connection.Remote
	n := &nodeConnection{
		server: s, connection: connection, certifiedIDs: map[protocol.KeyID]bool{}, usedKeys: map[protocol.KeyID]bool{},
		deferredHellos: map[protocol.KeyID]*protocol.NodeFrame{},
	}
	if subject.ChainID != "" {
		for _, publicKey := range subject.Keys {
			n.certifiedIDs[protocol.NewKeyID(subject.ChainID, publicKey)] = true
		}
	}
	hasManyKeys := len(subject.Keys) > 1
	n.link = s.openNodeLink(subject.Name, hasManyKeys, func(frames ...*protocol.ReplicaFrame) {
		transport.SendMessages(connection, frames...)
	})
	defer s.closeNodeLink(n.link)
	defer func() {
		for id := range n.usedKeys {
			s.recordStateChange(id, "node %s disconnected", subject.Name)
		}
	}()
	defer n.goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if hasManyKeys {
		n.recoveryFrames = make(chan []*protocol.NodeFrame, maxQueuedRecoveryCount)
		n.goroutines.Go(func() { n.verifyRecoveryFrames(ctx) })
	}
	s.mutex.Lock()
	connection.Send(transport.KindHello, s.nodeHello)
	s.mutex.Unlock()
	return connection.Serve(ctx, func(frames []transport.Frame) error { return n.handleFrames(ctx, frames) })
}

func (n *nodeConnection) handleFrames(ctx context.Context, frames []transport.Frame) error {
	var admitted, recovery []*protocol.NodeFrame
	var answers []*protocol.ReplicaFrame
	for _, frame := range frames {
		messages, err := transport.DecodeNodeMessages(frame)
		if err != nil {
			return err
		}
		for _, message := range messages {
			switch answer, err := n.admitFrame(ctx, message); {
			case err != nil:
				return err
			case answer != nil:
				answers = append(answers, &protocol.ReplicaFrame{Key: message.Key, Control: answer})
			case n.recoveryFrames != nil && message.IsRecovery() && !message.IsVetoRequest():
				recovery = append(recovery, message)
			default:
				admitted = append(admitted, message)
			}
		}
	}
	n.link.send(answers...)
	if slices.ContainsFunc(admitted, (*protocol.NodeFrame).IsRecovery) {
		defer n.connection.KeepAlive()()
	}
	n.handleNodeFrames(n.link, admitted...)
	if len(recovery) > 0 {
		select {
		case n.recoveryFrames <- recovery:
		default:
		}
	}
	return nil
}

// admitFrame returns neither an answer nor an error if the Replica must handle message. An error ends the connection.
func (n *nodeConnection) admitFrame(
	ctx context.Context, message *protocol.NodeFrame,
) (*protocol.ReplicaControl, error) {
	key, found := (*n.keys.Load())[message.Key]
	switch {
	case message.Control != nil && message.Control.NeedsTrustRoot && n.mayReadTrustRoot(message.Key):
		contents := n.home.GetRegistry()
		root := contents.TrustRoots[contents.Keys[message.Key].ChainID].TrustRoot
		return &protocol.ReplicaControl{TrustRoot: protocol.EncodeJSON(root)}, nil
	case !found:
		err := fmt.Errorf("this replica has no key with ID %v: check the key and the chain ID", message.Key)
		if n.isAwaitingKey(message.Key) {
			// The node repeats its hello. If hundreds had to redial instead, their handshakes would starve the import.
			n.deferHello(ctx, message)
		} else if !n.link.hasManyKeys {
			return nil, err
		}
		// The removal of one key must not disconnect the node's other keys.
		return &protocol.ReplicaControl{Error: err.Error()}, nil
	case !n.isAuthorized(message.Key, key):
		return nil, fmt.Errorf("%v is not authorized for the key with ID %v", n.connection.Remote, message.Key)
	}
	if !n.usedKeys[message.Key] {
		n.usedKeys[message.Key] = true
		n.recordStateChange(message.Key, "node %s connected", n.connection.Remote.Name)
	}
	return nil, nil
}

// mayReadTrustRoot also accepts a removed key, since a node asks with the first key of its credential for all of them.
func (n *nodeConnection) mayReadTrustRoot(id protocol.KeyID) bool {
	if key, found := (*n.keys.Load())[id]; found {
		return n.isAuthorized(id, key)
	}
	key := n.home.GetRegistry().Keys[id]
	return key.Removed && n.link.hasManyKeys && key.IsUsableBy(n.connection.Remote)
}

// isAuthorized is key.IsUsableBy, which searches the certificate's keys, once per key if the certificate names a chain.
func (n *nodeConnection) isAuthorized(id protocol.KeyID, key loadedKey) bool {
	return n.usedKeys[id] && n.certifiedIDs[id] || key.IsUsableBy(n.connection.Remote)
}

// isAwaitingKey reports whether id may be a key of the certificate that is still on its way to this replica.
func (n *nodeConnection) isAwaitingKey(id protocol.KeyID) bool {
	subject := n.connection.Remote
	if key, found := n.home.GetRegistry().Keys[id]; found {
		return !key.Removed && key.IsUsableBy(subject)
	}
	return n.certifiedIDs[id] || subject.ChainID == "" && len(subject.Keys) > 0
}

// deferHello spares a migration the wait for the next copy of a hello, which may take seconds.
func (n *nodeConnection) deferHello(ctx context.Context, message *protocol.NodeFrame) {
	n.helloMutex.Lock()
	defer n.helloMutex.Unlock()
	count := len(n.deferredHellos)
	if message.Control == nil || message.Control.Hello == nil || count >= len(n.connection.Remote.Keys) {
		return
	}
	control := &protocol.NodeControl{Hello: message.Control.Hello, Report: message.Control.Report}
	n.deferredHellos[message.Key] = &protocol.NodeFrame{Key: message.Key, Control: control}
	if count == 0 {
		n.goroutines.Go(func() { n.awaitKeys(ctx) })
	}
}

// awaitKeys handles each deferred hello once its key has arrived, and returns when none is left.
func (n *nodeConnection) awaitKeys(ctx context.Context) {
	for {
		n.mutex.Lock()
		keysChanged := n.keysChanged
		n.mutex.Unlock()
		var hellos []*protocol.NodeFrame
		n.helloMutex.Lock()
		for id, hello := range n.deferredHellos {
			if key, found := (*n.keys.Load())[id]; found && key.IsUsableBy(n.connection.Remote) {
				hellos = append(hellos, hello)
				delete(n.deferredHellos, id)
			}
		}
		isComplete := len(n.deferredHellos) == 0
		n.helloMutex.Unlock()
		if n.handleNodeFrames(n.link, hellos...); isComplete {
			return
		}
		select {
		case <-keysChanged:
		case <-ctx.Done():
			return
		}
	}
}

// verifyRecoveryFrames handles challenges and evidence off the goroutine that reads the votes of the node's other keys.
func (n *nodeConnection) verifyRecoveryFrames(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case frames := <-n.recoveryFrames:
			for chunk := range slices.Chunk(frames, recoveryChunkSize) {
				if ctx.Err() == nil {
					n.handleNodeFrames(n.link, chunk...)
				}
			}
		}
	}
}
