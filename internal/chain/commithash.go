package chain

import (
	"bytes"

	cmttypes "github.com/cometbft/cometbft/types"
)

// HashCommit returns ToCometCommit(commit).Hash(), without that method's allocations for each validator.
func (set *ValidatorSet) HashCommit(commit *VoteGroup) Hash {
	if commit == nil {
		return ComputeMerkleRoot(0, nil)
	}
	// The encodings of the votes differ only in the address, which is their first run of zero bytes, and
	// in the signature, which is their last field.
	var address Address
	absent := encodeCommitSignature(cmttypes.NewCommitSigAbsent())
	present := encodeCommitSignature(newCommitSignature(commit, &address, new(Signature)))
	addressField, signatureField := present[bytes.Index(present, address[:]):], present[len(present)-len(Signature{}):]
	signatures := commit.Signatures
	return ComputeMerkleRoot(set.Len(), func(index int) []byte {
		if !commit.Signers.Has(index) {
			return absent
		}
		copy(addressField, set.validators[index].Address[:])
		copy(signatureField, signatures[0][:])
		signatures = signatures[1:]
		return present
	})
}

func newCommitSignature(commit *VoteGroup, address *Address, signature *Signature) cmttypes.CommitSig {
	return cmttypes.CommitSig{
		BlockIDFlag: cmttypes.BlockIDFlagCommit, ValidatorAddress: address[:], Timestamp: commit.Block.Timestamp(),
		Signature: signature[:],
	}
}

func encodeCommitSignature(signature cmttypes.CommitSig) []byte {
	encoded, err := signature.ToProto().Marshal()
	if err != nil {
		panic(err) // A time of 64-bit nanoseconds is within protobuf's range.
	}
	return encoded
}
