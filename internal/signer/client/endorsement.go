package client

import (
	"crypto/ed25519"

	"github.com/haltsafe/haltsafe/internal/chain"
	"github.com/haltsafe/haltsafe/internal/signer/pki"
)

// Endorse signs the key of certificate, which must be the credential's, with its consensus key.
func (c *Credential) Endorse(certificate *pki.Credential, consensusKey []byte) {
	signature := chain.Signature(ed25519.Sign(consensusKey,
		chain.GetCredentialSignBytes(c.ChainID, certificate.GetPublicKey())))
	c.Endorsement = &signature
}

// EndorseNode returns the proof that the node with nodeKey belongs to the validator, or nil if none of
// the credentials that New read has an endorsement.
func (c *Client) EndorseNode(nodeKey chain.PublicKey) *chain.Endorsement {
	credential := c.endorsed
	certificate, err := credential.ParseCertificate()
	if err != nil {
		return nil // New has parsed every credential, so this is the zero value.
	}
	return &chain.Endorsement{
		Validator: credential.PublicKey, Credential: certificate.GetPublicKey(),
		CredentialSignature: *credential.Endorsement,
		NodeSignature:       certificate.SignNodeKey(credential.ChainID, nodeKey),
	}
}
