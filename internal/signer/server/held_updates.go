package server

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

// confirmationPrefix, followed by an administrator's serial, is the path of a file in a replica's home. Only someone
// with access to that machine can create it, so it can stand in for a peer. The next peer deletes it.
const confirmationPrefix = "config/confirmed-"

var errUpdateIsHeld = errors.New("it hears no peer, so it enforces the revocation, and stores it once a peer shows " +
	"that this administrator is not revoked")

// heldUpdate is an update with revocations or with a change of the cluster's replicas or administrators. Both are
// permanent and pass from peer to peer. A replica that hears no peer may have missed the revocation of the sender, or
// of the administrator that has issued the sender's certificate, so it keeps the update in memory only.
type heldUpdate struct {
	sender pki.Subject
	update home.Update
}

// holdAdminUpdate returns why update must wait for the registry of a peer, or nil if it need not.
func (s *server) holdAdminUpdate(sender pki.Subject, update home.Update) error {
	stored := s.home.GetRegistry()
	if sender.IsClient() || isRegisteredReplica(stored, sender) || update.Registry == nil {
		return nil
	}
	// A replacement is how a replica whose peers are both lost gets one.
	isReplacement := addsCertificate(stored, update.Registry, pki.RoleReplica)
	changesMembers := update.Registry.Cluster.Revision >= stored.Cluster.Revision &&
		!slices.Equal(update.Registry.Cluster.Members, stored.Cluster.Members)
	changesAuthority := isReplacement || changesMembers || addsCertificate(stored, update.Registry, pki.RoleAdmin)
	if changesAuthority && hasSeveralAdministrators(stored) {
		return s.holdUnlessConfirmed(sender, update)
	}
	if !isReplacement && addsRevocation(stored, update.Registry) && s.holdUpdate(sender, update) {
		return errUpdateIsHeld
	}
	return nil
}

// holdUnlessConfirmed holds update before it reads the disk, so that its revocations apply even if that hangs.
func (s *server) holdUnlessConfirmed(sender pki.Subject, update home.Update) error {
	if !s.holdUpdate(sender, update) {
		return nil
	}
	path, err := filepath.Abs(s.home.Join(confirmationPrefix + sender.Serial))
	if err != nil {
		return err
	}
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	return fmt.Errorf("it hears no peer with a certificate or address that it knows, so it cannot tell whether another "+
		"administrator has revoked %v: start such a peer or, if the others are lost or replaced, run `touch %s` on this "+
		"replica's machine and repeat the command", sender, path)
}

// holdUpdate keeps update, and reports true, unless this replica hears a peer.
func (s *server) holdUpdate(sender pki.Subject, update home.Update) bool {
	// The merge refuses an invalid update.
	if len(s.configured.Cluster.Members) == 1 || update.Registry.Validate() != nil {
		return false
	}
	s.mutex.Lock()
	isHeld := true
	for connection := range s.peerRegistries {
		isHeld = isHeld && !s.isIndependentPeer(connection)
	}
	if isHeld {
		if earlier, found := s.heldUpdates[sender.Serial]; found {
			update.Registry, _ = earlier.update.Registry.Merge(update.Registry)
		}
		s.heldUpdates[sender.Serial] = heldUpdate{sender, update}
	}
	s.mutex.Unlock()
	if isHeld {
		s.closeInvalidConnections()
	}
	return isHeld
}

// isIndependentPeer reports whether a revoked administrator cannot have made the peer: this replica knows its
// certificate, or has reached it at a stored address, or has no administrator that another could have revoked.
func (s *server) isIndependentPeer(connection *transport.Connection) bool {
	stored := s.home.GetRegistry()
	return connection.IsOutbound || isRegisteredReplica(stored, connection.Remote) || !hasSeveralAdministrators(stored)
}

func isRegisteredReplica(stored *registry.Registry, subject pki.Subject) bool {
	entry := stored.Credentials[subject.Serial]
	return subject.Role == pki.RoleReplica && entry.Role == pki.RoleReplica && (!entry.IsPinned() || entry.Equal(subject))
}

func hasSeveralAdministrators(stored *registry.Registry) bool {
	names := map[string]bool{}
	for _, credential := range stored.Credentials {
		if credential.Role == pki.RoleAdmin && !credential.Revoked {
			names[credential.Name] = true
		}
	}
	return len(names) > 1
}

func addsCertificate(stored, update *registry.Registry, role pki.Role) bool {
	for serial, credential := range update.Credentials {
		if credential.Role != role || credential.Revoked {
			continue
		}
		// An entry of version 1 has no TLS key, and never replaces one that has.
		known := stored.Credentials[serial]
		if !known.Revoked && (known.Role != role || credential.IsPinned() && !known.Equal(credential.Subject)) {
			return true
		}
	}
	return false
}

func addsRevocation(stored, update *registry.Registry) bool {
	for serial, credential := range update.Credentials {
		if credential.Revoked && !stored.Credentials[serial].Revoked {
			return true
		}
	}
	return false
}

// checkCertificate needs the mutex. It adds the held revocations to those of the home, except those of the peers, which
// decide on them.
func (s *server) checkCertificate(subject pki.Subject) error {
	for _, held := range s.heldUpdates {
		if subject.Role != pki.RoleReplica && held.update.Registry.Credentials[subject.Serial].Revoked {
			return fmt.Errorf("the certificate of %v is revoked", subject)
		}
	}
	return s.home.CheckCertificate(subject)
}

// releaseHeldUpdates follows the merge of an independent peer's registry. With this replica that peer is a majority, so
// one of the two has every revocation that has succeeded.
func (s *server) releaseHeldUpdates(ctx context.Context) {
	s.mutex.Lock()
	var accepted []home.Update
	for _, held := range s.heldUpdates {
		if err := s.home.CheckCertificate(held.sender); err != nil {
			s.Logger.Warn("discarded an administrator's update", "error", err)
			s.recordStateChange(0, "discarded an update: %v", err)
		} else {
			accepted = append(accepted, held.update)
		}
	}
	for _, update := range accepted {
		s.home.AddRevocations(update)
	}
	clear(s.heldUpdates)
	s.mutex.Unlock()
	for _, update := range accepted {
		if err := s.receiveUpdate(ctx, update); err != nil {
			s.Logger.Error("cannot merge the registry of an administrator", "error", err)
		}
	}
	if err := s.deleteConfirmations(); err != nil {
		s.Logger.Error("cannot delete the confirmation of an administrator", "error", err)
	}
}

func (s *server) deleteConfirmations() error {
	directory, prefix := filepath.Split(s.home.Join(confirmationPrefix))
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
		}
	}
	return err
}
