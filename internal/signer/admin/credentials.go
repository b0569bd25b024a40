package admin

import (
	"cmp"
	"context"
	"errors"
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

// NodeSpec names a node and one key that it may use.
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

// IssueNodeCredentials returns a registered credential for each name in nodes, in the order of first appearance. It
// covers all keys that nodes lists with that name.
func (a *Admin) IssueNodeCredentials(ctx context.Context, nodes []NodeSpec) ([]client.Credential, error) {
	return a.IssueSelectedCredentials(ctx, func() ([]NodeSpec, error) { return nodes, nil })
}

// IssueSelectedCredentials is IssueNodeCredentials for nodes that depend on GetRegistry. While selectNodes runs, that
// is the cluster's current one, and no other command can change it.
func (a *Admin) IssueSelectedCredentials(
	ctx context.Context, selectNodes func() ([]NodeSpec, error),
) ([]client.Credential, error) {
	var credentials []client.Credential
	err := a.registerCertificates(ctx, func(current *registry.Registry, next *change) error {
		nodes, err := selectNodes()
		if err == nil {
			credentials, err = a.addNodeCredentials(current, next, nodes)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return credentials, nil
}

// nodeKeys is a node with the keys of its credential.
type nodeKeys struct {
	name string
	keys []registry.Key
}

// groupNodeKeys returns an element for each name in nodes, in the order of first appearance.
func groupNodeKeys(contents *registry.Registry, nodes []NodeSpec) ([]nodeKeys, error) {
	var groups []nodeKeys
	keyIndex, groupIndexes := contents.NewKeyIndex(), map[string]int{}
	for _, node := range nodes {
		key, err := keyIndex.FindKey(node.Key)
		if err != nil {
			return nil, err
		}
		if _, found := groupIndexes[node.Name]; !found {
			groupIndexes[node.Name] = len(groups)
			groups = append(groups, nodeKeys{name: node.Name})
		}
		switch group := &groups[groupIndexes[node.Name]]; {
		case slices.ContainsFunc(group.keys, func(other registry.Key) bool { return other.Name == key.Name }):
		case len(group.keys) == pki.MaxNodeKeyCount:
			return nil, fmt.Errorf("node %q has more than %d keys, which is the limit", node.Name, pki.MaxNodeKeyCount)
		case len(group.keys) > 0 && group.keys[0].ChainID != key.ChainID:
			return nil, fmt.Errorf("node %q has key %q of chain %q and key %q of chain %q, expected one chain",
				node.Name, group.keys[0].Name, group.keys[0].ChainID, key.Name, key.ChainID)
		default:
			group.keys = append(group.keys, key)
		}
	}
	return groups, nil
}

func (a *Admin) addNodeCredentials(
	contents *registry.Registry, next *change, nodes []NodeSpec,
) ([]client.Credential, error) {
	groups, err := groupNodeKeys(contents, nodes)
	if err != nil {
		return nil, err
	}
	subjects, privateKeys := make([]pki.Subject, len(groups)), map[chain.PublicKey][]byte{}
	for index, node := range groups {
		subjects[index] = pki.Subject{Role: pki.RoleNode, Name: node.name, ChainID: node.keys[0].ChainID}
		for _, key := range node.keys {
			subjects[index].Keys = append(subjects[index].Keys, key.PublicKey)
			if privateKeys[key.PublicKey], err = a.home.GetPrivateKey(key.PublicKey); err != nil {
				return nil, fmt.Errorf("read key %q to endorse node %q: %w", key.Name, node.name, err)
			}
		}
	}
	certificates, err := a.issueCertificates(next, subjects...)
	if err != nil {
		return nil, err
	}
	credentials := make([]client.Credential, len(groups))
	for index, certificate := range certificates {
		credentials[index] = client.NewCredential(contents.Cluster, groups[index].keys[0], certificate)
		for _, publicKey := range certificate.Subject.Keys {
			// Only a stock key can lack a seed, and its nodes are not Haltsafe peers.
			if keystore.PrivateKey(privateKeys[publicKey]).HasSeed() {
				credentials[index].Endorse(certificate, privateKeys[publicKey])
			}
		}
	}
	return credentials, nil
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
