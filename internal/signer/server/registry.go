package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
	"github.com/haltsafe/haltsafe/internal/signer/replication"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

// maxQueuedUpdateCount limits the registry updates of one peer that wait for the disk. One more
// closes the connection, and the next connection starts with the whole registry.
const maxQueuedUpdateCount = 256

// loadedKey is a key that the Replica knows. sign is nil while the private key is absent.
type loadedKey struct {
	registry.Key
	sign replication.Signer
}

// applyRegistry brings the Replica's keys, and the open connections, in line with the registry.
func (server *server) applyRegistry() error {
	contents, previous := server.home.GetRegistry(), *server.keys.Load()
	keys := make(map[protocol.KeyID]loadedKey, len(contents.Keys))
	var added []loadedKey
	for _, entry := range contents.ListKeys() {
		known, found := previous[entry.ID()]
		key := loadedKey{entry, known.sign}
		if key.sign == nil && server.home.HoldsKeys() {
			if privateKey, err := server.home.GetPrivateKey(entry.PublicKey); err == nil {
				key.sign = newSigner(privateKey)
			} else if !errors.Is(err, keystore.ErrNotFound) {
				return err
			}
		}
		if keys[entry.ID()] = key; !found || known.sign == nil && key.sign != nil {
			added = append(added, key)
		}
	}
	var errs []error
	server.applyChange(func(now time.Duration) {
		for id := range previous {
			if _, found := keys[id]; !found {
				server.replica.RemoveKey(id)
			}
		}
		for _, key := range added {
			errs = append(errs, server.replica.AddKey(now, key.ToProtocol(), key.sign))
		}
		server.keys.Store(&keys)
		for connection := range server.connections {
			if err := server.checkRevocation(connection.Remote); err != nil {
				connection.Refuse(err)
			}
		}
	})
	server.privval.SetAttachments(listAttachments(contents, contents.Cluster.Members[server.index].Name))
	return errors.Join(errs...)
}

// mergeUpdate applies an update from a peer or an administrator, and passes a change on to the peers.
func (server *server) mergeUpdate(update home.Update) error {
	server.registryMutex.Lock()
	defer server.registryMutex.Unlock()
	previous := server.home.GetRegistry().Cluster
	changed, err := server.home.Merge(update)
	if !changed {
		return err
	}
	err = errors.Join(err, server.applyRegistry())
	cluster := server.home.GetRegistry().Cluster
	encodedRegistry, encodedCluster := server.encodeRegistry(), protocol.EncodeJSON(cluster)
	server.mutex.Lock()
	defer server.mutex.Unlock()
	for _, link := range slices.Concat(server.peers[:]...) {
		link.connection.Send(transport.KindRegistry, encodedRegistry)
	}
	for connection := range server.connections {
		if connection.Remote.Role == pki.RoleNode && cluster.Revision != previous.Revision {
			connection.Send(transport.KindHello, encodedCluster)
		}
	}
	return err
}

// encodeRegistry returns an update that holds no private key, and asks for the missing ones.
func (server *server) encodeRegistry() []byte {
	update := home.Update{Registry: server.home.GetRegistry()}
	for _, key := range *server.keys.Load() {
		if key.sign == nil && server.home.HoldsKeys() {
			update.MissingKeys = append(update.MissingKeys, key.PublicKey)
		}
	}
	return protocol.EncodeJSON(update)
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
		for payload := range queue.payloads {
			if ctx.Err() != nil || connection.GetRefusal() != nil {
				continue
			}
			if err := server.handlePeerUpdate(connection, payload); err != nil {
				// The connection stays open: the votes on it do not depend on the registry.
				server.Logger.Error("cannot merge the registry of a peer", "peer", connection.Remote.Name, "error", err)
			}
		}
	}()
	return queue
}

func (queue *updateQueue) add(payload []byte) error {
	select {
	case queue.payloads <- payload:
		return nil
	default:
		return fmt.Errorf("more than %d registry updates are queued", maxQueuedUpdateCount)
	}
}

func (queue *updateQueue) close() {
	close(queue.payloads)
	<-queue.finished
}

func (server *server) handlePeerUpdate(connection *transport.Connection, payload []byte) error {
	var update home.Update
	if err := json.Unmarshal(payload, &update); err != nil {
		return fmt.Errorf("decode registry update: %w", err)
	}
	update = server.home.RestrictUpdate(update, connection.Remote)
	if err := server.mergeUpdate(update); err != nil || len(update.MissingKeys) == 0 {
		return err
	}
	reply, err := server.home.NewUpdate(update.MissingKeys)
	if len(reply.Seeds) > 0 {
		connection.Send(transport.KindRegistry, protocol.EncodeJSON(reply))
	}
	return err
}
