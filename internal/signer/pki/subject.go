package pki

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net/url"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// Role decides what a certificate's holder may ask of a replica.
type Role string

// The roles of a cluster.
const (
	RoleReplica Role = "replica"
	RoleAdmin   Role = "admin"
	RoleNode    Role = "node"
)

const (
	// replicaServerName is in every replica's certificate, so that addresses can change freely.
	replicaServerName = "replica.haltsafe.invalid"
	keyScheme         = "haltsafe-key"
)

// Subject is what a certificate says about its holder.
type Subject struct {
	Role Role   `json:"role"`
	Name string `json:"name"`
	// Keys are the consensus keys that a node may use.
	Keys []chain.PublicKey `json:"keys,omitempty"`
	// Serial is the certificate's serial number in uppercase hex.
	Serial string `json:"serial"`
}

func (s Subject) String() string {
	return fmt.Sprintf("%s %q (serial %s)", s.Role, s.Name, s.Serial)
}

func (s Subject) fillCertificate(template *x509.Certificate) {
	template.Subject = pkix.Name{CommonName: s.Name, OrganizationalUnit: []string{string(s.Role)}}
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	if s.Role == RoleReplica {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		template.DNSNames = []string{replicaServerName}
	}
	for _, key := range s.Keys {
		template.URIs = append(template.URIs, &url.URL{Scheme: keyScheme, Opaque: url.QueryEscape(key.String())})
	}
}

// ParseSubject reads the subject of a certificate. The caller verifies the certificate's issuer.
func ParseSubject(certificate *x509.Certificate) (Subject, error) {
	subject := Subject{Name: certificate.Subject.CommonName, Serial: fmt.Sprintf("%X", certificate.SerialNumber)}
	if units := certificate.Subject.OrganizationalUnit; len(units) == 1 {
		subject.Role = Role(units[0])
	}
	if subject.Role != RoleReplica && subject.Role != RoleAdmin && subject.Role != RoleNode {
		return Subject{}, fmt.Errorf(
			"certificate %s has role %q, expected replica, admin or node",
			subject.Serial,
			subject.Role,
		)
	}
	for _, uri := range certificate.URIs {
		var key chain.PublicKey
		text, err := url.QueryUnescape(uri.Opaque)
		if uri.Scheme != keyScheme || err != nil || key.UnmarshalText([]byte(text)) != nil {
			return Subject{}, fmt.Errorf("certificate %s has URI %q, expected %s:<public key>", subject.Serial, uri, keyScheme)
		}
		subject.Keys = append(subject.Keys, key)
	}
	return subject, nil
}
