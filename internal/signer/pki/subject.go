package pki

import (
	"crypto/ed25519"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// Role decides what a certificate's holder may ask of a replica.
type Role string

// The roles of a cluster.
const (
	RoleReplica Role = "replica"
	RoleAdmin   Role = "admin"
	RoleNode    Role = "node"
	// RoleObserver may read the status and the journal.
	RoleObserver Role = "observer"
)

var roles = []Role{RoleReplica, RoleAdmin, RoleNode, RoleObserver}

const (
	// replicaServerName is in every replica's certificate, so that addresses can change freely.
	replicaServerName = "replica.haltsafe.invalid"
	keyScheme         = "haltsafe-key"
	chainScheme       = "haltsafe-chain"
	approvalsScheme   = "haltsafe-approvals"
)

// MaxNodeKeyCount limits the keys of one certificate. At 70 bytes for each, it stays below the 256 KiB that a TLS
// handshake accepts.
const MaxNodeKeyCount = 2500

// Subject is what a certificate says about its holder.
type Subject struct {
	Role Role   `json:"role"`
	Name string `json:"name"`
	// Keys are the consensus keys that a node may use: on ChainID or, if that is empty, on any chain.
	Keys    []chain.PublicKey `json:"keys,omitempty"`
	ChainID string            `json:"chain_id,omitempty"`
	// Serial is the certificate's serial number in uppercase hex.
	Serial string `json:"serial"`
	// TLSKey is the certificate's public key. Entries from a registry of version 1 lack it.
	TLSKey    chain.PublicKey `json:"tls_key,omitzero"`
	Approvals []Approval      `json:"-"`
}

func (s Subject) String() string {
	return fmt.Sprintf("%s %q (serial %s)", s.Role, s.Name, s.Serial)
}

// IsClient reports whether the holder is a node or an observer.
func (s Subject) IsClient() bool { return s.Role == RoleNode || s.Role == RoleObserver }

// Equal compares everything but the approvals.
func (s Subject) Equal(other Subject) bool {
	return slices.Equal(s.getSignBytes(""), other.getSignBytes(""))
}

// MayUseKey reports whether the holder may request signatures of publicKey on chainID.
func (s Subject) MayUseKey(chainID string, publicKey chain.PublicKey) bool {
	return slices.Contains(s.Keys, publicKey) && (s.ChainID == "" || s.ChainID == chainID)
}

func (s Subject) fillCertificate(template *x509.Certificate) {
	template.Subject = pkix.Name{CommonName: s.Name, OrganizationalUnit: []string{string(s.Role)}}
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	if s.Role == RoleReplica {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		template.DNSNames = []string{replicaServerName}
	}
	addURI := func(scheme, value string) {
		template.URIs = append(template.URIs, &url.URL{Scheme: scheme, Opaque: url.QueryEscape(value)})
	}
	for _, key := range s.Keys {
		addURI(keyScheme, key.String())
	}
	if s.ChainID != "" {
		addURI(chainScheme, s.ChainID)
	}
	if len(s.Approvals) > 0 {
		encoded, _ := json.Marshal(s.Approvals) // Strings, keys and signatures always encode.
		addURI(approvalsScheme, string(encoded))
	}
}

// ParseSubject reads the subject of a certificate. The caller verifies the certificate's issuer.
func ParseSubject(certificate *x509.Certificate) (Subject, error) {
	subject := Subject{Name: certificate.Subject.CommonName, Serial: formatSerial(certificate)}
	if units := certificate.Subject.OrganizationalUnit; len(units) == 1 {
		subject.Role = Role(units[0])
	}
	if !slices.Contains(roles, subject.Role) {
		return Subject{}, fmt.Errorf("certificate %s has role %q, expected one of %q", subject.Serial, subject.Role, roles)
	}
	publicKey, isEd25519 := certificate.PublicKey.(ed25519.PublicKey)
	if !isEd25519 {
		return Subject{}, fmt.Errorf("certificate %s has no ed25519 key", subject.Serial)
	}
	subject.TLSKey = chain.PublicKey(publicKey)
	for _, uri := range certificate.URIs {
		if err := subject.parseURI(uri); err != nil {
			return Subject{}, fmt.Errorf("certificate %s has URI %.80q: %w", subject.Serial, uri, err)
		}
	}
	return subject, nil
}

func (s *Subject) parseURI(uri *url.URL) error {
	text, err := url.QueryUnescape(uri.Opaque)
	if err != nil {
		return err
	}
	switch uri.Scheme {
	case keyScheme:
		s.Keys = append(s.Keys, chain.PublicKey{})
		return s.Keys[len(s.Keys)-1].UnmarshalText([]byte(text))
	case chainScheme:
		s.ChainID = text
		return nil
	case approvalsScheme:
		return json.Unmarshal([]byte(text), &s.Approvals)
	}
	return errors.New("unknown scheme")
}

func formatSerial(certificate *x509.Certificate) string {
	return fmt.Sprintf("%X", certificate.SerialNumber)
}
