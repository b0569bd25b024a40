package keystore

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"filippo.io/age"

	"github.com/haltsafe/haltsafe/internal/configfile"
)

// recipientFileName holds the digest of the identity file and the public key of its newest identity. With it, a
// replica that runs through ChangeSecret stores keys without knowing the new secret.
const recipientFileName = "recipient.txt"

// identityList is ordered from the newest. No identity is dropped, so no key file is ever rewritten.
type identityList []*age.HybridIdentity

// Unwrap implements age.Identity.
func (l identityList) Unwrap(stanzas []*age.Stanza) ([]byte, error) {
	for _, identity := range l {
		if fileKey, err := identity.Unwrap(stanzas); !errors.Is(err, age.ErrIncorrectIdentity) {
			return fileKey, err
		}
	}
	return nil, age.ErrIncorrectIdentity
}

func (l identityList) encode() (text []byte) {
	for _, identity := range l {
		text = append(text, identity.String()+"\n"...)
	}
	return text
}

// parseIdentities returns nil if text is malformed. The library's errors may quote part of an identity.
func parseIdentities(text []byte) (identities identityList) {
	for line := range strings.FieldsSeq(string(text)) {
		identity, err := age.ParseHybridIdentity(line)
		if err != nil {
			return nil
		}
		identities = append(identities, identity)
	}
	return identities
}

func computeDigest(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

func (s *Store) readIdentityDigest() (string, error) {
	ciphertext, err := s.readFile(filepath.Join(s.directory, identityFileName))
	return computeDigest(ciphertext), err
}

func (s *Store) checkSecretIsCurrent() error {
	digest, err := s.readIdentityDigest()
	if err == nil && digest != s.identityDigest {
		return ErrSecretChanged
	}
	return err
}

// readRecipient returns the public key of the newest identity in the directory.
func (s *Store) readRecipient() (age.Recipient, error) {
	own := s.identities[0].Recipient()
	digest, err := s.readIdentityDigest()
	if err != nil || digest == s.identityDigest {
		return own, err
	}
	path := filepath.Join(s.directory, recipientFileName)
	text, err := s.readFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	publicKey, isCurrent := strings.CutPrefix(string(text), digest)
	if !isCurrent {
		// An earlier release has changed the secret, or ChangeSecret was interrupted.
		return own, nil
	}
	recipient, err := age.ParseHybridRecipient(strings.TrimSpace(publicKey))
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return recipient, nil
}

// ChangeSecret atomically makes secret the only one that opens the store. It adds an identity for later keys, which a
// copy of the former identity file lacks. The caller must exclude concurrent calls for the directory.
func (s *Store) ChangeSecret(secret Secret) error {
	identity, err := age.GenerateHybridIdentity()
	if err := errors.Join(err, s.checkSecretIsCurrent()); err != nil {
		return err
	}
	ciphertext, err := secret.Encrypt(append(identityList{identity}, s.identities...).encode())
	if err != nil {
		return err
	}
	if err := configfile.WriteFile(filepath.Join(s.directory, identityFileName), ciphertext, 0o600); err != nil {
		return err
	}
	text := fmt.Appendf(nil, "%s\n%v\n", computeDigest(ciphertext), identity.Recipient())
	if err := configfile.WriteServiceFile(filepath.Join(s.directory, recipientFileName), text, 0o600); err != nil {
		return fmt.Errorf("the new passphrase applies, but repeat the command: %w", err)
	}
	return nil
}
