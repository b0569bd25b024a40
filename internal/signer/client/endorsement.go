package client

import (
	"crypto/ed25519"
	"maps"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
)

// Endorse signs the key of certificate, which must be the credential's, with one of its consensus keys.
func (c *Credential) Endorse(certificate *pki.Credential, consensusKey []byte) {
	signature := chain.Signature(ed25519.Sign(consensusKey,
		chain.GetCredentialSignBytes(c.ChainID, certificate.GetPublicKey())))
	if len(c.Keys) == 0 {
		c.Endorsement = &signature
		return
	}
	publicKey := chain.PublicKey(consensusKey[ed25519.SeedSize:])
	index := slices.IndexFunc(c.Keys, func(key CredentialKey) bool { return key.PublicKey == publicKey })
	c.Keys[index].Endorsement = &signature
}

// ListEndorsements returns, in the order of ListKeys, the proofs that the node with nodeKey belongs to its validators.
// It omits a key whose credentials have no endorsement. The keys of one credential share Credential and NodeSignature.
func (m *Multiplexer) ListEndorsements(nodeKey chain.PublicKey) (endorsements []*chain.Endorsement) {
	m.mutex.Lock()
	credentials, keys := maps.Clone(m.credentials), m.group.ListKeys()
	m.mutex.Unlock()
	byKey := map[chain.PublicKey]*chain.Endorsement{}
	for _, path := range slices.Sorted(maps.Keys(credentials)) {
		credential := credentials[path]
		certificate, err := credential.ParseCertificate()
		if err != nil {
			panic(err) // ReadCredential has parsed it.
		}
		nodeSignature := certificate.SignNodeKey(credential.ChainID, nodeKey)
		for _, key := range credential.listEntries() {
			if key.Endorsement != nil {
				byKey[key.PublicKey] = &chain.Endorsement{
					Validator: key.PublicKey, Credential: certificate.GetPublicKey(),
					CredentialSignature: *key.Endorsement, NodeSignature: nodeSignature,
				}
			}
		}
	}
	for _, key := range keys {
		if endorsement := byKey[key]; endorsement != nil {
			endorsements = append(endorsements, endorsement)
		}
	}
	return endorsements
}
