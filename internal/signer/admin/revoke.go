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

// RevokeCredentials revokes the certificate with each serial, or all certificates of each named node or observer,
// and closes their connections. Without mayStopSigning it refuses to stop a key.
func (a *Admin) RevokeCredentials(ctx context.Context, serialsOrNames []string, mayStopSigning bool) error {
	return a.applyChange(ctx, func(current *registry.Registry, next *change) error {
		for _, selector := range serialsOrNames {
			count := next.revokeCredentials(current, func(subject pki.Subject) bool {
				isClient := subject.Role == pki.RoleNode || subject.Role == pki.RoleObserver
				return strings.EqualFold(subject.Serial, selector) || isClient && subject.Name == selector
			})
			if count == 0 {
				return fmt.Errorf("cluster %q has issued no certificate with serial or node name %q",
					current.Cluster.Name, selector)
			}
		}
		if own := a.home.GetCredential().Subject; next.Credentials[own.Serial].Revoked {
			return fmt.Errorf("certificate %s is that of this home: use `signer credential rotate %s`", own.Serial, own.Name)
		}
		return a.checkRevocations(a.GetStatus(ctx), next, mayStopSigning)
	})
}

func (c *change) revokeCredentials(current *registry.Registry, matches func(pki.Subject) bool) (count int) {
	for serial, credential := range current.Credentials {
		if matches(credential.Subject) {
			c.Credentials[serial] = registry.Credential{Subject: credential.Subject, Revoked: true}
			count++
		}
	}
	return count
}

func (c *change) revokePredecessors(current *registry.Registry, successor pki.Subject) {
	c.revokeCredentials(current, func(subject pki.Subject) bool {
		return subject.Role == successor.Role && subject.Name == successor.Name && subject.Serial != successor.Serial
	})
}

// checkRevocations fails if next disconnects a replica that signing needs, or the last node of a signing key.
func (a *Admin) checkRevocations(status Status, next *change, mayStopSigning bool) error {
	if mayStopSigning {
		return nil
	}
	after, _ := a.GetRegistry().Merge(next.Registry)
	var lostIndexes []int
	for index, replica := range status.Replicas {
		for serial, credential := range next.Credentials {
			isInUse := !replica.Reachable || replica.Serial == serial
			if credential.Revoked && credential.Role == pki.RoleReplica && credential.Name == replica.Name && isInUse {
				lostIndexes = append(lostIndexes, index)
			}
		}
	}
	errs := []error{status.checkReplicaLoss(lostIndexes...)}
	nodes := status.listNodeLinks()
	// A certificate that another copy of this home has issued and never registered ends with its approver.
	endsUnregistered := next.Credentials[a.home.GetCredential().Subject.Serial].Revoked
	remainingNodes := slices.DeleteFunc(slices.Clone(nodes), func(link control.Link) bool {
		credential, isRegistered := after.Credentials[link.Serial]
		return credential.Revoked || endsUnregistered && !isRegistered
	})
	for _, key := range status.Keys {
		usesKey := func(link control.Link) bool { return link.MayUseKey(key.ChainID, key.PublicKey) }
		if key.Signing && slices.ContainsFunc(nodes, usesKey) && !slices.ContainsFunc(remainingNodes, usesKey) {
			errs = append(errs, fmt.Errorf("key %q would lose its last node: issue that a new credential first", key.Name))
		}
	}
	if err := errors.Join(errs...); err != nil {
		return fmt.Errorf("%w\nnothing was changed; if the certificate is stolen, repeat with --stop-signing", err)
	}
	return nil
}

// RotateCredential gives a running replica, or the admin home, a new certificate and revokes its earlier ones.
func (a *Admin) RotateCredential(ctx context.Context, name string, mayStopSigning bool) (pki.Subject, error) {
	subject, install := pki.Subject{Role: pki.RoleAdmin, Name: name}, a.home.SetCredential
	if name != DirectoryName {
		index, err := a.GetRegistry().Cluster.FindMember(name)
		if err != nil {
			return subject, err
		}
		subject.Role = pki.RoleReplica
		install = func(credential *pki.Credential) error {
			_, err := a.callReplica(ctx, index, control.Request{Credential: string(credential.EncodePEM())})
			return err
		}
	}
	err := a.applyChange(ctx, func(current *registry.Registry, next *change) error {
		issued := a.newChange()
		certificates, err := a.issueCertificates(issued, subject)
		if err != nil {
			return err
		}
		subject = certificates[0].Subject
		next.revokePredecessors(current, subject)
		if subject.Role == pki.RoleAdmin {
			status := a.GetStatus(ctx)
			if err := next.pinCredentials(current, status); err != nil && !mayStopSigning {
				return err
			}
			if err := a.checkRevocations(status, next, mayStopSigning); err != nil {
				return err
			}
		}
		// The certificate is recorded before it is used, and its predecessors are revoked after.
		if err := a.mergeChange(issued); err != nil {
			return err
		}
		if err := install(certificates[0]); err != nil {
			return fmt.Errorf("install the new certificate of %s: %w", name, err)
		}
		return nil
	})
	return subject, err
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
