// Package chain defines the data that every Haltsafe component shares: votes, blocks, validator
// sets, custody claims, evidence, the genesis file and the engine state. Headers, commits and sign
// bytes are CometBFT's. The package performs no I/O.
package chain

import (
	"bytes"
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
func (h Hash) IsZero() bool { return h == Hash{} }

func (h Hash) String() string { return fmt.Sprintf("%X", h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return bytes.ToUpper(hex.AppendEncode(nil, h[:])), nil }

// UnmarshalText accepts hex in either letter case.
func (h *Hash) UnmarshalText(text []byte) error {
	return decodeText("hash", h[:], text, hex.DecodeString)
}

func (a Address) String() string { return fmt.Sprintf("%X", a[:]) }

// MarshalText implements encoding.TextMarshaler.
func (a Address) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText accepts hex in either letter case.
func (a *Address) UnmarshalText(text []byte) error {
	return decodeText("address", a[:], text, hex.DecodeString)
}

// Address derives the key's address as CometBFT does.
func (key PublicKey) Address() Address {
	digest := sha256.Sum256(key[:])
	return Address(digest[:len(Address{})])
}

func (key PublicKey) String() string { return base64.StdEncoding.EncodeToString(key[:]) }

// MarshalText implements encoding.TextMarshaler.
func (key PublicKey) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, key[:]), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (key *PublicKey) UnmarshalText(text []byte) error {
	return decodeText("public key", key[:], text, base64.StdEncoding.DecodeString)
}

func (s Signature) String() string { return base64.StdEncoding.EncodeToString(s[:]) }

// MarshalText implements encoding.TextMarshaler.
func (s Signature) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Signature) UnmarshalText(text []byte) error {
	return decodeText("signature", s[:], text, base64.StdEncoding.DecodeString)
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
