package admin

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/client"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// NodeSpec names a node and the key that it may use.
type NodeSpec struct{ Name, Key string }

func (c *change) addCertificates(
	authority *pki.Authority, entropy io.Reader, subjects []pki.Subject,
) ([]*pki.Credential, error) {
	var certificates []*pki.Credential
	for _, subject := range subjects {
		if err := registry.ValidateName(string(subject.Role), subject.Name); err != nil {
			return nil, err
		}
		certificate, err := authority.Issue(subject, entropy)
		if err != nil {
			return nil, err
		}
		c.Credentials[certificate.Subject.Serial] = registry.Credential{Subject: certificate.Subject}
		certificates = append(certificates, certificate)
	}
	return certificates, nil
}

// issueCertificates records the certificates in next, so that they can be listed and revoked. A replica needs no
// notice of them, because this administrator has approved them.
func (a *Admin) issueCertificates(next *change, subjects ...pki.Subject) ([]*pki.Credential, error) {
	authority, err := a.home.OpenAuthority()
	if err != nil {
		return nil, err
	}
	return next.addCertificates(authority, a.entropy, subjects)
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
		privateKeys[index], err = a.home.GetPrivateKey(key.PublicKey)
		if err != nil {
			return nil, fmt.Errorf("read key %q to endorse node %q: %w", key.Name, node.Name, err)
		}
		keys[index] = key
		subjects[index] = pki.Subject{
			Role: pki.RoleNode, Name: node.Name, Keys: []chain.PublicKey{key.PublicKey}, ChainID: key.ChainID,
		}
	}
	next := a.newChange()
	certificates, err := a.issueCertificates(next, subjects...)
	if err != nil {
		return nil, err
	}
	credentials := make([]client.Credential, len(nodes))
	for index, certificate := range certificates {
		credentials[index] = client.NewCredential(contents.Cluster, keys[index], certificate)
		// Only a stock key can lack a seed, and its nodes are not Haltsafe peers.
		if keystore.PrivateKey(privateKeys[index]).HasSeed() {
			credentials[index].Endorse(certificate, privateKeys[index])
		}
	}
	return credentials, a.mergeChange(next)
}

// CreateObserverHome writes a home that can read the status and the journal, and holds no consensus key.
func (a *Admin) CreateObserverHome(name, path string) error {
	next := a.newChange()
	observerHome, err := a.createHome(next, pki.Subject{Role: pki.RoleObserver, Name: name}, path)
	if err == nil {
		err = a.mergeChange(next)
	}
	if err != nil {
		return err
	}
	return observerHome.Complete()
}

// createHome adds a certificate to next, and begins a home with it, the registry after next, and the keys if it
// may hold them.
func (a *Admin) createHome(next *change, subject pki.Subject, path string) (*home.Home, error) {
	certificates, err := a.issueCertificates(next, subject)
	if err != nil {
		return nil, err
	}
	contents, _ := a.GetRegistry().Merge(next.Registry)
	created, err := home.Create(path, certificates[0], contents, a.options.ReadSecret)
	if err != nil {
		return nil, err
	}
	update, err := a.home.NewUpdate(created.ListMissingKeys())
	if err == nil {
		_, err = created.Merge(update)
	}
	return created, err
}

// ListCredentials returns every issued certificate, ordered by role and name.
func (a *Admin) ListCredentials() []registry.Credential {
	return slices.SortedFunc(maps.Values(a.GetRegistry().Credentials), func(x, y registry.Credential) int {
		return cmp.Or(cmp.Compare(x.Role, y.Role), cmp.Compare(x.Name, y.Name), cmp.Compare(x.Serial, y.Serial))
	})
}

// ListNodes returns the nodes that hold an unrevoked credential for one of keys.
func (a *Admin) ListNodes(keys []registry.Key) []NodeSpec {
	var nodes []NodeSpec
	names := a.GetRegistry().ListNodeNames()
	for _, key := range keys {
		for _, name := range names[key.ID()] {
			nodes = append(nodes, NodeSpec{name, key.Name})
		}
	}
	return nodes
}
