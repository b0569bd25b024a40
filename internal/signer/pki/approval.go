package pki

import (
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"fmt"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// Signing domains. TLS 1.3 and X.509 sign nothing that starts like this.
const (
	approvalDomain   = "haltsafe/approval/1 "
	documentDomain   = "haltsafe/document/1 "
	keyRequestDomain = "haltsafe/key-request/1 "
)

// MaxApprovalCount keeps a certificate at a third of the size that TLS accepts. A replica that has missed more
// rotations of the administrator learns of them from a peer.
const MaxApprovalCount = 256

// Approval is an administrator's signature of a subject. The authority's key cannot be replaced, but an
// administrator's can: once that is revoked, a stolen authority key issues nothing that a replica accepts.
type Approval struct {
	Approver  Subject         `json:"approver"`
	Signature chain.Signature `json:"signature"`
}

// ListApprovers returns the administrator that approved the certificate, the one that approved that administrator,
// and so on, up to the first invalid approval.
func (s Subject) ListApprovers() []Subject {
	var approvers []Subject
	approved := s
	for _, approval := range s.Approvals {
		approver := approval.Approver
		if approver.Role != RoleAdmin || !approver.TLSKey.Verify(approved.getSignBytes(approvalDomain), approval.Signature) {
			break
		}
		approvers = append(approvers, approver)
		approved = approver
	}
	return approvers
}

func (s Subject) getSignBytes(domain string) []byte {
	signBytes := fmt.Appendf([]byte(domain), "%q %q %q %q %x", s.Role, s.Name, s.Serial, s.ChainID, s.TLSKey[:])
	for _, key := range s.Keys {
		signBytes = append(signBytes, key[:]...)
	}
	return signBytes
}

// approveSubject includes the credential's own approvals, for a replica that has missed a rotation.
func (c *Credential) approveSubject(subject Subject) []Approval {
	signature := chain.Signature(ed25519.Sign(c.key, subject.getSignBytes(approvalDomain)))
	inherited := c.Subject.Approvals[:min(len(c.Subject.Approvals), MaxApprovalCount-1)]
	return append([]Approval{{Approver: c.Subject, Signature: signature}}, inherited...)
}

// Document is content that stays attributable to its author when a third party relays it.
type Document struct {
	Content     []byte          `json:"content"`
	Certificate []byte          `json:"certificate"`
	Signature   chain.Signature `json:"signature"`
}

// SignDocument signs content with the credential's TLS key.
func (c *Credential) SignDocument(content []byte) *Document {
	signature := chain.Signature(ed25519.Sign(c.key, append([]byte(documentDomain), content...)))
	return &Document{Content: content, Certificate: c.certificate.Raw, Signature: signature}
}

// VerifyDocument returns the author of document, whose certificate must come from the credential's authority.
func (c *Credential) VerifyDocument(document *Document) (Subject, error) {
	certificate, err := x509.ParseCertificate(document.Certificate)
	if err != nil {
		return Subject{}, err
	}
	if err := certificate.CheckSignatureFrom(c.authority); err != nil {
		return Subject{}, err
	}
	author, err := ParseSubject(certificate)
	if err == nil && !author.TLSKey.Verify(append([]byte(documentDomain), document.Content...), document.Signature) {
		return Subject{}, errors.New("document has an invalid signature")
	}
	return author, err
}

// AuthorizeKeyRequests returns the proof that subject has unlocked the authority, and so knows the passphrase.
func (a *Authority) AuthorizeKeyRequests(subject Subject) []byte {
	return ed25519.Sign(a.key, subject.getSignBytes(keyRequestDomain))
}

// VerifyKeyRequest checks the result of AuthorizeKeyRequests.
func (c *Credential) VerifyKeyRequest(subject Subject, authorization []byte) bool {
	return c.authority.CheckSignature(x509.PureEd25519, subject.getSignBytes(keyRequestDomain), authorization) == nil
}

// CheckSuccessor fails unless next has the credential's role, name and authority.
func (c *Credential) CheckSuccessor(next *Credential) error {
	if next.Subject.Role != c.Subject.Role || next.Subject.Name != c.Subject.Name || !next.authority.Equal(c.authority) {
		return fmt.Errorf("new certificate is for %v, expected a successor of %v from the same authority",
			next.Subject, c.Subject)
	}
	return next.certificate.CheckSignatureFrom(c.authority)
}
