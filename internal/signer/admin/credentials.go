package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/client"
	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// NodeSpec names a node and the key that it may use.
type NodeSpec struct{ Name, Key string }

// issueCertificates records the certificates in the admin home, so that they can be listed and
// revoked. A replica needs no notice of them: it trusts the authority.
func (a *Admin) issueCertificates(subjects ...pki.Subject) ([]*pki.Credential, error) {
	text, err := a.home.ReadPrivateFile(home.AuthorityFile)
	if err != nil {
		return nil, err
	}
	authority, err := pki.ParseAuthority(text)
	if err != nil {
		return nil, err
	}
	next := &change{Registry: a.GetRegistry().NewChange()}
	certificates := make([]*pki.Credential, len(subjects))
	for index, subject := range subjects {
		if err := registry.ValidateName(string(subject.Role), subject.Name); err != nil {
			return nil, err
		}
		if certificates[index], err = authority.Issue(subject, a.entropy); err != nil {
			return nil, err
		}
		next.Credentials[certificates[index].Subject.Serial] = registry.Credential{Subject: certificates[index].Subject}
	}
	return certificates, a.mergeChange(next)
}

// IssueNodeCredentials returns a credential for each node. It needs no running replica.
func (a *Admin) IssueNodeCredentials(nodes []NodeSpec) ([]client.Credential, error) {
	contents, subjects := a.GetRegistry(), make([]pki.Subject, len(nodes))
	keys, privateKeys := make([]registry.Key, len(nodes)), make([][]byte, len(nodes))
	for index, node := range nodes {
		key, err := contents.FindKey(node.Key)
		if err != nil {
			return nil, err
		}
		if privateKeys[index], err = a.home.GetPrivateKey(key.PublicKey); err != nil {
			return nil, fmt.Errorf("read key %q to endorse node %q: %w", key.Name, node.Name, err)
		}
		keys[index] = key
		subjects[index] = pki.Subject{Role: pki.RoleNode, Name: node.Name, Keys: []chain.PublicKey{key.PublicKey}}
	}
	certificates, err := a.issueCertificates(subjects...)
	if err != nil {
		return nil, err
	}
	credentials := make([]client.Credential, len(nodes))
	for index, certificate := range certificates {
		credentials[index] = client.NewCredential(contents.Cluster, keys[index], certificate)
		credentials[index].Endorse(certificate, privateKeys[index])
	}
	return credentials, nil
}

// ListCredentials returns every issued certificate, ordered by role and name.
func (a *Admin) ListCredentials() []registry.Credential {
	return slices.SortedFunc(maps.Values(a.GetRegistry().Credentials), func(x, y registry.Credential) int {
		return cmp.Or(cmp.Compare(x.Role, y.Role), cmp.Compare(x.Name, y.Name), cmp.Compare(x.Serial, y.Serial))
	})
}

// ListNodes returns the nodes that hold an unrevoked credential for one of keys.
func (a *Admin) ListNodes(keys []registry.Key) []NodeSpec {
	names := map[chain.PublicKey]string{}
	for _, key := range keys {
		names[key.PublicKey] = key.Name
	}
	var nodes []NodeSpec
	for _, credential := range a.ListCredentials() {
		if !credential.Revoked && len(credential.Keys) == 1 && names[credential.Keys[0]] != "" {
			nodes = append(nodes, NodeSpec{credential.Name, names[credential.Keys[0]]})
		}
	}
	return slices.Compact(nodes)
}

// RevokeCredentials revokes the certificate with each serial, or all certificates of each named
// node, and closes their connections.
func (a *Admin) RevokeCredentials(ctx context.Context, serialsOrNodes []string) error {
	return a.applyChange(ctx, func(current *registry.Registry, next *change) error {
		for _, selector := range serialsOrNodes {
			if next.revokeCredentials(current, func(subject pki.Subject) bool {
				return strings.EqualFold(subject.Serial, selector) || subject.Role == pki.RoleNode && subject.Name == selector
			}) == 0 {
				return fmt.Errorf(
					"cluster %q has issued no certificate with serial or node name %q",
					current.Cluster.Name,
					selector,
				)
			}
		}
		if own := a.home.GetCredential().Subject; next.Credentials[own.Serial].Revoked {
			return fmt.Errorf(
				"certificate %s is that of this admin home: use `signer credential rotate %s`",
				own.Serial,
				own.Name,
			)
		}
		return nil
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

// RotateCredential gives a running replica, or the admin home, a new certificate and revokes its earlier ones.
func (a *Admin) RotateCredential(ctx context.Context, name string) (pki.Subject, error) {
	subject, install := pki.Subject{Role: pki.RoleAdmin, Name: name}, a.home.SetCredential
	if name != DirectoryName {
		index, err := a.GetRegistry().Cluster.FindMember(name)
		if err != nil {
			return subject, err
		}
		subject.Role, install = pki.RoleReplica, func(credential *pki.Credential) error {
			_, err := a.callReplica(ctx, index, control.Request{Credential: string(credential.EncodePEM())})
			return err
		}
	}
	certificates, err := a.issueCertificates(subject)
	if err != nil {
		return subject, err
	}
	if err := install(certificates[0]); err != nil {
		return subject, fmt.Errorf("install the new certificate of %s: %w", name, err)
	}
	return certificates[0].Subject, a.applyChange(ctx, func(current *registry.Registry, next *change) error {
		next.revokePredecessors(current, certificates[0].Subject)
		return nil
	})
}
