package registry

import (
	"fmt"
	"maps"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// Credential is an issued certificate. A revocation is permanent.
type Credential struct {
	pki.Subject
	Revoked bool `json:"revoked,omitempty"`
	// Sequence orders certificates by their issue. It is zero in a registry before version 3.
	Sequence uint64 `json:"sequence,omitempty"`
}

// IsPinned reports whether the entry identifies the certificate by its key, and not only by its serial.
func (c Credential) IsPinned() bool { return c.TLSKey != chain.PublicKey{} }

func (c Credential) getRevision() uint64 {
	switch {
	case c.Revoked:
		return 3
	case c.Sequence > 0:
		return 2
	case c.IsPinned():
		return 1
	}
	return 0
}

func (r *Registry) isNameRevoked(subject pki.Subject) bool {
	return subject.IsClient() && r.RevokedNames[subject.Name]
}

// CheckCertificate decides whether a certificate that the cluster's authority has signed is valid. It must be
// registered, or approved by an administrator that is: holding the authority's key is not enough.
func (r *Registry) CheckCertificate(subject pki.Subject) error {
	entry := r.Credentials[subject.Serial]
	if entry.Revoked || entry.Sequence == 0 && r.isNameRevoked(subject) {
		return fmt.Errorf("the certificate of %v is revoked", subject)
	}
	if entry.Equal(subject) {
		return nil
	}
	for _, approver := range subject.ListApprovers() {
		entry := r.Credentials[approver.Serial]
		if entry.Revoked {
			return fmt.Errorf("the certificate of %v was issued by %v, which is revoked", subject, approver)
		}
		if entry.Equal(approver) {
			return nil
		}
	}
	// A registry of version 1 pinned no key. The first rotation of its administrator does.
	for _, entry := range r.Credentials {
		if entry.Role == pki.RoleAdmin && !entry.Revoked && !entry.IsPinned() {
			return nil
		}
	}
	return fmt.Errorf("the certificate of %v is neither registered nor issued by a current administrator", subject)
}

// ListNodeNames returns, for each key, the sorted names of the nodes that hold an unrevoked credential for it.
func (r *Registry) ListNodeNames() map[protocol.KeyID][]string {
	holders := map[chain.PublicKey][]pki.Subject{}
	for _, credential := range r.Credentials {
		for _, publicKey := range credential.Keys {
			if !credential.Revoked {
				holders[publicKey] = append(holders[publicKey], credential.Subject)
			}
		}
	}
	names := map[protocol.KeyID][]string{}
	for _, key := range r.ListKeys() {
		id := key.ID()
		for _, holder := range holders[key.PublicKey] {
			if key.IsUsableBy(holder) {
				names[id] = append(names[id], holder.Name)
			}
		}
		slices.Sort(names[id])
		names[id] = slices.Compact(names[id])
	}
	return names
}

// ListLatestNodeNames is ListNodeNames for the latest unrevoked credentials of each name.
func (r *Registry) ListLatestNodeNames() map[protocol.KeyID][]string {
	latest, sequences := *r, map[string]uint64{}
	for _, credential := range latest.Credentials {
		if !credential.Revoked && credential.Role == pki.RoleNode {
			sequences[credential.Name] = max(sequences[credential.Name], credential.Sequence)
		}
	}
	latest.Credentials = maps.Clone(latest.Credentials)
	maps.DeleteFunc(latest.Credentials, func(_ string, credential Credential) bool {
		return credential.Sequence < sequences[credential.Name]
	})
	return latest.ListNodeNames()
}
