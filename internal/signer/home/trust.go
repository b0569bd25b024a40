package home

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
	"github.com/haltsafe/haltsafe/internal/signer/registry"
)

// RestrictUpdate returns the part of an update that sender is entitled to. A witness runs at a less trusted site, so
// it changes nothing by itself, and only relays a registry that an administrator or a key holder has signed.
func (h *Home) RestrictUpdate(update Update, sender pki.Subject) Update {
	if !h.GetRegistry().MayHoldKeys(sender) {
		return Update{Registry: cmp.Or(h.verifySignedRegistry(update.Signed), h.GetRegistry().NewChange())}
	}
	// An admin home's TLS key is not encrypted, so it must not be enough to obtain private keys.
	if sender.Role == pki.RoleAdmin && !h.GetCredential().VerifyKeyRequest(sender, update.KeyAuthorization) {
		update.MissingKeys = nil
	}
	return update
}

// AddRevocations makes CheckCertificate follow the revocations of an update that RestrictUpdate has returned, with
// no access to the disk. It reports whether one is new.
func (h *Home) AddRevocations(update Update) (hasNew bool) {
	if update.Registry == nil {
		return false
	}
	stored := h.GetRegistry().Credentials
	for serial, credential := range update.Registry.Credentials {
		if credential.Revoked && !stored[serial].Revoked {
			_, isKnown := h.revokedSerials.LoadOrStore(serial, true)
			hasNew = hasNew || !isKnown
		}
	}
	return hasNew
}

// CheckCertificate is that of the registry, with the revocations that are not stored yet.
func (h *Home) CheckCertificate(subject pki.Subject) error {
	if _, isRevoked := h.revokedSerials.Load(subject.Serial); isRevoked {
		return fmt.Errorf("the certificate of %v is revoked", subject)
	}
	return h.GetRegistry().CheckCertificate(subject)
}

// SignUpdate lets a witness relay the registry of update.
func (h *Home) SignUpdate(update Update) Update {
	if h.HoldsKeys() {
		encoded := encodeRegistry(update.Registry)
		update.Signed = h.GetCredential().SignDocument(encoded.text)
		decodedRegistries.Add(encoded.digest, update.Registry)
	}
	return update
}

// verifySignedRegistry returns nil unless a current key holder or administrator signed document.
func (h *Home) verifySignedRegistry(document *pki.Document) *registry.Registry {
	if document == nil {
		return nil
	}
	current := h.GetRegistry()
	author, err := h.GetCredential().VerifyDocument(document)
	if err != nil || !current.MayHoldKeys(author) || h.CheckCertificate(author) != nil {
		return nil
	}
	signed, err := decodeRegistry(document.Content)
	if err != nil {
		return nil
	}
	return signed
}

// readSignedRegistry returns what a witness relays, or nil.
func (h *Home) readSignedRegistry() (*pki.Document, error) {
	var stored struct {
		pki.Document
		// Release 0.3.0 stored this field, which is ignored.
		Version2Signature chain.Signature `json:"version_2_signature"`
	}
	err := configfile.ReadJSON(h.Join(signedRegistryFile), &stored)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return &stored.Document, err
}

// storeSignedRegistry makes a witness keep document if it extends the stored one. The author of one that lacks a
// stored entry receives that entry in the same exchange, and then signs both.
func (h *Home) storeSignedRegistry(document *pki.Document) (isStored bool, err error) {
	if h.HoldsKeys() {
		return false, nil
	}
	signed := h.verifySignedRegistry(document)
	if signed == nil {
		return false, nil
	}
	previous, err := h.readSignedRegistry()
	if err != nil {
		return false, err
	}
	if stored := h.verifySignedRegistry(previous); stored != nil && (stored.Contains(signed) || !signed.Contains(stored)) {
		return false, nil
	}
	err = configfile.WriteJSON(h.Join(signedRegistryFile), document, 0o600)
	return err == nil, err
}
