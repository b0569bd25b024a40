package chain

import (
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"
)

// expandedKeyCacheSize holds the consensus and replica keys of 1,000 validators.
const expandedKeyCacheSize = 4096

var (
	// ZIP-215 rules make single and batch verification agree on every input.
	verifyOptions = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}
	verifier      = cache.NewVerifier(cache.NewLRUCache(expandedKeyCacheSize))
)

// Verify reports whether signature is the key's signature of signBytes under ZIP-215 rules.
func (key PublicKey) Verify(signBytes []byte, signature Signature) bool {
	return verifier.VerifyWithOptions(key[:], signBytes, signature[:], verifyOptions)
}

// SignatureCheck is one entry of a verification batch.
type SignatureCheck struct {
	Key       PublicKey
	SignBytes []byte
	Signature Signature
}

// VerifyBatch returns whether all checks hold, and the verdict of each. It suits keys that recur,
// such as those of validators, because it caches their expanded form.
func VerifyBatch(checks []SignatureCheck) (bool, []bool) {
	switch len(checks) {
	case 0:
		return true, nil
	case 1:
		valid := checks[0].Key.Verify(checks[0].SignBytes, checks[0].Signature)
		return valid, []bool{valid}
	}
	batch := ed25519.NewBatchVerifierWithCapacity(len(checks))
	for index := range checks {
		check := &checks[index]
		verifier.AddWithOptions(batch, check.Key[:], check.SignBytes, check.Signature[:], verifyOptions)
	}
	return batch.Verify(nil)
}
