package protocol

import (
	"encoding/binary"

	"github.com/haltsafe/haltsafe/internal/chain"
)

// MaxAnnouncements bounds those of one key in a message: two clusters of a migration, each under two claims.
const MaxAnnouncements = 4 * MaxReplicas

// Announcement names a process that signs, or is about to, on the assumption that the key has no other signer. Nodes
// repeat it for as long as that lasts, and a running process that refutes the assumption answers with a MemberVeto.
type Announcement struct {
	// Sequence names the claim under which Process signs, at Index of the cluster with ClusterTag.
	Sequence   uint64 `json:"sequence"`
	ClusterTag uint64 `json:"cluster_tag,string"`
	Index      uint32 `json:"index"`
	Process    uint64 `json:"process,string"`
	// ReplicaKeyTag is that of the replica key with which the announcer can verify a veto for all keys.
	ReplicaKeyTag uint64 `json:"replica_key_tag,string"`
	// IsReplacement means that an operator has declared another cluster dead.
	IsReplacement bool `json:"replacement,omitempty"`
	// RetiredIndexes has a bit for each replica of the source whose retirement has activated a handover.
	RetiredIndexes uint32 `json:"retired_indexes,omitempty"`
}

// GetKeyTag returns the ReplicaKeyTag of replicaKey.
func GetKeyTag(replicaKey chain.PublicKey) uint64 { return GetTag(chain.Hash(replicaKey)) }

// SignBytes returns what the consensus key signs in order to veto the announcement.
func (a Announcement) SignBytes(key Key) []byte {
	// It fails only for a type without a fixed size.
	signBytes, _ := binary.Append(append(chain.NewSigningDomain("member-veto/1", key.ChainID), key.PublicKey[:]...),
		binary.BigEndian, a)
	return signBytes
}

// GetProcess returns the fields that name the process, which are the same for all its keys.
func (a Announcement) GetProcess() Announcement {
	return Announcement{ClusterTag: a.ClusterTag, Index: a.Index, Process: a.Process, ReplicaKeyTag: a.ReplicaKeyTag}
}

// MemberVeto says that a process which conflicts with Announcement was running after the announced one had started. The
// consensus key signs it, so it holds whatever replica keys the two processes have.
type MemberVeto struct {
	Announcement
	// CoversAllKeys means that the named replica key has signed it instead, as GetProcess for the zero Key.
	CoversAllKeys bool            `json:"all_keys,omitempty"`
	Signature     chain.Signature `json:"signature"`
}

// KeyAnnouncement is an Announcement between replicas.
type KeyAnnouncement struct {
	Key KeyID `json:"key"`
	Announcement
}
