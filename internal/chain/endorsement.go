package chain

import (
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

// ListChecks returns the two signatures that must be valid.
func (e *Endorsement) ListChecks(chainID string, nodeKey PublicKey) []SignatureCheck {
	return []SignatureCheck{
		{Key: e.Validator, SignBytes: GetCredentialSignBytes(chainID, e.Credential), Signature: e.CredentialSignature},
		{Key: e.Credential, SignBytes: GetNodeSignBytes(chainID, nodeKey), Signature: e.NodeSignature},
	}
}

// Encode concatenates the fields. A nil endorsement gives nil.
func (e *Endorsement) Encode() []byte {
	if e == nil {
		return nil
	}
	return slices.Concat(e.Validator[:], e.Credential[:], e.CredentialSignature[:], e.NodeSignature[:])
}

// DecodeEndorsement reverses Encode, and verifies no signature.
func DecodeEndorsement(encoded []byte) (*Endorsement, error) {
	if len(encoded) != endorsementSize {
		return nil, fmt.Errorf("endorsement has %d bytes, expected %d", len(encoded), endorsementSize)
	}
	return &Endorsement{
		PublicKey(encoded), PublicKey(encoded[32:]), Signature(encoded[64:]), Signature(encoded[128:]),
	}, nil
}
