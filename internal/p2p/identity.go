package p2p

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"os"

	"github.com/haltsafe/haltsafe/internal/configfile"
)

const keyBlockType = "PRIVATE KEY"

// ID is a node's ed25519 public key. Its text form is lowercase hex.
type ID [ed25519.PublicKeySize]byte

// ParseID accepts hex in either letter case.
func ParseID(text string) (ID, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(ID{}) {
		return ID{}, fmt.Errorf("node ID %.80q is not %d hex digits", text, 2*len(ID{}))
	}
	return ID(decoded), nil
}

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// Compare orders IDs by their bytes.
func (id ID) Compare(other ID) int { return bytes.Compare(id[:], other[:]) }

// Key is the private key that authenticates a node to its peers. It signs no vote.
type Key struct{ private ed25519.PrivateKey }

// GenerateKey returns a random key.
func GenerateKey() Key {
	var seed [ed25519.SeedSize]byte
	_, _ = rand.Read(seed[:]) // crypto/rand.Read never fails.
	return NewKeyFromSeed(seed)
}

// NewKeyFromSeed derives a key from seed.
func NewKeyFromSeed(seed [ed25519.SeedSize]byte) Key { return Key{ed25519.NewKeyFromSeed(seed[:])} }

// ID returns the public key.
func (k Key) ID() ID { return ID(k.private[ed25519.SeedSize:]) }

// String returns the ID, so that formatting a key never prints the private half.
func (k Key) String() string { return k.ID().String() }

// Save writes the key as PKCS #8 PEM with mode 0600.
func (k Key) Save(path string) error {
	encoded, err := x509.MarshalPKCS8PrivateKey(k.private)
	if err != nil {
		return fmt.Errorf("encode node key: %w", err)
	}
	return configfile.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: keyBlockType, Bytes: encoded}), 0o600)
}

// LoadKey reads a file that Save wrote.
func LoadKey(path string) (Key, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return Key{}, fmt.Errorf("read node key: %w", err)
	}
	block, _ := pem.Decode(bytes.TrimPrefix(content, []byte("\ufeff")))
	if block == nil || block.Type != keyBlockType {
		return Key{}, fmt.Errorf("node key %s has no %q PEM block", path, keyBlockType)
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return Key{}, fmt.Errorf("parse node key %s: %w", path, err)
	}
	private, isEd25519 := parsed.(ed25519.PrivateKey)
	if !isEd25519 {
		return Key{}, fmt.Errorf("node key %s has type %T, expected ed25519", path, parsed)
	}
	return Key{private}, nil
}
