// Package chain defines the data that every Haltsafe component shares: votes, blocks, validator
// sets, custody claims, evidence, the genesis file and the engine state. Headers, commits and sign
// bytes are CometBFT's. The package performs no I/O.
package chain

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"fmt"
)

type (
	// Hash is a SHA-256 digest. Its text form is uppercase hex.
	Hash [32]byte
	// Address is the first 20 bytes of the SHA-256 digest of a public key. Its text form is uppercase hex.
	Address [20]byte
	// PublicKey is an ed25519 public key. Its text form is base64.
	PublicKey [32]byte
	// Signature is an ed25519 signature. Its text form is base64.
	Signature [64]byte
)

// IsZero reports whether every byte of the hash is zero.
func (hash Hash) IsZero() bool { return hash == Hash{} }

func (hash Hash) String() string { return fmt.Sprintf("%X", hash[:]) }

// MarshalText implements encoding.TextMarshaler.
func (hash Hash) MarshalText() ([]byte, error) { return []byte(hash.String()), nil }

// UnmarshalText accepts hex in either letter case.
func (hash *Hash) UnmarshalText(text []byte) error {
	return decodeText("hash", hash[:], text, hex.DecodeString)
}

func (address Address) String() string { return fmt.Sprintf("%X", address[:]) }

// MarshalText implements encoding.TextMarshaler.
func (address Address) MarshalText() ([]byte, error) { return []byte(address.String()), nil }

// UnmarshalText accepts hex in either letter case.
func (address *Address) UnmarshalText(text []byte) error {
	return decodeText("address", address[:], text, hex.DecodeString)
}

// Address derives the key's address as CometBFT does.
func (key PublicKey) Address() Address {
	digest := sha256.Sum256(key[:])
	return Address(digest[:len(Address{})])
}

func (key PublicKey) String() string { return base64.StdEncoding.EncodeToString(key[:]) }

// MarshalText implements encoding.TextMarshaler.
func (key PublicKey) MarshalText() ([]byte, error) { return []byte(key.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (key *PublicKey) UnmarshalText(text []byte) error {
	return decodeText("public key", key[:], text, base64.StdEncoding.DecodeString)
}

func (signature Signature) String() string { return base64.StdEncoding.EncodeToString(signature[:]) }

// MarshalText implements encoding.TextMarshaler.
func (signature Signature) MarshalText() ([]byte, error) { return []byte(signature.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (signature *Signature) UnmarshalText(text []byte) error {
	return decodeText("signature", signature[:], text, base64.StdEncoding.DecodeString)
}

func decodeText(field string, destination, text []byte, decode func(string) ([]byte, error)) error {
	decoded, err := decode(string(text))
	if err != nil {
		return fmt.Errorf("decode %s %.100q: %w", field, text, err)
	}
	return CopyExact(field, destination, decoded)
}

// CopyExact fills the fixed-size destination from source, and fails if their lengths differ.
func CopyExact(field string, destination, source []byte) error {
	if len(source) != len(destination) {
		return fmt.Errorf("%s has %d bytes, expected %d", field, len(source), len(destination))
	}
	copy(destination, source)
	return nil
}
