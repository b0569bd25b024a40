package client

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
	"github.com/haltsafe/haltsafe/internal/signer/transport"
)

const (
	// A credential for one key has the version that 0.3.0 reads.
	singleKeyFormatVersion = 1
	keySetFormatVersion    = 2
	credentialDirectory    = "config/signers"
	credentialExtension    = ".toml"
)

// Credential is the one file that a node needs in order to use a set of keys of one signer cluster.
type Credential struct {
	Version int    `toml:"version"`
	Cluster string `toml:"cluster"`
	ChainID string `toml:"chain_id"`
	// PublicKey and Endorsement are those of a credential for one key. Any other has Keys instead.
	PublicKey chain.PublicKey `toml:"public_key,omitzero"`
	// Revision is that of the cluster's member list. A replica that has a later one overrides Replicas.
	Revision    uint64               `toml:"revision"`
	PEM         string               `toml:"tls,multiline"`
	Endorsement *chain.Signature     `toml:"endorsement,omitempty"`
	Replicas    []transport.Endpoint `toml:"replicas"`
	Keys        []CredentialKey      `toml:"keys,omitempty"`
}

// CredentialKey is one key of a Credential.
type CredentialKey struct {
	PublicKey chain.PublicKey `toml:"public_key"`
	// Endorsement is the consensus key's signature of the certificate's key. It gives the node its rank among its peers.
	Endorsement *chain.Signature `toml:"endorsement,omitempty"`
}

// NewCredential combines a node's certificate with what it must know about the cluster. It covers every key of
// the certificate, of which key is one.
func NewCredential(cluster registry.Cluster, key registry.Key, certificate *pki.Credential) Credential {
	credential := Credential{
		Version: singleKeyFormatVersion, Cluster: cluster.Name, ChainID: key.ChainID, PublicKey: key.PublicKey,
		Revision: cluster.Revision, Replicas: cluster.ListEndpoints(), PEM: string(certificate.EncodePEM()),
	}
	if keys := certificate.Subject.Keys; len(keys) > 1 {
		credential.Version, credential.PublicKey = keySetFormatVersion, chain.PublicKey{}
		for _, publicKey := range keys {
			credential.Keys = append(credential.Keys, CredentialKey{PublicKey: publicKey})
		}
	}
	return credential
}

func (c Credential) listEntries() []CredentialKey {
	if c.Version == keySetFormatVersion {
		return c.Keys
	}
	return []CredentialKey{{c.PublicKey, c.Endorsement}}
}

// ListKeys returns the consensus keys that the node uses through this credential.
func (c Credential) ListKeys() (keys []chain.PublicKey) {
	for _, entry := range c.listEntries() {
		keys = append(keys, entry.PublicKey)
	}
	return keys
}

// CredentialPath returns where a node keeps its credential for the named cluster.
func CredentialPath(nodeHome, cluster string) string {
	return filepath.Join(nodeHome, credentialDirectory, cluster+credentialExtension)
}

// ReadCredential reads and checks a credential file.
func ReadCredential(path string) (Credential, error) {
	var credential Credential
	if err := configfile.ReadTOML(path, &credential); err != nil {
		return Credential{}, err
	}
	if _, err := credential.ParseCertificate(); err != nil {
		return Credential{}, fmt.Errorf("%s: %w", path, err)
	}
	return credential, nil
}

// ParseCertificate checks every field, and returns the TLS credential.
func (c Credential) ParseCertificate() (*pki.Credential, error) {
	switch {
	case c.Version != singleKeyFormatVersion && c.Version != keySetFormatVersion:
		return nil, fmt.Errorf("credential has version %d, expected %d or %d", c.Version, singleKeyFormatVersion,
			keySetFormatVersion)
	case (c.Version == keySetFormatVersion) != (len(c.Keys) > 0), len(c.Keys) > 0 && c.PublicKey != chain.PublicKey{}:
		return nil, fmt.Errorf("credential has version %d and %d keys, expected only public_key in version %d, "+
			"and only keys in version %d", c.Version, len(c.Keys), singleKeyFormatVersion, keySetFormatVersion)
	}
	if err := errors.Join(registry.ValidateName("cluster", c.Cluster), chain.ValidateChainID(c.ChainID)); err != nil {
		return nil, err
	}
	if count := len(c.Replicas); count == 0 || count > protocol.MaxReplicas {
		return nil, fmt.Errorf("credential lists %d replicas, expected 1 to %d", count, protocol.MaxReplicas)
	}
	for _, replica := range c.Replicas {
		if err := registry.ValidateAddress(replica.Address); err != nil {
			return nil, fmt.Errorf("replica %q: %w", replica.Name, err)
		}
	}
	certificate, err := pki.ParseCredential([]byte(c.PEM))
	if err != nil {
		return nil, err
	}
	for _, key := range c.ListKeys() {
		if !slices.Contains(certificate.Subject.Keys, key) {
			return nil, fmt.Errorf("certificate of %v is not for key %v", certificate.Subject, key)
		}
	}
	return certificate, nil
}

// GetKeyID returns the ID of the credential's first key.
func (c Credential) GetKeyID() protocol.KeyID {
	return protocol.NewKeyID(c.ChainID, c.listEntries()[0].PublicKey)
}

// Write atomically replaces the file at path.
func (c Credential) Write(path string) error {
	return configfile.WriteTOML(path, c, 0o600)
}

// Install writes the credential into a node's home. A running node uses it within a second.
func (c Credential) Install(nodeHome string) error {
	return configfile.WriteServiceTOML(CredentialPath(nodeHome, c.Cluster), c, 0o600)
}
