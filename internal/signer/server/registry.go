package server

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/haltsafe/haltsafe/internal/platform"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
	"github.com/haltsafe/haltsafe/internal/signer/safety/lease"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

// maxQueuedUpdateCount limits the registry updates of one peer that wait for the disk. One more
// closes the connection, and the next connection starts with the whole registry.
const maxQueuedUpdateCount = 256

// loadedKey is a key that the Replica knows. sign is nil while the private key is absent.
type loadedKey struct {
	registry.Key
	sign      replication.Signer
	signClaim lease.ClaimSigner
}

// applyRegistry brings the Replica's keys, and the open connections, in line with the registry.
func (s *server) applyRegistry() error {
	contents, previous := s.home.GetRegistry(), *s.keys.Load()
	keys := make(map[protocol.KeyID]loadedKey, len(contents.Keys))
	var added []loadedKey
	for _, entry := range contents.ListKeys() {
		known, found := previous[entry.ID()]
		// A replica that has missed a removal can get the key back with another kind.
		found = found && known.Stock == entry.Stock
		key := loadedKey{entry, known.sign, known.signClaim}
		if key.sign == nil && s.home.HoldsKeys() {
			if privateKey, err := s.home.GetPrivateKey(entry.PublicKey); err == nil {
				key.sign, key.signClaim = privateKey.Sign, privateKey.SignWithSalt
			} else if !errors.Is(err, keystore.ErrNotFound) {
				return err
			}
		}
		if keys[entry.ID()] = key; !found || known.sign == nil && key.sign != nil {
			added = append(added, key)
		}
	}
	var errs []error
	s.applyChange(func(now time.Duration) {
		if len(contents.Cluster.Members) != len(s.configured.Cluster.Members) {
			s.requestRestart(&restartError{reason: "the cluster has grown"})
			return
		}
		if chainID := s.applyTrustRoots(contents); chainID != "" {
			s.requestRestart(&restartError{reason: fmt.Sprintf("chain %q has a new pin", chainID)})
			return
		}
		s.replica.SetOperatorID(contents.Cluster.GetOperatorID())
		for id := range previous {
			if key, found := keys[id]; !found || key.Stock != previous[id].Stock {
				s.replica.RemoveKey(id)
				s.activity.recordRemoval(previous[id].Key)
			}
		}
		for _, key := range added {
			errs = append(errs, s.replica.AddKey(now, key.ToProtocol(), key.sign))
			s.replica.SetClaimSigner(key.ID(), key.signClaim)
		}
		s.keys.Store(&keys)
		if s.keysChanged != nil {
			close(s.keysChanged)
		}
		s.keysChanged = make(chan struct{})
	})
	s.applyAttachments(contents)
	return errors.Join(errs...)
}

func (s *server) closeInvalidConnections() {
	s.mutex.Lock()
	reasons := map[*transport.Connection]error{}
	for connection := range s.connections {
		if err := s.checkCertificate(connection.Remote); err != nil {
			reasons[connection] = err
		}
	}
	s.mutex.Unlock()
	for connection, reason := range reasons {
		connection.Refuse(reason)
	}
}

// receiveUpdate is mergeUpdate for an update from a peer or an administrator. Its revocations apply at once, even if
// the disk is full or hangs.
func (s *server) receiveUpdate(ctx context.Context, update home.Update) error {
	if s.home.AddRevocations(update) {
		s.closeInvalidConnections()
	}
	if err := checkPendingWrite(s.registryWrite.getPendingWrite()); err != nil {
		return err
	}
	results := make(chan error, 1)
	s.merges.Go(func() { results <- s.mergeUpdate(update) })
	return errors.Join(waitForDisk(ctx, results, s.registryWrite.getPendingWrite))
}

// retryRegistryWrites ends the report of a failed write once the disk works, even if no further update arrives.
func (s *server) retryRegistryWrites(ctx context.Context) {
	const retryInterval = 5 * time.Second
	for platform.Sleep(ctx, retryInterval) {
		if s.registryResult.getError() != "" {
			s.registryMutex.Lock()
			stopTimer := s.registryWrite.start(0)
			s.registryResult.store(s.home.RewriteRegistry())
			stopTimer()
			s.registryMutex.Unlock()
		}
	}
}

// mergeUpdate stores and applies an update, and passes a change on to the peers.
func (s *server) mergeUpdate(update home.Update) error {
	s.registryMutex.Lock()
	defer s.registryMutex.Unlock()
	previous := s.home.GetRegistry()
	stopTimer := s.registryWrite.start(time.Duration(len(update.Seeds)) * keyWriteTimeout)
	changed, err := s.home.Merge(update)
	stopTimer()
	// An invalid update is no fault of the disk, and one without a change writes nothing.
	if _, isDiskError := errors.AsType[syscall.Errno](err); isDiskError || changed && err == nil {
		s.registryResult.store(err)
	}
	if !changed {
		return err
	}
	s.closeInvalidConnections()
	err = errors.Join(err, s.applyRegistry())
	s.sendRegistryToPeers(previous)
	s.updateNodeHello()
	return err
}

// updateNodeHello tells the nodes of a change of the cluster or of its revoked replicas.
func (s *server) updateNodeHello() {
	encoded := protocol.EncodeJSON(s.home.GetRegistry().NewNodeHello())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if bytes.Equal(encoded, s.nodeHello) {
		return
	}
	s.nodeHello = encoded
	for connection := range s.connections {
		if connection.Remote.Role == pki.RoleNode {
			connection.Send(transport.KindHello, encoded)
		}
	}
}

// sendRegistryToPeers needs no mutex for a peer that connects meanwhile, since that gets the registry with its hello.
// The peers probably have previous.
func (s *server) sendRegistryToPeers(previous *registry.Registry) {
	for index := range protocol.MaxReplicas {
		s.mutex.Lock()
		links := slices.Clone(s.peers[index])
		s.mutex.Unlock()
		var encoded []byte
		for _, link := range links {
			if encoded == nil {
				encoded = s.encodeRegistry(link.connection, previous)
			}
			link.connection.Send(transport.KindRegistry, encoded)
		}
	}
}

// encodeRegistry returns an update that holds no private key, and asks for the missing ones. It may be a delta
// from base, unless that is nil.
func (s *server) encodeRegistry(peer *transport.Connection, base *registry.Registry) []byte {
	update, err := s.home.NewUpdate(nil)
	if err != nil {
		s.Logger.Error("cannot relay the administrator's registry", "error", err)
	}
	if !update.Registry.MayHoldKeys(peer.Remote) {
		update = s.home.SignUpdate(update)
	}
	if base != nil {
		update = update.NewDelta(base)
	}
	return protocol.EncodeJSON(update.OmitSignedRegistry())
}

// updateQueue merges a peer's updates off the goroutine that reads its votes, because a merge waits for the disk.
type updateQueue struct {
	payloads chan []byte
	finished chan struct{}
}

func newUpdateQueue(ctx context.Context, server *server, connection *transport.Connection) *updateQueue {
	queue := &updateQueue{payloads: make(chan []byte, maxQueuedUpdateCount), finished: make(chan struct{})}
	go func() {
		defer close(queue.finished)
		defer server.deletePeerRegistry(connection)
		for payload := range queue.payloads {
			if ctx.Err() != nil || connection.GetRefusal() != nil {
				continue
			}
			if err := server.handlePeerUpdate(ctx, connection, payload); err != nil {
				// The connection stays open: the votes on it do not depend on the registry.
				server.Logger.Error("cannot merge the registry of a peer", "peer", connection.Remote.Name, "error", err)
			}
		}
	}()
	return queue
}

func (q *updateQueue) add(payload []byte) error {
	select {
	case q.payloads <- payload:
		return nil
	default:
		return fmt.Errorf("more than %d registry updates are queued", maxQueuedUpdateCount)
	}
}

func (q *updateQueue) close() {
	close(q.payloads)
	<-q.finished
}

func (s *server) handlePeerUpdate(ctx context.Context, connection *transport.Connection, payload []byte) error {
	var update home.Update
	if err := json.Unmarshal(payload, &update); err != nil {
		return fmt.Errorf("decode registry update: %w", err)
	}
	if update.NeedsRegistry {
		connection.Send(transport.KindRegistry, s.encodeRegistry(connection, nil))
		return nil
	}
	update, err := update.ExpandDelta(s.home.GetRegistry())
	if err != nil {
		connection.Send(transport.KindRegistry, protocol.EncodeJSON(home.Update{NeedsRegistry: true}))
		return nil
	}
	isIndependent := s.isIndependentPeer(connection)
	if isIndependent {
		defer s.releaseHeldUpdates(ctx)
	}
	defer s.recordPeerRegistry(connection, update.Registry)
	update = s.home.RestrictUpdate(update, connection.Remote)
	if !isIndependent && update.Registry != nil && s.holdUpdate(connection.Remote, update) {
		s.Logger.Warn("holding the registry of a peer with an unknown certificate until another peer answers",
			"peer", connection.Remote.Name)
		return nil
	}
	if err := s.receiveUpdate(ctx, update); err != nil || len(update.MissingKeys) == 0 {
		return err
	}
	reply, err := s.home.NewUpdate(update.MissingKeys)
	if len(reply.Seeds) > 0 {
		connection.Send(transport.KindRegistry, protocol.EncodeJSON(reply.OmitSignedRegistry()))
	}
	return err
}
