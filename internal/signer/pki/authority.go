// Package pki issues and checks the certificates of one signer cluster. A certificate states its
// holder's role and, for a node, the consensus keys that it may use.
//
// Certificates do not expire, because an expiry or a wrong clock would stop signing. They end by
// revocation, which the cluster's registry records.
package pki

import (
	"crypto/ed25519"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"io"
	"math/big"
	"time"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const serialSize = 8

var (
	validFrom = time.Unix(0, 0).UTC()
	// validUntil is RFC 5280's value for a certificate with no expiry.
	validUntil = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)
)

// Authority is a cluster's certificate authority.
type Authority struct {
	// Approver, if set, adds its Approval to every certificate.
	Approver    *Credential
	certificate *x509.Certificate
	key         ed25519.PrivateKey
}

// NewAuthority creates the authority of the named cluster from the bytes of entropy.
func NewAuthority(cluster string, entropy io.Reader) (*Authority, error) {
	template, key, err := newTemplate(entropy)
	if err != nil {
		return nil, err
	}
	template.Subject = pkix.Name{CommonName: cluster, Organization: []string{"Haltsafe signer cluster"}}
	template.IsCA, template.BasicConstraintsValid, template.MaxPathLenZero = true, true, true
	template.KeyUsage = x509.KeyUsageCertSign
	certificate, err := signCertificate(template, template, key, key)
	if err != nil {
		return nil, err
	}
	return &Authority{certificate: certificate, key: key}, nil
}

// ParseAuthority reads the output of Authority.EncodePEM.
func ParseAuthority(text []byte) (*Authority, error) {
	certificates, key, err := decodePEM(text, 1)
	if err != nil {
		return nil, fmt.Errorf("parse certificate authority: %w", err)
	}
	return &Authority{certificate: certificates[0], key: key}, nil
}

// EncodePEM returns the authority's certificate and private key.
func (a *Authority) EncodePEM() []byte {
	return encodePEM(a.key, a.certificate)
}

// Issue creates a credential for subject. It draws a new serial and TLS key.
func (a *Authority) Issue(subject Subject, entropy io.Reader) (*Credential, error) {
	template, key, err := newTemplate(entropy)
	if err != nil {
		return nil, err
	}
	subject.Serial = formatSerial(template)
	subject.TLSKey = chain.PublicKey(key[ed25519.SeedSize:])
	if a.Approver != nil {
		subject.Approvals = a.Approver.approveSubject(subject)
	}
	subject.fillCertificate(template)
	certificate, err := signCertificate(template, a.certificate, key, a.key)
	if err != nil {
		return nil, err
	}
	return newCredential(certificate, a.certificate, key)
}

func newTemplate(entropy io.Reader) (*x509.Certificate, ed25519.PrivateKey, error) {
	var random [serialSize + ed25519.SeedSize]byte
	if _, err := io.ReadFull(entropy, random[:]); err != nil {
		return nil, nil, fmt.Errorf("read %d bytes of entropy: %w", len(random), err)
	}
	random[0] = random[0]&0x3f | 0x40 // Keeps the serial positive and of constant length.
	template := &x509.Certificate{
		SerialNumber: new(big.Int).SetBytes(random[:serialSize]),
		NotBefore:    validFrom, NotAfter: validUntil, KeyUsage: x509.KeyUsageDigitalSignature,
	}
	return template, ed25519.NewKeyFromSeed(random[serialSize:]), nil
}

func signCertificate(template, issuer *x509.Certificate, key, issuerKey ed25519.PrivateKey) (*x509.Certificate, error) {
	// The template has a serial and ed25519 signatures are deterministic, so no entropy is read.
	encoded, err := x509.CreateCertificate(nil, template, issuer, key.Public(), issuerKey)
	if err != nil {
		return nil, fmt.Errorf("create certificate for %q: %w", template.Subject.CommonName, err)
	}
	return x509.ParseCertificate(encoded)
}
