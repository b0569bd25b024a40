package home

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
)

// plaintextAuthorityFile is where a home with a registry of version 1 kept the authority.
const plaintextAuthorityFile = "config/authority.pem"

// WriteAuthority stores the certificate authority, encrypted like the consensus keys.
func (h *Home) WriteAuthority(authority *pki.Authority) error {
	store, err := h.GetKeyStore()
	if err != nil {
		return err
	}
	ciphertext, err := store.GetSecret().Encrypt(authority.EncodePEM())
	if err != nil {
		return err
	}
	return configfile.WriteServiceFile(h.Join(authorityFile), ciphertext, 0o600)
}

// OpenAuthority decrypts the certificate authority. This home's credential approves what it issues.
func (h *Home) OpenAuthority() (*pki.Authority, error) {
	if subject := h.GetCredential().Subject; subject.Role != pki.RoleAdmin {
		return nil, fmt.Errorf("%s is the home of %v, and only the admin home issues certificates", h.Path, subject)
	}
	store, err := h.GetKeyStore()
	if err != nil {
		return nil, err
	}
	if err := h.encryptPlaintextAuthority(); err != nil {
		return nil, err
	}
	ciphertext, err := os.ReadFile(h.Join(authorityFile))
	if err != nil {
		return nil, err
	}
	text, err := store.GetSecret().Decrypt(ciphertext)
	if err != nil {
		return nil, fmt.Errorf("decrypt %s: %w", h.Join(authorityFile), err)
	}
	authority, err := pki.ParseAuthority(text)
	if err != nil {
		return nil, err
	}
	authority.Approver = h.GetCredential()
	return authority, nil
}

func (h *Home) encryptPlaintextAuthority() error {
	text, err := h.ReadPrivateFile(plaintextAuthorityFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	authority, err := pki.ParseAuthority(text)
	if err != nil {
		return err
	}
	if err := h.WriteAuthority(authority); err != nil {
		return err
	}
	return removeDurably(h.Join(plaintextAuthorityFile))
}
