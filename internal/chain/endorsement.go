package chain

import (
	"crypto/ed25519"
	"fmt"
	"slices"
)

const endorsementSize = 2*len(PublicKey{}) + 2*len(Signature{})

// Endorsement proves that a node belongs to a validator. The consensus key signs the key of a signer
// credential when that is issued, and the credential's key signs the node's ID at each start.
type Endorsement struct {
	Validator, Credential              PublicKey
	CredentialSignature, NodeSignature Signature
}

// GetCredentialSignBytes returns what a consensus key signs to endorse the nodes that hold credential.
func GetCredentialSignBytes(chainID string, credential PublicKey) []byte {
	return append(NewSigningDomain("credential/1", chainID), credential[:]...)
}

// GetNodeSignBytes returns what a credential's key signs to endorse the node whose ID is nodeKey.
func GetNodeSignBytes(chainID string, nodeKey PublicKey) []byte {
	return append(NewSigningDomain("node/1", chainID), nodeKey[:]...)
}

// Verify checks both signatures. Any peer can choose the keys, so they bypass the cache of expanded keys.
func (endorsement *Endorsement) Verify(chainID string, nodeKey PublicKey) error {
	if !ed25519.Verify(endorsement.Validator[:], GetCredentialSignBytes(chainID, endorsement.Credential), endorsement.CredentialSignature[:]) ||
		!ed25519.Verify(endorsement.Credential[:], GetNodeSignBytes(chainID, nodeKey), endorsement.NodeSignature[:]) {
		return fmt.Errorf("endorsement of node %x by validator %v has an invalid signature", nodeKey[:], endorsement.Validator.Address())
	}
	return nil
}

// Encode concatenates the fields. A nil endorsement gives nil.
func (endorsement *Endorsement) Encode() []byte {
	if endorsement == nil {
		return nil
	}
	return slices.Concat(endorsement.Validator[:], endorsement.Credential[:], endorsement.CredentialSignature[:], endorsement.NodeSignature[:])
}

// DecodeEndorsement reverses Encode, and verifies no signature.
func DecodeEndorsement(encoded []byte) (*Endorsement, error) {
	if len(encoded) != endorsementSize {
		return nil, fmt.Errorf("endorsement has %d bytes, expected %d", len(encoded), endorsementSize)
	}
	return &Endorsement{PublicKey(encoded), PublicKey(encoded[32:]), Signature(encoded[64:]), Signature(encoded[128:])}, nil
}
