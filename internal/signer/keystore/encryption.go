package keystore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"runtime/debug"

	"filippo.io/age"
)

// Encrypt returns plaintext as an age file.
func (s Secret) Encrypt(plaintext []byte) ([]byte, error) {
	var ciphertext bytes.Buffer
	writer, err := age.Encrypt(&ciphertext, s.recipient)
	if err == nil {
		_, err = writer.Write(plaintext)
		err = errors.Join(err, writer.Close())
	}
	if err != nil {
		return nil, fmt.Errorf("encrypt: %w", err)
	}
	return ciphertext.Bytes(), nil
}

// Decrypt reverses Encrypt.
func (s Secret) Decrypt(ciphertext []byte) ([]byte, error) {
	reader, err := age.Decrypt(bytes.NewReader(ciphertext), s.identity)
	if _, isPassphrase := s.identity.(*age.ScryptIdentity); isPassphrase {
		// The memory of scrypt would otherwise set the next heap target.
		debug.FreeOSMemory()
	}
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
