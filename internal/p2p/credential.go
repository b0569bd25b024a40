package p2p

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/p2p/overlay"
	"github.com/haltsafe/haltsafe/internal/p2p/p2ppb"
)

const (
	// MaxCredentialBytes holds 126 keys of one signer credential, or 41 validator nodes behind a sentry. A node with more
	// proves its heaviest, since a lower bound of its power is enough for its rank.
	MaxCredentialBytes = 12 << 10
	// signedKeyBytes is the size of a public key followed by a signature.
	signedKeyBytes = ed25519.PublicKeySize + ed25519.SignatureSize
)

// keyProof binds one consensus key to a node.
type keyProof struct {
	chain.Endorsement
	// appointment is that of p2ppb.Grant.
	appointment []byte
}

// credential is a decoded p2ppb.Credential. It is immutable.
type credential struct {
	encoded []byte
	proofs  []keyProof
	// validators has the distinct addresses of proofs.
	validators []chain.Address
}

// credentialState is the part of a Host that proves and verifies power.
type credentialState struct {
	// ownKeys has every key of this node, and no encoding.
	ownKeys, ownCredential atomic.Pointer[credential]
	verifiedCredentials    *lru.Cache[chain.Hash, struct{}]
}

// buildCredential encodes the heaviest of proofs that fit in MaxCredentialBytes, the heaviest first.
func buildCredential(proofs []keyProof, validators *chain.ValidatorSet) *credential {
	powers := make(map[chain.PublicKey]int64, len(proofs))
	for _, proof := range proofs {
		powers[proof.Validator] = overlay.SumPower(validators, proof.Validator.Address())
	}
	proofs = slices.SortedStableFunc(slices.Values(proofs), func(first, second keyProof) int {
		return cmp.Compare(powers[second.Validator], powers[first.Validator])
	})
	built, wire, grants := &credential{}, &p2ppb.Credential{}, map[chain.Signature]*p2ppb.Grant{}
	for _, proof := range proofs {
		if slices.Contains(built.validators, proof.Validator.Address()) {
			continue
		}
		if grant := grants[proof.NodeSignature]; grant != nil && proof.isCoveredBy(grant) {
			grant.FurtherKeys = slices.Concat(grant.FurtherKeys, proof.Validator[:], proof.CredentialSignature[:])
		} else {
			grants[proof.NodeSignature] = &p2ppb.Grant{Endorsement: proof.Encode(), Appointment: proof.appointment}
			wire.Grants = append(wire.Grants, grants[proof.NodeSignature])
		}
		if wire.SizeVT() > MaxCredentialBytes {
			break
		}
		built.addProof(proof)
		built.encoded = chain.MustMarshal(wire)
	}
	return built
}

// isCoveredBy reports whether grant is for the same signer credential and node.
func (p keyProof) isCoveredBy(grant *p2ppb.Grant) bool {
	first, _ := chain.DecodeEndorsement(grant.Endorsement) // buildCredential has encoded it.
	return first.Credential == p.Credential && bytes.Equal(grant.Appointment, p.appointment)
}

func (c *credential) addProof(proof keyProof) {
	c.proofs, c.validators = append(c.proofs, proof), append(c.validators, proof.Validator.Address())
}

// decodeCredential also returns the signatures that must be valid for encoded to belong to node.
func (h *Host) decodeCredential(node ID, encoded []byte) (*credential, []chain.SignatureCheck, error) {
	if len(encoded) > MaxCredentialBytes {
		return nil, nil, fmt.Errorf("credential has %d bytes, limit is %d", len(encoded), MaxCredentialBytes)
	}
	var wire p2ppb.Credential
	if err := wire.UnmarshalVT(encoded); err != nil {
		return nil, nil, fmt.Errorf("decode credential: %w", err)
	}
	decoded := &credential{encoded: encoded}
	var checks []chain.SignatureCheck
	for _, grant := range wire.Grants {
		proofs, grantChecks, err := h.decodeGrant(node, grant)
		if err != nil {
			return nil, nil, err
		}
		for _, proof := range proofs {
			if slices.Contains(decoded.validators, proof.Validator.Address()) {
				return nil, nil, fmt.Errorf("credential lists validator %v twice", proof.Validator.Address())
			}
			decoded.addProof(proof)
		}
		checks = append(checks, grantChecks...)
	}
	if h.verifiedCredentials.Contains(hashCredential(node, encoded)) {
		checks = nil
	}
	return decoded, checks, nil
}

func (h *Host) decodeGrant(node ID, grant *p2ppb.Grant) (proofs []keyProof, checks []chain.SignatureCheck, err error) {
	endorsement, err := chain.DecodeEndorsement(grant.Endorsement)
	if err != nil {
		return nil, nil, err
	}
	if len(grant.FurtherKeys)%signedKeyBytes != 0 ||
		len(grant.Appointment) != 0 && len(grant.Appointment) != signedKeyBytes {
		return nil, nil, fmt.Errorf("credential has %d bytes of further keys and %d of appointment, expected %d for each",
			len(grant.FurtherKeys), len(grant.Appointment), signedKeyBytes)
	}
	endorsed := chain.PublicKey(node)
	if len(grant.Appointment) != 0 {
		checks = append(checks, decodeSignedKey(grant.Appointment, h.getAppointmentSignBytes(node)))
		endorsed = checks[0].Key
	}
	proof := keyProof{*endorsement, grant.Appointment}
	proofs, checks = append(proofs, proof), append(checks, endorsement.ListChecks(h.hello.ChainId, endorsed)...)
	signBytes := chain.GetCredentialSignBytes(h.hello.ChainId, endorsement.Credential)
	for signedKey := range slices.Chunk(grant.FurtherKeys, signedKeyBytes) {
		check := decodeSignedKey(signedKey, signBytes)
		proof.Validator, proof.CredentialSignature = check.Key, check.Signature
		proofs, checks = append(proofs, proof), append(checks, check)
	}
	return proofs, checks, nil
}

func decodeSignedKey(signedKey, signBytes []byte) chain.SignatureCheck {
	return chain.SignatureCheck{
		Key: chain.PublicKey(signedKey), SignBytes: signBytes, Signature: chain.Signature(signedKey[ed25519.PublicKeySize:]),
	}
}

func hashCredential(node ID, encoded []byte) chain.Hash {
	return sha256.Sum256(slices.Concat(node[:], encoded))
}

func verifySignatures(subject string, checks []chain.SignatureCheck) error {
	if len(checks) == 0 {
		return nil
	}
	if areAllValid, verdicts := chain.VerifyBatch(checks); !areAllValid {
		return fmt.Errorf("%s has an invalid signature of key %x", subject, checks[slices.Index(verdicts, false)].Key[:])
	}
	return nil
}

func (h *Host) verifyCredential(node ID, encoded []byte) (*credential, error) {
	decoded, checks, err := h.decodeCredential(node, encoded)
	if err != nil || len(checks) == 0 {
		return decoded, err
	}
	if err := verifySignatures("credential", checks); err != nil {
		return nil, err
	}
	h.verifiedCredentials.Add(hashCredential(node, encoded), struct{}{})
	return decoded, nil
}

func (h *Host) initializeCredential(options Options) error {
	h.verifiedCredentials, _ = lru.New[chain.Hash, struct{}](maxCachedEndorsements)
	endorsements := options.FurtherEndorsements
	if options.Endorsement != nil {
		endorsements = slices.Concat([]*chain.Endorsement{options.Endorsement}, endorsements)
	}
	if err := h.SetEndorsements(endorsements); err != nil {
		return err
	}
	h.ownCredential.Store(buildCredential(h.ownKeys.Load().proofs, options.Validators))
	return nil
}

// SetEndorsements replaces the keys by which the node ranks, at any time. Its peers learn of them within
// tickInterval. After an error the earlier keys remain.
func (h *Host) SetEndorsements(endorsements []*chain.Endorsement) error {
	keys := &credential{}
	var checks []chain.SignatureCheck
	for _, endorsement := range endorsements {
		keys.addProof(keyProof{Endorsement: *endorsement})
		checks = append(checks, endorsement.ListChecks(h.hello.ChainId, chain.PublicKey(h.id))...)
	}
	if err := verifySignatures("endorsement", checks); err != nil {
		return err
	}
	h.ownKeys.Store(keys)
	return nil
}

// GetCredential returns the proof of the heaviest keys, which is empty for a node without keys. That of a sentry
// changes with the validator nodes behind it. Do not modify it.
func (h *Host) GetCredential() []byte { return h.ownCredential.Load().encoded }

// GetPower returns the summed power of all keys of the node, and of those in GetCredential that it guards.
func (h *Host) GetPower() int64 {
	addresses := slices.Concat(h.ownKeys.Load().validators, h.ownCredential.Load().validators)
	slices.SortFunc(addresses, func(first, second chain.Address) int { return bytes.Compare(first[:], second[:]) })
	return overlay.SumPower(h.validators.Load(), slices.Compact(addresses)...)
}

// ResolveValidators returns the distinct keys that encoded, the GetCredential of node, proves. The heaviest is first.
// Any number of nodes can prove one key, so a caller that ranks several nodes must count each key once.
func (h *Host) ResolveValidators(node ID, encoded []byte) ([]chain.Address, error) {
	verified, err := h.verifyCredential(node, encoded)
	if err != nil {
		return nil, err
	}
	return verified.validators, nil
}
