package keystore

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"filippo.io/age"
)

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
