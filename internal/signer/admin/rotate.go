package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// RotateCredential gives a running replica, or this admin home, a new certificate and revokes its earlier ones.
// The certificate is installed only once a majority has registered it, and its predecessors are revoked after that.
func (a *Admin) RotateCredential(ctx context.Context, name string, mayStopSigning bool) (pki.Subject, error) {
	subject := pki.Subject{Role: pki.RoleReplica, Name: name}
	if own := a.home.GetCredential().Subject; own.Role == pki.RoleAdmin && (name == DirectoryName || name == own.Name) {
		subject = pki.Subject{Role: pki.RoleAdmin, Name: own.Name}
	}
	ctx, unlock, err := a.lockAuthority(ctx)
	if err != nil {
		return subject, err
	}
	defer unlock()
	var certificates []*pki.Credential
	err = a.applyCheckedChange(ctx, func(_ *registry.Registry, status Status, next *change) (err error) {
		if err := a.checkRotation(subject, status, next, mayStopSigning); err != nil {
			return err
		}
		certificates, err = a.issueCertificates(next, subject)
		return err
	})
	if err := ignorePartialDelivery(err); err != nil {
		return subject, err
	}
	if err := a.installCredential(ctx, certificates[0]); err != nil {
		return subject, fmt.Errorf("install the new certificate of %s: %w", name, err)
	}
	next := a.newChange()
	next.revokePredecessors(a.GetRegistry(), certificates[0].Subject)
	return certificates[0].Subject, a.publishChange(ctx, next)
}

// checkRotation adds to next what must be registered before the certificate of subject is replaced.
func (a *Admin) checkRotation(subject pki.Subject, status Status, next *change, mayStopSigning bool) error {
	current := a.GetRegistry()
	if subject.Role == pki.RoleReplica {
		index, err := current.Cluster.FindMember(subject.Name)
		if err == nil && !status.Replicas[index].Reachable {
			err = fmt.Errorf("cannot install the new certificate, so nothing was changed: %s", status.Replicas[index].Error)
		}
		return err
	}
	if err := next.pinCredentials(current, status); err != nil && !mayStopSigning {
		return err
	}
	revocation := a.newChange()
	revocation.revokePredecessors(current, subject)
	return a.checkRevocations(status, revocation, mayStopSigning)
}

func (a *Admin) installCredential(ctx context.Context, credential *pki.Credential) error {
	// A rotation from another home may have revoked it, if this command has lost its lock.
	if err := errors.Join(a.confirmLock(ctx, a.newChange()), a.home.CheckCertificate(credential.Subject)); err != nil {
		return err
	}
	if credential.Subject.Role == pki.RoleAdmin {
		return a.home.SetCredential(credential)
	}
	index, err := a.GetRegistry().Cluster.FindMember(credential.Subject.Name)
	if err == nil {
		_, err = a.callReplica(ctx, index, control.Request{Credential: string(credential.EncodePEM())})
	}
	return err
}

// pinCredentials records the TLS keys that a registry of version 1 lacks, as the replicas see them in use. It fails
// if one is not in use, because a rotation of the administrator would invalidate that certificate.
func (c *change) pinCredentials(current *registry.Registry, status Status) error {
	tlsKeys := map[string]chain.PublicKey{}
	for _, link := range status.listNodeLinks() {
		tlsKeys[link.Serial] = link.TLSKey
	}
	for _, replica := range status.Replicas {
		if replica.Reachable {
			tlsKeys[replica.Serial] = replica.TLSKey
		}
	}
	var unused []string
	for serial, credential := range current.Credentials {
		if credential.Revoked || credential.IsPinned() || credential.Role == pki.RoleAdmin {
			continue
		}
		credential.TLSKey = tlsKeys[serial]
		c.Credentials[serial] = credential
		if !credential.IsPinned() {
			unused = append(unused, credential.String())
		}
	}
	if len(unused) == 0 {
		return nil
	}
	slices.Sort(unused)
	return fmt.Errorf("the rotation would invalidate these certificates of an earlier release, which are not connected: "+
		"%s; start their holders or revoke them, or repeat with --stop-signing", strings.Join(unused, ", "))
}
