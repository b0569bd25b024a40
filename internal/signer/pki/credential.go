package pki

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const (
	certificateBlockType = "CERTIFICATE"
	privateKeyBlockType  = "PRIVATE KEY"
)

// Credential is a certificate, its private key and the certificate of the authority that issued it.
type Credential struct {
	Subject     Subject
	certificate *x509.Certificate
	authority   *x509.Certificate
	key         ed25519.PrivateKey
}

func newCredential(certificate, authority *x509.Certificate, key ed25519.PrivateKey) (*Credential, error) {
	subject, err := ParseSubject(certificate)
	if err != nil {
		return nil, err
	}
	return &Credential{Subject: subject, certificate: certificate, authority: authority, key: key}, nil
}

// ParseCredential reads the output of Credential.EncodePEM.
func ParseCredential(text []byte) (*Credential, error) {
	certificates, key, err := decodePEM(text, 2)
	if err != nil {
		return nil, fmt.Errorf("parse credential: %w", err)
	}
	return newCredential(certificates[0], certificates[1], key)
}

// EncodePEM returns the certificate, the authority's certificate and the private key.
func (c *Credential) EncodePEM() []byte {
	return encodePEM(c.key, c.certificate, c.authority)
}

// VerifySignatures detects damage to the certificate or to that of its authority.
func (c *Credential) VerifySignatures() error {
	return errors.Join(c.certificate.CheckSignatureFrom(c.authority), c.authority.CheckSignatureFrom(c.authority))
}

// GetPublicKey returns the key of the certificate.
func (c *Credential) GetPublicKey() chain.PublicKey {
	return chain.PublicKey(c.key[ed25519.SeedSize:])
}

// SignNodeKey returns the second signature of a chain.Endorsement.
func (c *Credential) SignNodeKey(chainID string, nodeKey chain.PublicKey) chain.Signature {
	return chain.Signature(ed25519.Sign(c.key, chain.GetNodeSignBytes(chainID, nodeKey)))
}

// NewTLSConfig returns a mutual TLS 1.3 configuration that trusts only the cluster's authority. It
// serves both directions: as a client it accepts only a replica's certificate.
func (c *Credential) NewTLSConfig() *tls.Config {
	authorities := x509.NewCertPool()
	authorities.AddCert(c.authority)
	own := tls.Certificate{Certificate: [][]byte{c.certificate.Raw}, PrivateKey: c.key, Leaf: c.certificate}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{own},
		RootCAs: authorities, ServerName: replicaServerName,
		ClientCAs: authorities, ClientAuth: tls.RequireAndVerifyClientCert,
		// The default withholds a certificate of another issuer, which makes the refusal vague.
		GetClientCertificate:   func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &own, nil },
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}
}

func encodePEM(key ed25519.PrivateKey, certificates ...*x509.Certificate) []byte {
	var text []byte
	for _, certificate := range certificates {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: certificateBlockType, Bytes: certificate.Raw})...)
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		panic(fmt.Sprintf("encode ed25519 key as PKCS #8: %v", err))
	}
	return append(text, pem.EncodeToMemory(&pem.Block{Type: privateKeyBlockType, Bytes: encodedKey})...)
}

// decodePEM returns certificateCount certificates and the private key of the first.
func decodePEM(text []byte, certificateCount int) ([]*x509.Certificate, ed25519.PrivateKey, error) {
	text = bytes.TrimPrefix(text, []byte("\ufeff"))
	pair, err := tls.X509KeyPair(text, text)
	if err != nil {
		return nil, nil, err
	}
	key, isEd25519 := pair.PrivateKey.(ed25519.PrivateKey)
	if !isEd25519 {
		return nil, nil, errors.New("private key is not an ed25519 key")
	}
	certificates, err := x509.ParseCertificates(bytes.Join(pair.Certificate, nil))
	if err != nil {
		return nil, nil, err
	}
	if len(certificates) != certificateCount {
		return nil, nil, fmt.Errorf("found %d certificates, expected %d", len(certificates), certificateCount)
	}
	return certificates, key, nil
}
