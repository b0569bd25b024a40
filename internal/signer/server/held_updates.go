package server

import (
	"context"
	"errors"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
)

var errUpdateIsHeld = errors.New("it hears no peer, so it enforces the revocation, and stores it once a peer shows " +
	"that this administrator is not revoked")

// heldUpdate is an administrator's update with revocations, which are permanent and pass from peer to peer. A replica
// that hears no peer may have missed the revocation of that administrator, so it keeps the update in memory only.
type heldUpdate struct {
	sender pki.Subject
	update home.Update
}

// holdUpdate reports whether update must wait for the registry of a peer. A replacement does not, because it is how a
// replica whose peers are both lost gets one.
func (s *server) holdUpdate(sender pki.Subject, update home.Update) bool {
	if sender.Role != pki.RoleAdmin || len(s.configured.Cluster.Members) == 1 || update.Registry == nil {
		return false
	}
	stored, hasRevocation := s.home.GetRegistry().Credentials, false
	for serial, credential := range update.Registry.Credentials {
		known, isKnown := stored[serial]
		if !isKnown && !credential.Revoked && credential.Role == pki.RoleReplica {
			return false
		}
		hasRevocation = hasRevocation || credential.Revoked && !known.Revoked
	}
	// The merge refuses an invalid update.
	hasRevocation = hasRevocation && update.Registry.Validate() == nil
	s.mutex.Lock()
	isHeld := hasRevocation && len(s.peerRegistries) == 0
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

// releaseHeldUpdates follows the merge of a peer's registry. With this replica that peer is a majority, so one of the
// two has every revocation that has succeeded.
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
}
