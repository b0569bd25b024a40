package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/client"
	"github.com/haltsafe/haltsafe/internal/signer/control"
	"github.com/haltsafe/haltsafe/internal/signer/home"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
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

// lockAuthority is lockCluster for a command that issues certificates. No other command waits for its passphrase.
func (a *Admin) lockAuthority(ctx context.Context) (locked context.Context, unlock func(), err error) {
	if _, err := a.home.OpenAuthority(); err != nil {
		return nil, nil, err
	}
	return a.lockCluster(ctx)
}

// ignorePartialDelivery is for a change that only registers certificates. A replica that lacks it accepts them all
// the same, because this administrator has approved them.
func ignorePartialDelivery(err error) error {
	if errors.Is(err, errPartialDelivery) {
		return nil
	}
	return err
}

// registerCertificates is applyChange for an edit that issues certificates. Its success shows that the cluster accepts
// them, and that any admin home can revoke them.
func (a *Admin) registerCertificates(ctx context.Context, edit func(*registry.Registry, *change) error) error {
	ctx, unlock, err := a.lockAuthority(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	hasRevokedName := false
	err = a.applyChange(ctx, func(current *registry.Registry, next *change) error {
		err := edit(current, next)
		for _, entry := range next.Credentials {
			hasRevokedName = hasRevokedName || current.RevokedNames[entry.Name]
		}
		return err
	})
	// A replica accepts a certificate with such a name only once it has stored the entry.
	if hasRevokedName {
		return err
	}
	return ignorePartialDelivery(err)
}

// issueCertificates records the certificates in next, so that they can be listed and revoked.
func (a *Admin) issueCertificates(next *change, subjects ...pki.Subject) ([]*pki.Credential, error) {
	authority, err := a.home.OpenAuthority()
	if err != nil {
		return nil, err
	}
	certificates, err := next.addCertificates(authority, a.entropy, subjects)
	sequence := uint64(len(a.GetRegistry().Credentials)) // No entry is ever deleted.
	for _, certificate := range certificates {
		next.Credentials[certificate.Subject.Serial] = registry.Credential{Subject: certificate.Subject, Sequence: sequence}
	}
	return certificates, err
}

// IssueNodeCredentials returns a credential for each node, which the cluster has registered.
func (a *Admin) IssueNodeCredentials(ctx context.Context, nodes []NodeSpec) ([]client.Credential, error) {
	var credentials []client.Credential
	err := a.registerCertificates(ctx, func(current *registry.Registry, next *change) (err error) {
		credentials, err = a.addNodeCredentials(current, next, nodes)
		return err
	})
	if err != nil {
		return nil, err
	}
	return credentials, nil
}

func (a *Admin) addNodeCredentials(
	contents *registry.Registry, next *change, nodes []NodeSpec,
) ([]client.Credential, error) {
	subjects := make([]pki.Subject, len(nodes))
	keys, privateKeys := make([]registry.Key, len(nodes)), make([][]byte, len(nodes))
	keyIndex := contents.NewKeyIndex()
	for index, node := range nodes {
		key, err := keyIndex.FindKey(node.Key)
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
	return credentials, nil
}

// CreateObserverHome writes a home that can read the status and the journal, and holds no consensus key.
func (a *Admin) CreateObserverHome(ctx context.Context, name, path string) error {
	var observerHome *home.Home
	err := a.registerCertificates(ctx, func(_ *registry.Registry, next *change) (err error) {
		observerHome, err = a.createHome(next, pki.Subject{Role: pki.RoleObserver, Name: name}, path)
		return err
	})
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
	if subject.Role == pki.RoleObserver {
		contents = contents.RedactPasswords()
	}
	created, err := home.Create(path, certificates[0], contents, a.options.ReadSecret)
	if err != nil || !created.HoldsKeys() {
		return created, err
	}
	update, err := a.home.NewUpdate(created.ListMissingKeys())
	if err == nil {
		_, err = created.Merge(update)
	}
	return created, err
}

// ListCredentials returns every issued certificate that the registry or status shows, ordered by role and name.
func (a *Admin) ListCredentials(status Status) []registry.Credential {
	known := status.addConnectedCertificates(a.GetRegistry())
	return slices.SortedFunc(maps.Values(known.Credentials), func(x, y registry.Credential) int {
		return cmp.Or(cmp.Compare(x.Role, y.Role), cmp.Compare(x.Name, y.Name), cmp.Compare(x.Serial, y.Serial))
	})
}

// ListNodes returns the nodes whose latest unrevoked credential is for one of keys. It lists a node once for each
// key if the order of its credentials is unknown. An earlier credential for another key may be that of another node
// with the same name, so it counts while it is connected, and is listed in omitted otherwise.
func (a *Admin) ListNodes(ctx context.Context, keys []registry.Key) (nodes, omitted []NodeSpec) {
	contents := a.GetRegistry()
	names, latest := contents.ListNodeNames(), listLatestNodeNames(contents)
	listLinks := sync.OnceValue(func() []control.Link {
		reader := a.newReader()
		reader.view.Store(contents) // A recovery must not store a removal of its keys.
		return reader.GetStatus(ctx).listNodeLinks()
	})
	for _, key := range keys {
		for _, name := range names[key.ID()] {
			isNode := func(link control.Link) bool { return link.Name == name && key.IsUsableBy(link.Subject) }
			if slices.Contains(latest[key.ID()], name) || slices.ContainsFunc(listLinks(), isNode) {
				nodes = append(nodes, NodeSpec{name, key.Name})
			} else {
				omitted = append(omitted, NodeSpec{name, key.Name})
			}
		}
	}
	return nodes, omitted
}

// listLatestNodeNames is ListNodeNames for the latest unrevoked credentials of each name.
func listLatestNodeNames(contents *registry.Registry) map[protocol.KeyID][]string {
	latest, sequences := *contents, map[string]uint64{}
	for _, credential := range latest.Credentials {
		if !credential.Revoked && credential.Role == pki.RoleNode {
			sequences[credential.Name] = max(sequences[credential.Name], credential.Sequence)
		}
	}
	latest.Credentials = maps.Clone(latest.Credentials)
	maps.DeleteFunc(latest.Credentials, func(_ string, credential registry.Credential) bool {
		return credential.Sequence < sequences[credential.Name]
	})
	return latest.ListNodeNames()
}
