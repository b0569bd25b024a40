package interchange

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"filippo.io/edwards25519"

	"github.com/haltsafe/haltsafe/internal/configfile"
	"github.com/haltsafe/haltsafe/internal/signer/keystore"
)

// shard is one point of a Shamir polynomial whose value at zero is the key's secret scalar.
type shard struct {
	id    uint8
	value *edwards25519.Scalar
	// publicKey has a protobuf or an amino prefix.
	publicKey []byte
}

// decodeShard reads CHAIN-ID_shard.json of Horcrux 3, or share.json of Horcrux 2.
func decodeShard(text []byte) (decoded shard, isShard bool) {
	var file struct {
		ID           json.Number `json:"id"`
		PublicKey    []byte      `json:"pubKey"`
		Value        []byte      `json:"privateShard"`
		OldPublicKey []byte      `json:"pub_key"`
		OldValue     []byte      `json:"secret_share"`
	}
	err := json.Unmarshal(text, &file)
	encoded := slices.Concat(file.Value, file.OldValue)
	// Horcrux does not always reduce a shard, so it is read as a wide integer. That fails unless it has 32 bytes.
	value, valueErr := edwards25519.NewScalar().SetUniformBytes(append(encoded, make([]byte, 32)...))
	id, idErr := parseInteger("id", file.ID, math.MaxUint8)
	decoded = shard{uint8(id), value, slices.Concat(file.PublicKey, file.OldPublicKey)}
	return decoded, errors.Join(err, valueErr, idErr) == nil && id > 0
}

// readShards combines at least a threshold of one key's Horcrux shards.
func readShards(paths []string) (keystore.PrivateKey, error) {
	var shards []shard
	for _, path := range paths {
		text, err := configfile.ReadText(path)
		if err != nil {
			return nil, err
		}
		if !json.Valid(text) {
			return nil, fmt.Errorf("%s is not valid JSON", path)
		}
		decoded, isShard := decodeShard(text)
		if !isShard {
			return nil, fmt.Errorf(
				"%s is not a Horcrux shard with id, pubKey and privateShard; only shards can be combined",
				path,
			)
		}
		if !slices.ContainsFunc(shards, func(other shard) bool { return other.id == decoded.id }) {
			shards = append(shards, decoded)
		}
	}
	key := keystore.NewKeyFromScalar(interpolateSecret(shards))
	publicKey := key.GetPublicKey()
	if slices.ContainsFunc(shards, func(given shard) bool { return !bytes.HasSuffix(given.publicKey, publicKey[:]) }) {
		return nil, fmt.Errorf("the %d distinct shards in %v do not yield their public key: "+
			"give --key-file once for each shard, and at least as many as the threshold", len(shards), paths)
	}
	return key, nil
}

// interpolateSecret evaluates the Lagrange polynomial through shards, whose IDs differ, at zero.
func interpolateSecret(shards []shard) *edwards25519.Scalar {
	convertID := func(id uint8) *edwards25519.Scalar {
		scalar, _ := edwards25519.NewScalar().SetCanonicalBytes(append([]byte{id}, make([]byte, 31)...)) // is canonical
		return scalar
	}
	secret := edwards25519.NewScalar()
	for _, own := range shards {
		term := edwards25519.NewScalar().Set(own.value)
		for _, other := range shards {
			if other.id != own.id {
				difference := edwards25519.NewScalar().Subtract(convertID(other.id), convertID(own.id))
				term.Multiply(term, convertID(other.id)).Multiply(term, difference.Invert(difference))
			}
		}
		secret.Add(secret, term)
	}
	return secret
}
