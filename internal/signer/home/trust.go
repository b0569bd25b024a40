package home

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// RestrictUpdate returns the part of an update that sender is entitled to. A witness runs at a less trusted site, so
// it changes nothing by itself, and only relays a registry that an administrator has signed.
func (h *Home) RestrictUpdate(update Update, sender pki.Subject) Update {
	if !h.GetRegistry().MayHoldKeys(sender) {
		return Update{Registry: h.verifySignedRegistry(update.Signed)}
	}
	// An admin home's TLS key is not encrypted, so it must not be enough to obtain private keys.
	if sender.Role == pki.RoleAdmin && !h.GetCredential().VerifyKeyRequest(sender, update.KeyAuthorization) {
		update.MissingKeys = nil
	}
	return update
}

// verifySignedRegistry returns a registry with no entries unless a current key holder or administrator signed document.
func (h *Home) verifySignedRegistry(document *pki.Document) *registry.Registry {
	current := h.GetRegistry()
	if document == nil {
		return current.NewChange()
	}
	author, err := h.GetCredential().VerifyDocument(document)
	if err != nil || !current.MayHoldKeys(author) || current.CheckCertificate(author) != nil {
		return current.NewChange()
	}
	signed, err := decodeRegistry(document.Content)
	if err != nil {
		return current.NewChange()
	}
	return signed
}

// readSignedRegistry returns what a witness relays, or nil.
func (h *Home) readSignedRegistry() (*pki.Document, error) {
	var document pki.Document
	err := configfile.ReadJSON(h.Join(signedRegistryFile), &document)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return &document, err
}

// storeSignedRegistry keeps update.Signed if it has an entry that the stored one lacks.
func (h *Home) storeSignedRegistry(update Update) error {
	if update.Signed == nil {
		return nil
	}
	document, err := h.readSignedRegistry()
	if err != nil {
		return err
	}
	if document != nil {
		stored, err := decodeRegistry(document.Content)
		if err != nil {
			return fmt.Errorf("%s: %w", h.Join(signedRegistryFile), err)
		}
		if _, changed := stored.Merge(update.Registry); !changed {
			return nil
		}
	}
	return configfile.WriteJSON(h.Join(signedRegistryFile), update.Signed, 0o600)
}
