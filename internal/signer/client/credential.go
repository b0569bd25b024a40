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
	credentialFormatVersion = 1
	credentialDirectory     = "config/signers"
	credentialExtension     = ".toml"
)

// Credential is the one file that a node needs in order to use one key of one signer cluster.
type Credential struct {
	Version   int             `toml:"version"`
	Cluster   string          `toml:"cluster"`
	ChainID   string          `toml:"chain_id"`
	PublicKey chain.PublicKey `toml:"public_key"`
	// Revision is that of the cluster's member list. A replica that has a later one overrides Replicas.
	Revision uint64 `toml:"revision"`
	PEM      string `toml:"tls,multiline"`
	// Endorsement is the consensus key's signature of the certificate's key. It gives the node its rank as a relay.
	Endorsement *chain.Signature     `toml:"endorsement,omitempty"`
	Replicas    []transport.Endpoint `toml:"replicas"`
}

// NewCredential combines a node's certificate with what it must know about the cluster and the key.
func NewCredential(cluster registry.Cluster, key registry.Key, certificate *pki.Credential) Credential {
	return Credential{
		Version: credentialFormatVersion, Cluster: cluster.Name, ChainID: key.ChainID, PublicKey: key.PublicKey,
		Revision: cluster.Revision, Replicas: cluster.ListEndpoints(), PEM: string(certificate.EncodePEM()),
	}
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
	if c.Version != credentialFormatVersion {
		return nil, fmt.Errorf("credential has version %d, expected %d", c.Version, credentialFormatVersion)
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
	if !slices.Contains(certificate.Subject.Keys, c.PublicKey) {
		return nil, fmt.Errorf("certificate of %v is not for key %v", certificate.Subject, c.PublicKey)
	}
	return certificate, nil
}

// GetKeyID returns the ID of the credential's key.
func (c Credential) GetKeyID() protocol.KeyID {
	return protocol.NewKeyID(c.ChainID, c.PublicKey)
}

// Write atomically replaces the file at path.
func (c Credential) Write(path string) error {
	return configfile.WriteTOML(path, c, 0o600)
}

// Install writes the credential into a node's home. A running node uses it within a second.
func (c Credential) Install(nodeHome string) error {
	return configfile.WriteServiceTOML(CredentialPath(nodeHome, c.Cluster), c, 0o600)
}
