package interchange

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
)

// cometKeyFile is priv_validator_key.json.
type cometKeyFile struct {
	Address    chain.Address `json:"address"`
	PublicKey  typedKey      `json:"pub_key"`
	PrivateKey typedKey      `json:"priv_key"`
}

type typedKey struct {
	Type  string `json:"type"`
	Value []byte `json:"value"`
}

// ReadKey returns the private key in priv_validator_key.json, in a tmkms softsign file, or in several Horcrux shards.
// Errors never quote a file.
func ReadKey(format Format, path string, otherShards ...string) (keystore.PrivateKey, error) {
	text, err := configfile.ReadText(path)
	if err != nil {
		return nil, err
	}
	if _, isShard := decodeShard(text); isShard || len(otherShards) > 0 {
		return readShards(append([]string{path}, otherShards...))
	}
	privateKey, err := decodeKey(format, text)
	if err != nil {
		return nil, fmt.Errorf("read %s as a %s key: %w", path, format, err)
	}
	return privateKey, nil
}

func decodeKey(format Format, text []byte) ([]byte, error) {
	// With key_format = "json", tmkms reads CometBFT's file.
	if format == FormatTmkms && !bytes.Contains(text, []byte("{")) {
		secret, err := base64.StdEncoding.DecodeString(string(bytes.TrimSpace(text)))
		if err != nil {
			return nil, errors.New("the content is not one line of base64")
		}
		return expandSecret(secret)
	}
	var file cometKeyFile
	switch {
	case !json.Valid(text):
		return nil, errors.New("the content is not valid JSON")
	case json.Unmarshal(text, &file) != nil:
		return nil,
			errors.New("address is not 40 hexadecimal digits, or pub_key or priv_key is not an object with a base64 value")
	case len(file.PrivateKey.Value) == 0:
		return nil, errors.New("priv_key.value is missing")
	case file.PrivateKey.Type != cmted25519.PrivKeyName:
		return nil, fmt.Errorf("priv_key.type is not %s", cmted25519.PrivKeyName)
	}
	privateKey, err := expandSecret(file.PrivateKey.Value)
	if err != nil {
		return nil, err
	}
	publicKey := chain.PublicKey(privateKey[ed25519.SeedSize:])
	if len(file.PublicKey.Value) > 0 && !bytes.Equal(file.PublicKey.Value, publicKey[:]) ||
		file.Address != (chain.Address{}) && file.Address != publicKey.Address() {
		return nil, fmt.Errorf("pub_key or address does not match priv_key, whose public key is %v", publicKey)
	}
	return privateKey, nil
}

// expandSecret accepts a seed, or a seed followed by its public key.
func expandSecret(secret []byte) ([]byte, error) {
	if len(secret) == ed25519.SeedSize || len(secret) == ed25519.PrivateKeySize {
		if privateKey := ed25519.NewKeyFromSeed(secret[:ed25519.SeedSize]); bytes.HasPrefix(privateKey, secret) {
			return privateKey, nil
		}
	}
	return nil,
		fmt.Errorf(
			"the %d secret bytes are not an ed25519 seed, alone or with its public key; an expanded key has no seed and "+
				"cannot be imported", len(secret))
}

func checkKeyDestination(format Format, path string, privateKey keystore.PrivateKey) error {
	if !privateKey.HasSeed() {
		return errors.New("the key was combined from shards, and no key file can hold it: export only its state")
	}
	if existing, err := ReadKey(format, path); !errors.Is(err, fs.ErrNotExist) && !bytes.Equal(existing, privateKey) {
		return fmt.Errorf("write key to %s: %w and does not hold this key", path, fs.ErrExist)
	}
	return nil
}

// CheckDestinations fails if WriteRecords to statePath would, or WriteKey to keyPath, unless that is empty.
func CheckDestinations(
	format Format, statePath, keyPath string, source Chain, record Record, privateKey keystore.PrivateKey,
) error {
	_, err := prepareRecords(format, statePath, source, []Record{record})
	err = errors.Join(err, checkWritable(statePath))
	if keyPath == "" {
		return err
	}
	if filepath.Clean(keyPath) == filepath.Clean(statePath) {
		return fmt.Errorf("the key file and the state file are both %s", keyPath)
	}
	return errors.Join(err, checkKeyDestination(format, keyPath, privateKey), checkWritable(keyPath))
}

func checkWritable(path string) error {
	probe, err := os.CreateTemp(filepath.Dir(path), ".tmp-*")
	if err != nil {
		return fmt.Errorf("cannot write %s: %w", path, errors.Unwrap(err))
	}
	return errors.Join(probe.Close(), os.Remove(probe.Name()))
}

// WriteKey writes a private key, unencrypted, with mode 0600, as
// ReadKey reads it. An existing file must already hold the same key.
func WriteKey(format Format, path string, privateKey []byte) error {
	err := checkKeyDestination(format, path, privateKey)
	if _, statErr := os.Stat(path); err != nil || statErr == nil {
		return err
	}
	if format == FormatTmkms {
		// tmkms reads 64 bytes as an expanded key, so it gets the seed alone.
		return configfile.WriteFile(path, base64.StdEncoding.AppendEncode(nil, privateKey[:ed25519.SeedSize]), 0o600)
	}
	publicKey := chain.PublicKey(privateKey[ed25519.SeedSize:])
	return configfile.WriteJSON(
		path,
		cometKeyFile{
			publicKey.Address(),
			typedKey{cmted25519.PubKeyName, publicKey[:]},
			typedKey{cmted25519.PrivKeyName, privateKey},
		},
		0o600,
	)
}
