package proof

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/protocol"
)

// maxCachedSignatures bounds a signatureCache, which is emptied when it is full.
const maxCachedSignatures = 1 << 16

// Signature shows that a key has signed at a position.
type Signature struct{ position chain.Position }

// Position returns the slot of the signature.
func (s Signature) Position() chain.Position { return s.position }

// VerifySignature verifies a signature of key that a node has seen on the network.
func VerifySignature(key protocol.Key, signed chain.SignedMessage) (Signature, error) {
	if err := signed.Validate(); err != nil {
		return Signature{}, err
	}
	if !signed.Verify(key.ChainID, key.PublicKey) {
		return Signature{}, fmt.Errorf("signature of %v is not by key %v", signed.Message, key.PublicKey)
	}
	return Signature{signed.Position}, nil
}

// signatureCache remembers valid signatures. The keys of a cluster all bring the same attestations.
type signatureCache struct {
	// mutex is held while verifying, so that concurrent callers do not repeat the work.
	mutex sync.Mutex
	valid map[chain.Hash]bool
}

// verifyBatch returns the verdict of each check. A nil cache remembers nothing.
func (c *signatureCache) verifyBatch(checks []chain.SignatureCheck) []bool {
	if c == nil {
		c = &signatureCache{}
	}
	digests := make([]chain.Hash, len(checks))
	for index, check := range checks {
		digests[index] = sha256.Sum256(slices.Concat(check.Key[:], check.Signature[:], check.SignBytes))
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.valid == nil || len(c.valid) > maxCachedSignatures {
		c.valid = map[chain.Hash]bool{}
	}
	verdicts := make([]bool, len(checks))
	var unknownChecks []chain.SignatureCheck
	var unknownIndexes []int
	for index, digest := range digests {
		verdicts[index] = c.valid[digest]
		if !verdicts[index] {
			unknownChecks = append(unknownChecks, checks[index])
			unknownIndexes = append(unknownIndexes, index)
		}
	}
	_, newVerdicts := chain.VerifyBatch(unknownChecks)
	for offset, index := range unknownIndexes {
		verdicts[index] = newVerdicts[offset]
		if verdicts[index] {
			c.valid[digests[index]] = true
		}
	}
	return verdicts
}
