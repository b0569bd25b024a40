package protocol

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/haltsafe/haltsafe/internal/chain"
)

const tagSize = 8

// FirstClaim stands in for a key's first claim while the chain cannot commit one. Attesters store the first that they
// see, so at most one set of machines gets a halt proof with it.
type FirstClaim struct {
	// Target is the result of NewFirstTarget, and Signature is by the consensus key.
	Target    chain.Hash      `json:"target"`
	Signature chain.Signature `json:"signature"`
}

// SignBytes covers Target. With the PrunedSequence of the key's claims, it expires once they have been pruned.
func (c FirstClaim) SignBytes(chainID string, genesisHash chain.Hash, prunedSequence uint64) []byte {
	signBytes := slices.Concat(chain.NewSigningDomain("first-claim/1", chainID), genesisHash[:], c.Target[:])
	return binary.BigEndian.AppendUint64(signBytes, prunedSequence)
}

// GetTag shortens a hash that only has to differ from others by accident. Only the zero hash has tag zero.
func GetTag(hash chain.Hash) uint64 {
	if hash.IsZero() {
		return 0
	}
	digest := sha256.Sum256(hash[:])
	return binary.BigEndian.Uint64(digest[:]) | 1
}

// NewMachines returns the machines that the replica at index, of replicaCount, knows by itself. A cluster of one
// occupies every index, so its first claim is a rival of any by the replicas that a growth adds.
func NewMachines(index, replicaCount int, identity chain.Hash) (machines Machines) {
	if replicaCount == 1 {
		return Machines{identity, identity, identity}
	}
	machines[index] = identity
	return machines
}

// NewFirstTarget concatenates the tags of a cluster ID and of the identities of its replicas.
func NewFirstTarget(clusterID chain.Hash, machines Machines) chain.Hash {
	target := binary.BigEndian.AppendUint64(nil, GetTag(clusterID))
	for _, identity := range machines {
		target = binary.BigEndian.AppendUint64(target, GetTag(identity))
	}
	return chain.Hash(target)
}

// MergeFirstTargets returns the target with every machine of both. They are compatible if they name one cluster and
// no two machines for one index, so replicas that have not all met yet are no rivals. A zero target names nothing.
func MergeFirstTargets(stored, added chain.Hash) (merged chain.Hash, isCompatible bool) {
	for offset := 0; offset < len(merged); offset += tagSize {
		storedTag, addedTag := binary.BigEndian.Uint64(stored[offset:]), binary.BigEndian.Uint64(added[offset:])
		if storedTag != 0 && addedTag != 0 && storedTag != addedTag {
			return stored, false
		}
		binary.BigEndian.PutUint64(merged[offset:], storedTag|addedTag)
	}
	return merged, true
}

// IsInFirstTarget reports whether target names the cluster and all of machines.
func IsInFirstTarget(target, clusterID chain.Hash, machines Machines) bool {
	return ContainsTarget(target, NewFirstTarget(clusterID, machines))
}

// CountMachines returns the number of replicas that claim lists. A first claim may omit one, which then cannot retire.
func CountMachines(claim *chain.Claim) (count int) {
	for _, member := range claim.Members {
		if !member.Identity.IsZero() {
			count++
		}
	}
	return count
}
