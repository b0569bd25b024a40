package keystore

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"filippo.io/age"
)

// GetRecipient returns the store's public age recipient, for use with Encrypt.
func (store *Store) GetRecipient() string {
	return store.identity.Recipient().String()
}

// Encrypt encrypts plaintext so that each store named in recipients can decrypt it.
func Encrypt(plaintext []byte, recipients ...string) ([]byte, error) {
	parsed := make([]age.Recipient, len(recipients))
	for index, text := range recipients {
		recipient, err := age.ParseHybridRecipient(text)
		if err != nil {
			return nil, fmt.Errorf("parse recipient %d: %w", index, err)
		}
		parsed[index] = recipient
	}
	return encryptBytes(plaintext, parsed...)
}

// Decrypt reverses Encrypt. It returns ErrWrongSecret if the store is not a recipient.
func (store *Store) Decrypt(ciphertext []byte) ([]byte, error) {
	return decryptBytes(ciphertext, store.identity)
}

func encryptBytes(plaintext []byte, recipients ...age.Recipient) ([]byte, error) {
	var ciphertext bytes.Buffer
	writer, err := age.Encrypt(&ciphertext, recipients...)
	if err == nil {
		_, err = writer.Write(plaintext)
		err = errors.Join(err, writer.Close())
	}
	if err != nil {
		return nil, fmt.Errorf("encrypt: %w", err)
	}
	return ciphertext.Bytes(), nil
}

func decryptBytes(ciphertext []byte, identity age.Identity) ([]byte, error) {
	reader, err := age.Decrypt(bytes.NewReader(ciphertext), identity)
	if _, isMismatch := errors.AsType[*age.NoIdentityMatchError](err); isMismatch {
		return nil, ErrWrongSecret
	}
	var plaintext []byte
	if err == nil {
		plaintext, err = io.ReadAll(reader)
	}
	if err != nil {
		// The library's error quotes the input, which may be a misplaced plaintext key.
		return nil, errors.New("content is damaged or not in the age format")
	}
	return plaintext, nil
}
