package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/client"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// CreateObserverHome writes a home that can read the status and the journal, and holds no consensus key.
func (a *Admin) CreateObserverHome(ctx context.Context, name, path string) error {
	return a.createStaffHome(ctx, pki.Subject{Role: pki.RoleObserver, Name: name}, path)
}

// CreateAdministratorHome writes a further admin home, with the keys and the authority under the same passphrase. The
// journal has its commands under name.
func (a *Admin) CreateAdministratorHome(ctx context.Context, name, path string) error {
	return a.createStaffHome(ctx, pki.Subject{Role: pki.RoleAdmin, Name: name}, path)
}

// createStaffHome keeps a valid home of subject at path, and only updates an observer's addresses of the replicas.
func (a *Admin) createStaffHome(ctx context.Context, subject pki.Subject, path string) error {
	var created *home.Home
	err := a.registerCertificates(ctx, func(current *registry.Registry, next *change) (err error) {
		// A home is written before its certificate is registered, so an interrupted command has left only the last step.
		if isHomeOf(path, subject, current) {
			created = &home.Home{Path: path}
			return nil
		}
		for _, credential := range current.Credentials {
			// A revocation or a rotation selects by name.
			hasAdministrator := subject.Role == pki.RoleAdmin || credential.Role == pki.RoleAdmin
			if hasAdministrator && credential.Name == subject.Name && !credential.Revoked {
				return fmt.Errorf("the cluster already has %v: choose another name, or revoke that", credential.Subject)
			}
		}
		if created, err = a.createHome(next, subject, path); err != nil || subject.Role != pki.RoleAdmin {
			return err
		}
		authority, err := a.home.OpenAuthority()
		if err != nil {
			return err
		}
		return created.WriteAuthority(authority)
	})
	if err != nil {
		return err
	}
	if err := created.Complete(); err != nil || subject.Role != pki.RoleObserver {
		return err
	}
	observerHome, err := home.Open(path, nil)
	if err != nil {
		return err
	}
	return storeMembers(observerHome, a.GetRegistry())
}

// isHomeOf reports whether path has a registered, unrevoked certificate of subject's role and name.
func isHomeOf(path string, subject pki.Subject, contents *registry.Registry) bool {
	text, err := (&home.Home{Path: path}).ReadPrivateFile(home.CredentialFile)
	if err != nil {
		return false
	}
	credential, err := pki.ParseCredential(text)
	if err != nil {
		return false
	}
	own := credential.Subject
	return own.Role == subject.Role && own.Name == subject.Name && contents.Credentials[own.Serial].Equal(own) &&
		contents.CheckCertificate(own) == nil
}

// OmitCurrentNodes returns nodes without those whose home has a credential that a new one would only replace.
func (a *Admin) OmitCurrentNodes(nodes []NodeSpec, getNodeHome func(node string) string) ([]NodeSpec, error) {
	contents := a.GetRegistry()
	groups, err := groupNodeKeys(contents, nodes)
	isCurrent := map[string]bool{}
	for _, node := range groups {
		path := client.CredentialPath(getNodeHome(node.name), contents.Cluster.Name)
		isCurrent[node.name] = node.hasCredential(path, contents)
	}
	return slices.DeleteFunc(slices.Clone(nodes), func(node NodeSpec) bool { return isCurrent[node.Name] }), err
}

func (n nodeKeys) hasCredential(path string, contents *registry.Registry) bool {
	credential, err := client.ReadCredential(path)
	if err != nil || !slices.Equal(credential.Replicas, contents.Cluster.ListEndpoints()) {
		return false
	}
	certificate, err := credential.ParseCertificate()
	if err != nil {
		return false
	}
	subject, hasKey := certificate.Subject, map[chain.PublicKey]bool{}
	for _, publicKey := range subject.Keys {
		hasKey[publicKey] = true
	}
	lacksKey := func(key registry.Key) bool { return !hasKey[key.PublicKey] || key.ChainID != subject.ChainID }
	return subject.Name == n.name && len(subject.Keys) == len(n.keys) && !slices.ContainsFunc(n.keys, lacksKey) &&
		contents.CheckCertificate(subject) == nil
}

// ListMissingStaff returns the sorted names of this cluster's valid homes with role that target has none for.
func (a *Admin) ListMissingStaff(target *Admin, role pki.Role) []string {
	listNames := func(contents *registry.Registry) (names []string) {
		for _, credential := range contents.Credentials {
			if credential.Role == role && !credential.Revoked {
				names = append(names, credential.Name)
			}
		}
		slices.Sort(names)
		return slices.Compact(names)
	}
	present := listNames(target.GetRegistry())
	return slices.DeleteFunc(listNames(a.GetRegistry()), func(name string) bool { return slices.Contains(present, name) })
}
