package client

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"filippo.io/age"

	"github.com/haltsafe/haltsafe/internal/app/transaction"
	"github.com/haltsafe/haltsafe/internal/configfile"
)

const keyFileVersion = 1

// Key is an account's ed25519 key. It is unrelated to a validator's consensus
// key, which the signer holds.
type Key struct {
	// privateKey is a pointer to a string, which fmt never follows. It does not call Format for an unexported field.
	privateKey *string
}

// keyFile has either Seed or EncryptedSeed, which is in the age format.
type keyFile struct {
	Version       int     `json:"version"`
	Address       Address `json:"address"`
	Seed          []byte  `json:"seed,omitempty"`
	EncryptedSeed []byte  `json:"encrypted_seed,omitempty"`
}

// GenerateKey returns a new random key.
func GenerateKey() *Key {
	var seed [ed25519.SeedSize]byte
	_, _ = rand.Read(seed[:]) // never fails
	return NewKeyFromSeed(seed)
}

// NewKeyFromSeed returns the key with an RFC 8032 seed.
func NewKeyFromSeed(seed [ed25519.SeedSize]byte) *Key {
	return &Key{new(string(ed25519.NewKeyFromSeed(seed[:])))}
}

func (key Key) getPrivateKey() ed25519.PrivateKey { return ed25519.PrivateKey(*key.privateKey) }

// Address returns the key's account address.
func (key Key) Address() Address {
	return transaction.DeriveAddress([32]byte(key.getPrivateKey()[ed25519.SeedSize:]))
}

// Format prints only the address, which keeps the key out of logs.
func (key Key) Format(state fmt.State, _ rune) { _, _ = io.WriteString(state, key.Address().String()) }

// Sign validates unsigned and returns its signed encoding for chainID. Equal arguments give equal bytes.
func (key Key) Sign(chainID string, unsigned Transaction) ([]byte, error) {
	if err := unsigned.Validate(); err != nil {
		return nil, err
	}
	return unsigned.Sign(transaction.NewDomain(chainID), key.getPrivateKey()), nil
}

// SignUnique is Sign with different bytes at each call. Use it with a nonce that was read from a node, as by Prepare:
// two equal payments that get the same nonce are then two transactions, and one is superseded.
func (key Key) SignUnique(chainID string, unsigned Transaction) ([]byte, error) {
	if err := unsigned.Validate(); err != nil {
		return nil, err
	}
	return unsigned.SignUnique(transaction.NewDomain(chainID), key.getPrivateKey()), nil
}

// Save writes the key to a new file with mode 0600. It is encrypted to
// recipient, such as an age.ScryptRecipient, unless that is nil.
func (key Key) Save(path string, recipient age.Recipient) error {
	file := keyFile{Version: keyFileVersion, Address: key.Address(), Seed: key.getPrivateKey().Seed()}
	if recipient != nil {
		reader, err := age.EncryptReader(bytes.NewReader(file.Seed), recipient)
		if err == nil {
			file.EncryptedSeed, err = io.ReadAll(reader)
		}
		if err != nil {
			return fmt.Errorf("encrypt key: %w", err)
		}
		file.Seed = nil
	}
	content, err := json.MarshalIndent(file, "", "  ")
	if err != nil {
		return fmt.Errorf("encode key file: %w", err)
	}
	return configfile.CreateFile(path, append(content, '\n'), 0o600)
}

// ReadKeyAddress returns the address in a key file without decrypting it.
func ReadKeyAddress(path string) (Address, error) {
	file, err := readKeyFile(path)
	return file.Address, err
}

// LoadKey reads a key file. It calls getIdentity, which may be nil, only if the key is encrypted.
func LoadKey(path string, getIdentity func() (age.Identity, error)) (*Key, error) {
	file, err := readKeyFile(path)
	if err != nil {
		return nil, err
	}
	if len(file.EncryptedSeed) > 0 {
		if file.Seed, err = decryptSeed(file.EncryptedSeed, getIdentity); err != nil {
			return nil, fmt.Errorf("decrypt key file %s: %w", path, err)
		}
	}
	if len(file.Seed) != ed25519.SeedSize {
		return nil, fmt.Errorf(
			"key file %s has a seed of %d bytes, expected %d",
			path,
			len(file.Seed),
			ed25519.SeedSize,
		)
	}
	key := NewKeyFromSeed([ed25519.SeedSize]byte(file.Seed))
	if key.Address() != file.Address {
		return nil, fmt.Errorf(
			"key file %s holds the key of %v, expected that of its address %v",
			path,
			key.Address(),
			file.Address,
		)
	}
	return key, nil
}

func readKeyFile(path string) (file keyFile, err error) {
	if err := configfile.ReadJSON(path, &file); err != nil {
		if _, isSyntaxError := errors.AsType[*json.SyntaxError](err); isSyntaxError {
			// The library's message quotes a character of the input.
			return file, fmt.Errorf("key file %s is not valid JSON", path)
		}
		return file, fmt.Errorf("read key file: %w", err)
	}
	if file.Version != keyFileVersion {
		return file, fmt.Errorf("key file %s has version %d, expected %d", path, file.Version, keyFileVersion)
	}
	if file.Address == (Address{}) {
		return file, fmt.Errorf("key file %s has no address", path)
	}
	return file, nil
}

func decryptSeed(encrypted []byte, getIdentity func() (age.Identity, error)) ([]byte, error) {
	if getIdentity == nil {
		return nil, errors.New("the key is encrypted, and no identity was given")
	}
	identity, err := getIdentity()
	if err != nil {
		return nil, err
	}
	reader, err := age.Decrypt(bytes.NewReader(encrypted), identity)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(reader)
}
